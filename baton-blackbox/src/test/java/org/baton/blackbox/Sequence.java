package org.baton.blackbox;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.baton.blackbox.Event.Delivered;
import org.baton.blackbox.Event.Restarted;
import org.baton.blackbox.Event.Restored;
import org.baton.blackbox.Event.Terminated;

/**
 * Reconstructs the group's one sequence of callbacks, which continues across restarts from disk,
 * and checks each record and snapshot against it.
 */
final class Sequence {
  private final Map<Long, Event.Callback> callbacksByNumber = new TreeMap<>();
  private final Map<Long, Delivered> deliveriesByIndex = new TreeMap<>();
  private final Violations violations;

  Sequence(List<History> histories, Violations violations) {
    this.violations = violations;
    histories.forEach(this::mergeCallbacks);
    checkSnapshots(histories);
  }

  Collection<Event.Callback> getCallbacks() {
    return callbacksByNumber.values();
  }

  Collection<Delivered> getDeliveries() {
    return deliveriesByIndex.values();
  }

  private void mergeCallbacks(History history) {
    long number = 0;
    for (Event.Callback callback : history.select(Event.Callback.class)) {
      if (callback instanceof Restarted event && event.restart().forced()) {
        // The driver kills this member, and the others restart without it.
        return;
      }
      if (callback instanceof Restored restored) {
        number = restored.callbackCount();
      } else if (!(callback instanceof Terminated)) {
        mergeEntry(callbacksByNumber, ++number, callback, Check.SAME_CALLBACKS, history);
      }
      if (callback instanceof Delivered delivery) {
        mergeEntry(deliveriesByIndex, delivery.index(), delivery, Check.SAME_ORDER, history);
      }
    }
  }

  private <T> void mergeEntry(
      Map<Long, T> entries, long key, T value, Check check, History history) {
    T expected = entries.computeIfAbsent(key, _ -> value);
    violations.require(expected.equals(value), check, history, value, "differs from", expected);
  }

  private void checkSnapshots(List<History> histories) {
    Map<Long, Long> hashesByIndex = new HashMap<>(Map.of(0L, 0L));
    long hash = 0;
    for (Delivered delivery : getDeliveries()) {
      hash = ReplicatedState.extendHash(hash, delivery);
      hashesByIndex.put(delivery.index(), hash);
    }
    for (History history : histories) {
      for (Restored restored : history.select(Restored.class)) {
        violations.require(
            Long.valueOf(restored.stateHash()).equals(hashesByIndex.get(restored.index())),
            Check.SNAPSHOT_EXACT,
            history,
            restored,
            "is no prefix of the sequence");
      }
    }
  }
}
