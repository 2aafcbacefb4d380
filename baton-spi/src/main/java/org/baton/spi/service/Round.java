package org.baton.spi.service;

import java.util.Objects;

/**
 * A period of the log in which one member proposes.
 *
 * @param epoch identifies the set of voters
 * @param term increases with each forced recovery
 * @param attempt always 0; stored records have it
 * @param ownerId the member that opened the round, or 0 for the first round of an epoch
 */
public record Round(long epoch, long term, long attempt, long ownerId)
    implements Comparable<Round> {

  public static Round firstOf(long epoch) {
    return new Round(epoch, 0, 0, 0);
  }

  public boolean isAfter(Round other) {
    return compareTo(other) > 0;
  }

  // The generated method goes through method handles, which only the optimizing compiler inlines.
  @Override
  public boolean equals(Object other) {
    return other instanceof Round round && compareTo(round) == 0;
  }

  @Override
  public int hashCode() {
    return Objects.hash(epoch, term, attempt, ownerId);
  }

  @Override
  public int compareTo(Round other) {
    int order = Long.compare(epoch, other.epoch);
    order = order != 0 ? order : Long.compare(term, other.term);
    order = order != 0 ? order : Long.compare(attempt, other.attempt);
    return order != 0 ? order : Long.compare(ownerId, other.ownerId);
  }
}
