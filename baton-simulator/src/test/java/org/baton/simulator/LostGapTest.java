package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.listOthers;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.baton.api.Termination;
import org.baton.core.platform.Network;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Workload;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;

/**
 * Two of six applications lag by more than their members' memory. The other four members crash,
 * each after the removal of the previous one.
 */
final class LostGapTest {
  /** 6 MB/s. */
  private static final Workload.Settings LOAD = new Workload.Settings(200, 1, 1, 60_000, 0, 0);

  private static final ClusterSettings MEMORY_ONLY =
      ClusterSettings.of(6).withHostCount(6).withBuffers(2 << 20, 256 << 20);

  private static final ClusterSettings NINE_WITH_ARCHIVES =
      ClusterSettings.of(9)
          .withBuffers(2 << 20, 256 << 20)
          .withArchive(new ClusterSettings.Archive(3, 64 << 20));

  @Test
  void laggardsOfAMemoryOnlyGroupOutliveTheOtherMembers() {
    assertLaggardsDeliverEverything(MEMORY_ONLY, _ -> {});
  }

  @Test
  void laggardsOutliveMembersThatCrashBeforeAnyCopyArrives() {
    assertLaggardsDeliverEverything(MEMORY_ONLY, LostGapTest::dropBulkFrames);
  }

  /** The first one to terminate ends the majority. */
  @Test
  void groupOfLaggardsWhoseGapsAreLostEnds() {
    List<Termination> terminations = new ArrayList<>();
    List<Boolean> majorities = new ArrayList<>();
    new Simulation(1, MEMORY_ONLY, null)
        .run(
            cluster -> {
              cluster.getWorld().setMaxRepairTailBytes(0);
              List<SimulatedMember> laggards = createBacklogs(cluster);
              makeNodesSkip(cluster, laggards);
              dropBulkFrames(cluster);
              crashOneByOne(cluster, laggards);
              cluster.runFor(Duration.ofSeconds(30));
              for (SimulatedMember laggard : laggards) {
                Optional.ofNullable(laggard.getApplication().getTermination())
                    .ifPresent(terminations::add);
                majorities.add(laggard.getStatus().hasMajority());
              }
            });

    assertThat(terminations)
        .anyMatch(it -> it.detail().endsWith("the history no longer retains them"));
    assertThat(majorities).containsExactly(false, false);
  }

  @Test
  void laggardsOfAGroupWithAnArchiveWaitForTheOtherDirectories() {
    assertLaggardsDeliverEverything(
        MEMORY_ONLY.withArchive(new ClusterSettings.Archive(3, 64 << 20)), _ -> {});
  }

  @Test
  void membersWithAGapOutliveTheLossOfAMinority() {
    List<SimulatedMember> evicted = new ArrayList<>();
    var outcome =
        new Simulation(1, NINE_WITH_ARCHIVES, null)
            .run(
                cluster -> {
                  cluster.getWorld().setSpoolBytes(256 << 20);
                  List<SimulatedMember> laggards = createBacklogs(cluster);
                  cluster.getMembers().stream()
                      .filter(SimulatedMember::isArchiveMember)
                      .toList()
                      .forEach(it -> cluster.getFaults().crash(it, true));
                  cluster.runFor(Duration.ofSeconds(40));
                  laggards.stream().filter(it -> !it.isRunning()).forEach(evicted::add);
                });

    assertThat(outcome.violations()).isEmpty();
    assertThat(evicted).as("evicted laggards").isEmpty();
  }

  /** Only a member with a slow application still has what the other one's node has skipped. */
  @Test
  void memberReadsItsGapFromTheSpoolOfAnotherNodeOnceTheArchivesAreGone() {
    assertThat(skipAndCrashArchives(true)).isEmpty();
  }

  @Test
  @KnownIssue(
      value = "H80: a member whose node has skipped is evicted when no survivor has its gap",
      failure =
          "\\[evictions\\] Expecting empty but was: \\[\"no member retains its next message\"\\]")
  void memberWhoseNodeHasSkippedOutlivesTheLossOfAMinority() {
    assertThat(skipAndCrashArchives(false)).as("evictions").isEmpty();
  }

  @Test
  void evictionNamesAHistoryThatDoesNotArrive() {
    Scripts.assertPasses(
        1,
        NINE_WITH_ARCHIVES,
        cluster -> {
          SimulatedMember laggard = selectLaggards(cluster).getFirst();
          cluster.getWorld().setMaxRepairTailBytes(0);
          cluster.getWorkload().start(Workload.Settings.steady(50));
          dropBulkFramesTo(cluster, laggard);

          awaitCondition(cluster, () -> !laggard.isRunning(), Duration.ofSeconds(15));

          assertThat(laggard.getApplication().getTermination())
              .extracting(Termination::detail)
              .asString()
              .startsWith("no member that may hold its next message has sent it");
          cluster.getWorld().getNetwork().setInterceptor(it -> it);
        });
  }

