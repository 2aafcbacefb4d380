package org.baton.core.node.repair;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.stream.Collectors;
import org.baton.api.Peer;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.Links;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;

/**
 * Pulls the blocks that their routes did not deliver. See journal/decisions/repair.md.
 *
 * <p>Only a lane whose route has stopped, or passes through a leaf, is pulled. A lane that is
 * merely late is limited by bandwidth, and a second copy of its blocks would make it later still.
 * All lanes share one window of requested blocks, which bounds the load that a wrong guess adds.
 */
public final class BlockRepair {
  private static final int WINDOW_BYTES = 1 << 20;
  private static final int MAX_REQUESTS_PER_LANE = 16;

  /** A successor's turns are long, and it needs every block that it requests. */
  private static final int TAKEOVER_WINDOW_FACTOR = 4;

  private static final int MAX_SCAN_LENGTH = 1024;

  /** More gaps than this indicate congestion, which requests to a common source would worsen. */
  private static final int MAX_DIRECT_REQUESTS = 8;

  /** Asks for blocks of one lane. A source ignores those that it lacks. */
  public record Request(long writerId, List<Long> sequences) {}

  /** The repair of one lane that lacks known blocks. */
  private final class Gap {
    final RepairableLane lane;
    final Pull pull = new Pull(source -> startAttempt(this, source));
    final Set<Long> requestedSequences = new HashSet<>();

    /** The blocks up to this one were known when the current wait began. */
    long overdueSequence;

    /** The lane's known position at that time. */
    long knownSequence;

    // One block at a time measures how late the route is.
    long sampleSequence;
    long sampleStartNanos;

    @Nullable Peer lastDirectSource;

    Gap(RepairableLane lane) {
      this.lane = lane;
      pull.setOriginId(lane.getWriterId());
    }
  }

  private final Clock clock;
  private final Links links;
  private final Channel<Request> channel;
  private final RepairTimeout timeout;
  private final PullScheduler scheduler;
  private final RepairBudget budget = new RepairBudget();
  private final BudgetExemption exemption;
  private final Map<Long, Gap> gaps = new LinkedHashMap<>();

  /** The writers whose routes have yet to continue their lanes, after a takeover. */
  private final Set<Long> interruptedWriterIds = new HashSet<>();

  private List<Peer> neighbors = List.of();
  private Set<Long> slowParentIds = Set.of();
  private int meanBlockBytes;

  /** {@code isInTransit} tells whether a frame sent to a node at a given time may still arrive. */
  public BlockRepair(
      ModuleContext context,
      BiConsumer<Peer, Request> requestHandler,
      BiPredicate<Peer, Long> isInTransit) {
    this.clock = context.require(Clock.SERVICE);
    this.links = context.require(Links.SERVICE);
    this.channel = new Channel<>(context, ChannelIds.BLOCK_REPAIR, Request.class, requestHandler);
    this.timeout = new RepairTimeout(clock);
    this.scheduler = new PullScheduler(context, timeout::getNanos);
    this.exemption = new BudgetExemption(isInTransit);
  }

  /** In {@code roster}, the leaves count as demoted. */
  public void updateRoster(Roster roster) {
    scheduler.updateRoster(roster);
    exemption.updateRoster(roster);
    timeout.setNodeCount(roster.getMembers().size());
    neighbors = RepairSources.listNeighbors(roster);
    links.keepConnected(Links.Purpose.REPAIRS, neighbors);
    // A node that is slow itself gains nothing from a faster source.
    slowParentIds =
        roster.isEligible(roster.getSelf())
            ? roster.getDemotedMembers().stream().map(Peer::id).collect(Collectors.toSet())
            : Set.of();
    for (Gap gap : gaps.values()) {
      if (slowParentIds.contains(gap.lane.getParentId()) && gap.requestedSequences.isEmpty()) {
        gap.overdueSequence = gap.lane.getKnownPosition();
        scheduler.schedulePull(gap.pull, 0);
      }
    }
  }

  /**
   * The routes have sent the next blocks of {@code lanes} to a former delegate, so waiting for them
   * would only lengthen the takeover.
   */
  public void recordTakeover(Collection<? extends RepairableLane> lanes) {
    for (RepairableLane lane : lanes) {
      interruptedWriterIds.add(lane.getWriterId());
    }
    gaps.values().forEach(this::startWait);
  }

  /** Starts or ends the repair of a lane whose positions changed. */
  public void watchLane(RepairableLane lane, long holderId) {
    Gap gap = gaps.get(lane.getWriterId());
    if (lane.getHeldPosition() < lane.getKnownPosition()) {
      if (gap == null) {
        gap = new Gap(lane);
        gaps.put(lane.getWriterId(), gap);
        startSample(gap);
        startWait(gap);
      }
      gap.pull.setHolderId(holderId);
    } else if (gap != null) {
      gaps.remove(lane.getWriterId());
      scheduler.cancelPull(gap.pull);
    }
  }

  public void recordStored(int byteCount) {
    meanBlockBytes += (byteCount - meanBlockBytes) / MAX_REQUESTS_PER_LANE;
    budget.recordStored(byteCount);
  }

  public void recordOrdered() {
    exemption.recordOrdered(clock.getNanos());
  }

