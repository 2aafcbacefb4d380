package org.baton.simulator;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import org.baton.simulator.cluster.Outcome;

/** The seeds from {@code first} to {@code last}, inclusive. */
public record SeedRange(long first, long last) {
  public SeedRange {
    if (first < 0 || last < first) {
      throw new IllegalArgumentException(
          "seeds " + first + ".." + last + " must satisfy 0 <= FIRST <= LAST");
    }
  }

  /** Parses {@code FIRST..LAST}, or a single seed. */
  public static SeedRange parse(String text) {
    if (!text.strip().matches("\\d{1,18}(\\.\\.\\d{1,18})?")) {
      throw new IllegalArgumentException("seeds '" + text + "' is not FIRST..LAST or one number");
    }
    String[] bounds = text.strip().split("\\.\\.", -1);
    return new SeedRange(Long.parseLong(bounds[0]), Long.parseLong(bounds[bounds.length - 1]));
  }

  public long getCount() {
    return last - first + 1;
  }

  /**
   * Runs each seed on one of {@code threadCount} threads.
   *
   * @param report receives the outcomes in the order of their seeds, and returns false to stop
   */
  public void runAll(int threadCount, LongFunction<Outcome> run, Predicate<Outcome> report) {
    // The window bounds memory, and is wide enough that one slow seed leaves no thread idle.
    int windowSize = 64 * threadCount;
    Queue<CompletableFuture<Outcome>> window = new ArrayDeque<>();
    try (ExecutorService threads = Executors.newFixedThreadPool(threadCount)) {
      long nextSeed = first;
      do {
        for (; nextSeed <= last && window.size() < windowSize; nextSeed++) {
          long seed = nextSeed;
          window.add(CompletableFuture.supplyAsync(() -> run.apply(seed), threads));
        }
      } while (!window.isEmpty() && report.test(window.remove().join()));
      window.forEach(unfinished -> unfinished.cancel(false));
    }
  }
}
