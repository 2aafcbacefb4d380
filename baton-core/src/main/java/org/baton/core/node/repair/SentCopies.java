package org.baton.core.node.repair;

import java.util.ArrayList;
import java.util.List;
import java.util.function.LongPredicate;
import org.baton.api.Peer;

/**
 * The copies of one block that this node has sent. A request that follows a copy closely means that
 * the copy is still queued on a slow link, and another would only lengthen that queue.
 */
public final class SentCopies {
  /** A copy may be in transit for as long as it takes at 1 MB/s. */
  private static final long TRANSIT_NANOS_PER_BYTE = 1000;

  /**
   * A smaller block is repeated once without a probe's answer, which would cost its requester
   * another attempt.
   */
  private static final int MIN_PROBED_BYTES = 16 << 10;

  private record Copy(List<Peer> destinations, long sentNanos, boolean isRepetition) {}

  private final int byteCount;
  private final List<Copy> copies = new ArrayList<>(0);

  public SentCopies(int byteCount) {
    this.byteCount = byteCount;
  }

  public void recordCopy(List<Peer> destinations, long nowNanos) {
    boolean isRepetition =
        destinations.size() == 1
            && copies.stream().anyMatch(copy -> copy.destinations().containsAll(destinations));
    copies.removeIf(copy -> destinations.equals(copy.destinations()));
    copies.add(new Copy(destinations, nowNanos, isRepetition));
  }

  /**
   * {@code isQueued} tells whether a frame that was sent to {@code destination} at a given time may
   * still be queued. Those up to {@code lostUntilNanos} are lost.
   */
  public boolean mayBeInTransit(
      Peer destination, long lostUntilNanos, long nowNanos, LongPredicate isQueued) {
    for (Copy copy : copies.reversed()) {
      if (copy.sentNanos() > lostUntilNanos && copy.destinations().contains(destination)) {
        return ((byteCount >= MIN_PROBED_BYTES || wasRepeatedTo(destination))
                && isQueued.test(copy.sentNanos()))
            || nowNanos - copy.sentNanos() < byteCount * TRANSIT_NANOS_PER_BYTE;
      }
    }
    return false;
  }

  private boolean wasRepeatedTo(Peer destination) {
    return copies.stream()
        .anyMatch(it -> it.isRepetition() && it.destinations().contains(destination));
  }
}
