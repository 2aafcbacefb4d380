package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.function.BiConsumer;
import org.baton.core.platform.Release;
import org.baton.core.system.ChannelIds;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SecondGroup;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.Frame;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Two groups with one name, whose members meet through seeds or reused addresses. */
final class SecondGroupTest {
  private static final Release PREVIOUS = new Release("previous", 1, 2);

  @ParameterizedTest(name = "archive {0}")
  @ValueSource(booleans = {false, true})
  void framesOfAnotherGroupHaveNoEffect(boolean hasArchive) {
    runBesideSecondGroup(
        createSettings(hasArchive),
        (cluster, second) -> assertMisdirectedFramesAreDropped(cluster, second));
  }

  @Test
  void framesOfAForcedGenerationHaveNoEffectOnTheExcludedMembers() {
    RestartScripts.runScript(
        createSettings(true),
        cluster -> {
          SecondGroup forced = cluster.createSecondGroup();
          forced.forceGeneration(
              cluster
                  .getDirectories()
                  .copyDirectory(RestartScripts.listArchiving(cluster).getFirst()));

          assertMisdirectedFramesAreDropped(cluster, forced);

          forced.stopMembers();
        });
  }

  /** Both generations have the number 2. */
  @Test
  void framesAfterAReturnToABackupHaveNoEffectOnTheAbandonedHistory() {
    RestartScripts.runScript(
        3,
        cluster -> {
          RestartScripts.losePower(cluster, cluster.listRunning());
          var backups =
              cluster.getMembers().stream().map(cluster.getDirectories()::copyDirectory).toList();
          RestartScripts.restartAll(cluster);
          SecondGroup restored = cluster.createSecondGroup();
          restored.restartFromBackups(backups);

          assertMisdirectedFramesAreDropped(cluster, restored);

          restored.stopMembers();
        });
  }

  /** The first seed is the cluster's, and its admission is late. */
  @ParameterizedTest(name = "archive {0}, previous release {1}")
  @CsvSource({"false, false", "true, false", "false, true", "true, true"})
  void joinerWithSeedsInTwoGroupsIsAdmittedByOne(boolean hasArchive, boolean isPreviousRelease) {
    runBesideSecondGroup(
        createSettings(hasArchive).withRelease(isPreviousRelease ? PREVIOUS : Release.CURRENT),
        (cluster, second) -> {
          cluster.installRelease(cluster.getMembers().size(), Release.CURRENT);
          var network = cluster.getWorld().getNetwork();
          network.setInterceptor(it -> isClusterWelcome(cluster, it) ? Scripts.dropFrame(it) : it);
          String ownSeed = cluster.getMembers().getFirst().getSelf().address();
          SimulatedMember joiner =
              cluster
                  .getFaults()
                  .joinThroughAddresses(List.of(ownSeed, second.listSeeds().getFirst()));
          cluster.runFor(Duration.ofMillis(700));
          network.setInterceptor(it -> it);

          awaitCondition(cluster, joiner::isActive, TIMEOUT);

          assertThat(second.collectAdmittedIds()).doesNotContain(joiner.getSelf().id());
        });
  }

  @ParameterizedTest(name = "founded at level {0}, rejoined at level {1}")
  @CsvSource({"3, 3", "2, 2", "2, 3"})
  void rejoinerSkipsAnAddressOfItsLastViewThatAnotherGroupHasTaken(int firstLevel, int lastLevel) {
    Scripts.assertPasses(
        1,
        createSettings(false).withRelease(firstLevel == 2 ? PREVIOUS : Release.CURRENT),
        cluster -> {
          for (int index = 0; index < 128; index++) {
            cluster.installRelease(index, Release.CURRENT);
          }
          for (SimulatedMember member : List.copyOf(cluster.getMembers())) {
            leaveGroup(cluster, member);
            awaitCondition(cluster, cluster.getFaults().restart(member)::isActive, TIMEOUT);
          }
          SecondGroup second = startSecondGroup(cluster);
          SimulatedMember rejoiner = cluster.getMembers().getLast();
          String firstAddress = rejoiner.getStatus().view().members().getFirst().address();
          SimulatedMember moved =
              cluster.getMembers().stream()
                  .filter(it -> it.getSelf().address().equals(firstAddress))
                  .findAny()
                  .orElseThrow();
          assertThat(moved).isNotEqualTo(rejoiner);
          leaveGroup(cluster, rejoiner);
          leaveGroup(cluster, moved);
          second.joinAt(moved.getIndex());
          awaitCondition(cluster, () -> second.countJoinedMembers() == 4, TIMEOUT);
          cluster.await(cluster.listActive().getFirst().requestLevel(lastLevel));
          cluster.runFor(Duration.ofMillis(500));

          awaitCondition(cluster, cluster.getFaults().restart(rejoiner)::isActive, TIMEOUT);

          second.checkSeparation();
          assertThat(
                  cluster.listActive().stream().map(it -> it.getProcess().getGroupTag()).distinct())
              .singleElement()
              .matches(tag -> (tag.groupId() != 0) == (lastLevel == 3));
          second.stopMembers();
        });
  }

