package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.listOnArchiveHosts;
import static org.baton.simulator.RestartScripts.listOthers;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Termination;
import org.baton.core.platform.Network;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Members whose backlog is several times {@code retentionBytes}. The load is 1 MB/s. */
class CatchUpTest {
  private static final int RETENTION_BYTES = 4 << 20;
  private static final int MAX_RETAINED_BYTES = RETENTION_BYTES / 4 * 3;
  private static final int LOG_BYTES = 12 << 20;
  private static final Workload.Settings LOAD = new Workload.Settings(200, 1, 1, 10_000, 0, 0);
  private static final Duration FAULT_DURATION = Duration.ofSeconds(20);
  private static final Duration TIMEOUT = Duration.ofSeconds(40);

  /** A quarter of the load's rate. */
  private static final Duration MESSAGE_COST = Duration.ofMillis(20);

  enum Laggard {
    NO_ARCHIVE,
    LAST_ARCHIVE,
    ARCHIVING_FOLLOWER
  }

  @ParameterizedTest
  @EnumSource
  void slowApplicationStaysAMemberAndSlowsNobody(Laggard kind) {
    runScript(
        cluster -> {
          SimulatedMember laggard =
              switch (kind) {
                case NO_ARCHIVE -> selectNonArchiving(cluster);
                case LAST_ARCHIVE -> listArchiving(cluster).getLast();
                case ARCHIVING_FOLLOWER -> deposeArchivingDelegate(cluster);
              };
          cluster.getFaults().slowConsumer(laggard, MESSAGE_COST, FAULT_DURATION);

          assertGroupIsUnaffected(cluster, laggard);
          assertCatchesUp(cluster, laggard);
        });
  }

  /** A delegate also holds the blocks of its backlog. The manual allows it twice the retention. */
  @Test
  void slowApplicationOfAnArchivingDelegateStaysAMemberAndSlowsNobody() {
    runScript(
        cluster -> {
          SimulatedMember laggard = selectArchivingDelegate(cluster);
          cluster.getFaults().slowConsumer(laggard, MESSAGE_COST, FAULT_DURATION);

          assertGroupIsUnaffected(cluster, laggard, 2 * RETENTION_BYTES);
          assertCatchesUp(cluster, laggard);
        });
  }

  @Test
  void joinerWithASlowRestoreJoinsAtItsFirstAttempt() {
    runScript(
        cluster -> {
          SimulatedMember joiner = startSlowJoiner(cluster);

          assertGroupIsUnaffected(cluster, joiner);
          assertCatchesUp(cluster, joiner);
        });
  }

  @Test
  void joinerThatCannotCatchUpEntersTheView() {
    runScript(
        cluster -> {
          SimulatedMember joiner = cluster.getFaults().join();
          cluster.getFaults().blockConsumer(joiner, Duration.ofSeconds(7));
          cluster.runFor(Duration.ofSeconds(7));

          cluster.getFaults().slowConsumer(joiner, MESSAGE_COST, FAULT_DURATION);

          awaitCondition(cluster, () -> !Scripts.isRemoved(cluster, joiner), Duration.ofSeconds(4));
        });
  }

  @Test
  void laggardCatchesUpWithFullTemporaryDirectories() {
    runScript(
        cluster -> {
          SimulatedMember laggard = selectNonArchiving(cluster);
          cluster.getMembers().forEach(it -> it.getProcess().setTemporaryDirectoryFull(true));

          cluster.getFaults().slowConsumer(laggard, MESSAGE_COST, FAULT_DURATION);
          cluster.runFor(Duration.ofSeconds(10));
          laggard.send(new SeededRandom(1).nextBytes(Member.MAX_MESSAGE_BYTES));
          cluster.runFor(Duration.ofSeconds(10));

          assertCatchesUp(cluster, laggard);
        });
  }

  @Test
  void laggardOutlivesAllArchivesThatHadItsSlots() {
    runScript(
        cluster -> {
          SimulatedMember laggard = selectNonArchiving(cluster);
          cluster.getFaults().slowConsumer(laggard, Duration.ofMillis(200), Duration.ofSeconds(27));
          cluster.runFor(Duration.ofSeconds(3));
          for (SimulatedMember archiving : listArchiving(cluster)) {
            cluster.getFaults().crash(archiving, true);
            cluster.runFor(Duration.ofSeconds(8));
          }

          assertCatchesUp(cluster, laggard);
        });
  }

  /** Beyond the tail, the laggard skips ahead. It votes, although nobody can serve its gap. */
  @ParameterizedTest(name = "{0} per host, within the tail {1}")
  @CsvSource({"1, true", "2, true", "1, false", "2, false"})
  void laggingNodeCompletesTheMajorityAfterAllArchivesCrash(
      int membersPerHost, boolean isWithinTail) {
    RestartScripts.runScript(
        RestartScripts.createSettings(8 * membersPerHost)
            .withHostCount(8)
            .withBuffers(2 << 20, (isWithinTail ? 128 : 4) * RETENTION_BYTES),
        cluster -> {
          if (isWithinTail) {
            cluster.forbidEvictions();
          }
          cluster.getWorkload().start(LOAD);
          SimulatedMember laggard = RestartScripts.listOnNonArchiveHost(cluster).getLast();
          String host = laggard.getSelf().host();
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setInterceptor(
              it ->
                  it.priority() == Network.Priority.BULK && it.destination().host().equals(host)
                      ? Scripts.dropFrame(it)
                      : it);
          cluster.runFor(Duration.ofSeconds(8));
          long orderedIndex = Scripts.getLeader(cluster).getStatus().orderedIndex();

          assertThat(listOnArchiveHosts(cluster)).hasSize(3 * membersPerHost);
          RestartScripts.losePower(cluster, listOnArchiveHosts(cluster));
          network.setInterceptor(it -> it);

          List<SimulatedMember> observers =
              cluster.listRunning().stream()
                  .filter(it -> isWithinTail || !it.getSelf().host().equals(host))
                  .toList();
          awaitCondition(
              cluster,
              () ->
                  observers.stream()
                      .allMatch(it -> it.getApplication().getLastIndex() > orderedIndex + 500),
              TIMEOUT);
          if (!isWithinTail) {
            assertThat(awaitTermination(cluster, laggard).cause())
                .isEqualTo(Termination.Cause.EVICTED);
            assertThat(observers).allMatch(SimulatedMember::isActive);
          }
        });
  }

