package org.baton.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;
import org.baton.api.View;
import org.baton.checker.fixture.ScriptedGroup;
import org.baton.checker.fixture.ScriptedMember;
import org.baton.checker.history.MemoryHistorySink;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Member 4 crashes, the others remove it after 2 s, and member 3 learns that 5 s later. */
class ThrottledRemovalTest {
  @ParameterizedTest
  @CsvSource({
    "SLOW_CPU, 4000, true",
    "STEAL, 4000, true",
    "BANDWIDTH_CAP, 4000, true",
    "SLOW_CPU, 1500, false",
    "SET_NETWORK, 4000, false"
  })
  void deadlineIsExtendedByTheDeliveryLagOfAThrottledMember(
      Fault.Kind kind, long lagMillis, boolean expectedToPass) {
    assertRemovalResult(
        lagMillis,
        expectedToPass,
        group -> {
          group.logFault(kind, 3);
          return List.of();
        });
  }

  /** The application was slow until 3 s before the crash. */
  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void earlierSlowApplicationExtendsTheDeadlineOnlyUntilItHasCaughtUp(boolean hasBacklog) {
    assertRemovalResult(
        4000,
        hasBacklog,
        group -> {
          group.logFault(Fault.Kind.SLOW_CONSUMER, 3);
          group.active.removeIf(it -> hasBacklog && it.equals(group.get(3)));
          List<ScriptedGroup.Sent> messages = List.of(group.send(group.get(0), 0));
          group.deliverAndAccept(messages);
          group.advance(3000);
          group.logFault(Fault.Kind.SLOW_CONSUMER_END, 3);
          group.advance(3000);
          return hasBacklog ? messages : List.of();
        });
  }

  /** {@code fault} precedes the crash, and returns what member 3 has yet to deliver. */
  private static void assertRemovalResult(
      long lagMillis,
      boolean expectedToPass,
      Function<ScriptedGroup, List<ScriptedGroup.Sent>> fault) {
    List<MemoryHistorySink> sinks = new ArrayList<>();
    var group =
        new ScriptedGroup(
            5,
            (_, _) -> {
              sinks.add(new MemoryHistorySink());
              return sinks.getLast();
            });
    ScriptedMember laggard = group.get(3);
    List<ScriptedMember> survivors = group.select(0, 1, 2, 3);
    List<ScriptedGroup.Sent> backlog = new ArrayList<>(fault.apply(group));
    group.kill(4);
    group.advance(2000);
    group.active.remove(laggard);
    ScriptedGroup.Sent message = group.send(group.get(0), 0);
    group.deliverAndAccept(List.of(message));
    backlog.add(message);
    group.installView(survivors);
    group.advance(lagMillis);
    long index = group.lastIndex - backlog.size();
    for (ScriptedGroup.Sent pending : backlog) {
      laggard.callbacks.onMessage(pending.withIndex(++index));
    }
    group.advance(5000 - lagMillis);
    laggard.callbacks.onView(
        new View(
            group.viewId,
            group.lastIndex,
            survivors.stream().map(ScriptedMember::getSelf).toList()));
    group.active.add(laggard);
    group.runTraffic(5000, 1);
    FaultLog log = group.finish();

    InvariantResult result =
        Checker.check(sinks.stream().map(MemoryHistorySink::readHistory).toList(), log)
            .get(Invariant.CRASH_REMOVAL_WITHIN_5_S);
    assertThat(result.passed()).as("%s", result).isEqualTo(expectedToPass);
  }
}
