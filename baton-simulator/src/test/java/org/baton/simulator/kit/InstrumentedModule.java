package org.baton.simulator.kit;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.simulator.Scripts;
import org.baton.simulator.cluster.Cluster;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Timer;

/** A built-in module with one more handler, which gets its member once per {@code interval}. */
record InstrumentedModule(String builtInName, Duration interval, Consumer<Peer> handler)
    implements ModuleFactory {

  InstrumentedModule(String builtInName, Consumer<Peer> handler) {
    this(builtInName, Duration.ofMillis(10), handler);
  }

  /** Completes one swap to a new jar of {@code modules}, and returns their specs. */
  static List<ModuleSpec> install(Cluster cluster, List<InstrumentedModule> modules) {
    Artifact jar = cluster.getCatalog().createJar(List.copyOf(modules));
    List<ModuleSpec> specs =
        modules.stream().map(it -> jar.selectModule(it.describe().kind(), it.builtInName)).toList();
    SwapRequest request = cluster.createSwap(SwapRequest.Mode.SWAP, specs, jar);
    SwapRecord swap = cluster.await(Scripts.getLeader(cluster).swap(request));
    assertThat(swap.state()).as(swap.reason()).isEqualTo(SwapRecord.State.COMPLETED);
    cluster.runFor(Duration.ofSeconds(1));
    return specs;
  }

  @Override
  public ModuleDescription describe() {
    return FaultyModule.findBuiltIn(builtInName).describe();
  }

  @Override
  public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
    ProtocolModule builtIn =
        FaultyModule.findBuiltIn(builtInName).create(context, roster, parameters);
    return new ProtocolModule() {
      private final Timer timer = new Timer(context, this::runHandler);

      @Override
      public void start() {
        builtIn.start();
        timer.schedule(interval.toNanos());
      }

      private void runHandler() {
        timer.schedule(interval.toNanos());
        handler.accept(roster.getSelf());
      }
    };
  }
}
