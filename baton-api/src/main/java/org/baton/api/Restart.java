package org.baton.api;

import java.util.List;

/**
 * The start of a generation from disk. Every message that any member has delivered has an index up
 * to {@code recoveredIndex}. Only a forced restart can lose later ones, and use their indexes
 * again.
 *
 * @param generation increases with each restart, not always by 1; a new group has generation 1
 * @param forced an operator restarted the group without the required members
 * @param missingArchives after a forced restart, the archive members that took no part; they may
 *     hold accepted messages after {@code recoveredIndex}
 */
public record Restart(
    long generation, long recoveredIndex, boolean forced, List<Peer> missingArchives) {
  public Restart {
    missingArchives = List.copyOf(missingArchives);
  }
}
