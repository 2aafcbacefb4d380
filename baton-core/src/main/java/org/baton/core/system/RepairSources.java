package org.baton.core.system;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.spi.Roster;
import org.baton.spi.service.Randomness;
import org.baton.spi.service.Transport;
import org.jspecify.annotations.Nullable;

/**
 * Chooses the member to ask for missing data. A few fixed neighbors come first, which bounds the
 * number of links; they are far apart in rank, so they rarely depend on the same relay.
 *
 * <p>Any other source may need a new connection. When the whole group is late, hundreds of members
 * opening those would keep it late, so only a few do, and the others learn from their neighbors.
 */
public final class RepairSources {
  private static final int NEIGHBOR_COUNT = 4;
  private static final int MAX_REDRAW_COUNT = 4;
  private static final long SILENCE_TIMEOUT_NANOS = MILLISECONDS.toNanos(800);

  /** About this many members ask beyond their links in one attempt. */
  private static final int UNLINKED_REQUESTER_COUNT = 32;

  /** After this many attempts, every kind of source has been asked. */
  public static final int CYCLE_LENGTH = 5;

  private final Roster roster;
  private final Randomness randomness;
  private final boolean holdersAreLinked;
  private final List<Peer> neighbors;
  private final Map<Peer, Long> firstUnansweredNanos = new HashMap<>();
  private long unansweredSinceNanos = Long.MIN_VALUE;

  /** {@code holdersAreLinked} tells whether holders and origins already have a connection here. */
  public RepairSources(Roster roster, Randomness randomness, boolean holdersAreLinked) {
    this.holdersAreLinked = holdersAreLinked;
    this.roster = roster;
    this.randomness = randomness;
    this.neighbors = listNeighbors(roster, 1).filter(this::isUsable).distinct().toList();
  }

  /**
   * Lists the members that this one asks first if {@code direction} is 1, and those that ask it if
   * -1.
   */
  public static Stream<Peer> listNeighbors(Roster roster, int direction) {
    List<Peer> voters = roster.getVoters();
    int selfRank = roster.getRank(roster.getSelf().id());
    // The distances change only when the size passes a power of two.
    return IntStream.range(0, NEIGHBOR_COUNT)
        .map(i -> 1 + i + i * Integer.highestOneBit(voters.size()) / NEIGHBOR_COUNT)
        .mapToObj(
            distance -> voters.get(Math.floorMod(selfRank + direction * distance, voters.size())));
  }

  /**
   * Returns the source for an attempt, counted from 0.
   *
   * @param holder a member that is known to have had the data
   * @param originId the member that created the data
   */
  public Peer select(int attempt, @Nullable Peer holder, long originId) {
    boolean mayConnect = randomness.nextLong(roster.getMembers().size()) < UNLINKED_REQUESTER_COUNT;
    Peer source =
        switch (attempt % CYCLE_LENGTH) {
          case 1 -> holdersAreLinked || mayConnect ? holder : null;
          case 3 -> holdersAreLinked || mayConnect ? roster.findMember(originId) : null;
          case 4 -> mayConnect ? pickRandom(roster.getMembers()) : null;
          default -> null;
        };
    if (source == null || source.equals(roster.getSelf())) {
      return pickRandom(neighbors.isEmpty() ? roster.getVoters() : neighbors);
    }
    return source;
  }

  /**
   * Like {@link #select}, but avoids members that have been silent since an earlier selection. The
   * caller must send the result a request that every running member answers.
   */
  public Peer selectResponsive(
      int attempt, @Nullable Peer holder, long originId, Transport transport, long nowNanos) {
    long neighborsHeardNanos =
        neighbors.stream().mapToLong(transport::getLastHeardNanos).max().orElse(Long.MIN_VALUE);
    if (unansweredSinceNanos <= neighborsHeardNanos) {
      unansweredSinceNanos = nowNanos;
    } else if (attempt > 0 && nowNanos - unansweredSinceNanos > SILENCE_TIMEOUT_NANOS) {
      // All neighbors have failed, and the learners may be the only voters by now.
      return pickRandom(roster.getMembers());
    }
    Peer source;
    int redrawCount = 0;
    do {
      source = select(attempt, holder, originId);
    } while (isSilent(source, transport, nowNanos) && redrawCount++ < MAX_REDRAW_COUNT);
    firstUnansweredNanos.putIfAbsent(source, nowNanos);
    return source;
  }

  private boolean isSilent(Peer source, Transport transport, long nowNanos) {
    Long requestNanos =
        firstUnansweredNanos.computeIfPresent(
            source, (_, nanos) -> transport.getLastHeardNanos(source) < nanos ? nanos : null);
    return requestNanos != null && nowNanos - requestNanos > SILENCE_TIMEOUT_NANOS;
  }

  private boolean isUsable(Peer neighbor) {
    return roster.isEligible(neighbor) && !neighbor.equals(roster.getSelf());
  }

  private Peer pickRandom(List<Peer> candidates) {
    return candidates.get((int) randomness.nextLong(candidates.size()));
  }
}
