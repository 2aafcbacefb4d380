/** Moves snapshots and jars between members, in chunks that the receiver requests. */
@NullMarked
package org.baton.core.member.transfer;

import org.jspecify.annotations.NullMarked;
