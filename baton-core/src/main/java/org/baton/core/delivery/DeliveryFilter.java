package org.baton.core.delivery;

import io.netty.util.collection.LongObjectHashMap;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.spi.service.BlockId;

/**
 * Turns ordered blocks into each sender's messages, once each and in send order.
 *
 * <p>A run may be ordered twice, because its sender repeated it, or before its predecessor, because
 * they took different lanes. The filter drops the first kind and holds back the second. It depends
 * on the log alone, so every member makes the same choices.
 */
final class DeliveryFilter {
  /** An ordered block, with the number of its runs that are neither delivered nor dropped. */
  private static final class OpenBlock {
    final Block block;
    int unresolvedRunCount;

    OpenBlock(Block block) {
      this.block = block;
      this.unresolvedRunCount = block.getRunCount();
    }
  }

  private record HeldRun(OpenBlock source, int runIndex) {}

  private static final class Sender {
    final Peer peer;
    final TreeMap<Long, HeldRun> heldRuns = new TreeMap<>();
    long lastSequence;

    Sender(Peer peer, long lastSequence) {
      this.peer = peer;
      this.lastSequence = lastSequence;
    }
  }

  private final Consumer<BlockId> resolvedBlocks;
  private final LongObjectHashMap<Sender> senders = new LongObjectHashMap<>();
  private long orderedIndex;

  /** {@code resolvedBlocks} receives each block once the filter no longer refers to it. */
  DeliveryFilter(Consumer<BlockId> resolvedBlocks) {
    this.resolvedBlocks = resolvedBlocks;
  }

  /**
   * Starts an epoch with no held runs, which makes its start a compact snapshot. Runs of members
   * that are not its voters are dropped from here on.
   */
  void enterEpoch(EpochStart start) {
    for (Sender sender : senders.values()) {
      sender.heldRuns.values().forEach(run -> resolve(run.source()));
    }
    senders.clear();
    for (Peer voter : start.state().membership().voters()) {
      senders.put(
          voter.id(), new Sender(voter, start.senderSequences().getOrDefault(voter.id(), 0L)));
    }
    orderedIndex = start.orderedIndex();
  }

  /** Appends the runs that {@code block} makes deliverable to {@code output}. */
  void accept(Block block, List<ExecutedSlot.DeliveredRun> output) {
    OpenBlock source = new OpenBlock(block);
    for (int runIndex = 0; runIndex < block.getRunCount(); runIndex++) {
      Sender sender = senders.get(block.getSenderId(runIndex));
      long firstSequence = block.getFirstSequence(runIndex);
      if (sender == null || firstSequence <= sender.lastSequence) {
        resolve(source);
      } else if (firstSequence == sender.lastSequence + 1) {
        deliver(sender, source, runIndex, output);
        deliverHeldRuns(sender, output);
      } else if (sender.heldRuns.putIfAbsent(firstSequence, new HeldRun(source, runIndex))
          != null) {
        resolve(source);
      }
    }
  }

  long getOrderedIndex() {
    return orderedIndex;
  }

  long getLastSequence(long senderId) {
    Sender sender = senders.get(senderId);
    return sender == null ? 0 : sender.lastSequence;
  }

  boolean hasHeldRuns(long senderId) {
    Sender sender = senders.get(senderId);
    return sender != null && !sender.heldRuns.isEmpty();
  }

  boolean isHeldBack(long senderId, long firstSequence) {
    Sender sender = senders.get(senderId);
    return sender != null && sender.heldRuns.containsKey(firstSequence);
  }

  private void deliverHeldRuns(Sender sender, List<ExecutedSlot.DeliveredRun> output) {
    while (!sender.heldRuns.isEmpty() && sender.heldRuns.firstKey() == sender.lastSequence + 1) {
      HeldRun run = sender.heldRuns.pollFirstEntry().getValue();
      deliver(sender, run.source(), run.runIndex(), output);
    }
  }

  private void deliver(
      Sender sender, OpenBlock source, int runIndex, List<ExecutedSlot.DeliveredRun> output) {
    int messageCount = source.block.getMessageCount(runIndex);
    sender.lastSequence += messageCount;
    orderedIndex += messageCount;
    output.add(new ExecutedSlot.DeliveredRun(sender.peer, source.block, runIndex));
    resolve(source);
  }

  private void resolve(OpenBlock source) {
    if (--source.unresolvedRunCount == 0) {
      resolvedBlocks.accept(source.block.getId());
    }
  }
}
