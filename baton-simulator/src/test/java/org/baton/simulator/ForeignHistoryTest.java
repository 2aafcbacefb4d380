package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.simulator.HistoryTest.readHashes;
import static org.baton.simulator.RestartScripts.FIVE_ARCHIVES;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.assertNoGroupForms;
import static org.baton.simulator.RestartScripts.awaitFullArchive;
import static org.baton.simulator.RestartScripts.getPendingRestart;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import org.baton.core.platform.Release;
import org.baton.core.storage.record.ArchivedMessages;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Data directories with the files of another group, or of an abandoned history of this one. */
final class ForeignHistoryTest {
  private static final ClusterSettings THREE_MEMBERS =
      ClusterSettings.of(3).withArchive(new ClusterSettings.Archive(3, 32 << 10));

  @Test
  void restartPoolsNoSegmentOfAnotherGroup() {
    ClusterSettings settings = RestartScripts.createSettings(3);
    SimulatedDisk foreign = createFilesOfOtherGroup(settings, ".segment");
    runScript(
        settings,
        cluster -> {
          losePower(cluster, cluster.listRunning());
          cluster.getDirectories().restoreDirectory(cluster.getMembers().getLast(), foreign);

          restartAll(cluster);
        });
  }

  @Test
  void historyOfAnotherGroupIsNeitherReadNorTakenForTheGroupsOwn() {
    SimulatedDisk foreign = createFilesOfOtherGroup(THREE_MEMBERS, ".history");
    runScript(
        THREE_MEMBERS,
        cluster -> {
          cluster.runFor(Duration.ofSeconds(2));
          cluster.getWorkload().stop();
          SimulatedMember member = cluster.getMembers().getLast();
          losePower(cluster, List.of(member));
          cluster.getDirectories().restoreDirectory(member, foreign);

          cluster.getFaults().restart(member);
          cluster.runFor(TIMEOUT);

          assertThat(readHashes(cluster, member, 1))
              .isNotEmpty()
              .isEqualTo(readHashes(cluster, cluster.getMembers().getFirst(), 1));
        });
  }

  @Test
  void restartWaitsUntilTheAbandonedHistoryIsRemoved() {
    SimulatedDisk abandoned = createAbandonedDirectory(1);
    runScript(
        FIVE_ARCHIVES,
        cluster -> {
          SimulatedMember absent = returnToBackup(cluster, abandoned);
          losePower(cluster, cluster.listRunning());

          assertRestartWaitsUntilEmptied(cluster, absent);
        });
  }

