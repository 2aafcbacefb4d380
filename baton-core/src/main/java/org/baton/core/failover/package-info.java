/** Replaces a leader, a relay or a module that has failed. */
@NullMarked
package org.baton.core.failover;

import org.jspecify.annotations.NullMarked;
