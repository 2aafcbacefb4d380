package org.baton.core.node.log;

import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.baton.api.Peer;
import org.baton.core.node.repair.Pull;
import org.baton.core.node.repair.PullScheduler;
import org.baton.core.node.repair.RepairTimeout;
import org.baton.core.slot.Position;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;

/** Pulls slots and decisions when this member's log stops advancing. */
final class LogRepair {
  /** Checkpoints arrive every 100 ms, so a longer silence is a loss even in an idle group. */
  private static final long IDLE_TIMEOUT_NANOS = TimingConfig.DEFAULT.getStallTimeoutNanos();

  /** A slot, its votes and its decision each travel about as long as a block does. */
  private static final int DELAYS_PER_DECISION = 3;

  /**
   * Asks for the slots of {@code epoch} from {@code firstIndex} on, for a log that ends at {@code
   * last}.
   */
  record Request(long epoch, long firstIndex, Position last) {}

  private final Clock clock;
  private final Supplier<Replica> replica;
  private final Channel<Request> channel;
  private final RepairTimeout timeout;
  private final PullScheduler scheduler;
  private final Pull pull = new Pull(this::catchUpFrom);
  private final Counters.Counter requests;
  private boolean expectingDecision;
  private long waitStartNanos;
  private @Nullable Peer catchUpSource;

  LogRepair(
      ModuleContext context,
      LocalMember local,
      Supplier<Replica> replica,
      BiConsumer<Peer, Request> requestHandler) {
    this.clock = context.require(Clock.SERVICE);
    this.replica = replica;
    this.channel = new Channel<>(context, ChannelIds.LOG_REPAIR, Request.class, requestHandler);
    this.timeout = new RepairTimeout(clock);
    this.scheduler = new PullScheduler(context, this::getTimeoutNanos);
    this.requests = local.counters().register("log_repair_requests");
  }

  void updateRoster(Roster roster) {
    scheduler.updateRoster(roster);
    timeout.setNodeCount(roster.getMembers().size());
    pull.setOriginId(roster.getLeader().id());
    if (!expectingDecision) {
      startWait();
    }
  }

  /** A decision arrived. {@code expectMore} tells whether slots or blocks remain undecided. */
  void recordProgress(boolean expectMore) {
    if (expectingDecision) {
      timeout.recordWait((clock.getNanos() - waitStartNanos) / DELAYS_PER_DECISION);
    }
    pull.resetAttempts();
    expectingDecision = expectMore;
    startWait();
  }

  boolean isExpectingDecision() {
    return expectingDecision;
  }

  /** A request brought new slots. */
  void recordAnswer(Peer source) {
    pull.setHolderId(source.id());
    catchUpSource = source;
  }

  /** The route has delivered the next slot, so no catch-up is in progress. */
  void recordPush() {
    catchUpSource = null;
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
      pull.setHolderId(newHolder.id());
    }
    if (!expectingDecision) {
      expectingDecision = true;
      startWait();
    }
  }

  void request(Peer source, long firstIndex) {
    requests.increment();
    Replica state = replica.get();
    channel.send(source, new Request(state.getEpoch(), firstIndex, state.getLog().getLast()));
  }

  private void startWait() {
    waitStartNanos = clock.getNanos();
    scheduler.schedulePull(pull, expectingDecision ? getTimeoutNanos() : IDLE_TIMEOUT_NANOS);
  }

  private long getTimeoutNanos() {
    return DELAYS_PER_DECISION * timeout.getNanos();
  }
}
