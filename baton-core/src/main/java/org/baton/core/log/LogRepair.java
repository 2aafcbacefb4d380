package org.baton.core.log;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.baton.api.Peer;
import org.baton.core.system.AdaptiveTimeout;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.system.RepairSources;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/** Pulls slots and decisions when this member's log stops advancing. */
final class LogRepair {
  /** Checkpoints arrive every 100 ms, so a longer silence is a loss even in an idle group. */
  private static final long IDLE_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

  /**
   * Asks for the slots of {@code epoch} from {@code firstIndex} on, for a log that ends at {@code
   * last}.
   */
  record Request(long epoch, long firstIndex, Position last) {}

  private final RepairSources sources;
  private final Supplier<Replica> replica;
  private final Channel<Request> channel;
  private final Timer timer;
  private final AdaptiveTimeout timeout;
  private final Counters.Counter requests;
  private boolean expectingDecision;
  private @Nullable Peer holder;
  private @Nullable Peer catchUpSource;
  private int attempt;

  LogRepair(
      ModuleContext context,
      LocalMember local,
      Supplier<Replica> replica,
      BiConsumer<Peer, Request> requestHandler) {
    this.sources = new RepairSources(context, true);
    this.replica = replica;
    this.channel = new Channel<>(context, ChannelIds.LOG_REPAIR, Request.class, requestHandler);
    this.timer = new Timer(context, this::onTimeout);
    this.timeout = new AdaptiveTimeout(context.require(Clock.SERVICE), 25, 150, 250);
    this.requests = local.counters().register("log_repair_requests");
  }

  void updateRoster(Roster roster) {
    sources.updateRoster(roster);
    timeout.setMemberCount(roster.getMembers().size());
    timer.scheduleIfIdle(IDLE_TIMEOUT_NANOS);
  }

  /** A decision arrived. {@code expectMore} tells whether slots or blocks remain undecided. */
  void recordProgress(boolean expectMore) {
    attempt = 0;
    expectingDecision = expectMore;
    timer.schedule(getDelayNanos());
  }

  /** A request brought new slots. */
  void recordAnswer(Peer source) {
    holder = source;
    catchUpSource = source;
  }

  /** A new epoch has started. If its predecessor had to be pulled, it probably has to be, too. */
  void continueCatchUp() {
    if (catchUpSource != null) {
      catchUpFrom(catchUpSource);
      catchUpSource = null;
    }
  }

  void catchUpFrom(Peer source) {
    request(source, replica.get().getLog().getDecidedIndex() + 1);
  }

  /** There is something to decide, which {@code newHolder} knows of. */
  void expectDecision(@Nullable Peer newHolder) {
    if (newHolder != null) {
      holder = newHolder;
    }
    if (!expectingDecision) {
      expectingDecision = true;
      timer.schedule(getDelayNanos());
    }
  }

  void request(Peer source, long firstIndex) {
    requests.increment();
    Replica state = replica.get();
    channel.send(source, new Request(state.getEpoch(), firstIndex, state.getLog().getLast()));
  }

  private void onTimeout() {
    if (attempt > 0) {
      timeout.recordSpuriousExpiry();
    }
    Replica state = replica.get();
    Peer source = sources.select(attempt++, holder, state.getRoster().getLeader().id());
    catchUpFrom(source);
    timer.schedule(attempt < RepairSources.CYCLE_LENGTH ? timeout.getNanos() : IDLE_TIMEOUT_NANOS);
  }

  private long getDelayNanos() {
    return expectingDecision ? timeout.getNanos() : IDLE_TIMEOUT_NANOS;
  }
}
