package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.checker.Invariant;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;

/** Work of a delegate or of its successor, at any step of which that member may stop. */
public enum TakeoverSituation {
  PROPOSAL,
  VOTE,
  ELECTION,
  TAKEOVER,
  TAKEOVER_OF_LEADER,
  HANDOFF,
  LEAVE_OF_NODE,
  SWAP,
  SWAP_ON_LEADER;

  /** The nodes have 2, 3, 3 and 1 members, and the first leads. */
  public static final ClusterSettings SETTINGS = ClusterSettings.of(9).withHostCount(3);

  private static final Duration PAUSE = Duration.ofMillis(400);

  private record Work(SimulatedMember member, BooleanSupplier isDone) {}

  /** Returns false if the work was done within {@code stepCount} steps, and so had no fault. */
  public boolean stopAfter(Cluster cluster, long stepCount, boolean crashes) {
    cluster.forbidEvictions();
    Work work = start(cluster);
    if (crashes) {
      cluster.getStepFaults().crashAfter(work.member(), stepCount, false, () -> true);
    } else {
      cluster.getStepFaults().pauseAfter(work.member(), stepCount, PAUSE);
    }
    if (!cluster.runUntil(work.isDone(), Duration.ofSeconds(10))) {
      throw cluster.abort(Invariant.NO_DEADLOCK.getKey(), this + " is not done after 10 s");
    }
    return cluster.getTotals().get("faults", crashes ? "crash_at_step" : "pause_at_step") == 1;
  }

  /**
   * Returns the members of the node of its first {@code delegate}, in their order of succession.
   */
  static List<SimulatedMember> listFollowers(Cluster cluster, SimulatedMember delegate) {
    return Scripts.listOrdinaryByRank(cluster).stream()
        .filter(
            it ->
                !it.equals(delegate)
                    && it.getSelf().sharedMemoryId() == delegate.getSelf().sharedMemoryId())
        .toList();
  }

  private Work start(Cluster cluster) {
    SimulatedMember leader = Scripts.getLeader(cluster);
    SimulatedMember delegate = cluster.listCoordinators().get(1);
    assertThat(cluster.listDelegates()).contains(leader, delegate);
    return switch (this) {
      case PROPOSAL -> new Work(leader, sendFromAll(cluster));
      case VOTE -> new Work(delegate, sendFromAll(cluster));
      case ELECTION -> {
        cluster.getFaults().partition(List.of(leader), false, Duration.ofSeconds(1));
        yield new Work(delegate, () -> !cluster.listCoordinators().contains(leader));
      }
      case TAKEOVER -> depose(cluster, delegate);
      case TAKEOVER_OF_LEADER -> depose(cluster, leader);
      case HANDOFF -> {
        cluster.getFaults().leave(delegate);
        yield new Work(delegate, () -> !delegate.isRunning());
      }
      case LEAVE_OF_NODE -> {
        listFollowers(cluster, delegate).forEach(cluster.getFaults()::leave);
        yield HANDOFF.start(cluster);
      }
      case SWAP -> new Work(delegate, swapModules(cluster));
      case SWAP_ON_LEADER -> new Work(leader, swapModules(cluster));
    };
  }

  private static BooleanSupplier sendFromAll(Cluster cluster) {
    Map<SimulatedMember, Long> sequences = new HashMap<>();
    cluster.listActive().forEach(member -> sequences.put(member, member.send(new byte[64])));
    return () ->
        cluster.listActive().stream()
            .filter(SimulatedMember::canCall)
            .allMatch(it -> it.getAcceptedSequence() >= sequences.getOrDefault(it, 0L));
  }

  private static Work depose(Cluster cluster, SimulatedMember delegate) {
    Work work = new Work(listFollowers(cluster, delegate).getFirst(), sendFromAll(cluster));
    cluster.getFaults().pause(delegate, PAUSE);
    return work;
  }

  /** The swap must complete, because no takeover may fail a trial. */
  private static BooleanSupplier swapModules(Cluster cluster) {
    List<ModuleSpec> modules =
        List.of(
            ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos"),
            ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "grid"));
    CompletableFuture<SwapRecord> result =
        cluster.listActive().getLast().swap(cluster.createSwap(SwapRequest.Mode.SWAP, modules));
    return () -> result.isDone() && result.join().state() == SwapRecord.State.COMPLETED;
  }
}
