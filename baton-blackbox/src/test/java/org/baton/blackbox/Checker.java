package org.baton.blackbox;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.baton.blackbox.Event.Accepted;
import org.baton.blackbox.Event.FaultStarted;
import org.baton.blackbox.Event.Finished;
import org.baton.blackbox.Event.Refused;
import org.baton.blackbox.Event.Resolved;
import org.baton.blackbox.Event.SwapReturned;
import org.baton.blackbox.Event.Terminated;

/** Checks the records of one run against the promises. */
final class Checker {
  private Checker() {}

  static Violations checkRecords(List<History> histories) {
    Violations violations = new Violations();
    violations.require(
        histories.stream().anyMatch(h -> h.contains(Finished.class) && h.contains(Accepted.class)),
        Check.PROGRESS,
        new History("all records", List.of()),
        "no client finished with an accepted message");
    Set<Long> leaverIds =
        histories.stream()
            .filter(History::hasLeft)
            .map(History::getMemberId)
            .collect(Collectors.toSet());
    histories.forEach(history -> new IncarnationChecks(history, leaverIds, violations).runChecks());
    Sequence sequence = new Sequence(histories, violations);
    MessageChecks messageChecks = new MessageChecks(histories, sequence, violations);
    messageChecks.runChecks();
    new SwapChecks(histories, sequence, violations).runChecks();
    for (History driver : histories) {
      if (driver.contains(FaultStarted.class)) {
        messageChecks.checkRealTimeOrder();
        new TimingChecks(histories, violations).runChecks(driver);
      }
    }
    return violations;
  }

  /** Counts the events by type, which shows what a run has exercised. */
  static Map<String, Long> countEvents(List<History> histories) {
    return histories.stream()
        .flatMap(history -> history.entries().stream())
        .map(entry -> describeType(entry.event()))
        .collect(Collectors.groupingBy(type -> type, TreeMap::new, Collectors.counting()));
  }

  private static String describeType(Event event) {
    return event.getClass().getSimpleName()
        + switch (event) {
          case Refused refused -> "." + refused.reason();
          case Resolved resolved -> "." + resolved.resolution();
          case SwapReturned result -> "." + result.swap().state();
          case Terminated terminated -> "." + terminated.termination().cause();
          default -> "";
        };
  }
}
