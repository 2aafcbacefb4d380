package org.baton.checker;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.baton.checker.history.History;
import org.baton.checker.history.HistoryEvent.Restarted;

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
