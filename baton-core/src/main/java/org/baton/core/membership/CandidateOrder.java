package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.math.BigInteger;
import java.util.List;
import java.util.stream.LongStream;
import org.baton.api.Peer;
import org.baton.spi.Roster;

/**
 * The order in which voters become candidates after all coordinators have failed.
 *
 * <p>A candidate connects to every member, so their number must grow slowly in a large group. The
 * first ranks start in tiers of doubling size. The others are <b>paced</b>: they follow one at a
 * time. See journal/candidate-order.md.
 */
final class CandidateOrder {
  static final long TIER_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  private static final long INTERVAL_NANOS_PER_VOTER = MICROSECONDS.toNanos(250);
  private static final int MAX_TIERED_LINKS = 4096;
  private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

  /** Candidates allowed beyond the paced rate, because up to half of them may have failed. */
  private static final int BURST_SIZE = 8;

  private final Roster roster;
  private final int tieredCount;
  private final List<Peer> pacedVoters;

  CandidateOrder(Roster roster) {
    this.roster = roster;
    this.tieredCount = Math.max(MAX_TIERED_LINKS / roster.getVoters().size(), 1);
    this.pacedVoters = permute(roster.getVoters());
  }

  /** Demoted ranks do not count in the tiers, or each failover would take longer than the last. */
  long getDelayNanos(Peer voter) {
    int rank = roster.getRank(voter.id());
    int eligibleRank =
        (int) roster.getVoters().stream().limit(rank).filter(roster::isEligible).count();
    if (eligibleRank < tieredCount && (rank < tieredCount || roster.isEligible(voter))) {
      return countBits(eligibleRank) * TIER_INTERVAL_NANOS;
    }
    int index = pacedVoters.indexOf(voter);
    return getPacingStartNanos()
        + Math.max(index * TIER_INTERVAL_NANOS, (index - BURST_SIZE) * getIntervalNanos());
  }

  /** Returns the delay of the first paced candidate. */
  long getPacingStartNanos() {
    return countBits(tieredCount) * TIER_INTERVAL_NANOS;
  }

  /** Returns the time between two paced candidates. */
  long getIntervalNanos() {
    return Math.max(TIER_INTERVAL_NANOS, pacedVoters.size() * INTERVAL_NANOS_PER_VOTER);
  }

  /** Returns all voters in the paced order. */
  List<Peer> getPacedVoters() {
    return pacedVoters;
  }

  /**
   * Descends from the last rank by a fixed stride, modulo the number of voters. The golden ratio
   * makes it leave any range of failed ranks within a few steps. A stride coprime to that number
   * does the same for every n-th rank.
   */
  private static List<Peer> permute(List<Peer> voters) {
    int voterCount = voters.size();
    long stride =
        LongStream.iterate(Math.round(voterCount / GOLDEN_RATIO), value -> value - 1)
            .filter(value -> areCoprime(value, voterCount))
            .findFirst()
            .orElseThrow();
    return LongStream.range(0, voterCount)
        .mapToObj(index -> voters.get(Math.floorMod(-1 - index * stride, voterCount)))
        .toList();
  }

  private static boolean areCoprime(long first, long second) {
    return BigInteger.valueOf(first).gcd(BigInteger.valueOf(second)).equals(BigInteger.ONE);
  }

  private static int countBits(int value) {
    return Integer.SIZE - Integer.numberOfLeadingZeros(value);
  }
}
