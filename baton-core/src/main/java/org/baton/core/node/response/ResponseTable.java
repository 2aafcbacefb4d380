package org.baton.core.node.response;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Collection;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.core.state.Quorums;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/**
 * Compares each node with the median of the observer's peers. The observer's own slowness or
 * distance adds to all of them, and so makes none slow.
 */
final class ResponseTable {
  private static final Logger LOG = PlainTextLogger.getLogger(ResponseTable.class);

  /** The leader and a busy sender take about twice as long as the median node. */
  private static final int MEDIAN_FACTOR = 3;

  /** A difference of this size delays nobody noticeably. */
  static final long TOLERANCE_NANOS = MILLISECONDS.toNanos(2);

  private final Peer self;
  private final Map<Peer, NodeResponses> responses = new LinkedHashMap<>();
  private long medianNanos;

  ResponseTable(Peer self) {
    this.self = self;
  }

  /** Forgets all other nodes. */
  void setNodes(Collection<Peer> nodes) {
    responses.keySet().retainAll(nodes);
    nodes.forEach(node -> responses.computeIfAbsent(node, _ -> new NodeResponses()));
  }

  Optional<NodeResponses> findResponses(Peer node) {
    return Optional.ofNullable(responses.get(node));
  }

  /** The newest samples stand for {@code durationNanos}. */
  void compareNodes(long durationNanos, long nowNanos) {
    responses.values().forEach(it -> it.updateResponseTime(nowNanos));
    long[] peerNanos =
        responses.values().stream()
            .mapToLong(NodeResponses::getResponseNanos)
            .filter(nanos -> nanos > 0)
            .sorted()
            .toArray();
    if (Quorums.isMajority(peerNanos.length, responses.size())) {
      medianNanos = peerNanos[(peerNanos.length - 1) / 2];
      long limitNanos = MEDIAN_FACTOR * medianNanos + TOLERANCE_NANOS;
      responses.forEach(
          (node, it) -> {
            if (it.compareWithLimit(limitNanos, durationNanos, nowNanos)) {
              LOG.info(
                  "{}: the node of {} is slow; it responds in {} us, and the median node in {} us",
                  self,
                  node,
                  NANOSECONDS.toMicros(it.getResponseNanos()),
                  NANOSECONDS.toMicros(medianNanos));
            }
          });
    }
  }

  long getMedianNanos() {
    return medianNanos;
  }

  /** A node that measures nothing uses another node's median. */
  void adoptMedian(long nanos) {
    medianNanos = nanos;
  }

  /** Returns the slowest first. */
  List<Peer> listSlowNodes(long nowNanos) {
    return responses.entrySet().stream()
        .filter(it -> it.getValue().isSlow(nowNanos))
        .sorted(Comparator.comparingLong(it -> -it.getValue().getResponseNanos()))
        .map(Map.Entry::getKey)
        .toList();
  }
}
