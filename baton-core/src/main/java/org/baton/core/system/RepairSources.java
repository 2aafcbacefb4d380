package org.baton.core.system;

import java.util.ArrayList;
import java.util.List;
import org.baton.api.Peer;
import org.baton.spi.Roster;
import org.baton.spi.service.Randomness;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the member to ask for missing data. A few fixed neighbors come first, which bounds the
 * number of links; they are far apart in rank, so they rarely depend on the same relay.
 */
public final class RepairSources {
  private static final int NEIGHBOR_COUNT = 4;

  /** After this many attempts, every kind of source has been asked. */
  public static final int CYCLE_LENGTH = 5;

  private final Roster roster;
  private final Randomness randomness;
  private final List<Peer> neighbors = new ArrayList<>();

  public RepairSources(Roster roster, Randomness randomness) {
    this.roster = roster;
    this.randomness = randomness;
    List<Peer> voters = roster.getVoters();
    int selfRank = roster.getRank(roster.getSelf().id());
    for (int i = 0; i < NEIGHBOR_COUNT; i++) {
      int distance = 1 + i + i * voters.size() / NEIGHBOR_COUNT;
      Peer neighbor = voters.get((selfRank + distance) % voters.size());
      if (isUsable(neighbor) && !neighbors.contains(neighbor)) {
        neighbors.add(neighbor);
      }
    }
  }

  /**
   * Returns the source for an attempt, counted from 0.
   *
   * @param holder a member that is known to have had the data
   * @param originId the member that created the data
   */
  public Peer select(int attempt, @Nullable Peer holder, long originId) {
    Peer source =
        switch (attempt % CYCLE_LENGTH) {
          case 0, 2 -> neighbors.isEmpty() ? null : pickRandom(neighbors);
          case 1 -> holder;
          case 3 -> roster.findMember(originId);
          default -> pickRandom(roster.getVoters());
        };
    if (source == null || source.equals(roster.getSelf())) {
      return pickRandom(neighbors.isEmpty() ? roster.getVoters() : neighbors);
    }
    return source;
  }

  private boolean isUsable(Peer neighbor) {
    return roster.isEligible(neighbor) && !neighbor.equals(roster.getSelf());
  }

  private Peer pickRandom(List<Peer> candidates) {
    return candidates.get((int) randomness.nextLong(candidates.size()));
  }
}