  /** Starts all members. The directory of {@code diverged} has an abandoned history. */
  static void assertRestartWaitsUntilEmptied(Cluster cluster, SimulatedMember diverged) {
    List<SimulatedMember> members = restart(cluster, List.copyOf(cluster.getMembers()));
    assertNoGroupForms(cluster, members);
    assertThat(getPendingRestart(members.getFirst()).unmetRequirement()).contains("diverges");

    var forcedRestarts = members.stream().map(SimulatedMember::forceRestart).toList();
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(forcedRestarts)
        .allSatisfy(
            it ->
                assertThat(it)
                    .failsWithin(Duration.ZERO)
                    .withThrowableThat()
                    .withMessageContaining("diverges"));

    losePower(cluster, members);
    cluster.getDirectories().emptyDirectory(diverged);
    restartAll(cluster);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void directoryWithAnAbandonedHistoryDoesNotJoin(int restartCount) {
    SimulatedDisk abandoned = createAbandonedDirectory(restartCount);
    Outcome outcome =
        new Simulation(1, FIVE_ARCHIVES, null)
            .run(
                Scripts.addLoad(
                    cluster -> {
                      awaitFullArchive(cluster);
                      SimulatedMember joiner =
                          cluster.getFaults().restart(returnToBackup(cluster, abandoned));

                      awaitCondition(cluster, () -> !joiner.isRunning(), TIMEOUT);

                      assertThat(cluster.getDirectories().getFiles(joiner).listFiles())
                          .isEqualTo(abandoned.listFiles());
                    }));

    assertThat(outcome.violations())
        .singleElement()
        .asString()
        .contains("member_failed", "diverges");
  }

  @Test
  void stalledMemberIgnoresAHigherGenerationOfAnAbandonedHistory() {
    SimulatedDisk abandoned = createAbandonedDirectory(3);
    runScript(
        FIVE_ARCHIVES,
        cluster -> {
          SimulatedMember absent = returnToBackup(cluster, abandoned);
          List<SimulatedMember> members = cluster.listActive();
          members
              .subList(1, 4)
              .forEach(it -> cluster.getFaults().pause(it, Duration.ofSeconds(12)));
          cluster.runFor(Duration.ofSeconds(6));

          SimulatedMember joiner = cluster.getFaults().restart(absent);
          cluster.runFor(Duration.ofSeconds(5));

          assertThat(members.getFirst().getApplication().getTermination()).isNull();
          losePower(cluster, List.of(joiner));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void directoryWithTheAbandonedEndOfTheRestoredGenerationDoesNotJoin(boolean restartsAgain) {
    List<String> details = new ArrayList<>();
    // The return to the backup loses accepted messages, so the checks of the history do not apply.
    new Simulation(1, THREE_MEMBERS, null)
        .run(
            Scripts.addLoad(
                cluster -> {
                  awaitFullArchive(cluster);
                  abandonEndOfGeneration(cluster, cluster.listRunning(), cluster.getFaults()::join);
                  if (restartsAgain) {
                    awaitFullArchive(cluster);
                    restartRunningMembers(cluster);
                  }

                  SimulatedMember joiner =
                      cluster.getFaults().restart(cluster.getMembers().getLast());
                  awaitCondition(cluster, () -> !joiner.isRunning(), TIMEOUT);
                  details.add(String.valueOf(joiner.getApplication().getTermination()));
                }));

    assertThat(details).singleElement().asString().contains("diverges");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void abandonedEndWithoutALaterViewIsNotRead(boolean restartsAgain) throws IOException {
    SimulatedDisk files = new SimulatedDisk();
    AtomicLong recoveredIndex = new AtomicLong();
    new Simulation(1, FIVE_ARCHIVES, null)
        .run(
            Scripts.addLoad(
                cluster -> {
                  awaitFullArchive(cluster);
                  List<SimulatedMember> restored = cluster.listRunning().subList(0, 4);
                  abandonEndOfGeneration(cluster, restored, () -> {});
                  SimulatedMember joiner =
                      cluster.getFaults().restart(cluster.getMembers().getLast());
                  cluster.runFor(Duration.ofSeconds(3));
                  recoveredIndex.set(
                      cluster
                          .listActive()
                          .getFirst()
                          .getStatus()
                          .archive()
                          .restart()
                          .orElseThrow()
                          .recoveredIndex());
                  if (restartsAgain) {
                    restartAll(cluster);
                  }
                  files.restore(cluster.getDirectories().getFiles(joiner));
                }));

    List<Long> indexes = new ArrayList<>();
    ArchivedMessages.open(files, Optional.of(1L))
        .read(recoveredIndex.get(), Long.MAX_VALUE, it -> indexes.add(it.index()));
    assertThat(indexes).containsExactly(recoveredIndex.get());
  }

  /** At level 2 the lineage has 32 generations. With its 1,024 at level 3, this takes minutes. */
  @Test
  void abandonedGenerationThatPrecedesTheLineageIsNotRead() {
    ClusterSettings settings = FIVE_ARCHIVES.withRelease(new Release("previous", 1, 2));
    SimulatedDisk abandoned = createAbandonedDirectory(settings, 1);
    runScript(
        settings,
        cluster -> {
          SimulatedMember absent = returnToBackup(cluster, abandoned);
          cluster.getWorkload().stop();
          for (int count = 0; count < 33; count++) {
            restartRunningMembers(cluster);
          }

          SimulatedMember joiner = cluster.getFaults().restart(absent);
          awaitCondition(cluster, joiner::isActive, TIMEOUT);

          assertThatThrownBy(
                  () ->
                      ArchivedMessages.open(
                          cluster.getDirectories().getFiles(joiner), Optional.of(2L)))
              .isInstanceOf(IOException.class);
        });
  }

  static void restartRunningMembers(Cluster cluster) {
    List<SimulatedMember> members = cluster.listRunning();
    losePower(cluster, members);
    List<SimulatedMember> successors = restart(cluster, members);
    awaitCondition(cluster, () -> cluster.listActive().equals(successors), TIMEOUT);
  }

  /** Backs up {@code members}, runs traffic and {@code step}, and restarts from the backups. */
  private static void abandonEndOfGeneration(
      Cluster cluster, List<SimulatedMember> members, Runnable step) {
    List<SimulatedDisk> copies =
        members.stream().map(cluster.getDirectories()::copyDirectory).toList();
    cluster.runFor(Duration.ofSeconds(1));
    step.run();
    cluster.runFor(Duration.ofSeconds(2));
    losePower(cluster, cluster.listRunning());
    members.forEach(it -> cluster.getDirectories().restoreDirectory(it, copies.get(it.getIndex())));
    awaitCondition(cluster, restart(cluster, members).getFirst()::isActive, TIMEOUT);
  }

  private static SimulatedDisk createFilesOfOtherGroup(ClusterSettings settings, String suffix) {
    SimulatedDisk files = new SimulatedDisk();
    Scripts.assertPasses(
        2,
        settings,
        cluster -> {
          cluster.runFor(Duration.ofSeconds(10));
          files.restore(cluster.getDirectories().getFiles(cluster.getMembers().getFirst()));
        });
    files.listFiles().stream().filter(it -> !it.endsWith(suffix)).forEach(files::removeFile);
    assertThat(files.listFiles()).isNotEmpty();
    return files;
  }

  /**
   * Runs with one seed are identical up to the first power loss, which is the time of the backup.
   */
  static SimulatedDisk createAbandonedDirectory(int restartCount) {
    return createAbandonedDirectory(FIVE_ARCHIVES, restartCount);
  }

  private static SimulatedDisk createAbandonedDirectory(
      ClusterSettings settings, int restartCount) {
    SimulatedDisk files = new SimulatedDisk();
    runScript(
        settings,
        cluster -> {
          for (int count = 0; count < restartCount; count++) {
            restartAll(cluster);
          }
          cluster.runFor(Duration.ofSeconds(10));
          files.restore(cluster.getDirectories().getFiles(cluster.getMembers().getLast()));
        });
    return files;
  }

  /** Restarts the group without its last member, which gets {@code abandoned} and is returned. */
  static SimulatedMember returnToBackup(Cluster cluster, SimulatedDisk abandoned) {
    List<SimulatedMember> members = List.copyOf(cluster.getMembers());
    losePower(cluster, members);
    // These incarnations use up the member ids that the seed gave the abandoned generation.
    List<SimulatedMember> discarded = restart(cluster, members);
    cluster.runFor(Duration.ofMillis(1));
    losePower(cluster, discarded);
    cluster.getDirectories().restoreDirectory(members.getLast(), abandoned);
    List<SimulatedMember> restored = restart(cluster, members.subList(0, 4));
    awaitCondition(cluster, () -> cluster.listActive().equals(restored), TIMEOUT);
    cluster.runFor(Duration.ofSeconds(1));
    return members.getLast();
  }
}