  /** Returns the reason for the eviction of the member that has skipped, if there is one. */
  private static List<String> skipAndCrashArchives(boolean hasSlowApplication) {
    List<String> reasons = new ArrayList<>();
    Scripts.assertPasses(
        1,
        NINE_WITH_ARCHIVES,
        cluster -> {
          List<SimulatedMember> laggards = selectLaggards(cluster);
          SimulatedMember skipping = laggards.getLast();
          cluster.getWorld().setSpoolBytes(256 << 20);
          cluster.getWorld().setMaxRepairTailBytes(128 << 10);
          cluster.getMembers().forEach(it -> it.getProcess().setMaxHeapBytes(16 << 20));
          cluster.getWorkload().start(LOAD);
          if (hasSlowApplication) {
            cluster
                .getFaults()
                .slowConsumer(laggards.getFirst(), Duration.ofMillis(50), Duration.ofSeconds(16));
          }
          cluster.runFor(Duration.ofSeconds(4));
          dropBulkFramesTo(cluster, skipping);
          cluster.runFor(Duration.ofSeconds(2));
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(1));
          long lastIndex = Scripts.getLeader(cluster).getApplication().getLastIndex();
          assertThat(skipping.getStatus().counters().get("node_skips")).isPositive();

          RestartScripts.listArchiving(cluster).forEach(it -> cluster.getFaults().crash(it, true));
          cluster.getWorld().getNetwork().setInterceptor(it -> it);

          awaitCondition(
              cluster,
              "catch-up or eviction of the member whose node has skipped",
              () -> skipping.getApplication().getLastIndex() >= lastIndex || !skipping.isRunning(),
              Duration.ofSeconds(9));
          Optional.ofNullable(skipping.getApplication().getTermination())
              .ifPresent(it -> reasons.add(it.detail()));
        });
    return reasons;
  }

  private static void dropBulkFramesTo(Cluster cluster, SimulatedMember member) {
    cluster
        .getWorld()
        .getNetwork()
        .setInterceptor(
            frame ->
                frame.priority() == Network.Priority.BULK
                        && frame.destination().host().equals(member.getSelf().host())
                    ? Scripts.dropFrame(frame)
                    : frame);
  }

  private static void assertLaggardsDeliverEverything(
      ClusterSettings settings, Consumer<Cluster> beforeCrashes) {
    Scripts.assertPasses(
        1,
        settings,
        cluster -> {
          cluster.forbidEvictions();
          List<SimulatedMember> laggards = createBacklogs(cluster);
          List<SimulatedMember> others = listOthers(cluster, laggards);
          long acceptedIndex = others.getFirst().getApplication().getLastIndex();

          beforeCrashes.accept(cluster);
          crashOneByOne(cluster, laggards);

          if (settings.archive().isPresent()) {
            others.forEach(cluster.getFaults()::restart);
          }
          awaitCondition(
              cluster,
              "delivery of the accepted messages",
              () ->
                  laggards.stream()
                      .allMatch(it -> it.getApplication().getLastIndex() >= acceptedIndex),
              Duration.ofSeconds(40));
        });
  }

  /** Returns two members whose applications lag by 22 s, after the last message. */
  private static List<SimulatedMember> createBacklogs(Cluster cluster) {
    cluster.getMembers().forEach(it -> it.getProcess().setMaxHeapBytes(64 << 20));
    cluster.getWorkload().start(LOAD);
    cluster.runFor(Duration.ofSeconds(5));
    List<SimulatedMember> laggards = selectLaggards(cluster);
    for (SimulatedMember laggard : laggards) {
      cluster.getFaults().slowConsumer(laggard, Duration.ofMillis(50), Duration.ofSeconds(34));
    }
    cluster.runFor(Duration.ofSeconds(22));
    cluster.getWorkload().stop();
    cluster.runFor(Duration.ofSeconds(1));
    return laggards;
  }

  /** Adds messages that the nodes of {@code laggards} never receive. */
  private static void makeNodesSkip(Cluster cluster, List<SimulatedMember> laggards) {
    cluster.getWorkload().start(LOAD);
    cluster.getFaults().partition(laggards, false, Duration.ofMillis(1700));
    cluster.runFor(Duration.ofSeconds(3));
    cluster.getWorkload().stop();
    cluster.runFor(Duration.ofSeconds(1));
    assertThat(laggards).allMatch(it -> it.getStatus().counters().get("node_skips") > 0);
  }

  /** Each member but the {@code laggards} crashes after the removal of the previous one. */
  private static void crashOneByOne(Cluster cluster, List<SimulatedMember> laggards) {
    for (SimulatedMember member : listOthers(cluster, laggards)) {
      cluster.getFaults().crash(member, true);
      awaitCondition(
          cluster,
          "removal of " + member,
          () -> !laggards.getFirst().getStatus().view().members().contains(member.getSelf()),
          Duration.ofSeconds(5));
    }
    cluster.getWorld().getNetwork().setInterceptor(it -> it);
  }

  /** Lasts until the end of {@link #crashOneByOne}. */
  private static void dropBulkFrames(Cluster cluster) {
    cluster
        .getWorld()
        .getNetwork()
        .setInterceptor(it -> it.priority() == Network.Priority.BULK ? Scripts.dropFrame(it) : it);
  }

  /** Returns two members that are neither archive members nor long keepers. */
  private static List<SimulatedMember> selectLaggards(Cluster cluster) {
    return cluster.getMembers().reversed().stream()
        .filter(it -> !it.isArchiveMember())
        .limit(2)
        .toList();
  }
}
