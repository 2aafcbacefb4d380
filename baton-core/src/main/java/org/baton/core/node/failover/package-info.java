/** Replaces a leader, a relay or a module that has failed. */
@NullMarked
package org.baton.core.node.failover;

import org.jspecify.annotations.NullMarked;
