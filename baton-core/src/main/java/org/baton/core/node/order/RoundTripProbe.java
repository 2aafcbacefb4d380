package org.baton.core.node.order;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.service.Lanes;
import org.baton.core.system.ChannelIds;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;

/**
 * Measures, while a run is late, whether the order module could have ordered it: whether every
 * eligible voter answers promptly. A module may depend on any of them, and the failure detector is
 * swappable too, so its silence is no evidence.
 */
final class RoundTripProbe {
  /** With round trips below this, the ordering timeout allows an algorithm eight message delays. */
  static final long MAX_ROUND_TRIP_NANOS = OrderingTimeout.BASE_NANOS / 4;

  sealed interface Message {}

  record Request(long startNanos) implements Message {}

  /** {@code writtenPosition} is the last block of the sender's lane. */
  record Reply(long startNanos, long writtenPosition) implements Message {}

  private final Clock clock;
  private final Lanes lanes;
  private final Channel<Message> channel;
  private final Set<Peer> awaitedVoters = new HashSet<>();
  private final Map<Long, Long> writtenPositions = new HashMap<>();
  private final RoundTripHistory history;
  private long startNanos = Long.MIN_VALUE / 2;

  RoundTripProbe(ModuleContext context, RoundTripHistory history) {
    this.history = history;
    this.clock = context.require(Clock.SERVICE);
    this.lanes = context.require(Lanes.SERVICE);
    this.channel =
        new Channel<>(context, ChannelIds.ROUND_TRIP_PROBE, Message.class, this::onMessage);
  }

  /** Starts a probe, unless one has started since {@code sinceNanos}. */
  void startUnlessStartedSince(long sinceNanos, Roster roster) {
    if (startNanos < sinceNanos) {
      startNanos = clock.getNanos();
      writtenPositions.clear();
      awaitedVoters.clear();
      awaitedVoters.addAll(measureRoundTrips(roster));
    }
  }

  /** Adds a round trip to each eligible voter to the history, and returns those voters. */
  List<Peer> measureRoundTrips(Roster roster) {
    List<Peer> voters = roster.getVoters().stream().filter(roster::isEligible).toList();
    history.recordRequest(voters, clock.getNanos());
    channel.send(voters, new Request(clock.getNanos()));
    return voters;
  }

  boolean hasSucceededSince(long sinceNanos) {
    return startNanos >= sinceNanos && awaitedVoters.isEmpty();
  }

  /** Returns false if the block's writer had not written it when it answered the last probe. */
  boolean mayExist(BlockId block) {
    return block.sequence() <= writtenPositions.getOrDefault(block.writerId(), Long.MAX_VALUE);
  }

  private void onMessage(Peer source, Message message) {
    switch (message) {
      case Request request ->
          channel.send(
              source, new Reply(request.startNanos(), lanes.getStatistics().writtenPosition()));
      case Reply reply -> {
        history.recordReply(source, reply.startNanos(), clock.getNanos());
        if (reply.startNanos() == startNanos
            && clock.getNanos() - startNanos <= MAX_ROUND_TRIP_NANOS) {
          awaitedVoters.remove(source);
          writtenPositions.put(source.id(), reply.writtenPosition());
        }
      }
    }
  }
}