  @Test
  void laggardThatLeavesFirstReceivesItsDroppedSlots() {
    runScript(
        cluster -> {
          SimulatedMember laggard = selectNonArchiving(cluster);
          cluster.getFaults().slowConsumer(laggard, MESSAGE_COST, Duration.ofSeconds(9));
          cluster.runFor(Duration.ofSeconds(8));
          long orderedIndex = laggard.getStatus().orderedIndex();

          cluster.getFaults().leave(laggard);

          assertThat(awaitTermination(cluster, laggard).cause()).isEqualTo(Termination.Cause.LEFT);
          assertThat(laggard.getApplication().getLastIndex()).isGreaterThan(orderedIndex);
        });
  }

  @ParameterizedTest(name = "joiner {0}")
  @ValueSource(booleans = {false, true})
  void memberThatFallsOutOfTheHistoryIsEvicted(boolean isJoiner) {
    runScript(
        1 << 20,
        cluster -> {
          SimulatedMember laggard =
              isJoiner ? startSlowJoiner(cluster) : selectNonArchiving(cluster);
          cluster.getFaults().slowConsumer(laggard, MESSAGE_COST, FAULT_DURATION);
          // The member's own memory holds the first seconds of a voter's backlog.
          cluster.runFor(Duration.ofSeconds(isJoiner ? 12 : 3));
          assertThat(laggard.isRunning()).as("is running").isTrue();

          Termination termination = awaitTermination(cluster, laggard);
          assertThat(termination.cause()).isEqualTo(Termination.Cause.EVICTED);
          assertThat(termination.detail()).containsAnyOf("history", "retains");
        });
  }

  private static void runScript(Consumer<Cluster> script) {
    Consumer<Cluster> forbidEvictions = Cluster::forbidEvictions;
    runScript(MemberConfig.AUTOMATIC_HISTORY_BYTES, forbidEvictions.andThen(script));
  }

  private static void runScript(long historyBytes, Consumer<Cluster> script) {
    RestartScripts.runScript(
        ClusterSettings.of(8)
            .withHostCount(4)
            .withBuffers(2 << 20, RETENTION_BYTES)
            .withArchive(new ClusterSettings.Archive(3, 1 << 20, historyBytes)),
        cluster -> {
          cluster.getMembers().forEach(it -> Scripts.setLogBytes(cluster, it, LOG_BYTES));
          cluster.getWorkload().start(LOAD);
          script.accept(cluster);
        });
  }

  private static SimulatedMember selectNonArchiving(Cluster cluster) {
    return listOthers(cluster, listArchiving(cluster)).getLast();
  }

  private static SimulatedMember selectArchivingDelegate(Cluster cluster) {
    return cluster.listDelegates().reversed().stream()
        .filter(SimulatedMember::isArchiveMember)
        .findFirst()
        .orElseThrow();
  }

  /** Returns an archive member that is a follower. */
  private static SimulatedMember deposeArchivingDelegate(Cluster cluster) {
    SimulatedMember member = selectArchivingDelegate(cluster);
    cluster.getFaults().pause(member, Duration.ofMillis(300));
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(cluster.listDelegates()).doesNotContain(member);
    return member;
  }

  /** Its restore returns only after the fault. */
  private static SimulatedMember startSlowJoiner(Cluster cluster) {
    SimulatedMember joiner = cluster.getFaults().join();
    cluster.getFaults().blockConsumer(joiner, FAULT_DURATION);
    return joiner;
  }

  private static void assertGroupIsUnaffected(Cluster cluster, SimulatedMember laggard) {
    assertGroupIsUnaffected(cluster, laggard, MAX_RETAINED_BYTES);
  }

  private static void assertGroupIsUnaffected(
      Cluster cluster, SimulatedMember laggard, long maxLaggardBytes) {
    List<SimulatedMember> others = listOthers(cluster, List.of(laggard));
    others.forEach(it -> it.getApplication().takeMaxLatencyNanos());
    for (int second = 1; second < FAULT_DURATION.toSeconds(); second++) {
      cluster.runFor(Duration.ofSeconds(1));
      for (SimulatedMember member : cluster.listRunning()) {
        assertThat(member.getProcess().getRetainedBytes())
            .isLessThan(member.equals(laggard) ? maxLaggardBytes : MAX_RETAINED_BYTES);
      }
    }
    assertThat(others)
        .map(it -> Duration.ofNanos(it.getApplication().takeMaxLatencyNanos()))
        .allMatch(latency -> latency.toMillis() < 200);
  }

  private static void assertCatchesUp(Cluster cluster, SimulatedMember laggard) {
    awaitCondition(
        cluster,
        () ->
            laggard.isActive()
                && laggard.getApplication().getLastIndex() >= laggard.getStatus().orderedIndex(),
        TIMEOUT);
    assertThat(laggard.getStatus().counters().get("history_messages_fetched")).isGreaterThan(2000);
  }

  private static Termination awaitTermination(Cluster cluster, SimulatedMember member) {
    awaitCondition(cluster, () -> !member.isRunning(), TIMEOUT);
    return member.getApplication().getTermination();
  }
}
