package org.baton.core.node.relay;

import java.util.List;
import org.baton.api.Peer;
import org.baton.core.service.SlotExchange;
import org.baton.core.service.SyncedSlots;
import org.baton.core.system.ChannelIds;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Timer;

/**
 * Sends decisions and durable points downward, until they cover the last slot for which this node
 * is responsible.
 */
final class DecisionSender {
  record DurableSlot(long index) {}

  private final SlotExchange log;
  private final SyncedSlots syncedSlots;
  private final Channel<DurableSlot> channel;
  private final Timer timer;
  private List<Peer> destinations = List.of();
  private long coveredIndex;
  private long sentIndex;

  /** The last slot that this node has sent, unless it has announced that as durable. */
  private long unannouncedIndex;

  DecisionSender(ModuleContext context) {
    this.log = context.require(SlotExchange.SERVICE);
    this.timer = new Timer(context, this::sendDecision);
    this.syncedSlots = context.require(SyncedSlots.SERVICE);
    this.channel =
        new Channel<>(
            context,
            ChannelIds.DURABLE_POINTS,
            DurableSlot.class,
            (_, slot) -> syncedSlots.learnSyncedSlot(slot.index()));
    context.subscribe(SyncedSlots.SERVICE, this::announceDurableSlot);
  }

  /** Sends each decision up to {@code slotIndex} to {@code newDestinations}. */
  void coverSlot(long slotIndex, List<Peer> newDestinations) {
    coveredIndex = Math.max(coveredIndex, slotIndex);
    unannouncedIndex = coveredIndex;
    destinations = newDestinations;
    onDecided();
  }

  /** Defers to the queued handlers, because a slot that they send carries the decision for free. */
  void onDecided() {
    if (sentIndex < coveredIndex && sentIndex < log.getDecidedIndex()) {
      timer.scheduleIfIdle(0);
    }
  }

  /** Sends the pending decision, which may have ended an epoch, and forgets the covered slots. */
  void flushAndReset() {
    if (timer.isScheduled()) {
      timer.cancel();
      sendDecision();
    }
    coveredIndex = 0;
    sentIndex = 0;
  }

  private void announceDurableSlot(long slotIndex) {
    if (unannouncedIndex > 0) {
      channel.send(destinations, new DurableSlot(slotIndex));
    }
    if (slotIndex >= unannouncedIndex) {
      unannouncedIndex = 0;
    }
  }

  private void sendDecision() {
    sentIndex = log.getDecidedIndex();
    log.sendDecision(destinations);
  }
}
