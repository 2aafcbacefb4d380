package org.baton.core.repair;

import java.util.ArrayList;
import java.util.List;
import org.baton.api.Peer;

/**
 * The copies of one block that this node has sent. A request that follows a copy closely means that
 * the copy is still queued on a slow link, and another would only lengthen that queue.
 */
public final class SentCopies {
  /** A copy may be in transit for as long as it takes at 1 MB/s. */
  private static final long TRANSIT_NANOS_PER_BYTE = 1000;

  private record Copy(List<Peer> destinations, long arrivalNanos) {}

  private final long transitNanos;
  private final List<Copy> copies = new ArrayList<>(0);

  public SentCopies(int byteCount) {
    this.transitNanos = byteCount * TRANSIT_NANOS_PER_BYTE;
  }

  public void recordCopy(List<Peer> destinations, long nowNanos) {
    copies.removeIf(copy -> copy.arrivalNanos() <= nowNanos);
    copies.add(new Copy(destinations, nowNanos + transitNanos));
  }

  public boolean mayBeInTransit(Peer destination, long nowNanos) {
    return copies.stream()
        .anyMatch(
            copy -> copy.arrivalNanos() > nowNanos && copy.destinations().contains(destination));
  }
}
