package org.baton.consensus;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.baton.spi.service.BlockId;

/** The entries of one Raft participant. Indexes start at 1. */
final class RaftLog {
  record Entry(long term, List<BlockId> blocks) {}

  private final Consumer<List<BlockId>> committedValueHandler;
  private final List<Entry> entries = new ArrayList<>();
  private long discardedIndex;
  private long discardedTerm;
  private long commitIndex;

  RaftLog(Consumer<List<BlockId>> committedValueHandler) {
    this.committedValueHandler = committedValueHandler;
  }

  /** Returns the index up to which entries are committed and no longer retained. */
  long getDiscardedIndex() {
    return discardedIndex;
  }

  long getCommitIndex() {
    return commitIndex;
  }

  long getLastIndex() {
    return discardedIndex + entries.size();
  }

  long getLastTerm() {
    return getTerm(getLastIndex());
  }

  /** {@code index} must be from the discarded index to the last. */
  long getTerm(long index) {
    return index == discardedIndex ? discardedTerm : getEntry(index).term();
  }

  /** Tells whether this log equals the leader's up to {@code index}, given the term there. */
  boolean matches(long index, long term) {
    return index <= commitIndex || (index <= getLastIndex() && getTerm(index) == term);
  }

  List<Entry> listEntriesAfter(long index) {
    return List.copyOf(viewEntriesAfter(index));
  }

  void append(Entry entry) {
    entries.add(entry);
  }

  /** Adds the leader's entries. A conflict deletes the own entry and all later ones. */
  void mergeEntries(long previousIndex, List<Entry> leaderEntries) {
    long index = previousIndex;
    for (Entry entry : leaderEntries) {
      if (!matches(++index, entry.term())) {
        viewEntriesAfter(index - 1).clear();
        entries.add(entry);
      }
    }
  }

  void commitUpTo(long index) {
    while (commitIndex < index) {
      committedValueHandler.accept(getEntry(++commitIndex).blocks());
    }
    while (commitIndex - discardedIndex > CommitteeConsensus.RETAINED_DECIDED_ENTRIES) {
      discardedTerm = entries.removeFirst().term();
      discardedIndex++;
    }
  }

  /** Skips the entries up to {@code index}, which are committed, and drops all others. */
  void restartAfter(long index, long term) {
    entries.clear();
    discardedIndex = index;
    discardedTerm = term;
    commitIndex = index;
  }

  private Entry getEntry(long index) {
    return viewEntriesAfter(index - 1).getFirst();
  }

  private List<Entry> viewEntriesAfter(long index) {
    return entries.subList((int) (index - discardedIndex), entries.size());
  }
}
