package org.baton.core.node.block;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.baton.api.Peer;
import org.baton.core.system.BulkChannel;
import org.baton.core.system.ChannelIds;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;

/**
 * Tells a bulk frame that is queued from one that is lost, which no timeout can. A probe follows
 * the frame through the same queues, so its answer shows that the frame has left them. A ping on
 * the control connection shows that the destination is reachable meanwhile. Both are sent only on
 * demand.
 */
final class TransitTracker {
  private static final long PROBE_INTERVAL_NANOS = TimingConfig.DEFAULT.getResponseTimeoutNanos();
  private static final long NEVER = Long.MIN_VALUE / 2;
  private static final int REFERENCE_NODE_COUNT = 3;
  private static final byte[] NO_BODY = {};

  sealed interface Message {}

  record Ping() implements Message {}

  record Pong() implements Message {}

  /** The runs that preceded the probe are in the blocks up to {@code writtenPosition}, or lost. */
  record ProbeAnswer(long sentNanos, long writtenPosition) implements Message {}

  private static final class Destination {
    ProbeAnswer lastAnswer = new ProbeAnswer(NEVER, 0);
    long lastProbeNanos = NEVER;
    long termStartNanos = NEVER;

    /** When the first ping since the last pong was sent. */
    long unansweredSinceNanos = Long.MAX_VALUE;
  }

  private final Clock clock;
  private final BulkChannel<BlockFrame> bulkChannel;
  private final Channel<Message> channel;
  private final Map<Peer, Destination> destinations = new HashMap<>();

  private List<Peer> referenceNodes = List.of();

  TransitTracker(ModuleContext context, BulkChannel<BlockFrame> bulkChannel) {
    this.clock = context.require(Clock.SERVICE);
    this.bulkChannel = bulkChannel;
    this.channel =
        new Channel<>(context, ChannelIds.TRANSIT_PROBES, Message.class, this::onMessage);
  }

  void updateRoster(Roster roster) {
    destinations.keySet().removeIf(node -> roster.getRank(node.id()) < 0);
    referenceNodes =
        roster.getVoters().stream()
            .filter(node -> !node.equals(roster.getSelf()))
            .limit(REFERENCE_NODE_COUNT)
            .toList();
  }

  void recordNewDelegate(Peer node) {
    destinations.computeIfAbsent(node, _ -> new Destination()).termStartNanos = clock.getNanos();
  }

  /** Earlier frames to {@code node} have gone to a former delegate. */
  long getTermStartNanos(Peer node) {
    Destination destination = destinations.get(node);
    return destination == null ? NEVER : destination.termStartNanos;
  }

  /**
   * Returns the end of the lane of {@code node} at a time when the frames sent to it up to {@code
   * sentNanos} had arrived, or were lost. If that is unknown, it sends a probe and returns an empty
   * result.
   */
  OptionalLong pollWrittenPosition(Peer node, long sentNanos) {
    Destination destination = destinations.computeIfAbsent(node, _ -> new Destination());
    boolean isAnswered = destination.lastAnswer.sentNanos() > sentNanos;
    long nowNanos = clock.getNanos();
    if (nowNanos - destination.lastProbeNanos >= PROBE_INTERVAL_NANOS) {
      destination.lastProbeNanos = nowNanos;
      destination.unansweredSinceNanos = Math.min(destination.unansweredSinceNanos, nowNanos);
      channel.send(node, new Ping());
      if (!isAnswered) {
        bulkChannel.send(node, new BlockFrame.Probe(nowNanos), NO_BODY);
      }
    }
    return isAnswered
        ? OptionalLong.of(destination.lastAnswer.writtenPosition())
        : OptionalLong.empty();
  }

  /**
   * Tells whether {@code node} has ignored the pings of {@link #pollWrittenPosition} for {@code
   * timeoutNanos}.
   */
  boolean isUnreachable(Peer node, long timeoutNanos) {
    Destination destination = destinations.get(node);
    return destination != null
        && destination.unansweredSinceNanos < clock.getNanos() - timeoutNanos;
  }

  /** See {@code Lanes.pollLinkStalled}. */
  boolean pollLinkStalled(Peer node, long sentNanos) {
    return pollWrittenPosition(node, sentNanos).isEmpty()
        && referenceNodes.stream().anyMatch(it -> pollWrittenPosition(it, sentNanos).isPresent());
  }

  void answerProbe(Peer source, BlockFrame.Probe probe, long writtenPosition) {
    channel.send(source, new ProbeAnswer(probe.sentNanos(), writtenPosition));
  }

  private void onMessage(Peer source, Message message) {
    // An unknown source answers a former delegate of this node, which had another clock.
    Destination destination = destinations.getOrDefault(source, new Destination());
    switch (message) {
      case Ping _ -> channel.send(source, new Pong());
      case Pong _ -> destination.unansweredSinceNanos = Long.MAX_VALUE;
      case ProbeAnswer answer -> {
        if (answer.sentNanos() > destination.lastAnswer.sentNanos()
            && answer.sentNanos() <= destination.lastProbeNanos) {
          destination.lastAnswer = answer;
        }
      }
    }
  }
}
