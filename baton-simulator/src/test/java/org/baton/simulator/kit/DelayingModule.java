package org.baton.simulator.kit;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.Function;
import java.util.function.Supplier;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRequest;
import org.baton.simulator.cluster.Cluster;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockHeader;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.BlockStore;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.Run;
import org.baton.spi.service.RunRange;
import org.baton.spi.service.Timer;

/**
 * A sequencer or a direct multicast that holds each block for the next value of {@code delays}.
 * With the parameter {@code round_trips}, the sequencer first sends the block that often to the
 * last voter and back.
 */
record DelayingModule(ModuleKind kind, Function<Peer, Duration> delays) implements ModuleFactory {
  private static final String NAME = "delaying";

  record Echo(BlockId block, int remainingHops) {}

  SwapRequest createRequest(
      Cluster cluster, SwapRequest.Mode mode, Map<String, String> parameters) {
    Artifact jar = cluster.getCatalog().createJar(List.of(this));
    ModuleSpec spec = jar.selectModule(kind, NAME).withParameters(parameters);
    return cluster.createSwap(mode, List.of(spec), jar);
  }

  @Override
  public ModuleDescription describe() {
    return new ModuleDescription(kind, NAME, 1000);
  }

  @Override
  public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
    var queue = new DelayQueue(context, () -> delays.apply(roster.getSelf()));
    return kind == ModuleKind.TOTAL_ORDER
        ? new Order(context, roster, parameters, queue)
        : new Multicast(context, roster, queue);
  }

  private static final class DelayQueue {
    private record Task(long dueNanos, Runnable action) {}

    private final PriorityQueue<Task> tasks =
        new PriorityQueue<>(Comparator.comparingLong(Task::dueNanos));
    private final Supplier<Duration> delays;
    private final Clock clock;
    private final Timer timer;

    DelayQueue(ModuleContext context, Supplier<Duration> delays) {
      this.delays = delays;
      this.clock = context.require(Clock.SERVICE);
      this.timer = new Timer(context, this::runDueTasks);
    }

    void addTask(Runnable action) {
      tasks.add(new Task(clock.getNanos() + delays.get().toNanos(), action));
      runDueTasks();
    }

    private void runDueTasks() {
      while (!tasks.isEmpty() && tasks.element().dueNanos() <= clock.getNanos()) {
        tasks.remove().action().run();
      }
      if (!tasks.isEmpty()) {
        timer.schedule(tasks.element().dueNanos() - clock.getNanos());
      }
    }
  }

  private static final class Order implements ProtocolModule, Agreement {
    private final Peer lastVoter;
    private final DelayQueue queue;
    private final Agreement.Events output;
    private final Channel<Echo> channel;
    private final int roundTripCount;
    private final long declaredNanos;

    Order(ModuleContext context, Roster roster, Parameters parameters, DelayQueue queue) {
      this.lastVoter = roster.getVoters().getLast();
      this.queue = queue;
      this.output = context.getNotifier(Agreement.SERVICE);
      this.channel = new Channel<>(context, Echo.class, this::passOn);
      this.roundTripCount = parameters.getInt("round_trips", 0, 0, 4);
      this.declaredNanos =
          Duration.ofMillis(parameters.getInt("declared_ms", 0, 0, 1000)).toNanos();
      context.provide(Agreement.SERVICE, this);
    }

    @Override
    public void start() {
      output.onLatencyDeclared(declaredNanos);
    }

    @Override
    public void offerBlock(BlockHeader block) {
      passOn(lastVoter, new Echo(block.getId(), 2 * roundTripCount));
    }

    private void passOn(Peer peer, Echo echo) {
      if (echo.remainingHops() > 0) {
        channel.send(peer, new Echo(echo.block(), echo.remainingHops() - 1));
      } else {
        queue.addTask(() -> output.onAgreed(List.of(RunRange.ofBlock(echo.block()))));
      }
    }
  }

  private static final class Multicast implements ProtocolModule, ReliableMulticast {
    private final Roster roster;
    private final DelayQueue queue;
    private final BlockStore store;
    private final Listener<BlockStore.Relay> relay;

    Multicast(ModuleContext context, Roster roster, DelayQueue queue) {
      this.roster = roster;
      this.queue = queue;
      this.store = context.require(BlockStore.SERVICE);
      this.relay = context.listen(BlockStore.SERVICE, (_, _, _) -> {});
      context.provide(ReliableMulticast.SERVICE, this);
    }

    @Override
    public void multicast(Run run) {
      Peer self = roster.getSelf();
      queue.addTask(() -> store.append(run, roster.isVoter(self.id()) ? self : roster.getLeader()));
    }

    @Override
    public void disseminate(BlockId block) {
      List<Peer> others =
          roster.getMembers().stream().filter(it -> !it.equals(roster.getSelf())).toList();
      store.forward(block, others, 0, relay);
    }
  }
}
