package org.baton.core.node.log;

import static java.util.Objects.requireNonNull;

import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.baton.core.slot.Position;
import org.baton.core.slot.Slot;
import org.baton.core.state.Command;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Cut;
import org.baton.spi.service.Round;
import org.jspecify.annotations.Nullable;

/**
 * One member's slots. The log follows the highest chain that the member has seen, ordered by the
 * round and then the index of the last slot, and never changes a decided slot.
 *
 * <p>This is safe because a round starts from the highest log in a majority (see {@link Election}),
 * so the chain of a later round contains every slot that an earlier round can decide.
 */
final class SlotLog {
  private static final int MAX_CHAIN_BYTES = 128 << 10;
  private static final Codec<Slot> SLOT_CODEC = Codec.of(Slot.class);

  /** The log retains thousands of executed slots, whose objects would lengthen each collection. */
  private static final class Entry {
    final Round round;
    final long totalBytes;
    long decidedNanos;
    boolean relayed;
    private @Nullable Slot slot;
    private byte @Nullable [] bytes;

    Entry(Slot slot, Round round, long totalBytes) {
      this.round = round;
      this.totalBytes = totalBytes;
      this.slot = slot;
    }

    Slot getSlot() {
      return slot != null ? slot : SLOT_CODEC.decode(getBytes());
    }

    byte[] getBytes() {
      if (bytes == null) {
        bytes = SLOT_CODEC.encode(requireNonNull(slot));
      }
      return bytes;
    }

    void compact() {
      bytes = getBytes();
      slot = null;
    }
  }

  private final LongObjectHashMap<Entry> entries = new LongObjectHashMap<>();
  private final Map<Long, Long> cutPositions = new HashMap<>();
  private Position base;
  private long baseTotalBytes;
  private long lastIndex;
  private long heldIndex;
  private long decidedIndex;
  private long savedIndex;

  /** A successor needs only the slots after this one. */
  private long releasedIndex;

  private long stableIndex;

  /** Creates a log whose slots up to {@code base} are executed and forgotten. */
  SlotLog(Position base) {
    this.base = base;
    lastIndex = base.index();
    heldIndex = lastIndex;
    decidedIndex = lastIndex;
    releasedIndex = lastIndex;
  }

  /** Fills an empty log. The blocks of the executed slots may have been freed. */
  void restore(List<Slot> slots, long executedIndex, long savedDecidedIndex) {
    slots.forEach(this::append);
    heldIndex = executedIndex;
    decidedIndex = savedDecidedIndex;
    savedIndex = lastIndex;
  }

  /** Returns the first index that was appended since the last call, or that a successor needs. */
  long takeFirstUnsavedIndex(boolean includesSaved) {
    long firstIndex = (includesSaved ? releasedIndex : Math.max(savedIndex, releasedIndex)) + 1;
    savedIndex = lastIndex;
    return firstIndex;
  }

  /** Returns the encoding of a slot that this log has. */
  byte[] getBytes(long index) {
    return requireNonNull(entries.get(index)).getBytes();
  }

  /** Keeps only the encoding of the slot at {@code index}, if there is one. */
  void compact(long index) {
    Entry entry = entries.get(index);
    if (entry != null) {
      entry.compact();
    }
  }

  long getReleasedIndex() {
    return releasedIndex;
  }

  /** Returns the last slot that a successor does not need. */
  Position getReleased() {
    return getPosition(releasedIndex);
  }

  /** Returns the highest stable slot in any checkpoint. That holds whether or not it is decided. */
  long getStableIndex() {
    return stableIndex;
  }

  long getLastIndex() {
    return lastIndex;
  }

  /** Returns the last slot up to which this member holds all blocks. */
  long getHeldIndex() {
    return heldIndex;
  }

  long getDecidedIndex() {
    return decidedIndex;
  }

  Position getLast() {
    return getPosition(lastIndex);
  }

  Position getHeld() {
    return getPosition(heldIndex);
  }

  Position getDecided() {
    return getPosition(decidedIndex);
  }

  @Nullable Slot find(long index) {
    Entry entry = entries.get(index);
    return entry == null ? null : entry.getSlot();
  }

  boolean contains(Position position) {
    Entry entry = entries.get(position.index());
    return entry == null ? position.equals(base) : entry.round.equals(position.round());
  }

  /**
   * Returns the sum of {@code RunSequence.sharedByteCount} from this log's creation up to {@code
   * index}, or up to the nearest slot that it has.
   */
  long getTotalBytes(long index) {
    Entry entry = entries.get(Math.min(index, lastIndex));
    return entry == null ? baseTotalBytes : entry.totalBytes;
  }

  /** Returns the last block of a lane that a slot has cut since the last truncation, or 0. */
  long getCutPosition(long writerId) {
    return cutPositions.getOrDefault(writerId, 0L);
  }

