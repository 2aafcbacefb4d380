package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FIVE_ARCHIVES;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.assertNoGroupForms;
import static org.baton.simulator.RestartScripts.awaitFullArchive;
import static org.baton.simulator.RestartScripts.createSettings;
import static org.baton.simulator.RestartScripts.getDisk;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.listOthers;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.baton.api.Artifact;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Refusal;
import org.baton.api.SwapRequest;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.simulator.schedule.RandomRun;
import org.baton.spi.ModuleFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The archive under faults. The checker verifies in each run that no delivered message is lost. */
final class RestartTest {
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
  void sampleSeedPasses(long seed) {
    assertThat(RandomRun.runWithArchive(seed, 4, null).violations()).isEmpty();
  }

  @Test
  void deliveryAndAcceptanceWaitWhileTwoOfThreeDisksHang() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = listArchiving(cluster);
          members.subList(1, 3).forEach(it -> cluster.getFaults().hangDisk(it, FOREVER));
          SimulatedMember sender = members.getFirst();
          cluster.runFor(Duration.ofMillis(100));
          long deliveredIndex = sender.getApplication().getLastIndex();
          long sequence = sender.send(new byte[16]);

          cluster.runFor(Duration.ofSeconds(15));

          assertThat(sender.getApplication().getLastIndex()).isEqualTo(deliveredIndex);
          assertThat(sender.getAcceptedSequence()).isLessThan(sequence);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void hungOrFullDiskIsReplacedAndDelaysNeitherAcceptanceNorAnEviction(boolean full) {
    runScript(
        6,
        cluster -> {
          SimulatedMember failed = listArchiving(cluster).getFirst();
          SimulatedMember crashed = listOthers(cluster, listArchiving(cluster)).getLast();
          if (full) {
            cluster.getFaults().fillDisk(failed, 0, FOREVER);
          } else {
            cluster.getFaults().hangDisk(failed, FOREVER);
          }
          cluster.getFaults().crash(crashed, true);

          for (int step = 0; step < 10; step++) {
            long sequence = failed.send(new byte[16]);
            cluster.runFor(Duration.ofMillis(500));
            assertThat(failed.getAcceptedSequence()).isGreaterThanOrEqualTo(sequence);
          }

          assertThat(Scripts.isRemoved(cluster, crashed)).isTrue();
          awaitCondition(cluster, () -> !listArchiving(cluster).contains(failed), TIMEOUT);
          assertThat(listArchiving(cluster)).hasSize(3);
        });
  }

  @Test
  void slowDisksSlowDownTheSendersInsteadOfFailing() {
    ClusterSettings settings = createSettings(3).withBuffers(32 << 20, 128 << 20);
    Scripts.assertPasses(
        1,
        settings,
        cluster -> {
          awaitFullArchive(cluster);
          cluster
              .getMembers()
              .forEach(it -> cluster.getFaults().slowDisk(it, Duration.ofSeconds(4), FOREVER));
          cluster.getWorkload().start(new Workload.Settings(100, 1, 1, 100_000, 0, 0));

          cluster.runFor(Duration.ofSeconds(6));

          assertThat(cluster.sumCounter("archive_failures")).isZero();
        });
  }

  @Test
  void replacedArchiveMembersCannotFoundASecondGroup() {
    runScript(
        7,
        cluster -> {
          List<SimulatedMember> stale = listArchiving(cluster);
          losePower(cluster, stale);
          cluster.runFor(Duration.ofSeconds(8));
          List<SimulatedMember> current = cluster.listRunning();
          losePower(cluster, current);

          assertNoGroupForms(cluster, restart(cluster, stale));

          restart(cluster, current);
        });
  }

  @Test
  void restartWaitsForTheArchiveThatHoldsWhatACorruptOneHasLost() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = listArchiving(cluster);
          cluster.getFaults().hangDisk(members.get(0), Duration.ofSeconds(2));
          cluster.runFor(Duration.ofSeconds(1));
          losePower(cluster, members);
          SimulatedDisk files = getDisk(cluster, members.get(1)).getFiles();
          String segment =
              files.listFiles().stream().filter(it -> it.endsWith(".segment")).toList().getLast();
          byte[] bytes = files.getContent(segment);
          bytes[bytes.length / 2] ^= 1;
          files.setContent(segment, bytes);

          List<SimulatedMember> waiting = restart(cluster, members.subList(0, 2));

