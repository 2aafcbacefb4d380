package org.baton.core.node.health;

import java.util.HashMap;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.core.service.Lanes;
import org.baton.core.service.SlotExchange;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;

/**
 * Tells whether the multicast module has lately failed to deliver blocks that the network would
 * have carried. The slots, whose routes no module chooses, show how much the network loses.
 */
final class MulticastGauge implements SlotExchange.Events {
  private static final long WINDOW_NANOS = TimingConfig.DEFAULT.toleratedPauseNanos();
  private static final int MIN_BLOCK_COUNT = 3;
  private static final double MIN_PUSHED_FRACTION = 0.6;

  /** A block may pass this many links for each one that a slot passes. */
  private static final int MAX_HOP_RATIO = 4;

  private final Clock clock;
  private final Lanes lanes;
  private final Map<Long, Long> demotedLanePositions = new HashMap<>();
  private long windowStartNanos;
  private long receivedCount;
  private long pushedCount;
  private long lastSlotIndex;
  private long pushedSlotCount;
  private long missedSlotCount;
  private boolean failing;

  MulticastGauge(ModuleContext context) {
    this.clock = context.require(Clock.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    context.subscribe(SlotExchange.SERVICE, this);
  }

  @Override
  public void onSlot(long slotIndex, Peer source, boolean isRelayRequested) {
    pushedSlotCount++;
    missedSlotCount += Math.max(slotIndex - lastSlotIndex - 1, 0);
    lastSlotIndex = slotIndex;
  }

  boolean isFailing() {
    return failing;
  }

  /** A window stays open until it has enough blocks to judge by. */
  void update(Roster roster) {
    Lanes.Statistics statistics = lanes.getStatistics();
    long received = statistics.receivedCount() - receivedCount - countDemotedBlocks();
    long ageNanos = clock.getNanos() - windowStartNanos;
    if (ageNanos >= WINDOW_NANOS && received >= MIN_BLOCK_COUNT) {
      double linkFraction =
          (double) pushedSlotCount / Math.max(pushedSlotCount + missedSlotCount, 1);
      double expectedCount = received * StrictMath.pow(linkFraction, MAX_HOP_RATIO);
      boolean mostlyRepaired =
          statistics.pushedCount() - pushedCount < MIN_PUSHED_FRACTION * expectedCount;
      reset();
      failing = mostlyRepaired;
    } else if (ageNanos >= 2 * WINDOW_NANOS) {
      failing = false;
    }
    demotedLanePositions.keySet().removeIf(id -> !roster.isVoter(id));
    for (Peer demoted : roster.getDemotedMembers()) {
      if (!demoted.equals(roster.getSelf())) {
        demotedLanePositions.putIfAbsent(demoted.id(), lanes.getHeldPosition(demoted.id()));
      }
    }
  }

  /** A node on which the module has failed is demoted, and only the repair carries its lane. */
  private long countDemotedBlocks() {
    return demotedLanePositions.entrySet().stream()
        .mapToLong(it -> Math.max(lanes.getHeldPosition(it.getKey()) - it.getValue(), 0))
        .sum();
  }

  void reset() {
    demotedLanePositions.clear();
    windowStartNanos = clock.getNanos();
    receivedCount = lanes.getStatistics().receivedCount();
    pushedCount = lanes.getStatistics().pushedCount();
    pushedSlotCount = 0;
    missedSlotCount = 0;
    failing = false;
  }
}
