package org.baton.core.node.compare;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.ModuleComparison;
import org.baton.api.Peer;
import org.baton.core.node.compare.ComparisonMessage.RunLosses;
import org.baton.core.node.compare.ComparisonMessage.Usage;

/** Adds up the delays and the usage of one module, in bounded memory. */
final class FigureCollector {
  private static final int MAX_SAMPLES = 2048;

  private static final class NodeTotals {
    long elapsedNanos;
    long handlerNanos;
    long frameCount;
    long uploadBytes;
    long appendedCount;
    long lostCount;

    long toRate(long amount) {
      return Math.round(1e9 * (double) amount / (double) Math.max(elapsedNanos, 1));
    }
  }

  private final Map<Peer, NodeTotals> totals = new LinkedHashMap<>();
  private long[] delayNanos = new long[16];
  private int retainedCount;
  private long stride = 1;
  private long sampleCount;
  private long falseSuspicionCount;

  /** Once the memory is full, it retains every second sample, then every fourth, and so on. */
  void addDelay(long nanos) {
    if (sampleCount++ % stride != 0) {
      return;
    }
    if (retainedCount == MAX_SAMPLES) {
      retainedCount /= 2;
      stride *= 2;
      for (int index = 0; index < retainedCount; index++) {
        delayNanos[index] = delayNanos[2 * index];
      }
    } else if (retainedCount == delayNanos.length) {
      delayNanos = Arrays.copyOf(delayNanos, 2 * retainedCount);
    }
    delayNanos[retainedCount++] = nanos;
  }

  void addUsage(Peer node, Usage usage) {
    NodeTotals sum = totals.computeIfAbsent(node, _ -> new NodeTotals());
    sum.elapsedNanos += usage.elapsedNanos();
    sum.handlerNanos += usage.handlerNanos();
    sum.frameCount += usage.frameCount();
    sum.uploadBytes += usage.uploadBytes();
    sum.appendedCount += usage.runLosses().map(RunLosses::appendedCount).orElse(0L);
    sum.lostCount += usage.runLosses().map(RunLosses::lostCount).orElse(0L);
    falseSuspicionCount += usage.falseSuspicionCount();
  }

  /** Tells whether most nodes that have sent batches have lost over {@code maxFraction} of them. */
  boolean losesRuns(double maxFraction) {
    List<NodeTotals> senders =
        totals.values().stream().filter(it -> it.appendedCount + it.lostCount > 0).toList();
    long lossyCount =
        senders.stream()
            .filter(it -> it.lostCount > maxFraction * (double) (it.appendedCount + it.lostCount))
            .count();
    return 2 * lossyCount > senders.size();
  }

  Set<Peer> getNodes() {
    return totals.keySet();
  }

  long getUploadBytesPerSecond(Peer node) {
    NodeTotals sum = totals.get(node);
    return sum == null ? 0 : sum.toRate(sum.uploadBytes);
  }

  /**
   * Tells whether the module's handlers took over a third of {@code periodNanos} on some node.
   *
   * @param hasOccupied they did so in the period before, and must now have fallen to half of that
   */
  boolean occupiesThread(long periodNanos, boolean hasOccupied) {
    int divisor = hasOccupied ? 6 : 3;
    return totals.values().stream()
        .anyMatch(it -> divisor * it.handlerNanos > Math.max(it.elapsedNanos, periodNanos));
  }

  ModuleComparison.Figures createFigures(String module) {
    long[] sortedNanos = Arrays.copyOf(delayNanos, retainedCount);
    Arrays.sort(sortedNanos);
    long handlerNanosPerSecond = 0;
    long framesPerSecond = 0;
    for (NodeTotals sum : totals.values()) {
      handlerNanosPerSecond = Math.max(handlerNanosPerSecond, sum.toRate(sum.handlerNanos));
      framesPerSecond += sum.toRate(sum.frameCount);
    }
    return new ModuleComparison.Figures(
        module,
        sampleCount,
        getPercentileMicros(sortedNanos, 50),
        getPercentileMicros(sortedNanos, 99),
        NANOSECONDS.toMicros(handlerNanosPerSecond),
        framesPerSecond,
        falseSuspicionCount);
  }

  private static long getPercentileMicros(long[] sortedNanos, int percent) {
    return sortedNanos.length == 0
        ? 0
        : NANOSECONDS.toMicros(sortedNanos[Math.ceilDiv(percent * sortedNanos.length, 100) - 1]);
  }
}
