package org.baton.core.node.block;

import static java.util.Objects.requireNonNull;

import io.netty.util.collection.LongObjectHashMap;
import java.util.List;
import java.util.stream.Stream;
import org.baton.core.block.Block;
import org.baton.core.node.repair.RepairableLane;
import org.baton.core.node.repair.SentCopies;
import org.baton.spi.service.BlockId;
import org.jspecify.annotations.Nullable;

/**
 * This member's blocks of one writer. Positions satisfy ordered &le; logged &le; held &le; known.
 */
final class Lane implements RepairableLane {
  /** A block, and what has happened to it here. */
  static final class Entry {
    final Block block;
    final long storedNanos;
    final SentCopies copies;

    /** The header with which a route last delivered the block. */
    BlockFrame.@Nullable Push received;

    /** The header with the highest attempt that was received or sent. */
    BlockFrame.@Nullable Push latest;

    /** {@link #storedNanos} in platform time. */
    long arrivalNanos;

    /** The copies that multicast modules have sent. */
    int forwardedCount;

    Entry(Block block, long storedNanos) {
      this.block = block;
      this.copies = new SentCopies(block.getByteCount());
      this.storedNanos = storedNanos;
    }

    void recordRoute(BlockFrame.Push push) {
      if (latest == null || push.route().attempt() >= latest.route().attempt()) {
        latest = push;
      }
    }
  }

  private final long writerId;
  private final LongObjectHashMap<Entry> entries = new LongObjectHashMap<>();
  private long orderedPosition;
  private long loggedPosition;
  private long heldPosition;
  private long receivedPosition;
  private long knownPosition;
  private long lastSourceId;
  private long parentId;
  private boolean closed;

  Lane(long writerId, long orderedPosition) {
    this.writerId = writerId;
    this.orderedPosition = orderedPosition;
    this.loggedPosition = orderedPosition;
    this.heldPosition = orderedPosition;
    this.knownPosition = orderedPosition;
  }

  @Override
  public long getWriterId() {
    return writerId;
  }

  @Override
  public long getOrderedPosition() {
    return orderedPosition;
  }

  @Override
  public long getHeldPosition() {
    return heldPosition;
  }

  @Override
  public long getReceivedPosition() {
    return receivedPosition;
  }

  @Override
  public long getParentId() {
    return parentId;
  }

  /** A push from {@code sourceId} extended the held prefix. */
  void recordSource(long sourceId) {
    parentId = sourceId == lastSourceId ? sourceId : 0;
    lastSourceId = sourceId;
  }

  @Override
  public long getKnownPosition() {
    return knownPosition;
  }

  @Nullable Entry find(long sequence) {
    return entries.get(sequence);
  }

  @Override
  public boolean isMissing(long sequence) {
    return !closed && sequence > heldPosition && !entries.containsKey(sequence);
  }

  /** Stores a missing block, and tells whether the held prefix grew. */
  boolean store(Entry entry) {
    long sequence = entry.block.getId().sequence();
    entries.put(sequence, entry);
    receivedPosition = Math.max(receivedPosition, sequence);
    learn(sequence);
    long previousPosition = heldPosition;
    extendHeldPrefix();
    return heldPosition > previousPosition;
  }

  private void extendHeldPrefix() {
    while (entries.containsKey(heldPosition + 1)) {
      heldPosition++;
    }
  }

  /** Adds the held blocks up to {@code lastSequence} that are not logged to {@code blocks}. */
  void collectUnloggedBlocks(long lastSequence, List<Block> blocks) {
    for (long sequence = loggedPosition + 1; sequence <= lastSequence; sequence++) {
      blocks.add(requireNonNull(find(sequence)).block);
    }
  }

  void markLogged(long sequence) {
    loggedPosition = Math.max(loggedPosition, sequence);
  }

  void resetLoggedPosition() {
    loggedPosition = orderedPosition;
  }

  void learn(long sequence) {
    if (!closed) {
      knownPosition = Math.max(knownPosition, sequence);
    }
  }

  /** The missing blocks up to {@code sequence}, if any, are skipped. */
  void markOrdered(long sequence) {
    orderedPosition = Math.max(orderedPosition, sequence);
    markLogged(sequence);
    if (heldPosition < sequence) {
      heldPosition = sequence;
      extendHeldPrefix();
      learn(sequence);
    }
  }

  Stream<BlockId> streamBlockIds() {
    return entries.values().stream().map(entry -> entry.block.getId());
  }

  /** Removes a block, which the caller then owns. */
  Entry removeEntry(long sequence) {
    return requireNonNull(entries.remove(sequence));
  }

  /** Frees a block, and returns its size. */
  private int release(long sequence) {
    Block block = removeEntry(sequence).block;
    int byteCount = block.getByteCount();
    block.release();
    return byteCount;
  }

  /** Refuses further blocks, frees those after {@code lastRetained}, and returns their size. */
  long close(long lastRetained) {
    closed = true;
    heldPosition = orderedPosition;
    knownPosition = orderedPosition;
    long byteCount = 0;
    for (long sequence : List.copyOf(entries.keySet())) {
      if (sequence > lastRetained) {
        byteCount += release(sequence);
      }
    }
    return byteCount;
  }

  boolean isClosedAndEmpty() {
    return closed && entries.isEmpty();
  }
}
