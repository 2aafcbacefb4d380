package org.baton.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.baton.api.View;
import org.baton.checker.fixture.ScriptedGroup;
import org.baton.checker.fixture.ScriptedMember;
import org.baton.checker.history.MemoryHistorySink;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    group.logFault(kind, 3);
    group.kill(4);
    group.advance(2000);
    group.active.remove(laggard);
    ScriptedGroup.Sent message = group.send(group.get(0), 0);
    group.deliverAndAccept(List.of(message));
    group.installView(survivors);
    group.advance(lagMillis);
    laggard.callbacks.onMessage(message.withIndex(group.lastIndex));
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