  @ParameterizedTest(name = "previous release {0}")
  @ValueSource(booleans = {false, true})
  void emptyDirectoryIgnoresTheRestartOfAGroupThatNoSeedNames(boolean isPreviousRelease) {
    runBesideSecondGroup(
        createSettings(true).withRelease(isPreviousRelease ? PREVIOUS : Release.CURRENT),
        (cluster, second) -> {
          SimulatedMember moved = cluster.getMembers().getLast();
          leaveGroup(cluster, moved);
          second.joinAt(moved.getIndex());
          awaitCondition(cluster, () -> second.countJoinedMembers() == 4, TIMEOUT);
          second.restartMembers();
          cluster.getDirectories().emptyDirectory(moved);
          cluster.installRelease(moved.getIndex(), Release.CURRENT);
          var network = cluster.getWorld().getNetwork();
          int memberCount = cluster.getMembers().size();
          network.setInterceptor(
              it ->
                  it.source().getNodeIndex() < memberCount
                          && it.destination().address().equals(moved.getSelf().address())
                      ? Scripts.dropFrame(it)
                      : it);

          SimulatedMember joiner = cluster.getFaults().restart(moved);
          cluster.runFor(Duration.ofSeconds(8));

          assertThat(cluster.getDirectories().getFiles(joiner).listFiles()).isEmpty();
          assertThat(joiner.getStatus().counters().get("foreign_frames")).isPositive();
          network.setInterceptor(it -> it);
          awaitCondition(cluster, joiner::isActive, TIMEOUT);
        });
  }

  @Test
  void emptiedSeedsAndTheirWaitingGroupNameTheMissingSeed() {
    RestartScripts.runScript(
        RestartScripts.createSettings(6).withHostCount(3),
        cluster -> {
          List<SimulatedMember> members = cluster.listActive();
          List<SimulatedMember> ignoring = restartWithEmptiedSeeds(cluster);
          List<SimulatedMember> waiting =
              cluster.listRunning().stream().filter(it -> !ignoring.contains(it)).toList();
          cluster.runFor(TIMEOUT);

          assertThat(RestartScripts.getPendingRestart(waiting.getFirst()).unmetRequirement())
              .contains(
                  "only if a waiting member is among its seeds, so add one instead of forcing");
          awaitCondition(
              cluster, () -> ignoring.stream().noneMatch(SimulatedMember::isRunning), TIMEOUT);
          for (SimulatedMember member : ignoring) {
            assertThat(member.getApplication().getTermination().detail())
                .contains("waits for a restart", "add that address to its seeds")
                .doesNotContain("authorize-founding");
          }

          cluster.runFor(Duration.ofSeconds(2));
          RestartScripts.losePower(
              cluster, cluster.listRunning().stream().filter(it -> !waiting.contains(it)).toList());
          ignoring.forEach(it -> cluster.getFaults().restartAsFounder(it, waiting.subList(0, 1)));
          awaitCondition(cluster, () -> cluster.listActive().size() == members.size(), TIMEOUT);
        });
  }

  @Test
  @KnownIssue(
      value = "O59: no seed of the emptied members names their group",
      failure = "timeout of PT20S for: restart with emptied seeds")
  void groupRestartsAlthoughItsSeedsAreEmptied() {
    RestartScripts.runScript(
        RestartScripts.createSettings(6).withHostCount(3),
        cluster -> {
          restartWithEmptiedSeeds(cluster);

          awaitCondition(
              cluster,
              "restart with emptied seeds",
              () -> cluster.listActive().size() == 6,
              TIMEOUT);
        });
  }

  /** Restarts all members, and returns those of host0, which are empty and each other's seeds. */
  private static List<SimulatedMember> restartWithEmptiedSeeds(Cluster cluster) {
    List<SimulatedMember> emptied =
        cluster.listActive().stream().filter(it -> it.getSelf().host().equals("host0")).toList();
    List<SimulatedMember> intact = RestartScripts.listOthers(cluster, emptied);
    RestartScripts.losePower(cluster, cluster.listActive());
    emptied.forEach(cluster.getDirectories()::emptyDirectory);
    RestartScripts.restart(cluster, intact);
    return emptied.stream().map(it -> cluster.getFaults().restartAsFounder(it, emptied)).toList();
  }

  private static ClusterSettings createSettings(boolean hasArchive) {
    return hasArchive ? RestartScripts.createSettings(5) : ClusterSettings.of(5);
  }

  private static void runBesideSecondGroup(
      ClusterSettings settings, BiConsumer<Cluster, SecondGroup> script) {
    Scripts.assertPasses(
        1,
        settings,
        cluster -> {
          cluster.forbidEvictions();
          SecondGroup second = startSecondGroup(cluster);
          script.accept(cluster, second);
          second.checkSeparation();
          second.stopMembers();
        });
  }

  private static SecondGroup startSecondGroup(Cluster cluster) {
    SecondGroup second = cluster.createSecondGroup();
    second.foundGroup();
    awaitCondition(cluster, () -> second.countJoinedMembers() == 3, TIMEOUT);
    return second;
  }

  private static void assertMisdirectedFramesAreDropped(Cluster cluster, SecondGroup second) {
    cluster.forbidEvictions();
    awaitCondition(cluster, () -> second.countJoinedMembers() == 3, TIMEOUT);
    // A node answers a probe from a lower epoch with a removal notice.
    awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);
    int incarnationCount = second.countIncarnations();
    second.misdirectFrames(1);
    cluster.runFor(Duration.ofSeconds(5));
    assertThat(cluster.listActive()).hasSameSizeAs(cluster.getMembers());
    assertThat(second.countIncarnations()).isEqualTo(incarnationCount);
    assertThat(cluster.sumCounter("foreign_frames")).isGreaterThan(100);
  }

  private static boolean isClusterWelcome(Cluster cluster, Frame frame) {
    return Scripts.getChannelId(frame) == ChannelIds.WELCOME
        && frame.source().getNodeIndex() < cluster.getMembers().size();
  }

  private static void leaveGroup(Cluster cluster, SimulatedMember member) {
    cluster.getFaults().leave(member);
    awaitCondition(cluster, member.getProcess()::isShutDown, TIMEOUT);
  }
}
