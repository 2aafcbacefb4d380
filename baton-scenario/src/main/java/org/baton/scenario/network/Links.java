package org.baton.scenario.network;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.baton.scenario.format.Scenario;

/** The state of the link between each pair of member indexes. Changes apply to the next packet. */
public final class Links {
  /** One-way conditions. Each packet's delay is uniform within {@code delayMs ± jitterMs}. */
  public record Conditions(
      double delayMs, double jitterMs, double lossPercent, double bandwidthMbPerS) {
    public static final Conditions PERFECT = fromNetwork(Scenario.Network.IDEAL);

    public static Conditions fromNetwork(Scenario.Network network) {
      return new Conditions(
          (double) network.delay().toNanos() / 1e6,
          (double) network.jitter().toNanos() / 1e6,
          network.lossPercent(),
          network.bandwidthMbPerS());
    }
  }

  /** The result of {@link #reserveBandwidth} for a packet that meets a full queue. */
  static final long DROPPED = -1;

  private static final long MAX_QUEUE_NANOS = 20_000_000;
  private static final int NO_SIDE = -1;

  private record Partition(int[] sideByIndex, boolean dropsOnlyToFirstSide) {}

  private final int membersPerHost;
  private final Conditions defaults;
  private final AtomicReferenceArray<Conditions> overrides;
  private final AtomicIntegerArray disconnected;
  private final long originNanos = System.nanoTime();
  // By host, when its link has transmitted all queued packets.
  private final AtomicLongArray uplinkIdleNanos;
  private final AtomicLongArray downlinkIdleNanos;
  private volatile Partition partition;

  public Links(int indexCount, int membersPerHost, Conditions defaults) {
    this.membersPerHost = membersPerHost;
    this.defaults = defaults;
    overrides = new AtomicReferenceArray<>(indexCount);
    disconnected = new AtomicIntegerArray(indexCount);
    uplinkIdleNanos = new AtomicLongArray(indexCount);
    downlinkIdleNanos = new AtomicLongArray(indexCount);
    partition = new Partition(new int[indexCount], false);
  }

  /** Drops, or stops dropping, every packet from and to {@code index}. */
  public void setDisconnected(int index, boolean value) {
    disconnected.set(index, value ? 1 : 0);
  }

  /** Replaces the conditions of packets from and to {@code index}. */
  public void overrideConditions(int index, Conditions conditions) {
    overrides.set(index, conditions);
  }

  /** Ends an override, unless a later one has replaced it. */
  public void restoreConditions(int index, Conditions override) {
    overrides.compareAndSet(index, override, null);
  }

  /** Drops packets between sides, or only those to side 0. An unlisted index reaches all. */
  public void setPartition(List<List<Integer>> sides, boolean dropsOnlyToFirstSide) {
    int[] sideByIndex = new int[getIndexCount()];
    Arrays.fill(sideByIndex, NO_SIDE);
    for (int side = 0; side < sides.size(); side++) {
      for (int index : sides.get(side)) {
        sideByIndex[index] = side;
      }
    }
    partition = new Partition(sideByIndex, dropsOnlyToFirstSide);
  }

  public void healPartition() {
    setPartition(List.of(), false);
  }

  int getIndexCount() {
    return overrides.length();
  }

  boolean isConnected(int source, int destination) {
    Partition current = partition;
    int sourceSide = current.sideByIndex[source];
    int destinationSide = current.sideByIndex[destination];
    boolean separated =
        sourceSide != destinationSide
            && sourceSide != NO_SIDE
            && destinationSide != NO_SIDE
            && (destinationSide == 0 || !current.dropsOnlyToFirstSide);
    return !separated && disconnected.get(source) == 0 && disconnected.get(destination) == 0;
  }

  long readClock() {
    return System.nanoTime() - originNanos;
  }

  /**
   * Queues a packet on the links of both hosts. Returns when both have transmitted it, or {@link
   * #DROPPED}.
   */
  long reserveBandwidth(int source, int destination, int byteCount, long nowNanos) {
    if (source / membersPerHost == destination / membersPerHost) {
      return nowNanos;
    }
    long sentNanos = reserveLink(uplinkIdleNanos, source, byteCount, nowNanos);
    long receivedNanos =
        sentNanos == DROPPED
            ? DROPPED
            : reserveLink(downlinkIdleNanos, destination, byteCount, nowNanos);
    return receivedNanos == DROPPED ? DROPPED : Math.max(sentNanos, receivedNanos);
  }

  private long reserveLink(AtomicLongArray idleNanos, int index, int byteCount, long nowNanos) {
    double bandwidthMbPerS =
        Objects.requireNonNullElse(overrides.get(index), defaults).bandwidthMbPerS();
    int host = index / membersPerHost;
    if (Double.isInfinite(bandwidthMbPerS)) {
      return nowNanos;
    }
    if (idleNanos.get(host) - nowNanos > MAX_QUEUE_NANOS) {
      return DROPPED;
    }
    long transmissionNanos = Math.round(byteCount * 1e3 / bandwidthMbPerS);
    return idleNanos.updateAndGet(host, idle -> Math.max(idle, nowNanos) + transmissionNanos);
  }

  Conditions getConditions(int source, int destination) {
    if (source / membersPerHost == destination / membersPerHost) {
      return Conditions.PERFECT;
    }
    Conditions override = overrides.get(source);
    if (override == null) {
      override = overrides.get(destination);
    }
    return override != null ? override : defaults;
  }
}
