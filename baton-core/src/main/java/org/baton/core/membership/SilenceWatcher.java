package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.baton.api.Peer;
import org.baton.core.platform.Platform;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Transport;

/** Times silences on an ordinary voter, by pinging each watched member until it answers. */
final class SilenceWatcher {
  /** Covers a takeover. A longer stall is a partition, after which members need time to connect. */
  private static final long MAX_COUNTED_STALL_NANOS = MILLISECONDS.toNanos(1300);

  /** The member's silence is the counted time plus {@code offsetNanos}. */
  private record Watch(long startNanos, long offsetNanos) {}

  private final Clock clock;
  private final Platform platform;
  private final Transport transport;
  private final Channel<HealthMessage> channel;
  private final Map<Peer, Watch> watches = new LinkedHashMap<>();
  private long decisionNanos;
  private long decisionPlatformNanos;
  private long countedAtDecisionNanos;

  SilenceWatcher(ModuleContext context, Platform platform, Channel<HealthMessage> channel) {
    this.clock = context.require(Clock.SERVICE);
    this.platform = platform;
    this.transport = context.require(Transport.SERVICE);
    this.channel = channel;
  }

  /** A majority has decided a slot, which ends any stall. */
  void recordDecision() {
    removeEndedWatches();
    countedAtDecisionNanos = getCountedNanos();
    decisionNanos = clock.getNanos();
    decisionPlatformNanos = platform.nanoTime();
  }

  /** Shortens each silence to at most {@code limitNanos} of its member. */
  void limitSilences(ToLongFunction<Peer> limitNanos) {
    long countedNanos = getCountedNanos();
    watches.replaceAll(
        (member, watch) ->
            new Watch(
                watch.startNanos(),
                Math.min(watch.offsetNanos(), limitNanos.applyAsLong(member) - countedNanos)));
  }

  /** A coordinator needs no watches, because it observes every member. */
  void updateMembers(Roster roster) {
    boolean isCoordinator = roster.getCoordinators().contains(roster.getSelf());
    watches.keySet().removeIf(member -> isCoordinator || roster.getRank(member.id()) < 0);
  }

  /** Continues a silence of {@code silenceNanos}, unless {@code member} is already watched. */
  void addWatch(Peer member, long silenceNanos) {
    removeEndedWatches();
    watches.putIfAbsent(member, new Watch(clock.getNanos(), silenceNanos - getCountedNanos()));
  }

  void sendPings() {
    removeEndedWatches();
    if (!watches.isEmpty()) {
      channel.send(List.copyOf(watches.keySet()), new HealthMessage.Ping());
    }
  }

  /** Returns 0 for a member that is not watched, or that has answered. */
  long getSilenceNanos(Peer member) {
    Watch watch = watches.get(member);
    return watch == null || hasEnded(member, watch) ? 0 : getCountedNanos() + watch.offsetNanos();
  }

  private void removeEndedWatches() {
    watches.entrySet().removeIf(entry -> hasEnded(entry.getKey(), entry.getValue()));
  }

  private boolean hasEnded(Peer member, Watch watch) {
    return transport.getLastHeardNanos(member) >= watch.startNanos()
        || platform.nanoTime() - decisionPlatformNanos > MajorityTimeout.TIMEOUT_NANOS;
  }

  /** Returns the running time, less the excess of each stall. */
  private long getCountedNanos() {
    return countedAtDecisionNanos
        + Math.min(clock.getNanos() - decisionNanos, MAX_COUNTED_STALL_NANOS);
  }
}
