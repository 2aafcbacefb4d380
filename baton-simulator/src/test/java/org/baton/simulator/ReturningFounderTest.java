package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;

/**
 * The member that restarts a group on one host crashes before the first view, and returns. Then all
 * members crash. The next restart must not wait for both of its identities (H85).
 */
final class ReturningFounderTest {
  private static final int CONTROL_SEED_COUNT = 8;

  /** About one seed in 20 showed H85. */
  private static final int SEED_COUNT = 100;

  private static final ClusterSettings SETTINGS = RestartScripts.createSettings(5).withHostCount(1);

  @Test
  void groupRestartsAfterTheRemovalOfTheEarlierIdentity() {
    runSeeds(
        CONTROL_SEED_COUNT,
        cluster -> {
          SimulatedMember founder = crashAndRestartFounder(cluster);
          Scripts.awaitCondition(
              cluster,
              "a view without the earlier identity",
              () -> areAllActive(cluster) && Scripts.isRemoved(cluster, founder),
              TIMEOUT);
          assertRestarts(cluster, founder);
        });
  }

  @Test
  void groupRestartsWhileItsFirstViewIsPrepared() {
    runSeeds(
        SEED_COUNT,
        cluster -> {
          SimulatedMember founder = crashAndRestartFounder(cluster);
          SimulatedMember successor = cluster.getMembers().get(founder.getIndex());
          awaitConditionPrecisely(
              cluster,
              () ->
                  RestartScripts.readRecord(cluster, successor)
                      .view()
                      .hasVoter(successor.getSelf().id()));
          assertRestarts(cluster, founder);
        });
  }

  private static void runSeeds(int seedCount, Consumer<Cluster> script) {
    for (long seed = 1; seed <= seedCount; seed++) {
      Scripts.assertPasses(seed, SETTINGS, script);
    }
  }

  /** Returns the founder's crashed incarnation. */
  private static SimulatedMember crashAndRestartFounder(Cluster cluster) {
    RestartScripts.awaitFullArchive(cluster);
    RestartScripts.losePower(cluster, cluster.listRunning());
    List<SimulatedMember> restoredMembers = new ArrayList<>();
    cluster.addObserver(
        (milestone, member) -> {
          if (milestone == Milestone.SNAPSHOT_RESTORED) {
            restoredMembers.add(member);
          }
        });
    RestartScripts.restart(cluster, List.copyOf(cluster.getMembers()));
    awaitConditionPrecisely(cluster, () -> restoredMembers.size() >= 4);
    SimulatedMember founder = restoredMembers.getFirst();
    cluster.getFaults().crash(founder, true);
    cluster.runFor(Duration.ofMillis(1));
    cluster.getFaults().restart(founder);
    return founder;
  }

  private static void assertRestarts(Cluster cluster, SimulatedMember founder) {
    cluster.listRunning().forEach(it -> cluster.getFaults().crash(it, false));
    cluster.runFor(Duration.ofMillis(10));
    List<SimulatedMember> members =
        RestartScripts.restart(cluster, List.copyOf(cluster.getMembers()));
    if (!cluster.runUntil(() -> areAllActive(cluster), TIMEOUT)) {
      List<Peer> missingVoters =
          RestartScripts.getPendingRestart(members.getFirst()).missingVoters();
      assertThat(missingVoters).containsExactly(founder.getSelf());
      throw new AssertionError("the restart waits only for the founder's earlier identity");
    }
  }

  private static boolean areAllActive(Cluster cluster) {
    return cluster.listActive().equals(cluster.getMembers());
  }

  /** Tests {@code condition} every 0.5 ms, because the steps of a restart are close together. */
  private static void awaitConditionPrecisely(Cluster cluster, BooleanSupplier condition) {
    long deadlineNanos = cluster.getWorld().getNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(cluster.getWorld().getNanos()).as("virtual time").isLessThan(deadlineNanos);
      cluster.runFor(Duration.ofNanos(500_000));
    }
  }
}
