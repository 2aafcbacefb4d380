package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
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
  /** The lowest eligible ranks take over when all coordinators fail, so only they ping. */
  private static final int MAX_WATCHER_COUNT = 16;

  /** Each ping may open a connection. */
  private static final int MAX_WATCHED_COUNT = 16;

  private static final long TOLERATED_PAUSE_NANOS = MILLISECONDS.toNanos(1000);

  private final Clock clock;
  private final Platform platform;
  private final Transport transport;
  private final SilenceWatcher watcher;
  private Map<Long, Long> silenceMillis = Map.of();
  private long checkpointNanos;
  private long checkpointPlatformNanos;

  /** False after a takeover, which also decides the failed leader's last checkpoints. */
  private boolean isCheckpointCurrent;

  InheritedSilences(ModuleContext context, Platform platform, Channel<HealthMessage> channel) {
    this.clock = context.require(Clock.SERVICE);
    this.platform = platform;
    this.transport = context.require(Transport.SERVICE);
    this.watcher = new SilenceWatcher(context, platform, channel);
  }

  void recordCheckpoint(Map<Long, Long> newSilenceMillis) {
    silenceMillis = newSilenceMillis;
    checkpointNanos = clock.getNanos();
    checkpointPlatformNanos = platform.nanoTime();
    watcher.recordDecision();
    isCheckpointCurrent = true;
  }

  void onRosterChanged(Roster roster) {
    watcher.recordDecision();
    watcher.updateMembers(roster);
    isCheckpointCurrent = false;
  }

  boolean contains(long memberId) {
    return silenceMillis.containsKey(memberId);
  }

  /** Watches the coordinators and the silent members once no coordinator is heard. */
  void watchIfOrphaned(Roster roster) {
    if (isOrphaned(roster) && isWatcher(roster)) {
      Stream<Peer> silentMembers =
          silenceMillis.entrySet().stream()
              .sorted(Map.Entry.<Long, Long>comparingByValue().reversed())
              .map(silence -> roster.findMember(silence.getKey()))
              .filter(Objects::nonNull)
              .limit(MAX_WATCHED_COUNT);
      Stream.concat(roster.getCoordinators().stream(), silentMembers)
          .forEach(member -> watcher.addWatch(member, getListedNanos(member)));
    }
    if (isCheckpointCurrent) {
      // The leader may hear a member that this one cannot reach. It omits only short silences.
      long ageNanos = clock.getNanos() - checkpointNanos;
      watcher.limitSilences(
          member -> Math.max(getListedNanos(member), StatusReporter.STALL_NANOS) + ageNanos);
    }
    watcher.sendPings();
  }

  /** Returns how long {@code member} has been silent by now, or 0 if this member has heard it. */
  long getNanos(Peer member) {
    long listedNanos = getListedNanos(member);
    if (listedNanos >= HealthTable.CONTACT_NANOS) {
      listedNanos += platform.nanoTime() - checkpointPlatformNanos;
    }
    return Math.max(listedNanos, watcher.getSilenceNanos(member));
  }

  private boolean isOrphaned(Roster roster) {
    long stalledBeforeNanos = clock.getNanos() - StatusReporter.STALL_NANOS;
    return checkpointNanos <= stalledBeforeNanos
        && roster.getCoordinators().stream()
            .allMatch(peer -> transport.getLastHeardNanos(peer) <= stalledBeforeNanos);
  }

  private static boolean isWatcher(Roster roster) {
    return roster.getVoters().stream()
            .limit(roster.getRank(roster.getSelf().id()))
            .filter(roster::isEligible)
            .count()
        < MAX_WATCHER_COUNT;
  }

  /** Returns the silence in the last checkpoint, as far as this member cannot refute it. */
  private long getListedNanos(Peer member) {
    if (!contains(member.id()) || isExpired()) {
      return 0;
    }
    long listedNanos = MILLISECONDS.toNanos(silenceMillis.getOrDefault(member.id(), 0L));
    long heardNanos = transport.getLastHeardNanos(member);
    return heardNanos > checkpointNanos - TOLERATED_PAUSE_NANOS
        ? Math.min(listedNanos, Math.max(checkpointNanos - heardNanos, 0))
        : listedNanos;
  }

  /** After the loss of a majority, every member gets the full timeout to connect again. */
  private boolean isExpired() {
    return platform.nanoTime() - checkpointPlatformNanos > MajorityTimeout.TIMEOUT_NANOS;
  }
}
