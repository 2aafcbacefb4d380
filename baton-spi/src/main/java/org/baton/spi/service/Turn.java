package org.baton.spi.service;

import static java.util.Objects.requireNonNull;

/** The exclusive right to propose one slot in one round. */
public record Turn(Round round, long slotIndex) {
  public Turn {
    requireNonNull(round, "round");
  }
}