          assertNoGroupForms(cluster, waiting);
          assertThat(
                  waiting
                      .getFirst()
                      .getStatus()
                      .archive()
                      .pendingRestart()
                      .orElseThrow()
                      .missingArchives())
              .containsExactlyInAnyOrder(members.get(1).getSelf(), members.get(2).getSelf());
          restart(cluster, members.subList(2, 3));
        });
  }

  @Test
  void longerArchiveOfAnEarlierGenerationLosesToAShorterOne() {
    runScript(
        FIVE_ARCHIVES,
        cluster -> {
          List<SimulatedMember> members = listArchiving(cluster);
          List<SimulatedMember> lagging = members.subList(1, 5);
          lagging.forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofMillis(2005)));
          cluster.runFor(Duration.ofSeconds(2));
          losePower(cluster, members);
          List<SimulatedMember> second = restart(cluster, lagging);
          awaitCondition(cluster, () -> second.getFirst().getAcceptedSequence() > 0, TIMEOUT);
          losePower(cluster, second);

          restart(cluster, members);
        });
  }

  @Test
  void joinerCannotSendBeforeTheArchivesKnowIt() {
    runScript(
        9,
        cluster -> {
          listArchiving(cluster)
              .forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofMillis(905)));
          SimulatedMember joiner = cluster.getFaults().join();
          cluster.runFor(Duration.ofMillis(900));
          assertThat(joiner.send(new byte[16])).isEqualTo(Refusal.NOT_JOINED.code());
        });
  }

  @Test
  void viewDoesNotChangeWhileAMajorityCannotRecordIt() {
    runScript(
        5,
        cluster -> {
          List<SimulatedMember> members = cluster.listActive();
          members.subList(0, 2).forEach(it -> cluster.getFaults().hangDisk(it, FOREVER));
          cluster.getFaults().crash(members.getLast(), true);

          cluster.runFor(Duration.ofSeconds(8));

          assertThat(Scripts.isRemoved(cluster, members.getLast())).isFalse();
        });
  }

  @Test
  void fullDiskUnderTheLongestArchiveDoesNotBlockTheRestart() {
    runScript(
        5,
        cluster -> {
          List<SimulatedMember> archiving = listArchiving(cluster);
          archiving
              .subList(1, 3)
              .forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofMillis(505)));
          cluster.runFor(Duration.ofMillis(500));
          cluster.getFaults().fillDisk(archiving.getFirst(), 0, FOREVER);
          List<SimulatedMember> members = cluster.listRunning();
          losePower(cluster, members);
          getDisk(cluster, archiving.getFirst()).getFiles().setCapacityBytes(0);

          restart(cluster, members);

          awaitCondition(cluster, () -> cluster.listActive().size() >= 4, TIMEOUT);
        });
  }

  /** A restart can use any archive that has a snapshot. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void newArchiveHasItsJarsBeforeItsSnapshot(long seed) {
    Scripts.assertPasses(
        seed,
        createSettings(4),
        cluster -> {
          awaitFullArchive(cluster);
          ModuleFactory factory = ModuleCatalog.getBuiltInFactories().getFirst();
          Artifact jar = cluster.getCatalog().createJar(List.of(factory));
          Scripts.swap(
              cluster, jar.selectModule(factory.describe().kind(), factory.describe().name()), jar);
          SimulatedMember successor = listOthers(cluster, listArchiving(cluster)).getFirst();
          SimulatedDisk files = getDisk(cluster, successor).getFiles();
          List<String> earlierFiles = List.copyOf(files.listFiles());
          cluster.getFaults().slowDisk(successor, Duration.ofMillis(50), FOREVER);
          cluster.getFaults().crash(listArchiving(cluster).getFirst(), false);

          awaitCondition(
              cluster,
              () ->
                  files.listFiles().stream()
                      .anyMatch(it -> it.endsWith(".snapshot") && !earlierFiles.contains(it)),
              TIMEOUT);
          assertThat(files.listFiles()).contains("jar_" + jar.getHash());
        });
  }

  @Test
  void survivorOffersItsOldArchiveForARestartAfterANewOneHasFailed() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = listArchiving(cluster);
          cluster.getFaults().fillDisk(members.getFirst(), 0, Duration.ofSeconds(5));
          cluster.runFor(Duration.ofSeconds(4));
          losePower(cluster, members.subList(1, 3));
          SimulatedMember restarted = restart(cluster, members.subList(1, 3)).getFirst();
          awaitCondition(cluster, restarted::isActive, TIMEOUT);
        });
  }

  @Test
  void laggingArchivesDeleteTheirSpareSnapshotsToCopyTheTail() {
    var archive = new ClusterSettings.Archive(3, 20_000);
    runScript(
        ClusterSettings.of(3).withArchive(archive).withSnapshotBytes(20_000),
        cluster -> {
          List<SimulatedMember> members = listArchiving(cluster);
          List<SimulatedMember> lagging = members.subList(1, 3);
          cluster.getWorkload().start(new Workload.Settings(50, 1, 1, 1000, 0, 0));
          awaitCondition(cluster, () -> cluster.sumCounter("archive_snapshots") >= 9, TIMEOUT);
          lagging.forEach(it -> cluster.getFaults().hangDisk(it, Duration.ofMillis(55)));
          cluster.runFor(Duration.ofMillis(50));
          losePower(cluster, members);
          cluster.getWorkload().stop();
          for (SimulatedMember member : lagging) {
            SimulatedDisk files = getDisk(cluster, member).getFiles();
            files.setCapacityBytes(files.getUsedBytes() + 1500);
          }

          awaitCondition(cluster, restart(cluster, members).getFirst()::isActive, TIMEOUT);
          lagging.forEach(it -> getDisk(cluster, it).getFiles().setCapacityBytes(Long.MAX_VALUE));
        });
  }

  @Test
  void completedSwapSurvivesAnImmediatePowerLoss() {
    runScript(
        3,
        cluster -> {
          cluster.getWorkload().stop();
          List<SimulatedMember> members = cluster.listRunning();
          members.forEach(it -> cluster.getFaults().slowDisk(it, Duration.ofMillis(300), FOREVER));
          ModuleSpec module = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos");
          Scripts.swap(cluster, module);
          losePower(cluster, members);

          SimulatedMember restarted = restart(cluster, members).getFirst();

          awaitCondition(cluster, restarted::isActive, TIMEOUT);
          assertThat(restarted.getStatus().modules()).contains(module);
        });
  }

  @Test
  void emptyDirectoryDoesNotCountTowardsTheMajority() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = listArchiving(cluster);
          losePower(cluster, members);
          getDisk(cluster, members.get(1)).replaceFiles(new SimulatedDisk());

          assertNoGroupForms(cluster, restart(cluster, members.subList(0, 2)));

          restart(cluster, members.subList(2, 3));
        });
  }

  @Test
  void quorumOfOldCopiesWaitsForADirectoryThatStartsASecondLater() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = listArchiving(cluster);
          List<SimulatedMember> restored = members.subList(0, 2);
          List<SimulatedDisk> copies =
              restored.stream().map(it -> getDisk(cluster, it).getFiles().copy()).toList();
          cluster.runFor(Duration.ofSeconds(1));
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(1));
          losePower(cluster, members);
          restored.forEach(
              it -> getDisk(cluster, it).replaceFiles(copies.get(restored.indexOf(it))));

          restart(cluster, restored);
          cluster.runFor(Duration.ofSeconds(1));
          restart(cluster, members.subList(2, 3));
        });
  }

  /** The steps cover a swap, a join and the restart that follows an earlier power loss. */
  @Test
  void powerLossAtAnyStepLosesNothing() {
    for (int delayMillis = 0; delayMillis < 900; delayMillis += 75) {
      Duration delay = Duration.ofMillis(delayMillis);
      Outcome outcome =
          runScript(
              4,
              cluster -> {
                ModuleSpec module = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos");
                var _ =
                    cluster
                        .listActive()
                        .getLast()
                        .swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(module)));
                cluster.getFaults().join();
                for (int count = 0; count < 2; count++) {
                  cluster.runFor(delay);
                  List<SimulatedMember> members = cluster.listRunning();
                  losePower(cluster, members);
                  restart(cluster, members);
                }
              });
      assertThat(outcome.totals().get("protocol", "restarts")).isPositive();
    }
  }

  @Test
  void groupThatHasLeftHandsItsArchiveToTheLastMemberAndRestarts() {
    runScript(
        5,
        cluster -> {
          cluster.listActive().forEach(cluster.getFaults()::leave);
          awaitCondition(cluster, () -> cluster.listRunning().isEmpty(), TIMEOUT);
          SimulatedMember last =
              cluster.getMembers().stream()
                  .max(Comparator.comparingLong(it -> it.getExecutedView().id()))
                  .orElseThrow();
          assertThat(last.getStatus().archive().members()).containsExactly(last.getSelf());
          cluster.getMembers().stream().toList().forEach(cluster.getFaults()::restart);
        });
  }
}
