package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.function.Consumer;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * The log of the first of three hosts holds half a second of the load. Members 0, 3 and 9 share it,
 * and member 0 is their delegate.
 */
class LogOverrunTest {
  /** 4 MB/s. */
  private static final Workload.Settings LOAD = new Workload.Settings(800, 1, 1, 10_000, 0, 0);

  private static final int LOG_BYTES = 2 << 20;
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @ParameterizedTest(name = "member {0}, {1} archives")
  @CsvSource({"3, 0", "0, 0", "9, 3", "0, 3", "3, 7"})
  void pausedMemberIsOverrunAndDelaysNobody(int memberIndex, int archiveCount) {
    assertPasses(
        archiveCount,
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember paused = cluster.getMembers().get(memberIndex);
          var observer = cluster.getMembers().get(1).getApplication();

          cluster.getFaults().pause(paused, Duration.ofSeconds(1));

          for (int interval = 0; interval < 5; interval++) {
            long index = observer.getLastIndex();
            cluster.runFor(Duration.ofMillis(250));
            assertThat(observer.getLastIndex()).isGreaterThan(index + 120);
          }
          awaitCatchUp(cluster, paused);
          assertThat(cluster.sumCounter("node_memory_shortages")).isZero();
        });
  }

  /** The successor's own member is the only one that asks for a position in the stream. */
  @ParameterizedTest(name = "{0} archives")
  @ValueSource(ints = {0, 3})
  void overrunMemberTakesOver(int archiveCount) {
    assertPasses(
        archiveCount,
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember paused = cluster.getMembers().get(3);
          cluster.getFaults().pause(paused, Duration.ofSeconds(1));
          cluster.runFor(Duration.ofMillis(950));

          SharedMemoryScripts.listMembers(cluster, 0, 9)
              .forEach(it -> cluster.getFaults().crash(it, true));
          cluster.runFor(Duration.ofMillis(200));

          awaitCatchUp(cluster, paused);
          assertThat(cluster.sumCounter("takeovers")).isEqualTo(1);
        });
  }

  /** At 100 polls a second each, the members of one core left their callbacks no CPU time. */
  @Test
  void overrunMemberThatSharesItsCoreRarelyWakesAndCatchesUp() {
    assertPasses(
        3,
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember blocked = cluster.getMembers().get(9);
          blocked.getProcess().setMembersPerCore(12);
          cluster.getFaults().blockConsumer(blocked, Duration.ofSeconds(3));
          cluster.runFor(Duration.ofSeconds(2));
          long startCount = blocked.getProcess().getWakeUpCount();

          cluster.runFor(Duration.ofMillis(900));

          assertThat(blocked.getProcess().getWakeUpCount() - startCount).isLessThan(80);
          long index = cluster.getMembers().get(1).getApplication().getLastIndex();
          Scripts.awaitCondition(
              cluster, () -> blocked.getApplication().getLastIndex() > index, TIMEOUT);
          assertThat(blocked.getStatus().counters().get("history_messages_fetched")).isPositive();
        });
  }

  @Test
  void overrunMemberLearnsOfItsEviction() {
    assertPasses(
        3,
        cluster -> {
          SimulatedMember paused = cluster.getMembers().get(3);

          cluster.getFaults().pause(paused, Duration.ofSeconds(5));
          cluster.runFor(Duration.ofMillis(5200));

          assertThat(cluster.sumCounter("node_log_overruns")).isPositive();
          assertThat(paused.getApplication().getTermination().shouldRejoin()).isTrue();
        });
  }

  /** The slots without messages fill the log several times meanwhile. */
  @Test
  void groupResumesAfterTheArchivesHaveHungForMinutes() {
    SharedMemoryScripts.assertPasses(
        1,
        ClusterSettings.of(3).withHostCount(1).withArchive(new ClusterSettings.Archive(3, 1 << 30)),
        cluster -> {
          cluster.forbidEvictions();
          SharedMemoryScripts.getFirstNode(cluster).setLogCapacityBytes(16 << 20);
          SimulatedMember sender = cluster.getMembers().getLast();
          Duration stall = Duration.ofMinutes(25);
          cluster.getMembers().forEach(it -> cluster.getFaults().hangDisk(it, stall));

          for (int minute = 0; minute < stall.toMinutes(); minute++) {
            assertThat(sender.send(new byte[100])).isPositive();
            cluster.runFor(Duration.ofMinutes(1));
          }

          Scripts.awaitCondition(
              cluster, () -> sender.getAcceptedSequence() == stall.toMinutes(), TIMEOUT);
          assertThat(cluster.sumCounter("node_log_overruns")).isPositive();
        });
  }

  private static void awaitCatchUp(Cluster cluster, SimulatedMember member) {
    long index = cluster.getMembers().get(1).getApplication().getLastIndex();
    Scripts.awaitCondition(cluster, () -> member.getApplication().getLastIndex() > index, TIMEOUT);
    assertThat(cluster.sumCounter("stream_gaps")).isPositive();
  }

  private static void assertPasses(int archiveCount, Consumer<Cluster> script) {
    ClusterSettings settings = ClusterSettings.of(10).withHostCount(3);
    Scripts.assertPasses(
        1,
        archiveCount == 0
            ? settings
            : settings.withArchive(new ClusterSettings.Archive(archiveCount, 64 << 20)),
        cluster -> {
          SharedMemoryScripts.getFirstNode(cluster).setLogCapacityBytes(LOG_BYTES);
          cluster.runFor(Duration.ofMillis(300));
          cluster.getWorkload().start(LOAD);
          cluster.runFor(Duration.ofMillis(500));
          script.accept(cluster);
        });
  }
}
