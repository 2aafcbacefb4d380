package org.baton.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.IntPredicate;
import java.util.function.UnaryOperator;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.core.system.ChannelIds;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.FaultInjector;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.simulator.platform.SimulatedNetwork;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.Clock;

/** Scripts that both a test and the search for a planted bug run. */
public final class TakeoverScripts {
  public static final String RESUMED_INSTANCE_CHECK = "resumed_instance";

  private static final int ENVELOPE_BYTES = 14;

  private TakeoverScripts() {}

  /**
   * Deposes delegates during and after a trial, and reports an instance that a node starts twice.
   */
  public static void countInstanceStarts(Cluster cluster) {
    Set<List<Long>> starts = new HashSet<>();
    List<ModuleFactory> factories =
        ModuleCatalog.getBuiltInFactories().stream()
            .<ModuleFactory>map(it -> new RecordingFactory(it, cluster, starts))
            .toList();
    Artifact jar = cluster.getCatalog().createJar(factories);
    List<ModuleSpec> modules =
        List.of(
            jar.selectModule(ModuleKind.TOTAL_ORDER, "multi-paxos"),
            jar.selectModule(ModuleKind.RELIABLE_MULTICAST, "grid"),
            jar.selectModule(ModuleKind.FAILURE_DETECTOR, "swim"));
    CompletableFuture<SwapRecord> swap =
        cluster
            .listActive()
            .getLast()
            .swap(cluster.createSwap(SwapRequest.Mode.SWAP, modules, jar));
    Scripts.awaitCondition(cluster, () -> !starts.isEmpty(), Duration.ofSeconds(5));
    for (int count = 0; count < 3; count++) {
      cluster.getFaults().pause(cluster.listDelegates().getLast(), Duration.ofMillis(200));
      cluster.runFor(Duration.ofSeconds(1));
    }
    assertThat(cluster.await(swap).state()).isEqualTo(SwapRecord.State.COMPLETED);
    assertThat(cluster.sumCounter("takeovers")).isEqualTo(3);
  }

  /**
   * Of three nodes, the third promises a round to the second, which opens it and is cut off. The
   * former leader then asks the third node's successor for votes.
   */
  public static void deposeAfterPromise(Cluster cluster) {
    Scripts.disableRetransmission(cluster);
    SimulatedMember leader = cluster.listCoordinators().get(0);
    SimulatedMember candidate = cluster.listCoordinators().get(1);
    SimulatedMember promiser = cluster.listCoordinators().get(2);
    FaultInjector faults = cluster.getFaults();
    Duration phase = Duration.ofMillis(600);
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    // A decision of the former leader is still in transit when it is cut off again.
    network.setExtraDelay(leader.getIndex(), MILLISECONDS.toNanos(5));
    cluster.runFor(phase);
    faults.partition(List.of(leader), false, phase);
    leader.send(new byte[8]);
    runUntilFrame(cluster, promiser, channelId -> channelId == ChannelIds.ELECTION);
    runUntilFrame(cluster, candidate, _ -> true);
    // With these votes, the third node would decide for itself, and later tell the second.
    network.setInterceptor(
        frame ->
            frame.source().equals(leader.getProcess()) && isVote(frame)
                ? Scripts.dropFrame(frame)
                : frame);
    faults.liftAll();
    faults.partition(List.of(candidate), false, phase);
    faults.pause(promiser, Duration.ofMillis(200));
    long lastIndex = leader.getApplication().getLastIndex();
    for (int millis = 0;
        millis < phase.toMillis() && leader.getApplication().getLastIndex() == lastIndex;
        millis++) {
      cluster.runFor(Duration.ofMillis(1));
    }
    faults.liftAll();
    faults.partition(List.of(leader), false, phase.multipliedBy(2));
    network.setInterceptor(UnaryOperator.identity());
    cluster.runFor(phase.multipliedBy(3));
    assertThat(cluster.sumCounter("takeovers")).isEqualTo(1);
  }

  private static boolean isVote(Frame frame) {
    if (Scripts.getChannelId(frame) != ChannelIds.LOG) {
      return false;
    }
    // The type is private to its package.
    Class<?> messageType =
        Class.forName(ChannelIds.class.getModule(), "org.baton.core.node.log.LogMessage");
    byte[] message = Arrays.copyOfRange(frame.header(), ENVELOPE_BYTES, frame.header().length);
    return Codec.of(messageType).decode(message).getClass().getSimpleName().equals("Votes");
  }

  /** Runs until a node's first delegate has sent a frame on a matching channel. */
  private static void runUntilFrame(
      Cluster cluster, SimulatedMember sender, IntPredicate channelFilter) {
    AtomicBoolean isSent = new AtomicBoolean();
    cluster
        .getWorld()
        .getNetwork()
        .setInterceptor(
            frame -> {
              if (frame.source().equals(sender.getProcess())
                  && channelFilter.test(Scripts.getChannelId(frame))) {
                isSent.set(true);
              }
              return frame;
            });
    while (!isSent.get()) {
      cluster.runEvents(1, Duration.ofSeconds(1));
    }
  }

  private record RecordingFactory(ModuleFactory builtIn, Cluster cluster, Set<List<Long>> starts)
      implements ModuleFactory {
    @Override
    public ModuleDescription describe() {
      return builtIn.describe();
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      long instanceId = context.listen(Clock.SERVICE, () -> {}).moduleId();
      if (!starts.add(List.of(roster.getSelf().id(), instanceId))) {
        cluster.reportViolation(
            RESUMED_INSTANCE_CHECK,
            roster.getSelf() + " started instance " + instanceId + " twice");
      }
      return builtIn.create(context, roster, parameters);
    }
  }
}
