package org.baton.protocols.multicast;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.spi.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Spreads one member's runs over the writers. A quiet member uses only its preferred writer, which
 * keeps its runs in order. A busy one loads all writers equally, so that no lane saturates early.
 * In a small group, a writer saves that hop for as long as its own lane has no backlog.
 */
final class WriterSelector {
  /** What all members of a fully connected group together send to their preferred writers. */
  private static final double UNBALANCED_BYTES_PER_SECOND = 20e6;

  /** Each relay of a lane sends about nine copies of what one member adds to it. */
  private static final double MAX_RELAYED_BYTES_PER_SECOND = 500e3;

  /** A leaf or a demoted node adds its runs to a writer that has its own share already. */
  private static final double INELIGIBLE_BYTES_PER_SECOND = 130e3;

  /** In a larger group each further writer costs a link, so a member fills one after the other. */
  private static final double BYTES_PER_SECOND_PER_LINK = 2.6e6;

  /** Up to this size no route has a relay, so an uneven lane loads only its own writer. */
  private static final int MAX_OWN_LANE_NODE_COUNT = 8;

  /** A lane whose uplink is too slow builds up a backlog again after this time. */
  private static final long BALANCING_NANOS = MILLISECONDS.toNanos(250);

  private static final double BURST_SECONDS = 0.05;

  /** Longer than it takes to demote a writer that has stopped. */
  private static final long AVOIDANCE_NANOS = SECONDS.toNanos(1);

  /** A leaky bucket of the bytes that were sent to a writer. */
  private static final class Bucket {
    final Peer writer;
    double byteCount;
    long avoidanceEndNanos;

    Bucket(Peer writer) {
      this.writer = writer;
    }
  }

  private final List<Bucket> buckets;
  private final double bytesPerSecond;
  private final int preferredCount;
  private final @Nullable Bucket ownBucket;
  private long lastLeakNanos;
  private long balancingEndNanos;

  WriterSelector(Roster roster, List<Peer> writers) {
    this(roster, writers, computeBytesPerSecond(roster));
  }

  private WriterSelector(Roster roster, List<Peer> writers, double bytesPerSecond) {
    this.buckets = new ArrayList<>(writers.stream().map(Bucket::new).toList());
    Collections.rotate(buckets, -getPreferredIndex(roster, writers, roster.getSelf()));
    this.bytesPerSecond = bytesPerSecond;
    this.ownBucket =
        roster.getMembers().size() <= MAX_OWN_LANE_NODE_COUNT && writers.contains(roster.getSelf())
            ? buckets.getFirst()
            : null;
    this.preferredCount = roster.isFullyConnected() ? 1 : writers.size();
  }

  static WriterSelector withoutBalancing(Roster roster, List<Peer> writers) {
    return new WriterSelector(roster, writers, Float.MAX_VALUE);
  }

  private static double computeBytesPerSecond(Roster roster) {
    if (!roster.isFullyConnected()) {
      return BYTES_PER_SECOND_PER_LINK;
    }
    if (!roster.isEligible(roster.getSelf())) {
      return INELIGIBLE_BYTES_PER_SECOND;
    }
    double bytesPerSecond = UNBALANCED_BYTES_PER_SECOND / roster.getVoters().size();
    return roster.getMembers().size() <= MAX_OWN_LANE_NODE_COUNT
        ? bytesPerSecond
        : Math.min(bytesPerSecond, MAX_RELAYED_BYTES_PER_SECOND);
  }

  /** Returns this member's preferred writer, and the members that prefer this member. */
  static Stream<Peer> streamNeighbors(Roster roster, List<Peer> writers) {
    int ownIndex = getPreferredIndex(roster, writers, roster.getSelf());
    return writers.contains(roster.getSelf())
        ? roster.getMembers().stream()
            .filter(member -> getPreferredIndex(roster, writers, member) == ownIndex)
        : Stream.of(writers.get(ownIndex));
  }

  static int getPreferredIndex(Roster roster, List<Peer> writers, Peer sender) {
    int ownIndex = writers.indexOf(sender);
    return ownIndex >= 0 ? ownIndex : roster.getPosition(sender) % writers.size();
  }

  /** Avoids {@code writer} for a while. If all writers would be avoided, none is. */
  void avoidWriter(Peer writer, long nowNanos) {
    for (Bucket bucket : buckets) {
      if (bucket.writer.equals(writer)) {
        bucket.avoidanceEndNanos = nowNanos + AVOIDANCE_NANOS;
      }
    }
    if (buckets.stream().allMatch(bucket -> bucket.avoidanceEndNanos > nowNanos)) {
      buckets.forEach(bucket -> bucket.avoidanceEndNanos = 0);
    }
  }

  Peer selectWriter(int byteCount, boolean hasOwnBacklog, long nowNanos) {
    if (hasOwnBacklog) {
      balancingEndNanos = nowNanos + BALANCING_NANOS;
    }
    double leakedBytes = bytesPerSecond * (nowNanos - lastLeakNanos) / SECONDS.toNanos(1);
    lastLeakNanos = nowNanos;
    for (Bucket bucket : buckets) {
      bucket.byteCount = Math.max(bucket.byteCount - leakedBytes, 0);
    }
    Bucket selected = selectBucket(nowNanos);
    // Only the differences between full buckets matter, so an overload leaves no lasting debt.
    double overflowBytes = Math.max(selected.byteCount - getBurstBytes(), 0);
    for (Bucket bucket : buckets) {
      bucket.byteCount = Math.max(bucket.byteCount - overflowBytes, 0);
    }
    selected.byteCount += byteCount;
    return selected.writer;
  }

  /** Returns the first preferred bucket with room, or else the emptiest and least recently used. */
  private Bucket selectBucket(long nowNanos) {
    if (ownBucket != null && nowNanos >= Math.max(balancingEndNanos, ownBucket.avoidanceEndNanos)) {
      return ownBucket;
    }
    int emptiestIndex = -1;
    for (int index = 0; index < buckets.size(); index++) {
      Bucket bucket = buckets.get(index);
      if (bucket.avoidanceEndNanos > nowNanos) {
        continue;
      }
      if (index < preferredCount && bucket.byteCount < getBurstBytes() / 2) {
        return bucket;
      }
      if (emptiestIndex < 0 || bucket.byteCount < buckets.get(emptiestIndex).byteCount) {
        emptiestIndex = index;
      }
    }
    Bucket emptiest = buckets.get(emptiestIndex);
    if (emptiestIndex >= preferredCount) {
      buckets.add(buckets.remove(emptiestIndex));
    }
    return emptiest;
  }

  private double getBurstBytes() {
    return bytesPerSecond * BURST_SECONDS;
  }
}
