package org.baton.consensus;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.baton.spi.service.BlockId;

/**
 * The state of one Paxos acceptor and learner: what it has accepted, and what it knows is chosen.
 */
final class PaxosLog {
  /** The value that {@code ballot} proposed for the consensus instance {@code index}. */
  record Entry(long index, long ballot, List<BlockId> blocks) {
    Entry withBallot(long newBallot) {
      return new Entry(index, newBallot, blocks);
    }
  }

  private final Consumer<List<BlockId>> chosenValueHandler;
  private final TreeMap<Long, Entry> entries = new TreeMap<>();
  private long discardedIndex;
  private long chosenIndex;

  PaxosLog(Consumer<List<BlockId>> chosenValueHandler) {
    this.chosenValueHandler = chosenValueHandler;
  }

  /** Returns the index up to which entries are chosen and no longer retained. */
  long getDiscardedIndex() {
    return discardedIndex;
  }

  long getChosenIndex() {
    return chosenIndex;
  }

  long getLastIndex() {
    return entries.isEmpty() ? chosenIndex : entries.lastKey();
  }

  /** Returns the index up to which every entry is chosen, or was accepted in {@code ballot}. */
  long getMatchIndex(long ballot) {
    long matchIndex = chosenIndex;
    for (Entry entry : entries.tailMap(chosenIndex, false).values()) {
      if (entry.index() != matchIndex + 1 || entry.ballot() != ballot) {
        break;
      }
      matchIndex++;
    }
    return matchIndex;
  }

  List<Entry> listEntriesAfter(long index) {
    return List.copyOf(entries.tailMap(index, false).values());
  }

  /** Keeps, for each index, the entry with the highest ballot. */
  void accept(Entry entry) {
    if (entry.index() > chosenIndex) {
      entries.merge(
          entry.index(), entry, (known, added) -> added.ballot() > known.ballot() ? added : known);
    }
  }

  /** Proposes each unchosen entry again in {@code ballot}, and an empty value for each gap. */
  void adoptEntries(long ballot) {
    for (long index = chosenIndex + 1; index <= getLastIndex(); index++) {
      Entry known = entries.get(index);
      accept(new Entry(index, ballot, known == null ? List.of() : known.blocks()));
    }
  }

  /** The owner of {@code ballot} knows that its entries up to {@code index} are chosen. */
  void learnChosen(long ballot, long index) {
    long lastIndex = Math.min(index, getMatchIndex(ballot));
    while (chosenIndex < lastIndex) {
      chosenValueHandler.accept(requireNonNull(entries.get(++chosenIndex)).blocks());
    }
    discardUpTo(chosenIndex - CommitteeConsensus.RETAINED_DECIDED_ENTRIES);
  }

  /**
   * Forgets the entries up to {@code index}, which are chosen, even if they were not learned here.
   */
  void discardUpTo(long index) {
    discardedIndex = Math.max(discardedIndex, index);
    chosenIndex = Math.max(chosenIndex, index);
    entries.headMap(index, true).clear();
  }
}
