package org.baton.core.node.relay;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.core.node.relay.RelayMessage.Progress;
import org.baton.core.service.Lanes;
import org.baton.core.service.SlotExchange;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Timer;

/**
 * Tells this node's parent how far the node is, if its votes do not. A node that keeps up with the
 * majority therefore sends nothing.
 */
final class ProgressReporter {
  /** A node that lacks a block of an older slot counts as late in all lanes. */
  private static final int MAX_SCANNED_SLOTS = 64;

  private final SlotExchange log;
  private final Lanes lanes;
  private final Channel<RelayMessage> channel;
  private final VoteReporter votes;
  private final RelayTimeout timeout;
  private final Timer timer;
  private List<Peer> parent = List.of();
  private long relayedIndex;
  private Progress lastReport = ChildMonitor.NO_PROGRESS;

  ProgressReporter(
      ModuleContext context,
      Channel<RelayMessage> channel,
      VoteReporter votes,
      RelayTimeout timeout) {
    this.log = context.require(SlotExchange.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.channel = channel;
    this.votes = votes;
    this.timeout = timeout;
    this.timer = new Timer(context, this::sendReport);
  }

  /** A relay also confirms slots that stay undecided, so that the leader need not replace it. */
  void recordSlot(long slotIndex, Peer source, boolean isRelayed) {
    parent = List.of(source);
    relayedIndex = isRelayed ? slotIndex : 0;
    scheduleReport();
  }

  void scheduleReport() {
    if (isReportNeeded()) {
      timer.scheduleIfIdle(timeout.getResolutionNanos());
    }
  }

  /** Forgets the indexes of an earlier round. */
  void reset() {
    parent = List.of();
    lastReport = ChildMonitor.NO_PROGRESS;
  }

  private boolean isReportNeeded() {
    long votedIndex = votes.getReportedOwnIndex();
    return !parent.isEmpty()
        && (Math.max(votedIndex, lastReport.heldIndex()) < log.getDecidedIndex()
            || Math.max(votedIndex, lastReport.receivedIndex()) < relayedIndex);
  }

  private void sendReport() {
    if (isReportNeeded()) {
      Progress progress = measureProgress();
      if (!progress.equals(lastReport)) {
        lastReport = progress;
        channel.send(parent, progress);
      }
    }
  }

  private Progress measureProgress() {
    long heldIndex = log.getHeldIndex();
    long endIndex = Math.clamp(log.getLastIndex(), heldIndex, heldIndex + MAX_SCANNED_SLOTS);
    Map<Long, Long> heldIndexesByLane = new HashMap<>();
    long awaitedNodeId = 0;
    for (long slotIndex = heldIndex + 1; slotIndex <= endIndex; slotIndex++) {
      for (BlockId last : log.getCut(slotIndex).lastBlocks()) {
        boolean isHeld = lanes.getHeldPosition(last.writerId()) >= last.sequence();
        heldIndexesByLane.merge(last.writerId(), isHeld ? endIndex : slotIndex - 1, Math::min);
        if (!isHeld && slotIndex == heldIndex + 1) {
          awaitedNodeId = lanes.getParentId(last.writerId());
        }
      }
    }
    List<Long> sorted = heldIndexesByLane.values().stream().sorted().toList();
    long mostlyHeldIndex = sorted.isEmpty() ? endIndex : sorted.get(sorted.size() / 2);
    return new Progress(log.getLastIndex(), mostlyHeldIndex, heldIndex, awaitedNodeId);
  }
}
