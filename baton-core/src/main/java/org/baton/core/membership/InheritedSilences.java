package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.platform.Platform;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Transport;

/**
 * The silences that a new coordinator continues, so that failovers do not postpone an eviction.
 *
 * <p>Checkpoints carry the leader's silences. The time since the last checkpoint counts if this
 * member has pinged the silent one meanwhile, or if the silence already exceeded a tolerated pause.
 * Otherwise two pauses could be mistaken for one silence. See journal/eviction.md.
 */
final class InheritedSilences {
  /** The lowest ranks take over when all coordinators have failed, so only they ping. */
  private static final int MAX_WATCHER_COUNT = 16;

  /** Each ping may open a connection. */
  private static final int MAX_WATCHED_COUNT = 16;

  /** Covers a takeover. A longer stall is a partition, after which members need time to connect. */
  private static final long MAX_WATCH_NANOS = MILLISECONDS.toNanos(1000);

  private static final long TOLERATED_PAUSE_NANOS = MILLISECONDS.toNanos(1000);

  private final Clock clock;
  private final Platform platform;
  private final Transport transport;
  private final Channel<HealthMessage> channel;
  private final Set<Peer> watched = new LinkedHashSet<>();
  private Map<Long, Long> silenceMillis = Map.of();
  private long checkpointNanos;
  private long checkpointPlatformNanos;
  private long watchStartNanos;

  InheritedSilences(ModuleContext context, Platform platform, Channel<HealthMessage> channel) {
    this.clock = context.require(Clock.SERVICE);
    this.platform = platform;
    this.transport = context.require(Transport.SERVICE);
    this.channel = channel;
  }

  void recordCheckpoint(Map<Long, Long> newSilenceMillis) {
    silenceMillis = newSilenceMillis;
    checkpointNanos = clock.getNanos();
    checkpointPlatformNanos = platform.nanoTime();
  }

  boolean contains(long memberId) {
    return silenceMillis.containsKey(memberId);
  }

  /** Pings the coordinators and the silent members while no coordinator is heard. */
  void watchIfOrphaned(Roster roster) {
    long stalledBeforeNanos = clock.getNanos() - StatusReporter.STALL_NANOS;
    if (checkpointNanos > stalledBeforeNanos
        || isExpired()
        || roster.getRank(roster.getSelf().id()) >= MAX_WATCHER_COUNT
        || roster.getCoordinators().stream()
            .anyMatch(peer -> transport.getLastHeardNanos(peer) > stalledBeforeNanos)) {
      stopWatching();
      return;
    }
    if (watched.isEmpty()) {
      watchStartNanos = clock.getNanos();
      watched.addAll(roster.getCoordinators());
      silenceMillis.entrySet().stream()
          .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
          .map(silence -> roster.findMember(silence.getKey()))
          .filter(Objects::nonNull)
          .limit(MAX_WATCHED_COUNT)
          .forEach(watched::add);
    }
    channel.send(List.copyOf(watched), new HealthMessage.Ping());
  }

  void stopWatching() {
    watched.clear();
  }

  /** Returns how long {@code member} has been silent by now, or 0 if this member has heard it. */
  long getNanos(Peer member) {
    if (!(contains(member.id()) || watched.contains(member)) || isExpired()) {
      return 0;
    }
    long heardNanos = transport.getLastHeardNanos(member);
    long listedNanos = MILLISECONDS.toNanos(silenceMillis.getOrDefault(member.id(), 0L));
    if (heardNanos > checkpointNanos - TOLERATED_PAUSE_NANOS) {
      listedNanos = Math.min(listedNanos, Math.max(checkpointNanos - heardNanos, 0));
    }
    if (listedNanos >= HealthTable.CONTACT_NANOS) {
      return listedNanos + platform.nanoTime() - checkpointPlatformNanos;
    }
    boolean isUnanswered = watched.contains(member) && heardNanos < watchStartNanos;
    return listedNanos
        + (isUnanswered ? Math.min(clock.getNanos() - watchStartNanos, MAX_WATCH_NANOS) : 0);
  }

  /** After the loss of a majority, every member gets the full timeout to connect again. */
  private boolean isExpired() {
    return platform.nanoTime() - checkpointPlatformNanos > MajorityTimeout.TIMEOUT_NANOS;
  }
}
