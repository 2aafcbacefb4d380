package org.baton.core.node.swap;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.List;
import org.baton.core.block.RunBatch;
import org.baton.core.node.order.OfferedBlocks;
import org.baton.core.node.order.OrderObserver;
import org.baton.core.node.order.OrderingTimeout;
import org.baton.core.service.Lanes;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockStore;
import org.baton.spi.service.Clock;
import org.baton.spi.service.RunRange;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Runs an order module in the shadow of the live one: it is offered the live blocks, and the leader
 * requires its output within the ordering deadline.
 */
final class OrderTrialDriver implements TrialDriver, Agreement.Events {
  private static final long REQUIRED_PERIOD_NANOS = 5 * PROBE_INTERVAL_NANOS;

  private final Roster roster;
  private final Clock clock;
  private final BlockStore store;
  private final OfferedBlocks blocks;
  private final OrderObserver observer;
  private final OrderingTimeout timeout;
  private final Timer timer;
  private long periodStartNanos;
  private boolean hasOrderedInPeriod;

  OrderTrialDriver(
      ModuleContext context,
      Roster roster,
      LocalMember local,
      OrderObserver observer,
      long provenNanos) {
    this.roster = roster;
    this.clock = context.require(Clock.SERVICE);
    this.store = context.require(BlockStore.SERVICE);
    this.blocks = new OfferedBlocks(context, local.platform()::nanoTime, observer);
    this.observer = observer;
    this.timeout = new OrderingTimeout(local.config().batchInterval());
    this.timer = new Timer(context, this::runProbePeriod);
    this.periodStartNanos = clock.getNanos() - provenNanos;
    blocks.setLanes(roster);
    if (isCoordinator()) {
      context.subscribe(Agreement.SERVICE, this);
      context.subscribe(Lanes.SERVICE, blocks::offerHeldBlocks);
    }
  }

  @Override
  public void start() {
    if (isCoordinator()) {
      runProbePeriod();
    }
  }

  @Override
  public @Nullable String findShortfall() {
    return isLeader() && getProvenNanos() < REQUIRED_PERIOD_NANOS
        ? "did not order the offered blocks within "
            + NANOSECONDS.toMillis(timeout.getNanos())
            + " ms"
        : null;
  }

  @Override
  public long getProvenNanos() {
    return isLeader() && hasOrderedInPeriod
        ? blocks.findOldestOfferNanos().orElse(clock.getNanos()) - periodStartNanos
        : 0;
  }

  @Override
  public void onAgreed(List<RunRange> runs) {
    restartPeriodIfOverdue();
    blocks.addOutput(runs);
    takeOutput();
  }

  @Override
  public void onLatencyDeclared(long latencyNanos) {
    timeout.setDeclaredLatency(latencyNanos);
    observer.onLatencyDeclared(latencyNanos);
  }

  /** A trial's roles never change, so a correct module needs no new instance. */
  @Override
  public void onRestartRequired() {}

  private void takeOutput() {
    hasOrderedInPeriod |= !blocks.takeOutput().isEmpty();
  }

  private void runProbePeriod() {
    takeOutput();
    restartPeriodIfOverdue();
    blocks.releaseBlocksOfferedBefore(clock.getNanos() - timeout.getNanos());
    if (isLeader()) {
      // An idle group would test nothing. The delivery filter drops sequence 0.
      store.append(RunBatch.createProbe(roster.getSelf(), 0), roster.getSelf());
    }
    timer.schedule(PROBE_INTERVAL_NANOS);
  }

  private void restartPeriodIfOverdue() {
    long nowNanos = clock.getNanos();
    if (nowNanos - blocks.findOldestOfferNanos().orElse(nowNanos) >= timeout.getNanos()) {
      blocks.takeAll();
      periodStartNanos = nowNanos;
      hasOrderedInPeriod = false;
    }
  }

  private boolean isLeader() {
    return roster.getLeader().equals(roster.getSelf());
  }

  private boolean isCoordinator() {
    return roster.getCoordinators().contains(roster.getSelf());
  }
}
