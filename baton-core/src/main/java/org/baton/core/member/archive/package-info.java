/** Writes the sequence and its snapshots to the data directory of an archive member. */
@NullMarked
package org.baton.core.member.archive;

import org.jspecify.annotations.NullMarked;
