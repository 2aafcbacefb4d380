package org.baton.core.node.swap;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.baton.core.block.Block;
import org.baton.core.block.RunBatch;
import org.baton.core.node.block.BlockObserver;
import org.baton.core.service.Lanes;
import org.baton.core.service.Leaves;
import org.baton.core.state.Quorums;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Cut;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.Timer;
import org.baton.spi.service.WallClock;
import org.jspecify.annotations.Nullable;

/**
 * Gives a multicast module private lanes, which carry the coordinators' probes, and during a shadow
 * samples of every node's live batches.
 */
final class MulticastTrialDriver implements TrialDriver, BlockObserver {
  private static final int REQUIRED_BLOCKS = 5;

  /** A coordinator needs no probe while it has samples this often. */
  private static final long MAX_SAMPLE_GAP_NANOS = 4 * PROBE_INTERVAL_NANOS;

  /** A module may forward a block for this long: twice the latency that a request can declare. */
  private static final long RETENTION_NANOS = SECONDS.toNanos(2);

  private record HeldBlock(BlockId id, long heldNanos) {}

  private final Roster roster;
  private final ReliableMulticast multicast;
  private final Lanes lanes;
  private final Leaves leaves;
  private final Clock clock;
  private final WallClock wallClock;
  private final Timer timer;
  private final ArrayDeque<HeldBlock> heldBlocks = new ArrayDeque<>();
  private final BlockObserver meter;
  private final Set<Long> ownLaneSenderIds = new HashSet<>();
  private long nextProbeNanos;

  MulticastTrialDriver(ModuleContext context, Roster roster, BlockObserver meter) {
    this.roster = roster;
    this.meter = meter;
    this.multicast = context.require(ReliableMulticast.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.leaves = context.require(Leaves.SERVICE);
    this.clock = context.require(Clock.SERVICE);
    this.wallClock = context.require(WallClock.SERVICE);
    this.timer = new Timer(context, this::sendProbe);
    context.subscribe(Leaves.SERVICE, (updated, _) -> multicast.updateRoles(updated));
  }

  @Override
  public void start() {
    leaves.findRoutingRoster().ifPresent(multicast::updateRoles);
    if (roster.getCoordinators().contains(roster.getSelf())) {
      sendProbe();
    }
  }

  @Override
  public @Nullable String findShortfall() {
    Lanes.Statistics statistics = lanes.getStatistics();
    // A lane with the probes of most coordinators may leave its writer nothing to receive. Any
    // other node's own blocks do not show that the module forwards.
    boolean isCommonWriter =
        Quorums.isMajority(ownLaneSenderIds.size(), roster.getCoordinators().size());
    long blockCount =
        statistics.receivedCount() + (isCommonWriter ? statistics.writtenPosition() : 0);
    return blockCount < REQUIRED_BLOCKS
        ? "delivered " + blockCount + " of " + REQUIRED_BLOCKS + " probe blocks"
        : null;
  }

  void sendSample(RunBatch sample) {
    nextProbeNanos = clock.getNanos() + MAX_SAMPLE_GAP_NANOS;
    multicastBatch(sample);
  }

  private void sendProbe() {
    if (clock.getNanos() >= nextProbeNanos || findShortfall() != null) {
      multicastBatch(RunBatch.createTrialProbe(roster.getSelf(), wallClock.getEpochMicros()));
    }
    timer.schedule(PROBE_INTERVAL_NANOS);
  }

  private void multicastBatch(RunBatch batch) {
    meter.onOffered(batch);
    multicast.multicast(batch);
  }

  @Override
  public void onPassedOn(RunBatch batch) {
    meter.onPassedOn(batch);
  }

  @Override
  public void onSent(Block block, int copyCount) {
    meter.onSent(block, copyCount);
  }

  /** No log orders these lanes, so their blocks expire, and the own lane never has a backlog. */
  @Override
  public void onStored(Block block, long arrivalNanos) {
    meter.onStored(block, arrivalNanos);
    if (block.getId().writerId() == roster.getSelf().id()) {
      recordProbeSenders(block);
      lanes.markOrdered(new Cut(List.of(block.getId())));
    }
    heldBlocks.add(new HeldBlock(block.getId(), clock.getNanos()));
    while (clock.getNanos() - heldBlocks.element().heldNanos() > RETENTION_NANOS) {
      BlockId expired = heldBlocks.remove().id();
      lanes.markOrdered(new Cut(List.of(expired)));
      lanes.markStable(expired, 0);
      lanes.releaseStableBlocks(0);
    }
  }

  private void recordProbeSenders(Block block) {
    for (int runIndex = 0; runIndex < block.getRunCount(); runIndex++) {
      if (block.getFirstSequence(runIndex) == 0) {
        ownLaneSenderIds.add(block.getSenderId(runIndex));
      }
    }
  }
}
