package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.PersistentFaultCheck;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Violation;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class PersistentFaultTest {
  private static final Duration BRIEF = Duration.ofMillis(1);

  @Test
  void majorityProgressesWhileTheLeaderStaysPaused() {
    Outcome outcome =
        Scripts.assertPasses(
            5,
            cluster -> {
              var leader = Scripts.getLeader(cluster);
              cluster.getFaults().pause(leader, BRIEF);
              PersistentFaultCheck.demandProgress(cluster);
              assertThat(leader.getProcess().isPaused()).isTrue();
            });
    assertThat(outcome.totals().get("checks", "progress_during_faults")).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void majorityProgressesWhileAThirdOfTheMembersConsumeNothing(boolean cannotReceive) {
    Outcome outcome =
        Scripts.assertPasses(
            9,
            cluster -> {
              var faulty = Scripts.listOrdinary(cluster).subList(0, 3);
              Duration duration = Duration.ofSeconds(4);
              if (cannotReceive) {
                cluster.getFaults().partition(faulty, true, duration);
              } else {
                faulty.forEach(member -> cluster.getFaults().blockConsumer(member, duration));
              }
              cluster.runFor(Duration.ofSeconds(3));
              PersistentFaultCheck.demandProgress(cluster);
            });
    assertThat(outcome.totals().get("checks", "progress_during_faults")).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "1, 1, false, 1",
    "1, 3, false, 0",
    "1, 3, true, 1",
    "2, 3, false, 0",
    "2, 3, true, 1"
  })
  void viewOfOneProgressesWithOneArchiveOrAHealthyJoiner(
      int memberCount, int archiveCount, boolean hasHealthyJoiner, int expectedCheckCount) {
    Outcome outcome =
        Scripts.assertPasses(
            1,
            ClusterSettings.of(memberCount)
                .withArchive(new ClusterSettings.Archive(archiveCount, 1 << 20)),
            cluster -> {
              cluster.listActive().stream().skip(1).forEach(cluster.getFaults()::leave);
              cluster.runFor(Duration.ofSeconds(2));
              cluster.getFaults().fillDisk(cluster.getFaults().join(), 0, RestartScripts.FOREVER);
              if (hasHealthyJoiner) {
                var joiner = cluster.getFaults().join();
                Scripts.awaitCondition(
                    cluster,
                    () -> !joiner.getStatus().view().members().isEmpty(),
                    RestartScripts.TIMEOUT);
              }
              assertThat(cluster.listActive()).hasSize(1);
              PersistentFaultCheck.demandProgress(cluster);
            });

    assertThat(outcome.totals().get("checks", "progress_during_faults"))
        .isEqualTo(expectedCheckCount);
  }

  @Test
  void evenSplitNeedsNoProgress() {
    Outcome outcome =
        Scripts.assertPasses(
            4,
            cluster -> {
              cluster
                  .getFaults()
                  .partition(List.copyOf(cluster.getMembers().subList(0, 2)), false, BRIEF);
              PersistentFaultCheck.demandProgress(cluster);
            });
    assertThat(outcome.totals().get("checks", "progress_during_faults")).isZero();
  }

  @Test
  void stallThatEndsWithItsFaultIsAViolation() {
    SimulatedNetwork.LinkSet allLinks = (_, _) -> true;
    Outcome outcome =
        new Simulation(1, ClusterSettings.of(3), null)
            .run(
                cluster -> {
                  cluster.getFaults().pause(Scripts.getLeader(cluster), BRIEF);
                  cluster.getWorld().getNetwork().block(allLinks);
                  PersistentFaultCheck.demandProgress(cluster);
                  cluster.getWorld().getNetwork().unblock(allLinks);
                });
    assertThat(outcome.violations())
        .map(Violation::toString)
        .anyMatch(text -> text.startsWith("no_deadlock: with faults only on the nodes"));
  }
}