  /**
   * Merges consecutive slots of another member's log, and returns those that were new.
   *
   * @param chainLast the end of that member's log
   * @param chainDecidedIndex the index up to which that member's log is decided
   */
  List<Slot> merge(List<Slot> chain, Position chainLast, long chainDecidedIndex) {
    List<Slot> appended = new ArrayList<>();
    for (Slot slot : chain) {
      if (slot.index() <= decidedIndex || contains(slot.getPosition())) {
        continue;
      }
      if (!contains(slot.getPreviousPosition())) {
        break;
      }
      if (slot.index() <= lastIndex) {
        if (!chainLast.isAfter(getLast()) && slot.index() > chainDecidedIndex) {
          break;
        }
        truncateAfter(slot.index() - 1);
      }
      append(slot);
      appended.add(slot);
    }
    return appended;
  }

  void append(Slot slot) {
    long totalBytes = getTotalBytes(lastIndex) + slot.runs().sharedByteCount();
    Round lastRound = getLast().round();
    Round round = lastRound.equals(slot.round()) ? lastRound : slot.round();
    entries.put(++lastIndex, new Entry(slot, round, totalBytes));
    for (BlockId last : slot.getCut().lastBlocks()) {
      cutPositions.merge(last.writerId(), last.sequence(), Math::max);
    }
    for (Command command : slot.commands()) {
      if (command instanceof Command.Checkpoint checkpoint) {
        stableIndex = Math.max(stableIndex, checkpoint.stableSlot());
      }
    }
  }

  void truncateAfter(long index) {
    for (; lastIndex > index; lastIndex--) {
      entries.remove(lastIndex);
    }
    heldIndex = Math.min(heldIndex, index);
    savedIndex = Math.min(savedIndex, index);
    decidedIndex = Math.min(decidedIndex, index);
    cutPositions.clear();
  }

  /**
   * Keeps the executed slots up to {@code index} only for repairs, and only after {@code
   * tailIndex}.
   */
  void release(long index, long tailIndex) {
    releasedIndex = index;
    while (base.index() < tailIndex) {
      baseTotalBytes = getTotalBytes(base.index() + 1);
      base = getPosition(base.index() + 1);
      entries.remove(base.index());
    }
  }

  /**
   * Forgets the slots up to the decided slot {@code target}. Keeps the later ones if they follow
   * it, because this member may have voted for them.
   */
  void skipTo(Position target) {
    if (contains(target)) {
      release(target.index(), target.index());
    } else {
      truncateAfter(base.index());
      base = target;
      lastIndex = target.index();
      releasedIndex = lastIndex;
    }
    heldIndex = Math.max(heldIndex, target.index());
    decidedIndex = Math.max(decidedIndex, target.index());
  }

  /** Advances the held index over the next slot if its cut is held, and returns that slot. */
  @Nullable Slot holdNextSlot(Predicate<Cut> isHeld) {
    Slot next = find(heldIndex + 1);
    if (next == null || !isHeld.test(next.getCut())) {
      return null;
    }
    heldIndex++;
    return next;
  }

  /** Applies as much of a decision as this log shares with it, and tells whether any was new. */
  boolean decide(Position decision, long nowNanos) {
    boolean logIsPrefix =
        decision.index() > lastIndex && decision.round().equals(getLast().round());
    long index = logIsPrefix ? lastIndex : decision.index();
    if (index <= decidedIndex || !(logIsPrefix || contains(decision))) {
      return false;
    }
    while (decidedIndex < index) {
      requireNonNull(entries.get(++decidedIndex)).decidedNanos = nowNanos;
    }
    return true;
  }

  /** Tells whether this member knew the decision of a slot before {@code timeNanos}. */
  boolean wasDecidedBefore(long index, long timeNanos) {
    Entry entry = entries.get(index);
    return index <= decidedIndex && (entry == null || entry.decidedNanos < timeNanos);
  }

  /** Returns true the first time that it is called for a slot. */
  boolean markRelayed(long index) {
    Entry entry = requireNonNull(entries.get(index));
    boolean first = !entry.relayed;
    entry.relayed = true;
    return first;
  }

  boolean containsCommandAfter(long index, Predicate<Command> condition) {
    for (long i = Math.max(index, base.index()) + 1; i <= lastIndex; i++) {
      for (Command command : requireNonNull(find(i)).commands()) {
        if (condition.test(command)) {
          return true;
        }
      }
    }
    return false;
  }

  /** Returns a page of this log's slots of {@code epoch}, from {@code firstIndex} on. */
  LogMessage.Chain readChain(long epoch, long firstIndex) {
    List<Slot> slots = new ArrayList<>();
    int byteCount = 0;
    Position last = base;
    for (long index = Math.max(firstIndex, base.index() + 1); index <= lastIndex; index++) {
      Entry entry = requireNonNull(entries.get(index));
      if (entry.round.epoch() == epoch) {
        last = getPosition(index);
        if (byteCount < MAX_CHAIN_BYTES) {
          slots.add(entry.getSlot());
          byteCount += entry.getBytes().length;
        }
      }
    }
    Position decision =
        slots.isEmpty() ? base : getPosition(Math.min(decidedIndex, slots.getLast().index()));
    return new LogMessage.Chain(slots, decision, last);
  }

  private Position getPosition(long index) {
    return index == base.index()
        ? base
        : new Position(requireNonNull(entries.get(index)).round, index);
  }
}
