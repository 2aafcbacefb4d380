package org.baton.core.member.join;

import java.util.HashMap;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.core.timing.TimingConfig;

/**
 * Keeps one repeated request outstanding for each destination, so that a slow destination builds up
 * no backlog.
 *
 * @param <V> the version of a request. A new version does not wait for the interval.
 */
public final class RequestThrottle<V> {
  /** The callers run on timers, and one that is due must not miss its round by their jitter. */
  private static final long TOLERANCE_NANOS = TimingConfig.DEFAULT.getTickIntervalNanos();

  private record Request<V>(V version, long sentNanos, int unansweredCount, long responseNanos) {}

  /** Peers are equal by their ids, which all unidentified destinations share. */
  private record Key(long memberId, String address) {
    Key(Peer peer) {
      this(peer.id(), peer.address());
    }
  }

  private final Map<Key, Request<V>> requests = new HashMap<>();

  /** Returns true if the caller must send {@code version} to {@code destination} now. */
  public boolean tryAcquire(Peer destination, V version, PollTiming timing, long nowNanos) {
    Request<V> last = requests.get(new Key(destination));
    if (last != null
        && nowNanos - last.sentNanos() + TOLERANCE_NANOS < getDelayNanos(last, version, timing)) {
      return false;
    }
    int unansweredCount = last == null ? 0 : last.unansweredCount();
    requests.put(new Key(destination), new Request<>(version, nowNanos, unansweredCount + 1, 0));
    return true;
  }

  public void recordAnswer(Peer destination, long nowNanos) {
    requests.computeIfPresent(
        new Key(destination),
        (_, last) ->
            last.unansweredCount() == 0
                ? last
                : new Request<>(last.version(), last.sentNanos(), 0, nowNanos - last.sentNanos()));
  }

  /** Forgets the destinations that are no longer asked. */
  public void removeExpired(PollTiming timing, long nowNanos) {
    requests.values().removeIf(it -> nowNanos - it.sentNanos() > timing.expiryNanos());
  }

  private long getDelayNanos(Request<V> last, V version, PollTiming timing) {
    if (last.unansweredCount() > 0) {
      return timing.getRetryNanos(last.unansweredCount());
    }
    return last.version().equals(version) ? timing.getRepetitionNanos(last.responseNanos()) : 0;
  }
}
