package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.assertNoGroupForms;
import static org.baton.simulator.RestartScripts.getPendingRestart;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.Refusal;
import org.baton.core.member.diagnostics.Stall;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.simulator.schedule.RandomRun;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A view of one member depends on one data directory. */
final class SoleVoterTest {
  private static final Duration TRAFFIC_TIME = Duration.ofSeconds(1);
  private static final ClusterSettings ONE_FOUNDER = RestartScripts.createSettings(1);
  private static final ClusterSettings ONE_ARCHIVE =
      ClusterSettings.of(1).withArchive(new ClusterSettings.Archive(1, 1 << 20));

  @Test
  void oldCopyFromTheViewOfTheLastLeaverLosesNothing() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          SimulatedMember last = shrinkToOneMember(cluster);
          SimulatedDisk backup = cluster.getDirectories().copyDirectory(last);
          cluster.runFor(TRAFFIC_TIME);
          leave(cluster, last);
          cluster.getDirectories().restoreDirectory(last, backup);

          List<SimulatedMember> waiting = restart(cluster, members);
          assertNoGroupForms(cluster, waiting);
          SimulatedMember first = RestartScripts.forceRestart(cluster, waiting);

          awaitCondition(cluster, first::isActive, TIMEOUT);
          assertThat(first.getStatus().archive().restart().orElseThrow().recoveredIndex())
              .isEqualTo(last.getApplication().getLastIndex());
        });
  }

  @Test
  void queuedSendsOfTheLastMemberPrecedeItsViewOfOne() {
    runScript(
        ClusterSettings.of(2).withArchive(new ClusterSettings.Archive(2, 1 << 30)),
        cluster -> {
          SimulatedMember last = cluster.listRunning().getFirst();
          cluster.getFaults().slowConsumer(last, Duration.ofMillis(2), FOREVER);
          long sequence =
              IntStream.range(0, 500)
                  .mapToLong(_ -> last.send(new byte[32 << 10]))
                  .max()
                  .orElseThrow();

          shrinkToOneMember(cluster);

          awaitCondition(cluster, () -> last.getAcceptedSequence() >= sequence, TIMEOUT);
          assertThat(last.getStatus().orderedIndex()).isEqualTo(last.getStatus().view().index());
          awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);
        });
  }

  @Test
  void restartWaitsIfTheOnlyArchiveHasLostACompletedSwap() {
    Scripts.assertPasses(
        1,
        ONE_ARCHIVE,
        cluster -> {
          cluster.getWorkload().stop();
          cluster.runFor(TRAFFIC_TIME);
          SimulatedMember founder = cluster.getMembers().getFirst();
          SimulatedDisk before = cluster.getDirectories().copyDirectory(founder);
          Scripts.swap(cluster, ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos"));
          losePower(cluster, List.of(founder));
          before.listFiles().stream()
              .filter(name -> name.endsWith(".segment"))
              .forEach(
                  name ->
                      cluster.getDirectories().truncateFile(founder, name, before.getSize(name)));

          SimulatedMember truncated = cluster.getFaults().restart(founder);

          assertNoGroupForms(cluster, List.of(truncated));
          cluster.await(truncated.forceRestart());
        });
  }

  @Test
  void shrunkGroupRefusesSendsUntilASecondMemberJoins() {
    runScript(
        3,
        cluster -> {
          SimulatedMember last = shrinkToOneMember(cluster);
          assertThat(last.send(new byte[16])).isEqualTo(Refusal.NO_MAJORITY.code());
          assertThat(cluster.await(last.collectDiagnostics()).stall())
              .map(Stall::cause)
              .contains(Stall.Cause.SECOND_COPY);

          awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);

          assertThat(last.send(new byte[16])).isPositive();
        });
  }

  @Test
  void joinerDoesNotWarnOfTheFoundersMissingSecondCopy() {
    List<String> traceLines = new ArrayList<>();
    List<Peer> founders = new ArrayList<>();

    Outcome outcome =
        new Simulation(1, ONE_FOUNDER, traceLines::add)
            .run(
                cluster -> {
                  founders.add(cluster.getMembers().getFirst().getSelf());
                  awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);
                });

    assertThat(outcome.violations()).isEmpty();
    assertThat(traceLines)
        .filteredOn(line -> line.contains("refuses sends until a second member joins"))
        .singleElement()
        .asString()
        .contains(founders.getFirst() + " refuses");
  }

  @Test
  void sealedViewNeedsTheSecondLastLeaverOrAForce() {
    runScript(
        3,
        cluster -> {
          SimulatedMember last = shrinkToOneMember(cluster);
          leave(cluster, last);

          SimulatedMember waiting = cluster.getFaults().restartAsFounder(last, List.of());
          assertNoGroupForms(cluster, List.of(waiting));
          assertThat(getPendingRestart(waiting).unmetRequirement())
              .contains("no answer from " + cluster.getMembers().getLast().getSelf());
          cluster.await(waiting.forceRestart());

          awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);
          assertThat(waiting.send(new byte[16])).isPositive();
        });
  }

  @Test
  void unsealedViewRestartsOnlyByForce() {
    runScript(
        3,
        cluster -> {
          SimulatedMember last = shrinkToOneMember(cluster);
          losePower(cluster, List.of(last));

          List<SimulatedMember> waiting = restart(cluster, List.copyOf(cluster.getMembers()));
          assertNoGroupForms(cluster, waiting);

          assertThat(getPendingRestart(waiting.getFirst()).unmetRequirement())
              .contains("the last view had one member", "force the restart");
          assertThat(cluster.await(waiting.getFirst().forceRestart()).recoveredIndex())
              .isEqualTo(last.getApplication().getLastIndex());
        });
  }

  /** A copy of its directory could otherwise restart with any two empty ones, one after another. */
  @Test
  void sealedViewOfAFounderThatWasAlwaysAloneRestartsOnlyByForce() {
    Scripts.assertPasses(
        1,
        ONE_FOUNDER,
        cluster -> {
          SimulatedMember founder = cluster.getMembers().getFirst();
          leave(cluster, founder);

          SimulatedMember waiting = cluster.getFaults().restart(founder);
          assertNoGroupForms(cluster, List.of(waiting, cluster.getFaults().join()));

          cluster.await(waiting.forceRestart());
          awaitCondition(cluster, () -> cluster.listActive().size() == 2, TIMEOUT);
        });
  }

  @Test
  void restartWaitsIfTheOnlyArchiveIsTruncated() {
    Scripts.assertPasses(
        1,
        ONE_ARCHIVE,
        cluster -> {
          cluster.runFor(TRAFFIC_TIME);
          SimulatedMember founder = cluster.getMembers().getFirst();
          losePower(cluster, List.of(founder));
          SimulatedDisk intact = cluster.getDirectories().copyDirectory(founder);
          intact.listFiles().stream()
              .filter(name -> name.endsWith(".segment"))
              .forEach(
                  name ->
                      cluster
                          .getDirectories()
                          .truncateFile(founder, name, intact.getSize(name) / 2));

          List<SimulatedMember> waiting = restart(cluster, List.of(founder));

          assertNoGroupForms(cluster, waiting);
          assertThat(getPendingRestart(waiting.getFirst()).unmetRequirement())
              .contains("are missing");
          losePower(cluster, waiting);
          cluster.getDirectories().restoreDirectory(founder, intact);
          awaitCondition(cluster, restart(cluster, waiting).getFirst()::isActive, TIMEOUT);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void oldCopyOfAFounderWithoutSeedsWaitsAndJoinsOnceItHasOne(boolean restartsGroup) {
    Scripts.assertPasses(
        1,
        ONE_FOUNDER,
        cluster -> {
          SimulatedMember founder = replaceAndRestoreFounder(cluster);
          if (restartsGroup) {
            List<SimulatedMember> others = cluster.listRunning();
            losePower(cluster, others);
            restart(cluster, others);
            awaitCondition(cluster, () -> cluster.listActive().size() == 2, TIMEOUT);
          }
          cluster.runFor(Duration.ofSeconds(15));

          SimulatedMember restored = cluster.getFaults().restartAsFounder(founder, List.of());

          assertNoGroupForms(cluster, List.of(restored));
          losePower(cluster, List.of(restored));
          SimulatedMember seeded = cluster.getFaults().restart(restored);
          awaitCondition(cluster, seeded::isActive, TIMEOUT);
          assertThat(seeded.getApplication().getView().members()).hasSize(3);
        });
  }

  @Test
  void forcedRestartWithoutTheLastLeaversDirectoryLosesNothing() {
    runScript(
        3,
        cluster -> {
          SimulatedMember last = restartWithEmptiedLastLeaver(cluster);
          assertNoGroupForms(cluster, cluster.listRunning());
          Peer candidate =
              getPendingRestart(cluster.getMembers().getLast()).longestArchive().orElseThrow();
          SimulatedMember founder =
              cluster.listRunning().stream()
                  .filter(it -> it.getSelf().equals(candidate))
                  .findAny()
                  .orElseThrow();

          assertThat(cluster.await(founder.forceRestart()).recoveredIndex())
              .isEqualTo(last.getApplication().getLastIndex());
        });
  }

  @Test
  void unreachableOldCopyOfAFounderWithoutSeedsFormsNoSecondGroup() {
    Scripts.assertPasses(
        1,
        ONE_FOUNDER,
        cluster -> {
          SimulatedMember founder = replaceAndRestoreFounder(cluster);
          cluster.getFaults().partition(List.of(founder), false, FOREVER);

          SimulatedMember restored = cluster.getFaults().restartAsFounder(founder, List.of());
          assertNoGroupForms(cluster, List.of(restored));
          losePower(cluster, List.of(restored));
          cluster.getFaults().liftAll();
        });
  }

  @Test
  void restartWaitsIfTheOnlyArchiveIsAnOldCopy() {
    Scripts.assertPasses(
        1,
        ONE_FOUNDER,
        cluster -> {
          SimulatedMember founder = cluster.getMembers().getFirst();
          SimulatedDisk backup = cluster.getDirectories().copyDirectory(founder);
          cluster.runFor(TRAFFIC_TIME);
          losePower(cluster, List.of(founder));
          cluster.getDirectories().restoreDirectory(founder, backup);

          SimulatedMember restored = cluster.getFaults().restart(founder);

          assertNoGroupForms(cluster, List.of(restored));
          cluster.await(restored.forceRestart());
          cluster.getFaults().join();
        });
  }

  /**
   * In 9012, a voter lost its record after the ballot. In the others, the last view had one voter.
   */
  @ParameterizedTest
  @ValueSource(longs = {9012, 14161, 20598})
  void archiveSeedPasses(long seed) {
    assertThat(RandomRun.runWithArchive(seed, 0, null).violations()).isEmpty();
  }

  /** Both seeds exposed a false alarm of the checker's {@code majority_required}. */
  @ParameterizedTest
  @CsvSource({"702445, 0", "3, 3"})
  void archiveSeedKeepsTheMajorityRule(long seed, int memberCount) {
    assertThat(RandomRun.runWithArchive(seed, memberCount, null).violations()).isEmpty();
  }

  static SimulatedMember shrinkToOneMember(Cluster cluster) {
    cluster.listRunning().stream().skip(1).forEach(member -> leave(cluster, member));
    return cluster.listRunning().getFirst();
  }

  static void leave(Cluster cluster, SimulatedMember member) {
    cluster.getFaults().leave(member);
    awaitCondition(cluster, () -> !member.isRunning(), TIMEOUT);
    cluster.runFor(Duration.ofMillis(200));
  }

  /** Restores the founder's directory to the time when it was alone. */
  static SimulatedMember replaceAndRestoreFounder(Cluster cluster) {
    SimulatedMember founder = cluster.getMembers().getFirst();
    SimulatedDisk backup = cluster.getDirectories().copyDirectory(founder);
    cluster.getFaults().join();
    cluster.getFaults().join();
    RestartScripts.awaitFullArchive(cluster);
    leave(cluster, founder);
    cluster.getDirectories().restoreDirectory(founder, backup);
    return founder;
  }

  private static SimulatedMember restartWithEmptiedLastLeaver(Cluster cluster) {
    SimulatedMember last = shrinkToOneMember(cluster);
    leave(cluster, last);
    cluster.getDirectories().emptyDirectory(last);
    restart(cluster, List.copyOf(cluster.getMembers()));
    return last;
  }
}
