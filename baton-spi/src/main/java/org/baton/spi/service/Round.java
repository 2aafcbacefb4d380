package org.baton.spi.service;

import java.util.Comparator;

/**
 * A period of the log in which the turn passes along one chain of proposers.
 *
 * @param epoch identifies the set of voters
 * @param term increases with each forced recovery, which thereby overrides any module's election
 * @param attempt increases with each {@link VoteLog#openRound}
 * @param ownerId the member that opened the round, or 0 for the first round of an epoch
 */
public record Round(long epoch, long term, long attempt, long ownerId)
    implements Comparable<Round> {
  private static final Comparator<Round> ORDER =
      Comparator.comparingLong(Round::epoch)
          .thenComparingLong(Round::term)
          .thenComparingLong(Round::attempt)
          .thenComparingLong(Round::ownerId);

  public static Round firstOf(long epoch) {
    return new Round(epoch, 0, 0, 0);
  }

  public boolean isAfter(Round other) {
    return compareTo(other) > 0;
  }

  @Override
  public int compareTo(Round other) {
    return ORDER.compare(this, other);
  }
}
