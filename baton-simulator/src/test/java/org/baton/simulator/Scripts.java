package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.baton.api.Artifact;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.NetworkConditions;

/** Runs scripted simulations under a light load, and asserts that every check passes. */
public final class Scripts {
  private static final long SEED = 1;

  private Scripts() {}

  public static Outcome assertPasses(int memberCount, Consumer<Cluster> script) {
    return assertPasses(SEED, ClusterSettings.of(memberCount), script);
  }

  public static Outcome assertPasses(
      long seed, ClusterSettings settings, Consumer<Cluster> script) {
    Outcome outcome =
        new Simulation(
                seed, settings, Boolean.getBoolean("baton.trace") ? System.out::println : null)
            .run(addLoad(script));
    assertThat(outcome.violations()).as("violations with seed %d", seed).isEmpty();
    assertThat(outcome.totals().get("runs", "converged")).as("converged runs").isEqualTo(1);
    return outcome;
  }

  public static Consumer<Cluster> addLoad(Consumer<Cluster> script) {
    return cluster -> {
      cluster.getWorkload().start(Workload.Settings.steady(50));
      cluster.runFor(Duration.ofMillis(100));
      script.accept(cluster);
    };
  }

  public static SimulatedMember getLeader(Cluster cluster) {
    return cluster.listCoordinators().getFirst();
  }

  /** Returns the active members that are not coordinators. */
  public static List<SimulatedMember> listOrdinary(Cluster cluster) {
    List<SimulatedMember> coordinators = cluster.listCoordinators();
    return cluster.listActive().stream().filter(member -> !coordinators.contains(member)).toList();
  }

  public static List<SimulatedMember> listOrdinaryByRank(Cluster cluster) {
    return listOrdinary(cluster).stream()
        .sorted(
            Comparator.comparingInt(
                it -> it.getApplication().getView().members().indexOf(it.getSelf())))
        .toList();
  }

  public static SwapRecord swap(Cluster cluster, ModuleSpec module, Artifact... jars) {
    SwapRequest request = cluster.createSwap(SwapRequest.Mode.SWAP, List.of(module), jars);
    return cluster.await(cluster.listActive().getLast().swap(request));
  }

  /** Swaps to each of {@code modules} in turn, without a break, for {@code duration}. */
  public static void swapContinuously(
      Cluster cluster, SimulatedMember initiator, List<ModuleSpec> modules, Duration duration) {
    long endNanos = cluster.getWorld().getNanos() + duration.toNanos();
    for (int index = 0; cluster.getWorld().getNanos() < endNanos; index++) {
      ModuleSpec module = modules.get(index % modules.size());
      cluster.await(initiator.swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(module))));
    }
  }

  public static void awaitCondition(Cluster cluster, BooleanSupplier condition, Duration timeout) {
    awaitCondition(cluster, "condition", condition, timeout);
  }

  public static void awaitCondition(
      Cluster cluster, String description, BooleanSupplier condition, Duration timeout) {
    if (!cluster.runUntil(condition, timeout)) {
      throw new AssertionError("timeout of %s for: %s".formatted(timeout, description));
    }
  }

  /** Gives every link this round trip, without jitter. */
  public static void setRoundTrip(Cluster cluster, Duration roundTrip) {
    long bytesPerSecond = NetworkConditions.CLEAN.bytesPerSecond();
    cluster
        .getWorld()
        .getNetwork()
        .setConditions(
            new NetworkConditions(roundTrip.toNanos() / 2, 0, bytesPerSecond, 0, 0, 0, true));
  }

  /** Retransmission would deliver the frames of a partition after it heals, and hide a loss. */
  public static void disableRetransmission(Cluster cluster) {
    NetworkConditions clean = NetworkConditions.CLEAN;
    cluster
        .getWorld()
        .getNetwork()
        .setConditions(
            new NetworkConditions(
                clean.delayNanos(), clean.jitterNanos(), clean.bytesPerSecond(), 0, 0, 0, false));
  }

  /** Returns the value of {@code ChannelIds} that a frame between two nodes carries. */
  public static int getChannelId(Frame frame) {
    return -ByteBuffer.wrap(frame.header()).getShort(Long.BYTES);
  }

  /** Returns what an interceptor passes on in place of a lost {@code frame}. */
  public static Frame dropFrame(Frame frame) {
    Peer unknown = new Peer(0, "", "", "unknown:0");
    return new Frame(frame.source(), unknown, frame.priority(), frame.header(), frame.body());
  }

  /** Tells whether no active member has {@code member} in its view. */
  public static boolean isRemoved(Cluster cluster, SimulatedMember member) {
    return cluster.listActive().stream()
        .filter(other -> !other.equals(member))
        .noneMatch(other -> other.getApplication().getView().members().contains(member.getSelf()));
  }

  /** Resizes the log of the member's node. */
  public static void setLogBytes(Cluster cluster, SimulatedMember member, long byteCount) {
    cluster
        .getWorld()
        .findNode(member.getSelf().id())
        .ifPresent(node -> node.setLogCapacityBytes(byteCount));
  }
}
