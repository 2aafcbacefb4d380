/** Moves snapshots and jars between members, in chunks that the receiver requests. */
@NullMarked
package org.baton.core.transfer;

import org.jspecify.annotations.NullMarked;
