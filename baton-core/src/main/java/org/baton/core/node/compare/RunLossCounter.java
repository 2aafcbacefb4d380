package org.baton.core.node.compare;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.Iterator;
import org.baton.core.node.compare.ComparisonMessage.RunLosses;

/**
 * Counts the batches that this node's multicast module has got and never appended. The network has
 * no part in that. A batch is <b>missing</b> once the module has appended a later one, so a module
 * that holds its batches in a queue misses none.
 */
final class RunLossCounter {
  /** A missing batch is lost after twice the latency that a request can declare. */
  static final long TIMEOUT_NANOS = SECONDS.toNanos(2);

  /** Further batches are not counted. */
  private static final int MAX_OFFERS = 256;

  /**
   * One call of the module with a batch.
   *
   * @param timestampMicros identifies the batch, whose bytes must not be retained
   * @param isDuplicate the module may still hold the batch, so it need not append it again
   */
  private record Offer(long sequence, long timestampMicros, long offerNanos, boolean isDuplicate) {}

  private final ArrayDeque<Offer> offers = new ArrayDeque<>();
  private long lastSequence;
  private long lastAppendedSequence;
  private long appendedCount;

  void recordOffer(long timestampMicros, long nowNanos) {
    if (offers.size() < MAX_OFFERS) {
      boolean isDuplicate =
          offers.stream().anyMatch(it -> it.timestampMicros() == timestampMicros && !isMissing(it));
      offers.add(new Offer(++lastSequence, timestampMicros, nowNanos, isDuplicate));
    }
  }

  void recordAppend(long timestampMicros) {
    for (Iterator<Offer> iterator = offers.iterator(); iterator.hasNext(); ) {
      Offer offer = iterator.next();
      if (offer.timestampMicros() == timestampMicros) {
        iterator.remove();
        lastAppendedSequence = Math.max(lastAppendedSequence, offer.sequence());
        appendedCount++;
        offers.removeIf(it -> it.isDuplicate() && isMissing(it));
        return;
      }
    }
  }

  /** Returns the counts since the previous call. */
  RunLosses takeLosses(long nowNanos) {
    long lostCount = 0;
    while (getMissingNanos(nowNanos) > TIMEOUT_NANOS) {
      offers.remove();
      lostCount++;
    }
    var losses = new RunLosses(appendedCount, lostCount, getMissingNanos(nowNanos));
    appendedCount = 0;
    return losses;
  }

  void clear() {
    offers.clear();
    appendedCount = 0;
  }

  private long getMissingNanos(long nowNanos) {
    Offer oldest = offers.peek();
    return oldest != null && isMissing(oldest) ? nowNanos - oldest.offerNanos() : 0;
  }

  private boolean isMissing(Offer offer) {
    return offer.sequence() < lastAppendedSequence;
  }
}
