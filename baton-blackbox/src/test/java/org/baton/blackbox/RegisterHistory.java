package org.baton.blackbox;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Decides whether the operations on a register are linearizable, from their values and times alone.
 * Each write has its own value, so the zone test of Gibbons and Korach is exact.
 */
final class RegisterHistory {
  record Operation(String kind, long value, long startNanos, long endNanos) {}

  /** The earliest end and the latest start of a value's write and reads. */
  private record Zone(long value, long minEndNanos, long maxStartNanos) {
    /** The register must have had the value from the one time to the other. */
    boolean isForward() {
      return minEndNanos < maxStartNanos;
    }

    Zone addOperation(Operation operation) {
      return new Zone(
          value,
          Math.min(minEndNanos, operation.endNanos()),
          Math.max(maxStartNanos, operation.startNanos()));
    }
  }

  private final List<Operation> operations = new ArrayList<>();

  /** Takes the lines of {@link RegisterProcess}, in each process's order. */
  RegisterHistory(List<String> lines) {
    for (String line : lines) {
      String[] fields = line.split(" ", -1);
      if (fields.length == 4) {
        operations.add(
            new Operation(
                fields[0],
                Long.parseLong(fields[1]),
                Long.parseLong(fields[2]),
                Long.parseLong(fields[3])));
      }
    }
  }

  List<Operation> listOperations(String kind) {
    return operations.stream().filter(it -> it.kind().equals(kind)).toList();
  }

  /** Checks the writes together with the reads of {@code readKind}. The initial value is 0. */
  List<String> listViolations(String readKind) {
    Map<Long, Operation> writes = new HashMap<>();
    writes.put(0L, new Operation("WRITE", 0, Long.MIN_VALUE, Long.MIN_VALUE));
    listOperations("WRITE").forEach(write -> writes.put(write.value(), write));
    listOperations("REFUSED").forEach(refusal -> writes.remove(refusal.value()));
    Map<Long, Zone> zones = new HashMap<>();
    writes.forEach(
        (value, write) -> zones.put(value, new Zone(value, write.endNanos(), write.startNanos())));
    List<String> violations = new ArrayList<>();
    for (Operation read : listOperations(readKind)) {
      Operation write = writes.get(read.value());
      if (write == null || read.endNanos() < write.startNanos()) {
        violations.add(read + " has a value that was not written");
      } else {
        zones.compute(read.value(), (_, zone) -> zone.addOperation(read));
      }
    }
    violations.addAll(listConflicts(List.copyOf(zones.values())));
    return violations;
  }

  /** No zone may overlap a forward one, except a backward zone that extends beyond it. */
  private static List<String> listConflicts(List<Zone> zones) {
    List<String> conflicts = new ArrayList<>();
    TreeMap<Long, Zone> forwardZones = new TreeMap<>();
    Comparator<Zone> order =
        Comparator.comparing((Zone zone) -> !zone.isForward()).thenComparingLong(Zone::minEndNanos);
    for (Zone zone : zones.stream().sorted(order).toList()) {
      var earlier =
          zone.isForward()
              ? forwardZones.lastEntry()
              : forwardZones.lowerEntry(zone.maxStartNanos());
      if (earlier != null && zone.minEndNanos() < earlier.getValue().maxStartNanos()) {
        conflicts.add(zone + " conflicts with " + earlier.getValue());
      } else if (zone.isForward()) {
        forwardZones.put(zone.minEndNanos(), zone);
      }
    }
    return conflicts;
  }
}
