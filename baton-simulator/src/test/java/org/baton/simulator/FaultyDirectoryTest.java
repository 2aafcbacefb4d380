package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FIVE_ARCHIVES;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.assertNoGroupForms;
import static org.baton.simulator.RestartScripts.createSettings;
import static org.baton.simulator.RestartScripts.getPendingRestart;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.listOthers;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.baton.api.Artifact;
import org.baton.api.ModuleSpec;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.DirectoryFaults;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.spi.ModuleFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restarts after a power loss of all members, with one faulty data directory or host. */
final class FaultyDirectoryTest {
  private static final Duration LAG = Duration.ofSeconds(1);

  enum Damage {
    EMPTY,
    RESTORED,
    TRUNCATED_SEGMENT,
    CORRUPT_SEGMENT,
    CORRUPT_SNAPSHOT,
    CORRUPT_RECORD,
    MISSING_RECORD
  }

  /** The first archive lags and the second is damaged, so only the third has every message. */
  @ParameterizedTest
  @EnumSource
  void restartWaitsForTheOnlyCompleteArchive(Damage damage) {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = listArchiving(cluster);
          SimulatedDisk backup = cluster.getDirectories().copyDirectory(members.get(1));
          losePowerAfterLag(cluster, members.subList(0, 1));
          damageDirectory(cluster, members.get(1), damage, backup);

          List<SimulatedMember> waiting = restart(cluster, members.subList(0, 2));
          assertNoGroupForms(cluster, waiting);
          assertThat(getPendingRestart(waiting.getFirst()).missingArchives())
              .contains(members.get(2).getSelf());
          restart(cluster, members.subList(2, 3));
        });
  }

  /** Both directories are the majority, so the faulty one must speak for its former identity. */
  @ParameterizedTest
  @EnumSource
  void groupOfTwoRestartsFromItsIntactDirectory(Damage damage) {
    runScript(
        ClusterSettings.of(2).withArchive(new ClusterSettings.Archive(2, 1 << 20)),
        cluster -> {
          SimulatedDisk backup =
              cluster.getDirectories().copyDirectory(cluster.getMembers().getLast());
          restartAll(cluster);
          List<SimulatedMember> members = cluster.listRunning();
          losePowerAfterLag(cluster, List.of());
          damageDirectory(cluster, members.getLast(), damage, backup);
          restart(cluster, members);
        });
  }

  /** The successors have no snapshot, and the remaining archive ends before theirs start. */
  @ParameterizedTest
  @EnumSource(names = {"EMPTY", "RESTORED", "TRUNCATED_SEGMENT"})
  void anyDirectoryMayFailRightAfterAnArchiveMajorityWasReplaced(Damage damage) {
    for (int index = 0; index < 5; index++) {
      int faultyIndex = index;
      runScript(
          7,
          cluster -> {
            List<SimulatedMember> members = cluster.listRunning();
            List<SimulatedDisk> backups =
                members.stream().map(cluster.getDirectories()::copyDirectory).toList();
            List<SimulatedMember> former = listArchiving(cluster);
            members.forEach(it -> cluster.getFaults().failSnapshots(it, FOREVER));
            cluster.getFaults().hangDisk(former.getFirst(), FOREVER);
            cluster.runFor(Duration.ofMillis(300));
            former.subList(1, 3).forEach(it -> cluster.getFaults().crash(it, false));
            SimulatedMember sender = former.getFirst();
            long sequence = sender.send(new byte[16]);
            awaitCondition(cluster, () -> sender.getAcceptedSequence() >= sequence, TIMEOUT);
            List<SimulatedMember> holders =
                Stream.concat(former.stream(), listArchiving(cluster).stream()).distinct().toList();
            losePower(cluster, cluster.listRunning());
            cluster.getFaults().liftAll();

            SimulatedMember faulty = holders.get(faultyIndex);
            damageDirectory(cluster, faulty, damage, backups.get(members.indexOf(faulty)));
            restartAll(cluster);
          });
    }
  }

  /** The last member accepts messages alone, so only a forced restart may go on without them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void restartRefusesAnOldCopyOfTheLastMemberToLeave(int backupIndex) {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          SimulatedMember last = members.getLast();
          List<SimulatedDisk> backups = new ArrayList<>();
          for (SimulatedMember member : members) {
            backups.add(cluster.getDirectories().copyDirectory(last));
            cluster.getFaults().leave(member);
            cluster.runFor(Duration.ofSeconds(2));
          }
          SimulatedDisk intact = cluster.getDirectories().copyDirectory(last);
          cluster.getDirectories().restoreDirectory(last, backups.get(backupIndex));

          List<SimulatedMember> waiting = restart(cluster, members);

          assertNoGroupForms(cluster, waiting);
          assertThat(getPendingRestart(waiting.getFirst()).missingVoters())
              .containsExactly(last.getSelf());
          losePower(cluster, waiting);
          cluster.getDirectories().restoreDirectory(last, intact);
          restart(cluster, waiting);
        });
  }

  @Test
  void removedMembersAndARestoredDirectoryFormNoSecondGroup() {
    runScript(
        7,
        cluster -> {
          List<SimulatedMember> removed = new ArrayList<>(listArchiving(cluster));
          SimulatedMember restored = listOthers(cluster, removed).getLast();
          SimulatedDisk backup = cluster.getDirectories().copyDirectory(restored);
          losePower(cluster, removed);
          cluster.runFor(Duration.ofSeconds(8));
          losePower(cluster, List.of(restored));
          cluster.runFor(Duration.ofSeconds(8));
          removed.add(restored);

          cluster.getDirectories().restoreDirectory(restored, backup);
          cluster.getFaults().partition(removed, false, FOREVER);
          assertNoGroupForms(cluster, restart(cluster, removed));
        });
  }

  @Test
  void removedHostAndARestoredHostFormNoSecondGroup() {
    runScript(
        createSettings(9).withHostCount(3),
        cluster -> {
          List<SimulatedMember> removed = new ArrayList<>(listHost(cluster, "host1"));
          List<SimulatedMember> restored = listHost(cluster, "host2");
          List<SimulatedDisk> backups =
              restored.stream().map(cluster.getDirectories()::copyDirectory).toList();
          removed.addAll(restored);
          for (SimulatedMember member : removed) {
            cluster.getFaults().crash(member, false);
            cluster.runFor(Duration.ofSeconds(3));
          }

          for (int index = 0; index < restored.size(); index++) {
            cluster.getDirectories().restoreDirectory(restored.get(index), backups.get(index));
          }
          cluster.getFaults().partition(removed, false, FOREVER);
          assertNoGroupForms(cluster, restart(cluster, removed));
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void corruptJarIsTakenFromAnIntactCopy(int corruptIndex) {
    runScript(
        3,
        cluster -> {
          ModuleFactory factory = ModuleCatalog.getBuiltInFactories().getFirst();
          Artifact jar = cluster.getCatalog().createJar(List.of(factory));
          ModuleSpec module =
              jar.selectModule(factory.describe().kind(), factory.describe().name());
          Scripts.swap(cluster, module, jar);
          List<SimulatedMember> members = cluster.listRunning();
          losePowerAfterLag(cluster, List.of());
          cluster.getDirectories().flipBit(members.get(corruptIndex), "jar_" + jar.getHash(), 80);

          restartAll(cluster);
          assertThat(cluster.listActive())
              .allSatisfy(it -> assertThat(it.getStatus().modules()).contains(module));
        });
  }

  @Test
  void snapshotOfOneDirectoryIsCombinedWithTheSegmentsOfAnother() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = listArchiving(cluster);
          losePowerAfterLag(cluster, members.subList(0, 1));
          members.subList(1, 3).forEach(it -> corruptLastFile(cluster, it, ".snapshot"));
          restart(cluster, members);
        });
  }

  /** The other directories start later, so the files are lost between verification and use. */
  @Test
  void fileThatIsLostWhileItsMemberWaitsIsTakenFromAnIntactCopy() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = new ArrayList<>(listArchiving(cluster));
          SimulatedMember faulty = members.removeLast();
          losePowerAfterLag(cluster, members);
          restart(cluster, List.of(faulty));
          cluster.runFor(LAG);

          corruptLastFile(cluster, faulty, ".segment");
          restart(cluster, members);
        });
  }

  /** The first restart replays a tail that one archive holds. The second runs without that one. */
  @Test
  void replayedMessagesSurviveTheNextRestart() {
    runScript(
        FIVE_ARCHIVES,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          losePowerAfterLag(cluster, members.subList(0, 4));
          long durableIndex = members.getLast().getStatus().archive().durableIndex();

          List<SimulatedMember> second = restart(cluster, members);
          cluster.setObserver(
              (milestone, _) -> {
                if (milestone == Milestone.SNAPSHOT_RESTORED) {
                  cluster.schedule(
                      0, () -> second.forEach(it -> cluster.getFaults().crash(it, true)));
                }
              });
          awaitCondition(cluster, () -> cluster.listRunning().isEmpty(), TIMEOUT);
          long replayedIndex =
              second.stream().mapToLong(it -> it.getApplication().getLastIndex()).max().orElse(0);
          assertThat(replayedIndex).isGreaterThan(durableIndex);

          SimulatedMember third = restart(cluster, second.subList(0, 4)).getFirst();
          awaitCondition(cluster, third::isActive, TIMEOUT);
          assertThat(third.getStatus().archive().restart().orElseThrow().recoveredIndex())
              .isEqualTo(replayedIndex);
        });
  }

  /** The empty directory copies a snapshot and entries, and the lagging one only entries. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void powerLossAtEachDiskOperationOfARestartLosesNothing(int observedIndex) {
    AtomicBoolean completed = new AtomicBoolean();
    for (int count = 0; !completed.get(); count++) {
      int operationCount = count;
      runScript(
          3,
          cluster -> {
            List<SimulatedMember> members = listArchiving(cluster);
            losePowerAfterLag(cluster, members.subList(0, 1));
            cluster.getDirectories().emptyDirectory(members.get(1));

            List<SimulatedMember> second = restart(cluster, members);
            SimulatedMember observed = second.get(observedIndex);
            cluster.getFaults().crashAfterDiskOperations(observed, operationCount, true);
            awaitCondition(cluster, () -> observed.isActive() || !observed.isRunning(), TIMEOUT);
            completed.set(observed.isActive());
            cluster.getFaults().liftAll();
            losePower(cluster, second);
            restart(cluster, second);
          });
    }
  }

  private static void losePowerAfterLag(Cluster cluster, List<SimulatedMember> lagging) {
    lagging.forEach(it -> cluster.getFaults().hangDisk(it, LAG.plusMillis(5)));
    cluster.runFor(LAG);
    losePower(cluster, cluster.listRunning());
  }

  private static void damageDirectory(
      Cluster cluster, SimulatedMember member, Damage damage, SimulatedDisk backup) {
    DirectoryFaults directories = cluster.getDirectories();
    switch (damage) {
      case EMPTY -> directories.emptyDirectory(member);
      case RESTORED -> directories.restoreDirectory(member, backup);
      case TRUNCATED_SEGMENT -> {
        String name = findLastFile(cluster, member, ".segment");
        directories.truncateFile(member, name, directories.getFiles(member).getSize(name) / 2);
      }
      case CORRUPT_SEGMENT -> corruptLastFile(cluster, member, ".segment");
      case CORRUPT_SNAPSHOT -> corruptLastFile(cluster, member, ".snapshot");
      case CORRUPT_RECORD -> corruptLastFile(cluster, member, "view");
      case MISSING_RECORD -> directories.deleteFile(member, "view");
    }
  }

  private static void corruptLastFile(Cluster cluster, SimulatedMember member, String suffix) {
    DirectoryFaults directories = cluster.getDirectories();
    String name = findLastFile(cluster, member, suffix);
    directories.flipBit(member, name, directories.getFiles(member).getSize(name) / 2);
  }

  private static String findLastFile(Cluster cluster, SimulatedMember member, String suffix) {
    return cluster.getDirectories().getFiles(member).listFiles().stream()
        .filter(name -> name.endsWith(suffix))
        .toList()
        .getLast();
  }

  private static List<SimulatedMember> listHost(Cluster cluster, String host) {
    return cluster.listActive().stream().filter(it -> it.getSelf().host().equals(host)).toList();
  }
}
