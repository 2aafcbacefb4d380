package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.checker.history.RecordedSender;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.BlockStore;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.Run;
import org.baton.spi.service.Timer;
import org.junit.jupiter.api.Test;

/** A multicast module's live and trial instances share state, as through a static field. */
final class TrialIsolationTest {
  /** One of a node's two instances also appends the runs of the other. */
  private static final class LeakingFactory implements ModuleFactory {
    private final boolean leaksToLiveStore;
    private final Map<Peer, Run> latestRuns = new HashMap<>();
    private boolean isInstalled;
    private int leakCount;

    LeakingFactory(boolean leaksToLiveStore) {
      this.leaksToLiveStore = leaksToLiveStore;
    }

    @Override
    public ModuleDescription describe() {
      return new ModuleDescription(ModuleKind.RELIABLE_MULTICAST, "leaking", Integer.MAX_VALUE);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return new Instance(context, roster, isInstalled);
    }

    private final class Instance implements ProtocolModule, ReliableMulticast {
      private final BlockStore store;
      private final Listener<BlockStore.Relay> relay;
      private final Peer self;
      private final List<Peer> others;
      private final boolean isTrial;
      private final Timer timer;

      Instance(ModuleContext context, Roster roster, boolean isTrial) {
        this.store = context.require(BlockStore.SERVICE);
        this.relay = context.listen(BlockStore.SERVICE, (_, _, _) -> {});
        this.self = roster.getSelf();
        this.others = roster.getMembers().stream().filter(it -> !it.equals(self)).toList();
        this.isTrial = isTrial;
        this.timer = new Timer(context, this::appendLeakedRun);
        context.provide(ReliableMulticast.SERVICE, this);
      }

      @Override
      public void multicast(Run run) {
        store.append(run, others.getLast());
        if (isInstalled && isTrial == leaksToLiveStore) {
          latestRuns.put(self, run);
        } else {
          timer.scheduleIfIdle(100_000);
        }
      }

      /** A sample gets a nearer writer than its original, so the leader orders it first. */
      private void appendLeakedRun() {
        Run run = latestRuns.remove(self);
        if (run != null) {
          leakCount++;
          store.append(run, self);
        }
      }

      @Override
      public void disseminate(BlockId block) {
        store.forward(block, others, 0, relay);
      }
    }
  }

  @Test
  void sampleThatReachesTheLiveStoreReplacesNoNamedMessage() {
    Scripts.assertPasses(3, cluster -> runShadow(cluster, new LeakingFactory(true)));
  }

  @Test
  void liveRunThatReachesTheTrialStoreAbortsTheTrial() {
    Scripts.assertPasses(
        3,
        cluster -> {
          SwapRecord dryRun = runShadow(cluster, new LeakingFactory(false));

          assertThat(dryRun.state()).isEqualTo(SwapRecord.State.ABORTED);
          assertThat(dryRun.reason()).contains("a run of the live instance");
        });
  }

  /** Installs the module, and returns the outcome of its dry run under named messages. */
  private static SwapRecord runShadow(Cluster cluster, LeakingFactory factory) {
    Scripts.setRoundTrip(cluster, Duration.ofMillis(4));
    Artifact jar = cluster.getCatalog().createJar(List.of(factory));
    var spec = new ModuleSpec(ModuleKind.RELIABLE_MULTICAST, "leaking", Map.of(), jar.getHash());
    assertThat(Scripts.swap(cluster, spec, jar).state()).isEqualTo(SwapRecord.State.COMPLETED);
    cluster.runFor(Duration.ofSeconds(1));
    factory.isInstalled = true;
    SimulatedMember leader = Scripts.getLeader(cluster);
    RecordedSender sender = cluster.await(leader.openSender("gateway"));

    SwapRequest request = cluster.createSwap(SwapRequest.Mode.DRY_RUN, List.of(spec), jar);
    CompletableFuture<SwapRecord> dryRun = leader.swap(request.withShadow(Duration.ofSeconds(1)));
    for (long number = 1; !dryRun.isDone(); number++) {
      var _ = sender.send(number, new byte[20]);
      cluster.runFor(Duration.ofMillis(5));
    }

    assertThat(factory.leakCount).isPositive();
    assertThat(leader.getStatus().modules()).contains(spec);
    assertThat(cluster.sumCounter("module_faults")).isZero();
    return dryRun.resultNow();
  }
}
