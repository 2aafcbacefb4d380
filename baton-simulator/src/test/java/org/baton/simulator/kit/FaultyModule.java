package org.baton.simulator.kit;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Stream;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Clock;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.Run;
import org.baton.spi.service.RunRange;
import org.baton.spi.service.Timer;

/** Built-in modules that start to misbehave once their member has run for {@code onset_ms}. */
enum FaultyModule implements ModuleFactory {
  THROWS(ModuleKind.TOTAL_ORDER, "sequencer") {
    @Override
    ModuleContext plantFault(ModuleContext context, Roster roster, Onset onset) {
      onset.setAction(
          () -> {
            throw new IllegalStateException("planted exception");
          });
      return context;
    }
  },
  FLOODS(ModuleKind.FAILURE_DETECTOR, "heartbeat") {
    @Override
    ModuleContext plantFault(ModuleContext context, Roster roster, Onset onset) {
      Clock clock = context.require(Clock.SERVICE);
      Listener<Clock.Alarm> alarm = context.listen(Clock.SERVICE, () -> {});
      onset.setAction(
          () -> {
            while (true) {
              clock.schedule(0, alarm);
            }
          });
      return context;
    }
  },
  NEVER_RETURNS(ModuleKind.RELIABLE_MULTICAST, "direct") {
    @Override
    ModuleContext plantFault(ModuleContext context, Roster roster, Onset onset) {
      onset.setAction(
          () -> {
            while (!Thread.currentThread().isInterrupted()) {
              LockSupport.park();
            }
          });
      return context;
    }
  },
  ORDERS_NOTHING(ModuleKind.TOTAL_ORDER, "sequencer") {
    @Override
    ModuleContext plantFault(ModuleContext context, Roster roster, Onset onset) {
      return replaceCall(context, onset, "onAgreed", _ -> List.of());
    }
  },
  /** Each instance orders for its first 400 ms. */
  STOPS_ORDERING(ModuleKind.TOTAL_ORDER, "sequencer") {
    @Override
    ModuleContext plantFault(ModuleContext context, Roster roster, Onset onset) {
      return replaceCall(
          context,
          onset,
          "onAgreed",
          call ->
              onset.getInstanceAgeNanos() < MILLISECONDS.toNanos(400) ? List.of(call) : List.of());
    }
  },
  ORDERS_NOTHING_AND_RESTARTS(ModuleKind.TOTAL_ORDER, "multi-paxos") {
    @Override
    ModuleContext plantFault(ModuleContext context, Roster roster, Onset onset) {
      onset.setAction(context.getNotifier(Agreement.SERVICE)::onRestartRequired);
      return replaceCall(context, onset, "onAgreed", _ -> List.of());
    }
  },
  ORDERS_FORGED_BLOCKS(ModuleKind.TOTAL_ORDER, "rotating-sequencer") {
    @Override
    ModuleContext plantFault(ModuleContext context, Roster roster, Onset onset) {
      RunRange forged = RunRange.ofBlock(new BlockId(roster.getSelf().id(), 1_000_000));
      return replaceCall(
          context,
          onset,
          "onAgreed",
          call -> List.of(withArgument(call, 0, List.of(forged)), call));
    }
  },
  DECLARES_UNBOUNDED_LATENCY(ModuleKind.TOTAL_ORDER, "timestamp-merge") {
    @Override
    ModuleContext plantFault(ModuleContext context, Roster roster, Onset onset) {
      Agreement.Events events = context.getNotifier(Agreement.SERVICE);
      onset.setAction(() -> events.onLatencyDeclared(Long.MAX_VALUE));
      return context;
    }
  },
  CUTS_NOTHING(ModuleKind.TOTAL_ORDER, TurnPassingOrder.NAME) {
    @Override
    ModuleContext plantFault(ModuleContext context, Roster roster, Onset onset) {
      return replaceCall(
          context, onset, "onAgreed", call -> List.of(withArgument(call, 0, List.of())));
    }
  },
  DROPS_BLOCKS(ModuleKind.RELIABLE_MULTICAST, "striped-tree") {
    @Override
    ModuleContext plantFault(ModuleContext context, Roster roster, Onset onset) {
      return replaceCall(context, onset, "forward", _ -> List.of());
    }
  },
  DROPS_RUNS(ModuleKind.RELIABLE_MULTICAST, "grid") {
    @Override
    ModuleContext plantFault(ModuleContext context, Roster roster, Onset onset) {
      return replaceCall(context, onset, "append", _ -> List.of());
    }
  },
  FORWARDS_FORGED_BLOCKS(ModuleKind.RELIABLE_MULTICAST, "direct") {
    @Override
    ModuleContext plantFault(ModuleContext context, Roster roster, Onset onset) {
      BlockId forged = new BlockId(roster.getSelf().id(), 1_000_000);
      return replaceCall(context, onset, "forward", call -> List.of(withArgument(call, 0, forged)));
    }
  },
  APPENDS_FORGED_RUNS(ModuleKind.RELIABLE_MULTICAST, "striped-tree") {
    @Override
    ModuleContext plantFault(ModuleContext context, Roster roster, Onset onset) {
      return replaceCall(
          context, onset, "append", call -> List.of(withArgument(call, 0, new ForgedRun(1, 100))));
    }
  },
  SUSPECTS_EVERYONE(ModuleKind.FAILURE_DETECTOR, "heartbeat") {
    @Override
    ModuleContext plantFault(ModuleContext context, Roster roster, Onset onset) {
      FailureDetector.Events events = context.getNotifier(FailureDetector.SERVICE);
      onset.setAction(() -> roster.getMembers().forEach(events::onSuspect));
      return replaceCall(context, onset, "onTrust", _ -> List.of());
    }
  },
  SUSPECTS_NO_ONE(ModuleKind.FAILURE_DETECTOR, "swim") {
    @Override
    ModuleContext plantFault(ModuleContext context, Roster roster, Onset onset) {
      return replaceCall(context, onset, "onSuspect", _ -> List.of());
    }
  };