  /** Tells whether a block of {@code byteCount} bytes may be sent to {@code requester} now. */
  public boolean tryReserveAnswer(Peer requester, int byteCount) {
    return neighbors.contains(requester)
        || budget.trySpend(byteCount, clock.getNanos())
        || exemption.tryAcquire(requester, clock.getNanos());
  }

  /** A route delivered a block, now stored. {@code wasPulled} tells whether a pull was faster. */
  public void recordPush(Peer source, RepairableLane lane, long sequence, boolean wasPulled) {
    Gap gap = gaps.get(lane.getWriterId());
    if (gap != null
        && sequence <= lane.getOrderedPosition()
        && lane.getKnownPosition() == gap.knownSequence) {
      // The route still delivers blocks that this node has skipped. The lane has stopped, so the
      // group may be waiting for this node.
      return;
    }
    if (sequence <= lane.getHeldPosition()) {
      interruptedWriterIds.remove(lane.getWriterId());
    }
    if (slowParentIds.contains(source.id())) {
      return;
    }
    if (wasPulled) {
      timeout.recordWait(timeout.getNanos());
    }
    if (gap != null && sequence <= lane.getHeldPosition()) {
      if (sequence <= gap.sampleSequence) {
        timeout.recordWait(clock.getNanos() - gap.sampleStartNanos);
      }
      if (lane.getHeldPosition() >= gap.sampleSequence) {
        startSample(gap);
      }
      startWait(gap);
    }
  }

  /** A pulled block arrived, and is stored. Once half of the requests are answered, more follow. */
  public void recordAnswer(Peer source, RepairableLane lane, long sequence, boolean isDuplicate) {
    if (isDuplicate) {
      timeout.recordWait(timeout.getNanos());
    }
    Gap gap = gaps.get(lane.getWriterId());
    if (gap != null && gap.requestedSequences.remove(sequence)) {
      if (gap.requestedSequences.size() <= getRequestLimit(gap) / 2) {
        requestOverdueBlocks(gap, source);
      }
      if (gap.requestedSequences.isEmpty()) {
        startWait(gap);
      } else {
        scheduler.schedulePull(gap.pull, timeout.getNanos());
      }
    }
  }

  /** Asks {@code source} once for each lane whose first cycle of attempts has failed. */
  public void requestFailedLanes(Peer source) {
    if (gaps.size() > MAX_DIRECT_REQUESTS) {
      return;
    }
    for (Gap gap : gaps.values()) {
      if (gap.pull.hasFailedFirstCycle() && !source.equals(gap.lastDirectSource)) {
        gap.lastDirectSource = source;
        startAttempt(gap, source);
        scheduler.schedulePull(gap.pull, timeout.getNanos());
      }
    }
  }

  private void startSample(Gap gap) {
    gap.sampleSequence = gap.lane.getKnownPosition();
    gap.sampleStartNanos = clock.getNanos();
  }

  /** Gives the route one timeout to deliver the next block. */
  private void startWait(Gap gap) {
    gap.knownSequence = gap.lane.getKnownPosition();
    gap.overdueSequence = gap.knownSequence;
    gap.requestedSequences.clear();
    gap.pull.resetAttempts();
    boolean hasSlowParent = slowParentIds.contains(gap.lane.getParentId());
    long waitNanos = hasSlowParent ? timeout.getMinNanos() : timeout.getNanos();
    scheduler.schedulePull(gap.pull, isInterrupted(gap) ? 0 : waitNanos);
  }

  private boolean isInterrupted(Gap gap) {
    return interruptedWriterIds.contains(gap.lane.getWriterId());
  }

  private void startAttempt(Gap gap, Peer source) {
    RepairableLane lane = gap.lane;
    gap.overdueSequence =
        isInterrupted(gap)
            ? lane.getKnownPosition()
            : Math.max(gap.overdueSequence, lane.getHeldPosition() + 1);
    if (lane.getReceivedPosition() > lane.getHeldPosition()) {
      // The route still works, so it will deliver the blocks after the last one that has arrived.
      gap.overdueSequence = Math.min(gap.overdueSequence, lane.getReceivedPosition());
    }
    gap.requestedSequences.clear();
    requestOverdueBlocks(gap, source);
  }

  private void requestOverdueBlocks(Gap gap, Peer source) {
    RepairableLane lane = gap.lane;
    long lastSequence = Math.min(gap.overdueSequence, lane.getHeldPosition() + MAX_SCAN_LENGTH);
    List<Long> sequences = new ArrayList<>();
    for (long sequence = lane.getHeldPosition() + 1;
        sequence <= lastSequence && gap.requestedSequences.size() < getRequestLimit(gap);
        sequence++) {
      if (lane.isMissing(sequence) && gap.requestedSequences.add(sequence)) {
        sequences.add(sequence);
      }
    }
    if (!sequences.isEmpty()) {
      channel.send(source, new Request(lane.getWriterId(), sequences));
    }
  }

  /** Returns one lane's share of the window. */
  private int getRequestLimit(Gap gap) {
    int windowBlocks = WINDOW_BYTES / Math.max(meanBlockBytes, 1);
    return (isInterrupted(gap) ? TAKEOVER_WINDOW_FACTOR : 1)
        * Math.clamp(windowBlocks / gaps.size(), 1, MAX_REQUESTS_PER_LANE);
  }
}
