/** Runs a member on real threads and sockets. */
@NullMarked
package org.baton.runtime;

import org.jspecify.annotations.NullMarked;
