package org.baton.core.node.response;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.baton.api.Peer;
import org.baton.core.node.response.ResponseMessage.Answer;
import org.baton.core.node.response.ResponseMessage.Probe;
import org.baton.core.service.Group;
import org.baton.core.service.Lanes;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;

/** Answers each {@link Probe} as soon as this node meets its condition. */
final class ProbeResponder {
  private final Clock clock;
  private final Group group;
  private final Lanes lanes;
  private final Channel<ResponseMessage> channel;
  private final LongSupplier randomDelay;
  private final long timerSlackNanos;
  private final Timer timer;
  private final Map<Peer, ArrayDeque<Probe>> pendingProbes = new LinkedHashMap<>();
  private long timerDeadlineNanos;
  private long timerDelayNanos;

  /** A timer may expire one {@code batchInterval} late. */
  ProbeResponder(
      ModuleContext context,
      Channel<ResponseMessage> channel,
      LongSupplier randomDelay,
      Duration batchInterval) {
    this.clock = context.require(Clock.SERVICE);
    this.group = context.require(Group.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.channel = channel;
    this.randomDelay = randomDelay;
    this.timerSlackNanos = batchInterval.toNanos();
    this.timer = new Timer(context, this::measureTimerDelay);
  }

  void addProbe(Peer source, Probe probe) {
    ArrayDeque<Probe> probes = pendingProbes.computeIfAbsent(source, _ -> new ArrayDeque<>());
    if (probes.size() == NodeResponses.SAMPLE_COUNT) {
      probes.removeFirst();
    }
    probes.add(probe);
    answerProbes();
    if (!timer.isScheduled()) {
      long delayNanos = randomDelay.getAsLong();
      timerDeadlineNanos = clock.getNanos() + delayNanos + timerSlackNanos;
      timer.schedule(delayNanos);
    }
  }

  /** A probe of an earlier epoch may name a lane that has ended. */
  void discardProbes() {
    pendingProbes.clear();
  }

  void answerProbes() {
    pendingProbes.forEach(
        (source, probes) -> {
          while (!probes.isEmpty() && hasCaughtUp(probes.getFirst())) {
            channel.send(source, new Answer(probes.removeFirst().sentNanos(), timerDelayNanos));
          }
        });
    pendingProbes.values().removeIf(ArrayDeque::isEmpty);
  }

  private void measureTimerDelay() {
    timerDelayNanos = clock.getNanos() - timerDeadlineNanos;
  }

  private boolean hasCaughtUp(Probe probe) {
    List<BlockId> lastBlocks = probe.cut().lastBlocks();
    return group.getExecutedSlot() >= probe.executedSlot()
        && 2 * lastBlocks.stream().filter(this::isHeld).count() >= lastBlocks.size();
  }

  private boolean isHeld(BlockId block) {
    return lanes.getHeldPosition(block.writerId()) >= block.sequence();
  }
}
