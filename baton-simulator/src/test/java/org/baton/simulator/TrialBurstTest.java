package org.baton.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Timer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class TrialBurstTest {
  record Payload(String text) {}

  /** Each instance also sends 2 MB at its start, and a small message every 5 ms for a second. */
  private record BurstFactory(ModuleFactory delegate) implements ModuleFactory {
    @Override
    public ModuleDescription describe() {
      return delegate.describe();
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      var channel = new Channel<>(context, Payload.class, (_, _) -> {});
      List<Peer> peers =
          roster.getVoters().stream().filter(it -> !it.equals(roster.getSelf())).toList();
      ProtocolModule module = delegate.create(context, roster, parameters);
      List<Timer> timers = new ArrayList<>();
      for (int index = 0; index < 200; index++) {
        var payload = new Payload("x".repeat(index < 10 ? 200_000 : 8));
        timers.add(new Timer(context, () -> channel.send(peers, payload)));
      }
      return new ProtocolModule() {
        @Override
        public void start() {
          module.start();
          for (int index = 0; index < timers.size(); index++) {
            timers.get(index).schedule(MILLISECONDS.toNanos(index < 10 ? 0 : 5L * index));
          }
        }
      };
    }
  }

  /**
   * Each instance also sends 4 kB every 2 ms, to all others or with {@code isSlowMemberOnly} to the
   * member with {@code slowMemberId}.
   */
  private record StreamFactory(ModuleFactory delegate, long slowMemberId, boolean isSlowMemberOnly)
      implements ModuleFactory {
    @Override
    public ModuleDescription describe() {
      return delegate.describe();
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      var channel = new Channel<>(context, Payload.class, (_, _) -> {});
      List<Peer> peers =
          roster.getVoters().stream()
              .filter(it -> !it.equals(roster.getSelf()))
              .filter(it -> !isSlowMemberOnly || it.id() == slowMemberId)
              .toList();
      ProtocolModule module = delegate.create(context, roster, parameters);
      return new ProtocolModule() {
        private final Timer timer = new Timer(context, this::sendPayload);

        @Override
        public void start() {
          module.start();
          sendPayload();
        }

        private void sendPayload() {
          channel.send(peers, new Payload("x".repeat(4000)));
          timer.schedule(MILLISECONDS.toNanos(2));
        }
      };
    }
  }

  /** At the leaf's round trip, a window carries less than the module's 2 MB/s. */
  @ParameterizedTest
  @CsvSource({"FAILURE_DETECTOR, heartbeat, 80, false", "TOTAL_ORDER, sequencer, 45, true"})
  void backlogToOrFromALeafIsNoFlood(
      ModuleKind kind, String name, long delayMillis, boolean isSlowMemberOnly) {
    Scripts.assertPasses(
        7,
        cluster -> {
          SimulatedMember leaf = Scripts.listOrdinary(cluster).getLast();
          cluster.getFaults().delay(leaf, Duration.ofMillis(delayMillis), Duration.ofSeconds(10));
          cluster.runFor(Duration.ofSeconds(3));
          Artifact jar =
              cluster
                  .getCatalog()
                  .createJar(
                      ModuleCatalog.getBuiltInFactories().stream()
                          .<ModuleFactory>map(
                              it -> new StreamFactory(it, leaf.getSelf().id(), isSlowMemberOnly))
                          .toList(),
                      1000);
          List<ModuleSpec> modules = List.of(jar.selectModule(kind, name));

          SwapRecord dryRun =
              cluster.await(
                  Scripts.getLeader(cluster)
                      .swap(cluster.createSwap(SwapRequest.Mode.DRY_RUN, modules, jar)));

          assertThat(dryRun.state()).as(dryRun.reason()).isEqualTo(SwapRecord.State.VALIDATED);
        });
  }

  @Test
  void smallMessagesBehindABurstAreNoFlood() {
    Scripts.assertPasses(
        3,
        cluster -> {
          cluster
              .getWorld()
              .getNetwork()
              .setConditions(
                  new NetworkConditions(MILLISECONDS.toNanos(20), 0, 125_000_000, 0, 0, 0, true));
          cluster.runFor(Duration.ofSeconds(2));
          Artifact jar =
              cluster
                  .getCatalog()
                  .createJar(
                      ModuleCatalog.getBuiltInFactories().stream()
                          .<ModuleFactory>map(BurstFactory::new)
                          .toList());

          SwapRecord swap =
              Scripts.swap(cluster, jar.selectModule(ModuleKind.TOTAL_ORDER, "sequencer"), jar);

          assertThat(swap.state()).as(swap.reason()).isEqualTo(SwapRecord.State.COMPLETED);
        });
  }
}
