package org.baton.core.node.relay;

import java.util.List;
import org.baton.api.Peer;
import org.baton.core.service.SlotExchange;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Timer;

/** Sends decisions downward until they cover the last slot for which this member is responsible. */
final class DecisionSender {
  private final SlotExchange log;
  private final Timer timer;
  private List<Peer> destinations = List.of();
  private long coveredIndex;
  private long sentIndex;

  DecisionSender(ModuleContext context) {
    this.log = context.require(SlotExchange.SERVICE);
    this.timer = new Timer(context, this::sendDecision);
  }

  /** Sends each decision up to {@code slotIndex} to {@code newDestinations}. */
  void coverSlot(long slotIndex, List<Peer> newDestinations) {
    coveredIndex = Math.max(coveredIndex, slotIndex);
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

  private void sendDecision() {
    sentIndex = log.getDecidedIndex();
    log.sendDecision(destinations);
  }
}
