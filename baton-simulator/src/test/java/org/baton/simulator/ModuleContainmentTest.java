package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.core.system.FixedModule;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.Frame;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.BlockStore;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Cut;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.Run;
import org.baton.spi.service.RunRange;
import org.baton.spi.service.Transport;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A faulty module fails neither a member nor an invariant, and a corrupt frame fails no module. */
class ModuleContainmentTest {
  private static final int ENVELOPE_BYTES = 14;

  private record Factory(
      ModuleKind kind, BiFunction<ModuleContext, Roster, ProtocolModule> constructor)
      implements ModuleFactory {
    @Override
    public ModuleDescription describe() {
      return new ModuleDescription(kind, "subject", Integer.MAX_VALUE);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return constructor.apply(context, roster);
    }
  }

  /** Repeats the latest runs with each new one, from a queue that outlives the instance. */
  private static final class RepeatingMulticast implements ProtocolModule, ReliableMulticast {
    private final BlockStore store;
    private final Listener<BlockStore.Relay> relay;
    private final Roster roster;
    private final Deque<Run> latestRuns;

    RepeatingMulticast(ModuleContext context, Roster roster, Deque<Run> latestRuns) {
      this.store = context.require(BlockStore.SERVICE);
      this.relay = context.listen(BlockStore.SERVICE, (_, _, _) -> {});
      this.roster = roster;
      this.latestRuns = latestRuns;
      context.provide(ReliableMulticast.SERVICE, this);
    }

    @Override
    public void multicast(Run run) {
      latestRuns.add(run);
      if (latestRuns.size() > 4) {
        latestRuns.remove();
      }
      latestRuns.forEach(latest -> store.append(latest, roster.getSelf()));
    }

    @Override
    public void disseminate(BlockId block) {
      store.forward(block, listOthers(roster), 0, relay);
    }
  }

  private static List<Peer> listOthers(Roster roster) {
    return roster.getMembers().stream().filter(peer -> !peer.equals(roster.getSelf())).toList();
  }

  private static void runGroup(Consumer<Cluster> script) {
    assertThat(new Simulation(1, ClusterSettings.of(5), null).run(script).violations()).isEmpty();
  }

  private static SwapRecord runSwap(Cluster cluster, Factory factory) {
    Artifact jar = cluster.getCatalog().createJar(List.of(factory));
    ModuleSpec spec = new ModuleSpec(factory.kind(), "subject", Map.of(), jar.getHash());
    SwapRequest request = cluster.createSwap(SwapRequest.Mode.SWAP, List.of(spec), jar);
    return cluster.await(cluster.getMembers().getFirst().swap(request));
  }

  /** {@code declare} runs in the constructor, and returns the start handler. */
  private static Factory createDetector(BiFunction<ModuleContext, Roster, Runnable> declare) {
    return new Factory(
        ModuleKind.FAILURE_DETECTOR,
        (context, roster) -> {
          context.provide(FailureDetector.SERVICE, _ -> {});
          Runnable startHandler = declare.apply(context, roster);
          return new ProtocolModule() {
            @Override
            public void start() {
              startHandler.run();
            }
          };
        });
  }

  private static ProtocolModule outputRangeWithoutBlock(ModuleContext context, Roster roster) {
    Agreement.Events output = context.getNotifier(Agreement.SERVICE);
    context.provide(Agreement.SERVICE, _ -> output.onAgreed(List.of(new RunRange(null, 0, 1))));
    return new ProtocolModule() {};
  }

  private static ProtocolModule provideNull(ModuleContext context, Roster roster) {
    context.provide(Agreement.SERVICE, null);
    return new ProtocolModule() {};
  }

  private static Runnable listenWithNull(ModuleContext context, Roster roster) {
    Clock clock = context.require(Clock.SERVICE);
    Listener<Clock.Alarm> listener = context.listen(Clock.SERVICE, null);
    return () -> clock.schedule(0, listener);
  }

  private static Runnable sendToFixedModule(ModuleContext context, Roster roster) {
    Transport transport = context.require(Transport.SERVICE);
    return () -> transport.send(roster.getMembers(), new Listener<>(4, 0), new byte[1]);
  }

