package org.baton.checker;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.baton.checker.history.History;
import org.baton.checker.history.HistoryEvent;
import org.baton.checker.history.HistoryEvent.Restarted;
import org.baton.checker.history.HistoryEvent.Restored;

/**
 * The restarts of a run. A generation's sequence is its predecessor's up to the recovered index,
 * followed by new messages. Only a forced restart may drop a delivered message.
 */
final class Generations {
  static final long FIRST = 1;

  private final NavigableMap<Long, Restarted> restarts = new TreeMap<>();

  Generations(List<History> histories) {
    histories.stream()
        .flatMap(history -> history.getEvents(Restarted.class).stream())
        .sorted(Comparator.comparingLong(Restarted::timeNanos))
        .forEach(restart -> restarts.putIfAbsent(restart.generation(), restart));
  }

  /** Returns {@link HistoryEvent#NOT_RECORDED} if the snapshot of {@code history} names none. */
  static long getRestoredGeneration(History history) {
    return history.findFirst(Restored.class).map(Restored::generation).orElse(FIRST);
  }

  /** Returns the last generation that the snapshot or the callbacks of {@code history} reached. */
  static long getLastGeneration(History history) {
    List<Restarted> reports = history.getEvents(Restarted.class);
    long generation =
        reports.isEmpty() ? getRestoredGeneration(history) : reports.getLast().generation();
    return generation == HistoryEvent.NOT_RECORDED ? FIRST : generation;
  }

  /** Returns the first report of each restart, by generation. */
  NavigableMap<Long, Restarted> getRestarts() {
    return restarts;
  }

  Collection<Restarted> listRestartsAfter(long generation) {
    return restarts.tailMap(generation, false).values();
  }

  /** Returns the first forced generation after {@code generation}, or {@link Long#MAX_VALUE}. */
  long findNextForcedGeneration(long generation) {
    return listRestartsAfter(generation).stream()
        .filter(Restarted::forced)
        .mapToLong(Restarted::generation)
        .findFirst()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the last forced generation up to {@code generation}, or {@link #FIRST}. */
  long findLastForcedGeneration(long generation) {
    return findOrigin(generation, Long.MAX_VALUE);
  }

  /**
   * Returns the last forced generation before the message that {@code member} has at {@code index},
   * or {@link #FIRST}. Two members must agree on an index if its origin is the same.
   */
  long findOrigin(Incarnation member, long index) {
    return findOrigin(member.getGeneration(), index);
  }

  private long findOrigin(long generation, long index) {
    for (Restarted restart : restarts.headMap(generation, true).descendingMap().values()) {
      if (restart.forced() && index > restart.recoveredIndex()) {
        return restart.generation();
      }
    }
    return FIRST;
  }
}
