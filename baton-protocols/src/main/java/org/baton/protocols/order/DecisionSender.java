package org.baton.protocols.order;

import java.util.List;
import org.baton.api.Peer;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Timer;
import org.baton.spi.service.VoteLog;

/** Sends decisions downward until they cover the last slot for which this member is responsible. */
final class DecisionSender {
  private final VoteLog log;
  private final Timer timer;
  private List<Peer> destinations = List.of();
  private long coveredIndex;
  private long sentIndex;

  DecisionSender(ModuleContext context) {
    this.log = context.require(VoteLog.SERVICE);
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

  /** Omits the known decisions before {@code slotIndex}, which that slot brings to every member. */
  void skipDecisionsBefore(long slotIndex) {
    sentIndex = Math.max(sentIndex, Math.min(log.getDecidedIndex(), slotIndex - 1));
    timer.cancel();
    onDecided();
  }

  private void sendDecision() {
    sentIndex = log.getDecidedIndex();
    log.sendDecision(destinations);
  }
}