  static final String ONSET_PARAMETER = "onset_ms";

  private record ForgedRun(int getMessageCount, int getByteCount) implements Run {}

  /** The time at which the fault starts, and an action to run then. */
  static final class Onset {
    private final Clock clock;
    private final Timer timer;
    private final long timeNanos;
    private Runnable action = () -> {};
    private long startNanos;

    Onset(ModuleContext context, long timeNanos) {
      this.clock = context.require(Clock.SERVICE);
      this.timer = new Timer(context, () -> action.run());
      this.timeNanos = timeNanos;
    }

    void setAction(Runnable newAction) {
      action = newAction;
    }

    long getInstanceAgeNanos() {
      return clock.getNanos() - startNanos;
    }

    void start() {
      startNanos = clock.getNanos();
      timer.schedule(timeNanos - clock.getNanos());
    }

    boolean hasPassed() {
      return clock.getNanos() >= timeNanos;
    }
  }

  private final ModuleKind kind;
  private final String builtInName;

  FaultyModule(ModuleKind kind, String builtInName) {
    this.kind = kind;
    this.builtInName = builtInName;
  }

  /** Returns the context that the built-in module gets. */
  abstract ModuleContext plantFault(ModuleContext context, Roster roster, Onset onset);

  @Override
  public ModuleDescription describe() {
    return new ModuleDescription(kind, name(), 32);
  }

  @Override
  public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
    int onsetMillis = parameters.getInt(ONSET_PARAMETER, 0, 0, Integer.MAX_VALUE);
    Onset onset = new Onset(context, MILLISECONDS.toNanos(onsetMillis));
    ProtocolModule builtIn =
        findBuiltIn(builtInName).create(plantFault(context, roster, onset), roster, parameters);
    return new ProtocolModule() {
      @Override
      public void start() {
        builtIn.start();
        onset.start();
      }
    };
  }

  static ModuleFactory findBuiltIn(String name) {
    return Stream.concat(
            ModuleCatalog.getBuiltInFactories().stream(), Stream.of(TurnPassingOrder.FACTORY))
        .filter(factory -> factory.describe().name().equals(name))
        .findAny()
        .orElseThrow();
  }

  /** After the onset, replaces the arguments of each call of a method with any number of calls. */
  private static ModuleContext replaceCall(
      ModuleContext context,
      Onset onset,
      String methodName,
      Function<List<Object>, List<List<Object>>> replacement) {
    return new ForwardingContext(context) {
      @Override
      public <Q> Q require(Service<Q, ?, ?> service) {
        return intercept(service.requests(), super.require(service));
      }

      @Override
      public <N> N getNotifier(Service<?, ?, N> service) {
        return intercept(service.notifications(), super.getNotifier(service));
      }

      private <T> T intercept(Class<T> type, T handle) {
        return type.cast(
            Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, arguments) -> {
                  if (!method.getName().equals(methodName) || !onset.hasPassed()) {
                    return method.invoke(handle, arguments);
                  }
                  for (List<Object> call : replacement.apply(List.of(arguments))) {
                    method.invoke(handle, call.toArray());
                  }
                  return null;
                }));
      }
    };
  }

  private static List<Object> withArgument(List<Object> arguments, int index, Object value) {
    List<Object> changed = new ArrayList<>(arguments);
    changed.set(index, value);
    return changed;
  }
}
