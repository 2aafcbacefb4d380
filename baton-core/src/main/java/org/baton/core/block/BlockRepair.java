package org.baton.core.block;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.IntSupplier;
import org.baton.api.Peer;
import org.baton.core.system.AdaptiveTimeout;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.RepairSources;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Pulls the blocks that their routes did not deliver.
 *
 * <p>Only a lane that has stopped advancing is repaired. A lane that is merely late is already
 * limited by bandwidth, and pulling its blocks a second time would make it later still.
 */
final class BlockRepair {
  private static final int MAX_REQUESTS_PER_LANE = 16;
  private static final int MAX_SCAN_LENGTH = 1024;
  private static final int LATE_RETRY_FACTOR = 4;
  private static final int DEMOTED_WRITER_CYCLES = 3;
  private static final long MAX_TIMEOUT_MILLIS = 400;

  /** More gaps than this indicate congestion, which requests to a common source would worsen. */
  private static final int MAX_DIRECT_REQUESTS = 8;

  sealed interface Message {}

  record Request(long writerId, List<Long> sequences) implements Message {}

  /** Answers a request for which no block is sent. Its arrival shows that the source is running. */
  record NoBlocks() implements Message {}

  /** The repair of one lane that has a gap. */
  private static final class Gap {
    final Lane lane;
    final Set<Long> requestedSequences = new HashSet<>();
    long deadlineNanos;
    long holderId;
    int attempt;
    @Nullable Peer source;
    @Nullable Peer lastDirectSource;

    Gap(Lane lane) {
      this.lane = lane;
    }
  }

  private final IntSupplier delayFactor;
  private final Clock clock;
  private final RepairSources sources;
  private final Channel<Message> channel;
  private final Timer timer;
  private final AdaptiveTimeout timeout;
  private final Map<Long, Gap> gaps = new LinkedHashMap<>();
  private @Nullable Roster roster;

  /** {@code delayFactor} multiplies the timeout. */
  BlockRepair(
      ModuleContext context, IntSupplier delayFactor, BiConsumer<Peer, Request> requestHandler) {
    this.delayFactor = delayFactor;
    this.clock = context.require(Clock.SERVICE);
    this.sources = new RepairSources(context, false);
    this.channel =
        new Channel<>(
            context,
            ChannelIds.BLOCK_REPAIR,
            Message.class,
            (source, message) -> {
              if (message instanceof Request request) {
                requestHandler.accept(source, request);
              } else {
                sources.recordAnswer(source);
              }
            });
    this.timer = new Timer(context, this::retryOverdueGaps);
    this.timeout = new AdaptiveTimeout(clock, 10, 75, MAX_TIMEOUT_MILLIS);
  }

  void updateRoster(Roster roster) {
    this.roster = roster;
    sources.updateRoster(roster);
    timeout.setMemberCount(roster.getMembers().size());
  }

  /** Starts or ends the repair of a lane whose positions changed. */
  void watch(Lane lane, long holderId) {
    if (lane.getHeldPosition() == lane.getKnownPosition()) {
      gaps.remove(lane.getWriterId());
      return;
    }
    Gap gap = gaps.get(lane.getWriterId());
    if (gap == null) {
      gap = new Gap(lane);
      gaps.put(lane.getWriterId(), gap);
      postpone(gap);
    }
    gap.holderId = holderId;
  }

  /** A route extended the lane's held prefix. */
  void recordPushProgress(Lane lane) {
    Gap gap = gaps.get(lane.getWriterId());
    if (lane.getHeldPosition() == lane.getKnownPosition()) {
      gaps.remove(lane.getWriterId());
    } else if (gap != null) {
      gap.attempt = 0;
      postpone(gap);
    }
  }

  void sendNoBlocks(Peer requester) {
    channel.send(requester, new NoBlocks());
  }

  /** A route delivered a block that had already been pulled. */
  void recordLatePush() {
    timeout.recordSpuriousExpiry();
  }

  /** A pulled block arrived. Once half of the requests are answered, more follow. */
  void recordRepair(Peer source, Lane lane, long sequence) {
    sources.recordAnswer(source);
    Gap gap = gaps.get(lane.getWriterId());
    if (gap != null && gap.requestedSequences.remove(sequence)) {
      postpone(gap);
      if (gap.requestedSequences.size() == MAX_REQUESTS_PER_LANE / 2) {
        requestMissingBlocks(gap);
      }
    }
  }

  /** Asks {@code source} once for each lane whose first cycle of attempts has failed. */
  void requestOverdueBlocks(Peer source) {
    if (gaps.size() > MAX_DIRECT_REQUESTS) {
      return;
    }
    for (Gap gap : gaps.values()) {
      if (gap.attempt > RepairSources.CYCLE_LENGTH && !source.equals(gap.lastDirectSource)) {
        gap.lastDirectSource = source;
        startAttempt(gap, source);
      }
    }
  }

  private void startAttempt(Gap gap, Peer source) {
    gap.source = source;
    gap.requestedSequences.clear();
    requestMissingBlocks(gap);
    postpone(gap);
  }

  private void postpone(Gap gap) {
    long delayNanos = timeout.getNanos();
    if (gap.attempt > getCyclesBeforeBackoff(gap.lane) * RepairSources.CYCLE_LENGTH) {
      delayNanos =
          Math.min(LATE_RETRY_FACTOR * delayNanos, MILLISECONDS.toNanos(MAX_TIMEOUT_MILLIS));
    }
    gap.deadlineNanos = clock.getNanos() + delayNanos * delayFactor.getAsInt();
    timer.scheduleIfIdle(timeout.getNanos());
  }

  /** A demoted writer may use outdated routes, and repair alone then takes several hops. */
  private int getCyclesBeforeBackoff(Lane lane) {
    Roster current = requireNonNull(roster);
    Peer writer = current.findMember(lane.getWriterId());
    return writer == null || current.isEligible(writer) ? 1 : DEMOTED_WRITER_CYCLES;
  }

  private void retryOverdueGaps() {
    long nowNanos = clock.getNanos();
    long nextDelayNanos = timeout.getNanos();
    for (Gap gap : gaps.values()) {
      if (gap.deadlineNanos <= nowNanos) {
        boolean sourceAnsweredAll = gap.source != null && gap.requestedSequences.isEmpty();
        if (sourceAnsweredAll) {
          gap.attempt = 0;
        }
        Peer holder = requireNonNull(roster).findMember(gap.holderId);
        startAttempt(gap, sources.select(gap.attempt++, holder, gap.lane.getWriterId()));
      }
      nextDelayNanos = Math.min(nextDelayNanos, gap.deadlineNanos - nowNanos);
    }
    if (!gaps.isEmpty()) {
      timer.schedule(nextDelayNanos);
    }
  }

  private void requestMissingBlocks(Gap gap) {
    Lane lane = gap.lane;
    long last = Math.min(lane.getKnownPosition(), lane.getHeldPosition() + MAX_SCAN_LENGTH);
    List<Long> sequences = new ArrayList<>();
    for (long sequence = lane.getHeldPosition() + 1;
        sequence <= last && gap.requestedSequences.size() < MAX_REQUESTS_PER_LANE;
        sequence++) {
      if (lane.isMissing(sequence) && gap.requestedSequences.add(sequence)) {
        sequences.add(sequence);
      }
    }
    if (!sequences.isEmpty()) {
      Peer source = requireNonNull(gap.source);
      sources.expectAnswer(source);
      channel.send(source, new Request(lane.getWriterId(), sequences));
    }
  }
}
