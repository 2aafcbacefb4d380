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

  private static final class Entry {
    final Slot slot;
    final long totalBytes;
    long decidedNanos;
    boolean relayed;

    Entry(Slot slot, long totalBytes) {
      this.totalBytes = totalBytes;
      this.slot = slot;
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

  /** Returns the slots that were appended since the last call, or all if {@code includesSaved}. */
  List<Slot> takeUnsavedSlots(boolean includesSaved) {
    List<Slot> slots = new ArrayList<>();
    savedIndex = includesSaved ? releasedIndex : Math.max(savedIndex, releasedIndex);
    while (savedIndex < lastIndex) {
      slots.add(requireNonNull(find(++savedIndex)));
    }
    return slots;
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
    return entry == null ? null : entry.slot;
  }

  boolean contains(Position position) {
    Slot slot = find(position.index());
    return slot == null ? position.equals(base) : slot.round().equals(position.round());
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
    entries.put(++lastIndex, new Entry(slot, totalBytes));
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
      base = requireNonNull(entries.remove(base.index() + 1)).slot.getPosition();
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
      if (requireNonNull(find(i)).commands().stream().anyMatch(condition)) {
        return true;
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
      Slot slot = requireNonNull(find(index));
      if (slot.round().epoch() == epoch) {
        last = slot.getPosition();
        if (byteCount < MAX_CHAIN_BYTES) {
          slots.add(slot);
          byteCount += SLOT_CODEC.encode(slot).length;
        }
      }
    }
    Position decision =
        slots.isEmpty() ? base : getPosition(Math.min(decidedIndex, slots.getLast().index()));
    return new LogMessage.Chain(slots, decision, last);
  }

  private Position getPosition(long index) {
    return index == base.index() ? base : requireNonNull(find(index)).getPosition();
  }
}
