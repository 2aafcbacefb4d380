package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Refusal;
import org.baton.api.View;
import org.baton.core.platform.Network;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.ProgressCheck;
import org.baton.simulator.cluster.SimulatedApplication;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.SimulatedProcess;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Takeovers within a node. All times are virtual. */
final class DelegateTest {
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  enum Stop {
    PAUSE,
    CRASH,
    SILENT_CRASH,
    LEAVE
  }

  /** With one or two hosts, no slot is decided without the successor. */
  @ParameterizedTest
  @CsvSource({"6,1,sequencer", "6,2,multi-paxos", "12,3,rotating-sequencer", "20,5,multi-paxos"})
  void takeoverDelaysNoMemberByMoreThan250Milliseconds(
      int memberCount, int hostCount, String order) {
    ClusterSettings settings =
        ClusterSettings.of(memberCount)
            .withHostCount(hostCount)
            .withModules(List.of(ModuleSpec.of(ModuleKind.TOTAL_ORDER, order)));
    for (Stop stop : Stop.values()) {
      IntStream.range(0, hostCount)
          .forEach(
              hostIndex ->
                  Scripts.assertPasses(
                      1,
                      settings,
                      cluster ->
                          assertThat(
                                  measureMaxLatency(
                                      cluster, cluster.listDelegates().get(hostIndex), stop))
                              .as("%s on host %d", stop, hostIndex)
                              .isLessThan(Duration.ofMillis(250))));
    }
  }

  /** Its backlog takes several fetches, each of a thirty-second of the log. */
  @Test
  void deposedDelegateKeepsItsLeaseWhileItReadsItsBacklog() {
    assertPasses(
        6,
        3,
        cluster -> {
          cluster.getWorkload().stop();
          SimulatedMember delegate = cluster.listDelegates().getLast();
          SimulatedMember sender = cluster.listDelegates().getFirst();
          cluster.runFor(Duration.ofSeconds(5));
          List<Long> results = new ArrayList<>();
          delegate
              .getApplication()
              .setMessageObserver(
                  message -> {
                    if (message.sender().equals(sender.getSelf())) {
                      results.add(delegate.send(new byte[10]));
                    }
                  });

          cluster.getFaults().pause(delegate, PAUSE);
          for (int index = 0; index < 90; index++) {
            sender.send(new byte[300_000]);
            cluster.runFor(Duration.ofMillis(10));
          }
          cluster.runFor(Duration.ofSeconds(3));

          assertThat(results).hasSizeGreaterThan(80).doesNotContain(Refusal.NO_MAJORITY.code());
        });
  }

  @Test
  void leavingLeaderHandsOverItsRolesBeforeItsViewAndItsNodeToTheStandby() {
    assertPasses(
        12,
        4,
        cluster -> {
          SimulatedMember leader = Scripts.getLeader(cluster);
          SimulatedMember standby = TakeoverSituation.listFollowers(cluster, leader).getFirst();
          SimulatedMember observer = cluster.listCoordinators().getLast();
          cluster.getFaults().leave(leader);
          while (observer.getStatus().roles().leader().equals(leader.getSelf())) {
            cluster.runEvents(1, TIMEOUT);
          }
          assertThat(observer.getStatus().roles().demoted()).contains(leader.getSelf());

          cluster.runFor(Duration.ofSeconds(5));
          assertThat(Scripts.isRemoved(cluster, leader)).isTrue();
          assertThat(cluster.listDelegates()).contains(standby);
          assertThat(observer.getStatus().roles().demoted()).isEmpty();
        });
  }

