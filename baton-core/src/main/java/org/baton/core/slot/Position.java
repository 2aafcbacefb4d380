package org.baton.core.slot;

import org.baton.spi.service.Round;

/** Identifies a slot and, because each round has one chain of slots, all slots before it. */
public record Position(Round round, long index) {
  public boolean isAfter(Position other) {
    int roundOrder = round.compareTo(other.round);
    return roundOrder != 0 ? roundOrder > 0 : index > other.index;
  }
}
