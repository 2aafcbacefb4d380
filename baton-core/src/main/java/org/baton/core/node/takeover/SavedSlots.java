package org.baton.core.node.takeover;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import org.baton.core.memory.LogWriter;
import org.baton.core.memory.NodeMemory;
import org.baton.core.memory.Reserve;
import org.baton.core.node.log.ReplicatedLog;
import org.baton.core.node.log.SavedReplica;
import org.baton.core.node.stream.RecordTypes;

/** The last record in the node's log of each slot that a successor needs. */
final class SavedSlots {
  private static final class Entry {
    final long slotIndex;
    long position;

    Entry(long slotIndex, long position) {
      this.slotIndex = slotIndex;
      this.position = position;
    }
  }

  private final LogWriter writer;
  private final ReplicatedLog log;

  /** By slot index. A renewal takes the positions out of order. */
  private final ArrayDeque<Entry> entries = new ArrayDeque<>();

  private long minPosition = Long.MAX_VALUE;

  SavedSlots(LogWriter writer, ReplicatedLog log) {
    this.writer = writer;
    this.log = log;
  }

  /** Returns the position of the oldest record, or Long.MAX_VALUE. */
  long getMinPosition() {
    return minPosition;
  }

  /** Adds the record of the slot after the last one. */
  void addRecord(long slotIndex, long position) {
    entries.add(new Entry(slotIndex, position));
    minPosition = Math.min(minPosition, position);
  }

  /** Appends the new slots of {@code replica}, or all if {@code includesSaved}. */
  void save(SavedReplica replica, boolean includesSaved) {
    long firstIndex = log.takeFirstUnsavedIndex(includesSaved);
    int previousCount = entries.size();
    while (!entries.isEmpty() && entries.getLast().slotIndex >= firstIndex) {
      entries.removeLast();
    }
    while (!entries.isEmpty() && entries.getFirst().slotIndex <= replica.base().index()) {
      entries.removeFirst();
    }
    if (entries.size() < previousCount) {
      updateMinPosition();
    }
    for (long index = firstIndex; index <= replica.lastIndex(); index++) {
      addRecord(index, writer.append(RecordTypes.SLOT, log.getSlotBytes(index)));
    }
  }

  /** Appends the slots before {@code end} again, as far as there is space. */
  void renewRecords(long end) {
    if (minPosition >= end) {
      return;
    }
    Comparator<Entry> oldestFirst = Comparator.comparingLong(it -> it.position);
    List<Entry> oldEntries =
        entries.stream().filter(it -> it.position < end).sorted(oldestFirst).toList();
    long byteCount =
        oldEntries.stream().mapToLong(it -> log.getSlotBytes(it.slotIndex).length).sum();
    // The copies of the blocks may have filled the log, and free nothing without these.
    Reserve reserve = byteCount <= writer.getReserveBytes() / 4 ? Reserve.PROTOCOL : Reserve.NONE;
    for (Entry entry : oldEntries) {
      byte[] bytes = log.getSlotBytes(entry.slotIndex);
      long position =
          writer.tryAppend(RecordTypes.SLOT, bytes.length, reserve, body -> body.put(bytes));
      if (position == NodeMemory.NO_POSITION) {
        break;
      }
      entry.position = position;
    }
    updateMinPosition();
  }

  private void updateMinPosition() {
    minPosition = Long.MAX_VALUE;
    for (Entry entry : entries) {
      minPosition = Math.min(minPosition, entry.position);
    }
  }
}
