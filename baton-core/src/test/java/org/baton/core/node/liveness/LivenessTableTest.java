package org.baton.core.node.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.baton.core.node.liveness.Heartbeat.RunningMember;
import org.baton.core.timing.TimingConfig;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The table of the first of five nodes, each with one voter. */
class LivenessTableTest {
  private static final List<Peer> NODES =
      IntStream.rangeClosed(1, 5).mapToObj(id -> new Peer(id, "m", "h", "h:" + id)).toList();
  private static final Peer SUBJECT = NODES.getLast();
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  private static final long UNKNOWN_AGE_NANOS = TimingConfig.DEFAULT.getMajorityLeaseNanos();

  private boolean followsPause;
  private long nowNanos = SECONDS.toNanos(10);
  private final LivenessTable table =
      new LivenessTable(NODES.getFirst(), () -> nowNanos, () -> nowNanos);

  LivenessTableTest() {
    table.updateMembers(NODES, NODES::contains);
  }

  @Test
  void silenceLastsFromTheFirstIgnoredProbeToTheLastThatAMajorityAnswered() {
    runProbeRounds(1, 4);
    runProbeRounds(6, 2);
    assertThat(getSubjectSilenceNanos()).isEqualTo(5 * INTERVAL_NANOS);

    runProbeRounds(6, 1);
    assertThat(table.hasMajorityWithout(Set.of())).isFalse();
    assertThat(getSubjectSilenceNanos()).isEqualTo(5 * INTERVAL_NANOS);
  }

  @ParameterizedTest
  @CsvSource({"10, 16", "15, 0"})
  void silenceRestartsOnlyAfterAnOutageThatExceedsAPause(
      int outageRoundCount, int expectedIntervalCount) {
    runProbeRounds(1, 4);
    runProbeRounds(6, 2);
    runProbeRounds(outageRoundCount, 0);
    runProbeRounds(1, 2);

    assertThat(getSubjectSilenceNanos()).isEqualTo(expectedIntervalCount * INTERVAL_NANOS);
  }

  @ParameterizedTest
  @CsvSource({"1, false, true", "1, true, false", "2, false, false"})
  void reconnectsOnlyAfterTheNetworkHasKeptAMajorityFromAnswering(
      int answerCount, boolean wasPaused, boolean isExpected) {
    runProbeRounds(1, 4);
    runProbeRounds(10, answerCount);
    followsPause = wasPaused;
    runProbeRounds(15, 3);
    assertThat(table.isReconnecting()).isEqualTo(isExpected);

    runProbeRounds(1, 3);
    assertThat(table.isReconnecting()).isFalse();
  }

  @Test
  void reconnectsAlthoughAnotherNodeHasReachedAMajorityFirst() {
    runProbeRounds(1, 4);
    runProbeRounds(10, 1);
    recordHeartbeat(NODES.get(1), nowNanos, 0);
    runProbeRounds(1, 3);

    assertThat(table.isReconnecting()).isTrue();
  }

  @Test
  void nodeThatSendsButCannotReceiveIsNotResponsive() {
    long echoNanos = nowNanos;
    for (int round = 0; round < 4; round++) {
      nowNanos += INTERVAL_NANOS;
      recordHeartbeat(SUBJECT, echoNanos, UNKNOWN_AGE_NANOS);
    }

    assertThat(table.isResponsive(table.getState(SUBJECT))).isFalse();
  }

  @Test
  void heartbeatThatWaitedInASocketShowsNoRecentMajority() {
    long echoNanos = nowNanos;
    nowNanos += SECONDS.toNanos(4);
    recordHeartbeat(SUBJECT, echoNanos, INTERVAL_NANOS);

    assertThat(table.getMajorityNanos()).isEqualTo(echoNanos - INTERVAL_NANOS);
  }

  @Test
  void lateAnswerDoesNotShowThatTheEarlierVotersStillRun() {
    runProbeRounds(1, 1);
    long probeNanos = nowNanos;
    runProbeRounds(40, 0);
    recordHeartbeat(SUBJECT, nowNanos, UNKNOWN_AGE_NANOS);
    table.countAnswers();

    assertThat(table.getMajorityNanos()).isEqualTo(probeNanos);
    assertThat(table.hasMajorityWithout(Set.of())).isFalse();
  }

  @ParameterizedTest
  @ValueSource(longs = {-1, 1})
  void ignoresAnEchoOfAnotherDelegatesClock(long offsetNanos) {
    recordHeartbeat(SUBJECT, nowNanos + offsetNanos, 0);

    assertThat(table.getMajorityNanos()).isEqualTo(PeerState.NEVER);
  }

  @Test
  void onlyAnAnswerToALaterProbeRefutesARefusedConnection() {
    long probeNanos = nowNanos++;
    table.recordDown(SUBJECT);
    recordHeartbeat(SUBJECT, probeNanos, 0);
    assertThat(table.getState(SUBJECT).isDown()).isTrue();

    recordHeartbeat(SUBJECT, ++nowNanos, 0);
    assertThat(table.getState(SUBJECT).isDown()).isFalse();
  }

  @Test
  void majorityOfAProspectiveViewOmitsTheRemovedMembers() {
    runProbeRounds(1, 2);

    assertThat(table.hasMajorityWithout(Set.of(2L))).isFalse();
    assertThat(table.hasMajorityWithout(Set.of(2L, 5L))).isTrue();
  }

  /** The first {@code answerCount} of the other nodes answer each probe. */
  private void runProbeRounds(int roundCount, int answerCount) {
    for (int round = 0; round < roundCount; round++) {
      nowNanos += INTERVAL_NANOS;
      table.recordOwnAnswer(nowNanos, List.of(new RunningMember(NODES.getFirst().id(), 0)));
      NODES.stream().skip(1).forEach(node -> table.recordProbe(node, nowNanos));
      for (Peer node : NODES.subList(1, 1 + answerCount)) {
        recordHeartbeat(node, nowNanos, UNKNOWN_AGE_NANOS);
      }
      table.countAnswers();
    }
  }

  private void recordHeartbeat(Peer source, long echoNanos, long majorityAgeNanos) {
    table.recordHeartbeat(
        source,
        new Heartbeat(
            false,
            false,
            1,
            0,
            Optional.of(echoNanos),
            majorityAgeNanos,
            0,
            List.of(new RunningMember(source.id(), 0)),
            followsPause,
            0));
  }

  private long getSubjectSilenceNanos() {
    return table.getState(SUBJECT).getSilenceNanos();
  }
}
