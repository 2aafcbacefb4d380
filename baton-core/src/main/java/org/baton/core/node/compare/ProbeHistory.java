package org.baton.core.node.compare;

import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.LongPredicate;
import org.baton.api.Peer;

/**
 * The leader's recent rounds of probes. They show how much of a delay the hosts and the network
 * explain, and how the nodes' wall clocks relate to the leader's platform time.
 */
final class ProbeHistory {
  /** A pause between two such rounds is too short to matter. */
  static final long MIN_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** An algorithm may take eight message delays, as under the ordering deadline. */
  private static final int ALLOWED_ROUND_TRIPS = 4;

  private static final long RETENTION_NANOS = SECONDS.toNanos(3);
  private static final long PENDING = Long.MAX_VALUE;

  private record Round(long previousNanos, long sentNanos, Map<Long, Long> replyNanos) {}

  /** {@code offsetNanos} is a node's wall clock less the leader's platform time. */
  private record ClockOffset(long offsetNanos, long errorNanos) {}

  /**
   * What one round has shown about the time from {@code fromNanos} to {@code toNanos}.
   *
   * @param gapNanos the time without probes, in which the leader itself may have been stalled
   */
  private record Stall(long fromNanos, long toNanos, long gapNanos, long roundTripNanos) {}

  /** The stalls of the nodes on which a module may depend. */
  static final class Stalls {
    private final List<Stall> stalls = new ArrayList<>();

    /** Returns the delay that they explain between two times. */
    long computeAllowanceNanos(long fromNanos, long toNanos, boolean includesGaps) {
      long gapNanos = 0;
      long roundTripNanos = 0;
      for (Stall stall : stalls) {
        if (stall.fromNanos() <= toNanos && stall.toNanos() >= fromNanos) {
          gapNanos += stall.gapNanos();
          roundTripNanos = Math.max(roundTripNanos, stall.roundTripNanos());
        }
      }
      return (includesGaps ? gapNanos : 0) + ALLOWED_ROUND_TRIPS * roundTripNanos;
    }
  }

  private final ArrayDeque<Round> rounds = new ArrayDeque<>();
  private final Map<Long, ClockOffset> clockOffsets = new HashMap<>();

  void recordRound(List<Peer> nodes, long nowNanos) {
    while (rounds.size() > 1 && nowNanos - rounds.element().sentNanos() > RETENTION_NANOS) {
      rounds.remove();
    }
    Map<Long, Long> replyNanos = new HashMap<>();
    nodes.forEach(node -> replyNanos.put(node.id(), PENDING));
    rounds.add(
        new Round(
            rounds.isEmpty() ? nowNanos : rounds.getLast().sentNanos(), nowNanos, replyNanos));
  }

  /** A reply also ends the wait for earlier ones, which were lost. */
  void recordReply(long nodeId, ComparisonMessage.Reply reply, long nowNanos) {
    for (Round round : rounds.reversed()) {
      Long replyNanos = round.replyNanos().get(nodeId);
      if (round.sentNanos() <= reply.sentNanos() && replyNanos != null) {
        if (replyNanos != PENDING) {
          break;
        }
        round.replyNanos().put(nodeId, nowNanos);
      }
    }
    long errorNanos = (nowNanos - reply.sentNanos()) / 2;
    var latest =
        new ClockOffset(
            MICROSECONDS.toNanos(reply.epochMicros()) - reply.sentNanos() - errorNanos, errorNanos);
    ClockOffset best = clockOffsets.get(nodeId);
    // An estimate outside the bounds of the latest round trip shows that a clock has moved.
    if (best == null
        || errorNanos <= best.errorNanos()
        || Math.abs(latest.offsetNanos() - best.offsetNanos()) > errorNanos) {
      clockOffsets.put(nodeId, latest);
    }
  }

  /** Converts a reading of a node's wall clock, unless that node has never replied. */
  OptionalLong toPlatformNanos(long nodeId, long epochMicros) {
    ClockOffset offset = clockOffsets.get(nodeId);
    return offset == null
        ? OptionalLong.empty()
        : OptionalLong.of(MICROSECONDS.toNanos(epochMicros) - offset.offsetNanos());
  }

  /** The latest round must have started at {@code nowNanos}, so that the stalls extend to it. */
  Stalls listStalls(LongPredicate isRelevantNode, long nowNanos) {
    Stalls result = new Stalls();
    for (Round round : rounds) {
      long endNanos = round.sentNanos();
      for (Map.Entry<Long, Long> reply : round.replyNanos().entrySet()) {
        if (isRelevantNode.test(reply.getKey())) {
          endNanos = Math.max(endNanos, Math.min(reply.getValue(), nowNanos));
        }
      }
      long gapNanos = Math.max(round.sentNanos() - round.previousNanos() - MIN_INTERVAL_NANOS, 0);
      result.stalls.add(
          new Stall(round.previousNanos(), endNanos, gapNanos, endNanos - round.sentNanos()));
    }
    return result;
  }

  void retainNodes(Set<Long> nodeIds) {
    clockOffsets.keySet().retainAll(nodeIds);
  }

  void clear() {
    rounds.clear();
    clockOffsets.clear();
  }
}
