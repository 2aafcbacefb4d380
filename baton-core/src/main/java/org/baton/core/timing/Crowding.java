package org.baton.core.timing;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

/**
 * Spaces wake-ups on a machine whose members share cores. Each wake-up there starts with cold
 * caches, and costs as much as hundreds of deliveries. The intervals grow with the number of
 * members per core, so that wake-ups take a constant part of the machine. See
 * journal/decisions/dense-machines.md.
 */
public record Crowding(int membersPerCore) {
  public static final Crowding NONE = new Crowding(0);

  /** Returns the least time between two slots, each of which every follower acknowledges. */
  public long getSlotIntervalNanos() {
    return membersPerCore * MICROSECONDS.toNanos(3300);
  }
}
