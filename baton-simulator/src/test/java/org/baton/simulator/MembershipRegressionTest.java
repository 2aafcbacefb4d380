package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.core.system.FixedModule;
import org.baton.core.system.TransportModule;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;

/** Schedules in which no member crashes, and which random faults rarely produce. */
class MembershipRegressionTest {
  private static void runGroup(long seed, int memberCount, Consumer<Cluster> script) {
    assertThat(new Simulation(seed, ClusterSettings.of(memberCount), null).run(script).violations())
        .as("violations of seed %d", seed)
        .isEmpty();
  }

  @Test
  void majorityReplacesLeaderThatSendsButCannotReceive() {
    runGroup(
        1,
        5,
        cluster -> {
          cluster.getWorkload().start(Workload.Settings.steady(200));
          cluster.runFor(Duration.ofMillis(500));
          List<SimulatedMember> coordinators = cluster.listCoordinators();
          SimulatedMember standby = coordinators.getLast();

          cluster.getFaults().partition(coordinators.subList(0, 1), true, Duration.ofSeconds(10));
          cluster.runFor(Duration.ofSeconds(4));
          long lastIndex = standby.getApplication().getLastIndex();
          cluster.runFor(Duration.ofSeconds(1));

          assertThat(standby.getApplication().getLastIndex()).isGreaterThan(lastIndex);
        });
  }

  @Test
  void leaversServeTheirLogUntilTheNewViewHoldsIt() {
    runGroup(
        1,
        3,
        cluster -> {
          Scripts.disableRetransmission(cluster);
          List<SimulatedMember> leavers = List.copyOf(cluster.getMembers().subList(0, 2));
          SimulatedMember successor = cluster.getMembers().getLast();
          cluster.runFor(Duration.ofMillis(500));

          // The successor answers the probe that the leaves wait for, but receives no slot or
          // block.
          long livenessId = FixedModule.LIVENESS.getIdentity().id();
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setInterceptor(
              frame ->
                  frame.destination().equals(successor.getSelf())
                          && TransportModule.peekModuleId(Unpooled.wrappedBuffer(frame.header()))
                              != livenessId
                      ? Scripts.dropFrame(frame)
                      : frame);
          leavers.getFirst().send(new byte[16]);
          leavers.forEach(cluster.getFaults()::leave);
          cluster.runFor(Duration.ofMillis(200));
          cluster.getFaults().partition(List.of(successor), false, Duration.ofSeconds(20));
          network.setInterceptor(frame -> frame);
          cluster.runFor(Duration.ofSeconds(19));
          assertThat(leavers.getFirst().getAcceptedSequence()).isOne();
          assertThat(leavers).allMatch(SimulatedMember::isRunning);
          cluster.runFor(Duration.ofSeconds(5));

          assertThat(leavers).noneMatch(SimulatedMember::isRunning);
          assertThat(successor.getApplication().getLastIndex()).isOne();
        });
  }

  /** A learner that terminated just after its promotion would leave 1 of 2 voters. */
  @Test
  void learnerThatLeavesAroundItsPromotionDoesNotStrandTheGroup() {
    IntStream.rangeClosed(1, 40).forEach(seed -> runGroup(seed, 1, this::joinAndLeave));
  }

  @Test
  void repairPagesSlotsWithLargeCommands() {
    // Below the limit of a proposal. Together, the proposals exceed the limit of a message.
    String value = "v".repeat(3500);
    List<ModuleSpec> modules =
        List.of(
            ModuleSpec.of(ModuleKind.TOTAL_ORDER, "sequencer")
                .withParameters(Map.of("unknown", value)));
    runGroup(
        1,
        5,
        cluster -> {
          Scripts.disableRetransmission(cluster);
          SimulatedMember requester = cluster.getMembers().get(1);
          List<SimulatedMember> isolated = List.of(cluster.getMembers().getLast());

          cluster.getFaults().partition(isolated, false, Duration.ofMillis(1500));
          for (int i = 0; i < 400; i++) {
            var _ = requester.swap(cluster.createSwap(SwapRequest.Mode.SWAP, modules));
            cluster.runFor(Duration.ofMillis(3));
          }
          cluster.runFor(Duration.ofSeconds(3));

          assertThat(isolated.getFirst().getApplication().getSwaps()).hasSizeGreaterThan(400);
        });
  }

  private void joinAndLeave(Cluster cluster) {
    long delayNanos = cluster.getWorld().splitRandom().nextNanos(0.1, 200);
    cluster.setObserver(
        (milestone, member) -> {
          if (milestone == Milestone.SNAPSHOT_RESTORED) {
            cluster.schedule(delayNanos, () -> cluster.getFaults().leave(member));
          }
        });
    SimulatedMember joiner = cluster.getFaults().join();
    cluster.runFor(Duration.ofSeconds(3));

    assertThat(joiner.isRunning()).isFalse();
  }
}