  private static Runnable callLiveOrderModule(ModuleContext context, Roster roster) {
    Agreement order = context.require(Agreement.SERVICE);
    return () -> order.releaseBlocks(Cut.EMPTY);
  }

  private static Runnable floodWithBytes(ModuleContext context, Roster roster) {
    Transport transport = context.require(Transport.SERVICE);
    Listener<Transport.Receiver> listener = context.listen(Transport.SERVICE, (_, _) -> {});
    byte[] message = new byte[Transport.MAX_MESSAGE_BYTES];
    return () -> {
      for (int i = 0; i < 100; i++) {
        transport.send(List.of(roster.getSelf()), listener, message);
      }
    };
  }

  static Stream<Named<Factory>> listFaultyModules() {
    return Stream.of(
        Named.of(
            "null provider",
            new Factory(ModuleKind.TOTAL_ORDER, ModuleContainmentTest::provideNull)),
        Named.of("null listener", createDetector(ModuleContainmentTest::listenWithNull)),
        Named.of(
            "range without a block",
            new Factory(ModuleKind.TOTAL_ORDER, ModuleContainmentTest::outputRangeWithoutBlock)),
        Named.of("foreign listener", createDetector(ModuleContainmentTest::sendToFixedModule)),
        Named.of("foreign service", createDetector(ModuleContainmentTest::callLiveOrderModule)),
        Named.of("flood of bytes", createDetector(ModuleContainmentTest::floodWithBytes)));
  }

  @ParameterizedTest
  @MethodSource("listFaultyModules")
  void faultyModuleAbortsItsSwap(ModuleFactory factory) {
    runGroup(
        cluster -> {
          assertThat(runSwap(cluster, (Factory) factory).state())
              .isEqualTo(SwapRecord.State.ABORTED);
          assertThat(cluster.sumCounter("malformed_messages")).isZero();
          assertThat(cluster.sumCounter("recoveries_opened")).isZero();
        });
  }

  @Test
  void probeRunsOfTrialAreNeverDelivered() {
    Map<Peer, Deque<Run>> queues = new HashMap<>();
    Factory factory =
        new Factory(
            ModuleKind.RELIABLE_MULTICAST,
            (context, roster) ->
                new RepeatingMulticast(
                    context,
                    roster,
                    queues.computeIfAbsent(roster.getSelf(), _ -> new ArrayDeque<>())));
    runGroup(
        cluster -> {
          assertThat(runSwap(cluster, factory).state()).isEqualTo(SwapRecord.State.COMPLETED);
          cluster.getWorkload().start(Workload.Settings.steady(100));
          cluster.runFor(Duration.ofSeconds(2));
        });
  }

  @Test
  void truncatedFrameDoesNotRollBackItsModule() {
    AtomicBoolean isTruncated = new AtomicBoolean();
    UnaryOperator<Frame> truncateOnce =
        frame -> {
          long moduleId = ByteBuffer.wrap(frame.header()).getLong();
          if (moduleId <= FixedModule.LAST_ID || isTruncated.getAndSet(true)) {
            return frame;
          }
          byte[] envelope = Arrays.copyOf(frame.header(), ENVELOPE_BYTES);
          return new Frame(
              frame.source(), frame.destination(), frame.priority(), envelope, frame.body());
        };
    List<ModuleSpec> swim = List.of(ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "swim"));
    runGroup(
        cluster -> {
          SwapRequest request = cluster.createSwap(SwapRequest.Mode.SWAP, swim);
          SwapRecord swap = cluster.await(cluster.getMembers().getFirst().swap(request));
          cluster.runFor(Duration.ofSeconds(1));

          cluster.getWorld().getNetwork().setInterceptor(truncateOnce);
          cluster.runFor(Duration.ofSeconds(2));

          assertThat(cluster.sumCounter("malformed_messages")).isOne();
          assertThat(cluster.listSwapOutcomes()).containsExactly(swap);
        });
  }
}
