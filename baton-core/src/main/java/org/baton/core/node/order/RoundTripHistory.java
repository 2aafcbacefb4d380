package org.baton.core.node.order;

import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.baton.api.Peer;

/**
 * Tells a voter that is always slow, which explains no single missed deadline, from one that is
 * slow now.
 */
final class RoundTripHistory {
  private final Map<Peer, Long> minRoundTripNanos = new HashMap<>();

  /** When the oldest unanswered request to each voter was sent. */
  private final Map<Peer, Long> requestNanos = new HashMap<>();

  private boolean hadSlowReply;

  void recordRequest(List<Peer> voters, long nowNanos) {
    Set<Peer> current = new HashSet<>(voters);
    minRoundTripNanos.keySet().retainAll(current);
    hadSlowReply |= requestNanos.keySet().retainAll(current);
    voters.forEach(voter -> requestNanos.putIfAbsent(voter, nowNanos));
  }

  void recordReply(Peer voter, long sentNanos, long nowNanos) {
    minRoundTripNanos.merge(voter, nowNanos - sentNanos, Math::min);
    long oldestNanos = Objects.requireNonNullElse(requestNanos.remove(voter), sentNanos);
    hadSlowReply |= isSlow(voter, nowNanos - Math.min(oldestNanos, sentNanos));
  }

  /** Tells whether a voter has been slower than it usually is, since the previous call. */
  boolean pollSlowdown(long nowNanos) {
    boolean hadSlowdown =
        hadSlowReply
            || requestNanos.entrySet().stream()
                .anyMatch(request -> isSlow(request.getKey(), nowNanos - request.getValue()));
    hadSlowReply = false;
    return hadSlowdown;
  }

  void clear() {
    minRoundTripNanos.clear();
  }

  private boolean isSlow(Peer voter, long roundTripNanos) {
    return roundTripNanos - minRoundTripNanos.getOrDefault(voter, 0L)
        > RoundTripProbe.MAX_ROUND_TRIP_NANOS;
  }
}
