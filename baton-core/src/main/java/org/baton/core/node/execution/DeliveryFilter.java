package org.baton.core.node.execution;

import static java.util.Objects.requireNonNull;

import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.baton.api.MessageId;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.ExecutedSlot;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.RunRange;

/**
 * Turns ordered runs into each sender's messages, once each and in send order.
 *
 * <p>A run may be ordered twice, because its sender repeated it, or before its predecessor, because
 * they took different lanes. The filter drops the first kind and holds back the second. It depends
 * on the log alone, so every member makes the same choices.
 */
final class DeliveryFilter {
  /** A block of a cut, with the number of its runs that are neither delivered nor dropped. */
  private static final class OpenBlock {
    final Block block;
    final BitSet orderedRuns = new BitSet();
    int unresolvedRunCount;
    int heldRunCount;

    OpenBlock(Block block) {
      this.block = block;
      this.unresolvedRunCount = block.getRunCount();
    }

    IntStream streamUnorderedRuns() {
      return IntStream.range(0, block.getRunCount()).filter(index -> !orderedRuns.get(index));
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
  private final Map<BlockId, OpenBlock> partlyOrderedBlocks = new LinkedHashMap<>();
  private final NameFilter names;
  private long orderedIndex;
  private long heldBytes;

  /** {@code resolvedBlocks} receives each block once the filter no longer refers to it. */
  DeliveryFilter(Consumer<BlockId> resolvedBlocks, NameFilter names) {
    this.names = names;
    this.resolvedBlocks = resolvedBlocks;
  }

  /**
   * Starts an epoch with no held or unordered runs, which makes its start a compact snapshot. Runs
   * of members that are not its voters are dropped from here on.
   */
  void enterEpoch(EpochStart start) {
    dropHeldRuns();
    for (OpenBlock source : partlyOrderedBlocks.values()) {
      source.streamUnorderedRuns().forEach(_ -> resolve(source));
    }
    partlyOrderedBlocks.clear();
    senders.clear();
    for (Peer voter : start.state().membership().voters()) {
      senders.put(
          voter.id(), new Sender(voter, start.senderSequences().getOrDefault(voter.id(), 0L)));
    }
    orderedIndex = start.orderedIndex();
  }

  /** Their senders repeat them. */
  void dropHeldRuns() {
    for (Sender sender : senders.values()) {
      for (HeldRun run : sender.heldRuns.values()) {
        countHeldRuns(run.source(), -1);
        resolve(run.source());
      }
      sender.heldRuns.clear();
    }
  }

  /** Returns the uncompressed size of the blocks with a held run. */
  long countHeldBytes() {
    return heldBytes;
  }

  SavedExecution.Filter save(List<Peer> voters) {
    Map<OpenBlock, List<Integer>> heldRuns = new LinkedHashMap<>();
    partlyOrderedBlocks.values().forEach(source -> heldRuns.put(source, new ArrayList<>()));
    List<Long> lastSequences = new ArrayList<>(voters.size());
    for (Peer voter : voters) {
      Sender sender = requireNonNull(senders.get(voter.id()));
      lastSequences.add(sender.lastSequence);
      if (!sender.heldRuns.isEmpty()) {
        for (HeldRun run : sender.heldRuns.values()) {
          heldRuns.computeIfAbsent(run.source(), _ -> new ArrayList<>()).add(run.runIndex());
        }
      }
    }
    List<SavedExecution.OpenBlock> openBlocks = new ArrayList<>();
    heldRuns.forEach(
        (source, runIndexes) ->
            openBlocks.add(
                new SavedExecution.OpenBlock(
                    source.block.getId(),
                    source.streamUnorderedRuns().boxed().toList(),
                    runIndexes)));
    return new SavedExecution.Filter(
        orderedIndex, lastSequences, openBlocks, names.getTable().saveNumbers());
  }

  /** Replaces the state with the result of {@link #save} for the same {@code voters}. */
  void restore(SavedExecution.Filter saved, List<Peer> voters, Function<BlockId, Block> blocks) {
    orderedIndex = saved.orderedIndex();
    heldBytes = 0;
    senders.clear();
    partlyOrderedBlocks.clear();
    for (int rank = 0; rank < voters.size(); rank++) {
      Peer voter = voters.get(rank);
      senders.put(voter.id(), new Sender(voter, saved.lastSequences().get(rank)));
    }
    for (SavedExecution.OpenBlock open : saved.openBlocks()) {
      OpenBlock source = new OpenBlock(blocks.apply(open.id()));
      source.orderedRuns.set(0, source.block.getRunCount());
      open.unorderedRuns().forEach(source.orderedRuns::clear);
      source.unresolvedRunCount = open.unorderedRuns().size() + open.heldRuns().size();
      if (!open.unorderedRuns().isEmpty()) {
        partlyOrderedBlocks.put(open.id(), source);
      }
      for (int runIndex : open.heldRuns()) {
        Sender sender = requireNonNull(senders.get(source.block.getSenderId(runIndex)));
        sender.heldRuns.put(source.block.getFirstSequence(runIndex), new HeldRun(source, runIndex));
        countHeldRuns(source, 1);
      }
    }
  }

  /** Retains a block of a cut until all its runs are ordered. */
  void addBlock(Block block) {
    partlyOrderedBlocks.put(block.getId(), new OpenBlock(block));
  }

  /**
   * Orders the runs of {@code range} that are new, and appends what becomes deliverable to {@code
   * output}.
   */
  void accept(RunRange range, List<ExecutedSlot.DeliveredRun> output) {
    OpenBlock source = partlyOrderedBlocks.get(range.block());
    if (source == null) {
      return;
    }
    int runCount = source.block.getRunCount();
    for (int index = range.firstRunIndex();
        index < Math.min(range.endRunIndex(), runCount);
        index++) {
      if (!source.orderedRuns.get(index)) {
        source.orderedRuns.set(index);
        acceptRun(source, index, output);
      }
    }
    if (source.orderedRuns.nextClearBit(0) == runCount) {
      partlyOrderedBlocks.remove(range.block());
    }
  }

  List<BlockId> listPartlyOrderedBlocks() {
    return List.copyOf(partlyOrderedBlocks.keySet());
  }

  private void acceptRun(OpenBlock source, int runIndex, List<ExecutedSlot.DeliveredRun> output) {
    Block block = source.block;
    Sender sender = senders.get(block.getSenderId(runIndex));
    long firstSequence = block.getFirstSequence(runIndex);
    if (sender == null || firstSequence <= sender.lastSequence) {
      resolve(source);
    } else if (firstSequence == sender.lastSequence + 1) {
      deliver(sender, source, runIndex, output);
      deliverHeldRuns(sender, output);
    } else if (sender.heldRuns.putIfAbsent(firstSequence, new HeldRun(source, runIndex)) != null) {
      resolve(source);
    } else {
      countHeldRuns(source, 1);
    }
  }

  long getOrderedIndex() {
    return orderedIndex;
  }

  void setOrderedIndex(long index) {
    orderedIndex = index;
  }

  long getLastSequence(long senderId) {
    Sender sender = senders.get(senderId);
    return sender == null ? 0 : sender.lastSequence;
  }

  /** Returns the first message of each held run of these senders. */
  Set<MessageId> collectHeldRuns(Collection<Long> senderIds) {
    Set<MessageId> ids = new HashSet<>();
    for (long senderId : senderIds) {
      Sender sender = senders.get(senderId);
      if (sender != null) {
        sender.heldRuns.keySet().forEach(sequence -> ids.add(new MessageId(senderId, sequence)));
      }
    }
    return ids;
  }

  /** Like {@link #collectHeldRuns}, for all runs that {@link #enterEpoch} would drop. */
  Set<MessageId> collectUnresolvedRuns(Collection<Long> senderIds) {
    Set<MessageId> ids = collectHeldRuns(senderIds);
    for (OpenBlock source : partlyOrderedBlocks.values()) {
      Block block = source.block;
      source
          .streamUnorderedRuns()
          .filter(index -> senderIds.contains(block.getSenderId(index)))
          .forEach(
              index ->
                  ids.add(new MessageId(block.getSenderId(index), block.getFirstSequence(index))));
    }
    return ids;
  }

  boolean isHeldBack(long senderId, long firstSequence) {
    Sender sender = senders.get(senderId);
    return sender != null && sender.heldRuns.containsKey(firstSequence);
  }

  private void deliverHeldRuns(Sender sender, List<ExecutedSlot.DeliveredRun> output) {
    while (!sender.heldRuns.isEmpty() && sender.heldRuns.firstKey() == sender.lastSequence + 1) {
      HeldRun run = sender.heldRuns.pollFirstEntry().getValue();
      countHeldRuns(run.source(), -1);
      deliver(sender, run.source(), run.runIndex(), output);
    }
  }

  private void deliver(
      Sender sender, OpenBlock source, int runIndex, List<ExecutedSlot.DeliveredRun> output) {
    int messageCount = source.block.getMessageCount(runIndex);
    sender.lastSequence += messageCount;
    if (names.executeRun(source.block, runIndex)) {
      orderedIndex += messageCount;
      output.add(new ExecutedSlot.DeliveredRun(sender.peer, source.block, runIndex));
    }
    resolve(source);
  }

  private void countHeldRuns(OpenBlock source, int addedCount) {
    heldBytes -= source.heldRunCount > 0 ? source.block.getUncompressedByteCount() : 0;
    source.heldRunCount += addedCount;
    heldBytes += source.heldRunCount > 0 ? source.block.getUncompressedByteCount() : 0;
  }

  private void resolve(OpenBlock source) {
    if (--source.unresolvedRunCount == 0) {
      resolvedBlocks.accept(source.block.getId());
    }
  }
}
