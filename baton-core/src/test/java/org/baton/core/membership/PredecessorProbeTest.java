package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.Peer;
import org.junit.jupiter.api.Test;

/** The probing voter has index 20 in the paced order, and starts at time 0. */
class PredecessorProbeTest {
  private final List<Peer> voters = new ReportingGroup(40).roster.getVoters();
  private final Set<Integer> pingedIndexes = new HashSet<>();
  private final Map<Peer, Long> answerNanos = new HashMap<>();
  private final PredecessorProbe probe =
      new PredecessorProbe(
          voters.get(20),
          pinged -> pinged.forEach(voter -> pingedIndexes.add(voters.indexOf(voter))),
          voter -> answerNanos.getOrDefault(voter, 0L));

  @Test
  void pingsOnlyTheNearestPredecessorWhileItAnswers() {
    for (int millis = 0; millis < 3000; millis += 100) {
      assertThat(runProbeAt(millis)).isFalse();
      recordAnswer(19, millis + 1);
    }

    assertThat(pingedIndexes).containsExactly(19);
  }

  @Test
  void doesNotSkipWithoutAnyAnswer() {
    assertThat(runProbeAt(60_000)).isFalse();
    assertThat(pingedIndexes).hasSize(16).contains(12, 28);
  }

  @Test
  void skipsAtTwiceTheTimeOfASuccessorsAnswer() {
    recordAnswer(28, 700);

    assertThat(runProbeAt(1399)).isFalse();
    assertThat(runProbeAt(1400)).isTrue();
  }

  @Test
  void lateAnswerOfAPredecessorRestartsTheProbe() {
    recordAnswer(21, 700);
    recordAnswer(12, 1300);

    assertThat(runProbeAt(1400)).isFalse();
    assertThat(runProbeAt(5000)).isFalse();
  }

  private boolean runProbeAt(long millis) {
    return probe.run(voters, 0, MILLISECONDS.toNanos(millis));
  }

  private void recordAnswer(int index, long millis) {
    answerNanos.put(voters.get(index), MILLISECONDS.toNanos(millis));
  }
}
