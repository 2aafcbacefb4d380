/** Multicast modules, which choose the writer of each run and the route of each block. */
@NullMarked
package org.baton.protocols.multicast;

import org.jspecify.annotations.NullMarked;
