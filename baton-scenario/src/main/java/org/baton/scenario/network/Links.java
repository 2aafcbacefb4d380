package org.baton.scenario.network;

import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.baton.scenario.format.Scenario;

/** The state of the link between each pair of member indexes. Changes apply to the next packet. */
public final class Links {
  /** One-way conditions. Each packet's delay is uniform within {@code delayMs ± jitterMs}. */
  public record Conditions(double delayMs, double jitterMs, double lossPercent) {
    public static final Conditions PERFECT = new Conditions(0, 0, 0);

    public static Conditions fromNetwork(Scenario.Network network) {
      return new Conditions(
          (double) network.delay().toNanos() / 1e6,
          (double) network.jitter().toNanos() / 1e6,
          network.lossPercent());
    }
  }

  private static final int NO_SIDE = -1;

  private record Partition(int[] sideByIndex, boolean dropsOnlyToFirstSide) {}

  private final int membersPerHost;
  private final Conditions defaults;
  private final AtomicReferenceArray<Conditions> overrides;
  private final AtomicIntegerArray disconnected;
  private volatile Partition partition;

  public Links(int indexCount, int membersPerHost, Conditions defaults) {
    this.membersPerHost = membersPerHost;
    this.defaults = defaults;
    overrides = new AtomicReferenceArray<>(indexCount);
    disconnected = new AtomicIntegerArray(indexCount);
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