  @Test
  void successorSendsItsMembersMessagesBeforeItHasCaughtUp() {
    assertPasses(
        6,
        3,
        cluster -> {
          SimulatedMember delegate = cluster.listCoordinators().get(1);
          SimulatedMember successor = TakeoverSituation.listFollowers(cluster, delegate).getFirst();
          SimulatedApplication observer = Scripts.getLeader(cluster).getApplication();
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofMillis(100));
          long lastIndex = observer.getLastIndex();
          dropBlocks(cluster, List.of(successor));
          cluster.getFaults().pause(delegate, PAUSE);
          Scripts.getLeader(cluster).send(new byte[8]);
          successor.send(new byte[8]);
          cluster.runFor(Duration.ofMillis(150));

          assertThat(observer.getLastIndex()).isEqualTo(lastIndex + 2);
          assertThat(successor.getApplication().getLastIndex()).isEqualTo(lastIndex);
          cluster.getWorld().getNetwork().setInterceptor(UnaryOperator.identity());
        });
  }

  @Test
  void successiveTakeoversChangeNoViewAndRetainNoMemory() {
    assertPasses(
        4,
        1,
        cluster -> {
          SimulatedMember creator = cluster.listDelegates().getFirst();
          View view = creator.getApplication().getView();
          cluster.getWorld().setMaxRepairTailBytes(0);
          // These blocks are too small to be compressed, so no delivery thread caches one.
          cluster.getWorkload().start(new Workload.Settings(50, 1, 1, 8, 0, 0));
          for (int count = 0; count < 50; count++) {
            cluster.getFaults().pause(cluster.listDelegates().getFirst(), Duration.ofMillis(900));
            cluster.runFor(PAUSE);
          }
          cluster.getWorkload().stop();
          cluster.runFor(PAUSE);
          assertThat(cluster.sumCounter("takeovers")).isEqualTo(50);
          assertThat(cluster.sumCounter("recoveries_opened")).isZero();
          assertThat(creator.getApplication().getView()).isEqualTo(view);
          assertThat(cluster.listActive())
              .extracting(it -> it.getProcess().getRetainedBytes())
              .containsOnly(0L);
          assertThat(
                  cluster
                      .getWorld()
                      .findNode(creator.getSelf().id())
                      .orElseThrow()
                      .countStoredBytes())
              .isLessThan(1 << 20);
        });
  }

  @ParameterizedTest
  @CsvSource({"40,0", "80,1"})
  void onlyAPauseBeyondTheTakeoverTimeoutDeposesTheDelegate(int pauseMillis, long takeoverCount) {
    assertPasses(
        4,
        1,
        cluster -> {
          Duration pause = Duration.ofMillis(pauseMillis);
          cluster.getFaults().pause(cluster.listDelegates().getFirst(), pause);
          cluster.runFor(PAUSE);
          assertThat(cluster.sumCounter("takeovers")).isEqualTo(takeoverCount);
        });
  }

  @Test
  void lateHeartbeatsRaiseTheTakeoverTimeoutForTenSeconds() {
    assertPasses(
        4,
        1,
        cluster -> {
          SimulatedMember delegate = cluster.listDelegates().getFirst();
          for (int pauseMillis : List.of(40, 55, 80)) {
            cluster.getFaults().pause(delegate, Duration.ofMillis(pauseMillis));
            cluster.runFor(PAUSE);
          }
          assertThat(cluster.sumCounter("takeovers")).isZero();

          cluster.runFor(Duration.ofSeconds(10));
          cluster.getFaults().pause(delegate, Duration.ofMillis(80));
          cluster.runFor(PAUSE);
          assertThat(cluster.sumCounter("takeovers")).isOne();
        });
  }

  /** Each successor has a collector pause as soon as it works. */
  @Test
  void takeoverTimeoutBacksOffAfterShortTermsAndRecovers() {
    assertPasses(
        4,
        1,
        cluster -> {
          cluster.forbidEvictions();
          for (int count = 0; count < 10; count++) {
            cluster.getFaults().pause(cluster.listDelegates().getFirst(), Duration.ofMillis(300));
            cluster.runFor(Duration.ofMillis(320));
          }
          assertThat(cluster.sumCounter("takeovers")).isBetween(3L, 5L);

          long takeoverCount = cluster.sumCounter("takeovers");
          cluster.runFor(PAUSE.multipliedBy(2));
          cluster.getFaults().pause(cluster.listDelegates().getFirst(), Duration.ofMillis(130));
          cluster.runFor(PAUSE);
          assertThat(cluster.sumCounter("takeovers")).isEqualTo(takeoverCount + 1);
        });
  }

  /** The host runs for 2 ms in every 20, and its delegate needs 30 ms of that for a collection. */
  @Test
  void starvedHostKeepsItsDelegateDuringACollection() {
    assertPasses(
        9,
        3,
        cluster -> {
          SimulatedMember delegate = cluster.listDelegates().getLast();
          List<SimulatedMember> followers = TakeoverSituation.listFollowers(cluster, delegate);
          cluster.getFaults().pause(delegate, Duration.ofMillis(300));
          for (int count = 0; count < 20; count++) {
            followers.forEach(it -> cluster.getFaults().pause(it, Duration.ofMillis(18)));
            cluster.runFor(Duration.ofMillis(20));
          }
          cluster.runFor(PAUSE);
          assertThat(cluster.sumCounter("takeovers")).isZero();
        });
  }

  /** The delegate is always the last to run again. */
  @ParameterizedTest
  @ValueSource(ints = {90, 300, 900})
  void hostThatIsSlowAsAWholeKeepsItsDelegate(int pauseMillis) {
    assertPasses(
        9,
        3,
        cluster -> {
          SimulatedMember delegate = cluster.listDelegates().getLast();
          List<SimulatedMember> followers = TakeoverSituation.listFollowers(cluster, delegate);
          Duration pause = Duration.ofMillis(pauseMillis);
          for (int count = 0; count < 10; count++) {
            followers.forEach(follower -> cluster.getFaults().pause(follower, pause));
            cluster.getFaults().pause(delegate, pause.plusMillis(30));
            cluster.runFor(pause.plusMillis(60));
          }
          cluster.runFor(PAUSE);
          assertThat(cluster.sumCounter("takeovers")).isZero();
        });
  }

  /**
   * The host runs for 50 ms after each stop, and its delegate needs 80 ms of that for a collection.
   * A successor would need further intervals, and so leave its node silent for over 2 s.
   */
  @Test
  void hostThatKeepsStoppingKeepsItsDelegateDuringACollection() {
    assertPasses(
        9,
        3,
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember delegate = cluster.listDelegates().getLast();
          List<SimulatedMember> followers = TakeoverSituation.listFollowers(cluster, delegate);
          for (int delegateMillis : List.of(800, 800, 1680, 0, 800)) {
            followers.forEach(it -> cluster.getFaults().pause(it, Duration.ofMillis(800)));
            cluster.getFaults().pause(delegate, Duration.ofMillis(delegateMillis));
            cluster.runFor(Duration.ofMillis(850));
          }
          cluster.runFor(PAUSE);
          assertThat(cluster.sumCounter("takeovers")).isZero();
        });
  }

  @Test
  void nodesFindEachOtherWithoutTheirDelegatesAndStandbys() {
    assertPasses(
        12,
        2,
        cluster -> {
          List<SimulatedMember> crashed =
              cluster.listDelegates().stream()
                  .flatMap(
                      it -> Stream.of(it, TakeoverSituation.listFollowers(cluster, it).getFirst()))
                  .toList();
          crashed.forEach(member -> cluster.getFaults().crash(member, true));
          // This member is a node of its own, and would tell both successors of each other.
          cluster.getFaults().crash(cluster.getMembers().get(6), true);
          SimulatedMember sender = cluster.listActive().getLast();
          long sequence = sender.send(new byte[8]);
          Scripts.awaitCondition(cluster, () -> sender.getAcceptedSequence() >= sequence, PAUSE);
        });
  }

  @Test
  void evictedNodeIsToldAlthoughEveryDelegateHasChanged() {
    assertPasses(
        7,
        1,
        cluster -> {
          Scripts.disableRetransmission(cluster);
          SimulatedMember isolated = cluster.getMembers().getLast();
          cluster.getFaults().partition(List.of(isolated), false, TIMEOUT);
          Scripts.awaitCondition(cluster, () -> Scripts.isRemoved(cluster, isolated), TIMEOUT);
          cluster.getFaults().crash(cluster.listDelegates().getFirst(), true);
          Scripts.awaitCondition(cluster, () -> !isolated.isRunning(), TIMEOUT);
        });
  }

  @Test
  void deposedDelegateDeliversTheBlocksOfItsTerm() {
    assertPasses(
        6,
        3,
        cluster -> {
          cluster.forbidEvictions();
          cluster
              .getFaults()
              .blockConsumer(cluster.listDelegates().getLast(), PAUSE.multipliedBy(3));
          for (int count = 0; count < 4; count++) {
            cluster.runFor(Duration.ofMillis(500));
            Duration pause = Duration.ofMillis(count < 3 ? 300 : 480);
            cluster.listDelegates().forEach(it -> cluster.getFaults().pause(it, pause));
          }
          cluster.runFor(PAUSE.multipliedBy(2));
          assertThat(cluster.sumCounter("takeovers")).isEqualTo(12);
        });
  }

  @Test
  void onlyDelegatesAndStandbysKeepLinksOpen() {
    assertPasses(
        6,
        2,
        cluster -> {
          SimulatedMember deposed = cluster.listDelegates().getFirst();
          SimulatedMember other = cluster.listDelegates().getLast();
          List<SimulatedMember> firstPair = TakeoverSituation.listFollowers(cluster, deposed);
          List<SimulatedMember> secondPair =
              List.of(other, TakeoverSituation.listFollowers(cluster, other).getFirst());
          cluster.getFaults().pause(deposed, PAUSE);
          cluster.runFor(PAUSE.multipliedBy(3));
          for (SimulatedMember member : cluster.listActive()) {
            List<SimulatedMember> expected =
                firstPair.contains(member)
                    ? secondPair
                    : secondPair.contains(member) ? firstPair : List.of();
            assertThat(member.getProcess().getStandbyPeers())
                .as("links of %s", member)
                .isEqualTo(expected.stream().map(SimulatedMember::getSelf).toList());
          }
        });
  }

  @Test
  void successorServesALaggingNode() {
    assertPasses(
        7,
        1,
        cluster -> {
          cluster.forbidEvictions();
          Scripts.disableRetransmission(cluster);
          cluster.getFaults().partition(List.of(cluster.getMembers().getLast()), false, PAUSE);
          cluster.runFor(PAUSE.minusMillis(100));
          long orderedIndex = Scripts.getLeader(cluster).getStatus().orderedIndex();
          cluster.getFaults().crash(cluster.listDelegates().getFirst(), false);
          cluster.runFor(PAUSE.multipliedBy(2));
          assertThat(cluster.getMembers().getLast().getApplication().getLastIndex())
              .isGreaterThan(orderedIndex);
        });
  }

  /** A worker has written the block into the log, and only that node has it afterwards. */
  @Test
  void successorHasTheBlockForWhichItsPredecessorVoted() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(6).withHostCount(3).withArchive(new ClusterSettings.Archive(3, 1 << 20)),
        cluster -> {
          cluster.forbidEvictions();
          cluster.getWorkload().stop();
          cluster.runFor(PAUSE);
          List<SimulatedMember> writers = SharedMemoryScripts.listMembers(cluster, 0, 3);
          SimulatedMember voter = cluster.getMembers().get(1);
          SimulatedMember laggard = cluster.getMembers().get(2);
          long index = voter.getStatus().orderedIndex() + 1;
          // A slot that is not durable does not become stable, so no snapshot replaces its block.
          cluster
              .getMembers()
              .forEach(it -> cluster.getFaults().hangDisk(it, PAUSE.multipliedBy(2)));
          dropBlocks(cluster, List.of(laggard));
          writers.getFirst().send(new byte[100]);
          cluster.runFor(Duration.ofMillis(50));

          dropBlocks(cluster, List.of(voter, laggard));
          cluster.getFaults().pause(voter, Duration.ofMillis(300));
          cluster.runFor(Duration.ofMillis(400));
          writers.forEach(it -> cluster.getFaults().crash(it, true));
          dropBlocks(cluster, List.of());

          Scripts.awaitCondition(
              cluster, () -> laggard.getApplication().getLastIndex() == index, TIMEOUT);
          assertThat(cluster.listDelegates()).doesNotContain(voter);
          assertThat(cluster.sumCounter("node_skips")).isZero();
        });
  }

  @Test
  void successorKeepsThePromise() {
    assertPasses(6, 3, TakeoverScripts::deposeAfterPromise);
  }

  @Test
  void successorResumesNoModuleInstance() {
    assertPasses(6, 2, TakeoverScripts::countInstanceStarts);
  }

  /** Above five nodes only the leader decides, so a node has voted for a round trip of slots. */
  @Test
  void successorWithoutATurnBudgetKeepsTheVotesOfItsNode() {
    assertPasses(
        12,
        6,
        cluster -> {
          Scripts.setRoundTrip(cluster, Duration.ofMillis(200));
          cluster.runFor(Duration.ofSeconds(3));
          SimulatedMember delegate = cluster.listDelegates().getLast();
          SimulatedProcess successor =
              TakeoverSituation.listFollowers(cluster, delegate).getFirst().getProcess();
          successor.exhaustTurnBudget();
          cluster.getFaults().crash(delegate, false);
          Scripts.awaitCondition(cluster, () -> cluster.sumCounter("takeovers") == 1, TIMEOUT);
        });
  }

  private static void assertPasses(int memberCount, int hostCount, Consumer<Cluster> script) {
    Scripts.assertPasses(1, ClusterSettings.of(memberCount).withHostCount(hostCount), script);
  }

  private static void dropBlocks(Cluster cluster, List<SimulatedMember> receivers) {
    List<String> hosts = receivers.stream().map(it -> it.getSelf().host()).toList();
    cluster
        .getWorld()
        .getNetwork()
        .setInterceptor(
            frame ->
                frame.priority() == Network.Priority.BULK
                        && hosts.contains(frame.destination().host())
                    ? Scripts.dropFrame(frame)
                    : frame);
  }

  private static Duration measureMaxLatency(Cluster cluster, SimulatedMember delegate, Stop stop) {
    List<SimulatedApplication> others =
        cluster.listActive().stream()
            .filter(it -> !it.equals(delegate))
            .map(SimulatedMember::getApplication)
            .toList();
    cluster.forbidEvictions();
    cluster.getWorkload().start(Workload.Settings.steady(1000));
    cluster.runFor(Duration.ofMillis(300));
    // A message that the delegate has queued itself would wait for the end of its pause.
    while (stop == Stop.PAUSE && delegate.getAcceptedSequence() < delegate.getSentSequence()) {
      cluster.runEvents(1, PAUSE);
    }
    others.forEach(SimulatedApplication::takeMaxLatencyNanos);
    switch (stop) {
      case PAUSE -> cluster.getFaults().pause(delegate, PAUSE);
      case CRASH, SILENT_CRASH -> cluster.getFaults().crash(delegate, stop == Stop.SILENT_CRASH);
      case LEAVE -> cluster.getFaults().leave(delegate);
    }
    cluster.runFor(Duration.ofMillis(400));
    cluster.getWorkload().stop();
    cluster.runFor(PAUSE);
    new ProgressCheck(cluster).awaitConvergence();
    assertThat(cluster.sumCounter("takeovers")).isEqualTo(1);
    long maxNanos =
        others.stream().mapToLong(SimulatedApplication::takeMaxLatencyNanos).max().orElseThrow();
    return Duration.ofNanos(maxNanos);
  }
}
