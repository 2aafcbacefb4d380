package org.baton.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.baton.checker.fixture.ScriptedGroup;
import org.baton.checker.history.MemoryHistorySink;
import org.junit.jupiter.api.BeforeEach;

/** Starts each test with five members that have exchanged messages for one second. */
abstract class CheckerTestBase {
  ScriptedGroup group;
  long clockErrorNanos;
  boolean allowsSeveralArchives;
  final Map<Long, FinalViews> finalViews = new HashMap<>();
  final Map<Long, Long> removalNanos = new HashMap<>();
  private final List<MemoryHistorySink> sinks = new ArrayList<>();
  private Map<Invariant, InvariantResult> results;

  @BeforeEach
  void startDefaultGroup() {
    startGroup(5);
  }

  void startGroup(int size) {
    sinks.clear();
    group =
        new ScriptedGroup(
            size,
            (_, _) -> {
              sinks.add(new MemoryHistorySink());
              return sinks.getLast();
            });
    group.runTraffic(1000, 1);
  }

  Map<Invariant, InvariantResult> check() {
    if (results == null) {
      FaultLog faultLog = group.finish();
      results =
          Checker.check(
              new Timeline(
                  sinks.stream().map(MemoryHistorySink::readHistory).toList(),
                  faultLog,
                  clockErrorNanos,
                  allowsSeveralArchives),
              finalViews,
              removalNanos);
    }
    return results;
  }

  List<Invariant> listViolatedInvariants() {
    return check().entrySet().stream()
        .filter(e -> !e.getValue().passed())
        .map(Map.Entry::getKey)
        .toList();
  }

  void assertNoViolation() {
    assertThat(check().values()).flatMap(InvariantResult::violations).isEmpty();
  }

  void assertViolation(Invariant invariant, String expectedText) {
    assertThat(check().get(invariant).violations()).anyMatch(text -> text.contains(expectedText));
  }

  void assertOnlyViolation(Invariant invariant, String expectedText) {
    assertViolation(invariant, expectedText);
    assertThat(listViolatedInvariants()).as("%s", check()).containsExactly(invariant);
  }
}
