package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.listOthers;
import static org.baton.simulator.RestartScripts.readRecord;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Refusal;
import org.baton.api.Restart;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.api.Termination;
import org.baton.core.member.diagnostics.Stall;
import org.baton.core.storage.record.ArchiveCatalog;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.ShutdownCheck;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** {@code Member.shutDownGroup}, under load. */
final class GroupShutdownTest {
  @ParameterizedTest
  @CsvSource({"3, 3", "12, 3"})
  void groupStopsAtOneIndexAndRestartsFromItsFullView(int memberCount, int hostCount) {
    runScript(
        RestartScripts.createSettings(memberCount).withHostCount(hostCount),
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          List<SimulatedMember> archiving = listArchiving(cluster);
          cluster.getFaults().hangDisk(archiving.getLast(), Duration.ofMillis(800));
          cluster.runFor(Duration.ofMillis(100));

          CompletableFuture<Long> result = members.getLast().shutDownGroup();
          long lastIndex = cluster.await(result);

          assertThat(archiving).allMatch(it -> readArchivedIndex(cluster, it) == lastIndex);
          ShutdownCheck.awaitEnd(cluster, result, members);
          assertThat(members)
              .allMatch(it -> readRecord(cluster, it).view().listVoters().size() == memberCount);
          cluster.getFaults().liftAll();
          // Unlike a sealed view of one, the full view tolerates the loss of any directory.
          cluster.getDirectories().emptyDirectory(archiving.getFirst());
          assertRestartsAfter(cluster, lastIndex);
        });
  }

  @Test
  void memoryOnlyGroupStopsAtOneIndex() {
    Outcome outcome =
        new Simulation(1, ClusterSettings.of(6).withHostCount(3), null)
            .run(
                Scripts.addLoad(
                    cluster -> {
                      cluster.runFor(Duration.ofMillis(300));
                      List<SimulatedMember> members = cluster.listRunning();
                      CompletableFuture<Long> result = members.getLast().shutDownGroup();

                      assertThat(ShutdownCheck.awaitEnd(cluster, result, members)).isPositive();
                    }));

    assertThat(outcome.violations()).isEmpty();
  }

  @ParameterizedTest
  @CsvSource({"true, 0", "true, 15", "true, 60", "true, 150", "false, 0", "false, 60"})
  void shutdownSurvivesACrash(boolean crashesLeader, int delayMillis) {
    runScript(
        5,
        cluster -> {
          SimulatedMember leader = Scripts.getLeader(cluster);
          SimulatedMember victim =
              crashesLeader
                  ? leader
                  : listArchiving(cluster).stream().filter(it -> it != leader).findAny().get();
          List<SimulatedMember> survivors = listOthers(cluster, List.of(victim));

          CompletableFuture<Long> result = survivors.getLast().shutDownGroup();
          cluster.runFor(Duration.ofMillis(delayMillis));
          cluster.getFaults().crash(victim, true);

          assertRestartsAfter(cluster, ShutdownCheck.awaitEnd(cluster, result, survivors));
        });
  }

  @Test
  void queuedSendsAreAcceptedAndLaterOnesRefused() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          SimulatedMember sender = members.getLast();
          members.forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofMillis(800)));
          long sequence = sender.send(new byte[16]);

          CompletableFuture<Long> result = members.getFirst().shutDownGroup();
          cluster.runFor(Duration.ofMillis(500));

          assertThat(sender.send(new byte[16])).isEqualTo(Refusal.TERMINATED.code());
          assertThat(cluster.await(sender.collectDiagnostics()).stall())
              .map(Stall::cause)
              .contains(Stall.Cause.SHUTDOWN);
          long lastIndex = ShutdownCheck.awaitEnd(cluster, result, members);
          assertThat(sender.getAcceptedSequence()).isGreaterThanOrEqualTo(sequence);
          assertRestartsAfter(cluster, lastIndex);
        });
  }

  @Test
  void resultWaitsForANodeThatLacksTheLastBlock() {
    runScript(
        7,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          SimulatedMember lagging = listOthers(cluster, listArchiving(cluster)).getLast();
          SimulatedMember sender = listOthers(cluster, List.of(lagging)).getLast();
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofMillis(300));
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setBulkDelay(lagging.getIndex(), Duration.ofMillis(900).toNanos());
          // The sender learns of the shutdown last, so its message follows the first phase.
          network.setExtraDelay(sender.getIndex(), Duration.ofMillis(20).toNanos());

          CompletableFuture<Long> result = Scripts.getLeader(cluster).shutDownGroup();
          cluster.runFor(Duration.ofMillis(10));
          assertThat(sender.send(new byte[16])).isPositive();
          long lastIndex = cluster.await(result);

          assertThat(members).allMatch(it -> it.getApplication().getLastIndex() == lastIndex);
          ShutdownCheck.awaitEnd(cluster, result, members);
          network.setBulkDelay(lagging.getIndex(), 0);
          assertRestartsAfter(cluster, lastIndex);
        });
  }

  @Test
  void slowApplicationDeliversItsBacklog() {
    runScript(
        RestartScripts.createSettings(5).withBuffers(4 << 20, 4 << 20),
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          cluster.getFaults().blockConsumer(members.getLast(), Duration.ofSeconds(6));
          for (int count = 0; count < 60; count++) {
            members.getFirst().send(new SeededRandom(count).nextBytes(100_000));
            cluster.runFor(Duration.ofMillis(20));
          }

          long lastIndex =
              ShutdownCheck.awaitEnd(cluster, members.getFirst().shutDownGroup(), members);

          assertThat(members.getLast().getStatus().counters().get("history_messages_fetched"))
              .isPositive();
          assertRestartsAfter(cluster, lastIndex);
        });
  }

  /** The standby learns of the end a second late, and then needs the space of the backlog. */
  @Test
  void memberThatIsOverrunAfterItsEndNamesItsGap() {
    runScript(
        RestartScripts.createSettings(9).withHostCount(3),
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          SimulatedMember delegate = cluster.listDelegates().getLast();
          List<SimulatedMember> followers = TakeoverSituation.listFollowers(cluster, delegate);
          SimulatedMember laggard = followers.getLast();
          cluster.getFaults().blockConsumer(laggard, Duration.ofSeconds(6));
          for (int count = 0; count < 40; count++) {
            members.getFirst().send(new SeededRandom(count).nextBytes(100_000));
            cluster.runFor(Duration.ofMillis(20));
          }
          cluster.getWorld().getNetwork().setExtraDelay(delegate.getIndex(), 20_000_000);
          long lastIndex = cluster.await(members.getFirst().shutDownGroup());

          cluster.getFaults().pause(followers.getFirst(), Duration.ofSeconds(1));
          cluster.runFor(Duration.ofMillis(1400));
          // The standby writes the log only if the laggard is still attached at the takeover.
          cluster.getFaults().pause(laggard, Duration.ofMillis(200));
          cluster.runFor(Duration.ofMillis(300));
          Scripts.setLogBytes(cluster, delegate, 2 << 20);
          awaitCondition(cluster, () -> cluster.listRunning().isEmpty(), TIMEOUT);

          long deliveredIndex = laggard.getApplication().getLastIndex();
          assertThat(deliveredIndex).isLessThan(lastIndex);
          assertThat(laggard.getApplication().getTermination().detail())
              .contains(
                  "before the group's shutdown was complete", "after index " + deliveredIndex);
          assertRestartsAfter(cluster, lastIndex);
        });
  }

  @Test
  void pendingSwapIsAborted() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          ModuleSpec module = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos");
          CompletableFuture<SwapRecord> swap =
              members.getFirst().swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(module)));
          awaitCondition(cluster, () -> !members.getLast().getStatus().swaps().isEmpty(), TIMEOUT);

          long lastIndex =
              ShutdownCheck.awaitEnd(cluster, members.getLast().shutDownGroup(), members);

          assertThat(swap.resultNow().state()).isEqualTo(SwapRecord.State.ABORTED);
          assertThat(swap.resultNow().reason()).contains("shutting down");
          assertRestartsAfter(cluster, lastIndex);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 20, 50, 100})
  void joinerAndLeaverEndWithTheGroup(int delayMillis) {
    runScript(
        4,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          SimulatedMember joiner = cluster.getFaults().join();
          cluster.getFaults().leave(members.getLast());
          cluster.runFor(Duration.ofMillis(delayMillis));

          long lastIndex =
              ShutdownCheck.awaitEnd(
                  cluster, members.getFirst().shutDownGroup(), members.subList(0, 3));
          cluster.runFor(Duration.ofSeconds(1));

          assertThat(cluster.listRunning()).isEmpty();
          assertThat(joiner.getApplication().getTermination().cause())
              .isEqualTo(Termination.Cause.SHUT_DOWN);
          assertRestartsAfter(cluster, lastIndex);
        });
  }

  @Test
  void viewOfOneIsSealed() {
    runScript(
        3,
        cluster -> {
          SimulatedMember last = SoleVoterTest.shrinkToOneMember(cluster);

          assertRestartsAfter(
              cluster, ShutdownCheck.awaitEnd(cluster, last.shutDownGroup(), List.of(last)));
        });
  }

  @Test
  void memberThatIsCutOffDuringTheShutdownDoesNotRejoin() {
    runScript(
        5,
        cluster -> {
          SimulatedMember isolated = Scripts.listOrdinary(cluster).getLast();
          List<SimulatedMember> others = listOthers(cluster, List.of(isolated));
          CompletableFuture<Long> result = others.getFirst().shutDownGroup();
          while (isolated.send(new byte[16]) > 0) {
            cluster.runFor(Duration.ofMillis(1));
          }
          cluster.getFaults().partition(List.of(isolated), false, FOREVER);

          long lastIndex = ShutdownCheck.awaitEnd(cluster, result, others);

          awaitCondition(cluster, () -> !isolated.isRunning(), TIMEOUT);
          Termination end = isolated.getApplication().getTermination();
          assertThat(end.cause()).isEqualTo(Termination.Cause.SHUT_DOWN);
          assertThat(end.detail()).contains("before the group's shutdown was complete");
          cluster.getFaults().liftAll();
          assertRestartsAfter(cluster, lastIndex);
        });
  }

  @Test
  void memberWithoutAMajorityRefuses() {
    runScript(
        3,
        cluster -> {
          SimulatedMember isolated = cluster.listRunning().getLast();
          cluster.getFaults().partition(List.of(isolated), false, FOREVER);
          cluster.runFor(Duration.ofSeconds(5));

          CompletableFuture<Long> result = isolated.shutDownGroup();

          awaitCondition(cluster, result::isDone, TIMEOUT);
          assertThat(result.exceptionNow()).hasMessageContaining("nothing changed");
        });
  }

  private static long readArchivedIndex(Cluster cluster, SimulatedMember member) {
    var catalog = new ArchiveCatalog(cluster.getDirectories().copyDirectory(member));
    return assertDoesNotThrow(() -> catalog.listArchives().getLast().inspect().end().lastIndex());
  }

  private static void assertRestartsAfter(Cluster cluster, long lastIndex) {
    restartAll(cluster);
    Restart restart = cluster.listActive().getFirst().getStatus().archive().restart().orElseThrow();
    assertThat(restart.forced()).isFalse();
    assertThat(restart.recoveredIndex()).isEqualTo(lastIndex);
  }
}
