package org.baton.blackbox;

import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import org.baton.api.View;
import org.baton.blackbox.Event.Accepted;
import org.baton.blackbox.Event.Crashed;
import org.baton.blackbox.Event.Delivered;
import org.baton.blackbox.Event.Disturbed;
import org.baton.blackbox.Event.Isolated;
import org.baton.blackbox.Event.Refused;
import org.baton.blackbox.Event.Sent;
import org.baton.blackbox.Event.Started;
import org.baton.blackbox.Event.SwapChanged;
import org.baton.blackbox.Event.Terminated;
import org.baton.blackbox.Event.ViewChanged;

/** Compares the driver's faults with the records of the clients on the same machine. */
final class TimingChecks {
  private static final long LIMIT_MILLIS = 5000;

  private final List<History> histories;
  private final Violations violations;
  private final Map<Long, History> byMemberId = new HashMap<>();

  TimingChecks(List<History> histories, Violations violations) {
    this.histories = histories;
    this.violations = violations;
    histories.forEach(history -> byMemberId.put(history.getMemberId(), history));
  }

  void runChecks(History driver) {
    for (Entry entry : driver.entries()) {
      if (entry.event() instanceof Crashed crash) {
        crash.survivors().forEach(id -> checkRemoval(byMemberId.get(id), crash, entry.millis()));
      } else if (entry.event() instanceof Isolated(Set<Long> members, long startMillis)) {
        members.forEach(id -> checkIsolation(byMemberId.get(id), startMillis, entry.millis()));
      }
    }
    histories.forEach(history -> checkTermination(history, driver));
  }

  private void checkRemoval(History survivor, Crashed crash, long crashMillis) {
    Optional<Long> delayMillis =
        survivor.entries().stream()
            .dropWhile(e -> !hasView(e, ids -> ids.containsAll(crash.victims())))
            .filter(e -> hasView(e, ids -> Collections.disjoint(ids, crash.victims())))
            .map(e -> e.millis() - crashMillis)
            .findFirst();
    violations.require(
        delayMillis.orElse(Long.MAX_VALUE) <= LIMIT_MILLIS,
        Check.REMOVAL_IN_TIME,
        survivor,
        "removed",
        crash.victims(),
        "after",
        delayMillis,
        "ms from",
        crashMillis);
  }

  private static boolean hasView(Entry entry, Predicate<Set<Long>> matcher) {
    return entry.event() instanceof ViewChanged(View view) && matcher.test(History.getIds(view));
  }

  private void checkIsolation(History history, long startMillis, long endMillis) {
    Set<Long> sentTokens = new HashSet<>();
    Set<Long> refusedTokens = new HashSet<>();
    history.select(Refused.class).forEach(refused -> refusedTokens.add(refused.token()));
    for (Entry entry : history.entries()) {
      if (entry.millis() <= startMillis || entry.millis() >= endMillis) {
        continue;
      }
      // What was committed just before the isolation can still arrive, until the limit.
      boolean late = entry.millis() > startMillis + LIMIT_MILLIS;
      boolean committed =
          switch (entry.event()) {
            case Accepted accepted -> sentTokens.contains(accepted.token());
            case Delivered _, ViewChanged _, SwapChanged _ -> late;
            default -> false;
          };
      violations.require(
          !committed,
          Check.MINORITY_STOPS,
          history,
          entry,
          "without a majority since",
          startMillis);
      if (entry.event() instanceof Sent sent) {
        sentTokens.add(sent.token());
        violations.require(
            !late || refusedTokens.contains(sent.token()),
            Check.MINORITY_REFUSES,
            history,
            entry,
            "without a majority since",
            startMillis);
      }
    }
  }

  private void checkTermination(History history, History driver) {
    for (Entry entry : history.entries()) {
      if (entry.event() instanceof Terminated) {
        int clientIndex = history.findFirst(Started.class).orElseThrow().clientIndex();
        boolean justified =
            driver.entries().stream()
                .anyMatch(
                    end ->
                        end.event() instanceof Disturbed(Set<Integer> indexes, long startMillis)
                            && indexes.contains(clientIndex)
                            && startMillis <= entry.millis()
                            && entry.millis() <= end.millis());
        violations.require(
            justified, Check.TERMINATION_JUSTIFIED, history, entry, "of a healthy member");
      }
    }
  }
}
