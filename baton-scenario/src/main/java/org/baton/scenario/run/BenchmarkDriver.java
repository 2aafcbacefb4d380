package org.baton.scenario.run;

import java.io.IOException;
import java.time.Duration;
import java.util.function.LongSupplier;
import org.baton.scenario.control.Command;
import org.baton.scenario.report.RunRecord;

/** Sets the rate of a running group, and measures the window that a benchmark reports. */
final class BenchmarkDriver {
  private static final Duration TRIAL_DURATION = Duration.ofMillis(1500);
  private static final Duration RECOVERY_POLL_INTERVAL = Duration.ofMillis(300);
  private static final int MAX_RECOVERY_POLLS = 100;
  private static final double MIN_BACKOFF_FACTOR = 0.75;
  private static final double MAX_BACKOFF_FACTOR = 0.93;

  /** A sender applies a new rate within 100 ms. */
  private static final Duration RATE_CHANGE_DELAY = Duration.ofMillis(200);

  /** Undelivered messages have no latency yet, so a stall shows only in the delivered rate. */
  private static final double MIN_DELIVERED_FRACTION = 0.9;

  /** The live p99 is from a sample, and the report's from all deliveries. */
  private static final double MAX_SAMPLED_P99_MS = 0.95 * BenchmarkOptions.MAX_P99_MS;

  private final BenchmarkOptions options;
  private final double initialRate;
  private final Group group;
  private final ProgressMonitor monitor;
  private final BudgetMonitor budgetMonitor;
  private final LiveDisplay display;
  private final LongSupplier historyClock;
  private double rateFactor = 1;
  private double deliveredFraction;
  private boolean isStalled;

  BenchmarkDriver(
      BenchmarkOptions options,
      double initialRate,
      Group group,
      ProgressMonitor monitor,
      BudgetMonitor budgetMonitor,
      LiveDisplay display,
      LongSupplier historyClock) {
    this.options = options;
    this.initialRate = initialRate;
    this.group = group;
    this.monitor = monitor;
    this.budgetMonitor = budgetMonitor;
    this.display = display;
    this.historyClock = historyClock;
  }

  RunRecord.Window runBenchmark() throws IOException, InterruptedException {
    displayProgress(options.warmUp());
    if (options.searchesRate()) {
      setRateFactor(RateSearch.findHighestFactor(this::runTrial));
    }
    while (true) {
      display.printEvent("measuring at %,.0f messages/s", getOfferedRate());
      budgetMonitor.markStart();
      long startNanos = historyClock.getAsLong();
      long startCpuNanos = group.sumCpuNanos();
      boolean isFinal = true;
      if (options.searchesRate()) {
        isFinal =
            isSustainedFor(options.duration()) || isStalled || rateFactor <= RateSearch.MIN_FACTOR;
      } else {
        displayProgress(options.duration());
      }
      if (isFinal) {
        return new RunRecord.Window(
            startNanos,
            historyClock.getAsLong(),
            getOfferedRate(),
            (double) (group.sumCpuNanos() - startCpuNanos) / 1e9);
      }
      double nextFactor =
          rateFactor * Math.clamp(deliveredFraction, MIN_BACKOFF_FACTOR, MAX_BACKOFF_FACTOR);
      awaitRecovery();
      setRateFactor(nextFactor);
    }
  }

  private void displayProgress(Duration duration) throws InterruptedException {
    monitor.displayProgress(System.nanoTime(), duration.toSeconds());
  }

  private boolean runTrial(double factor) throws InterruptedException {
    if (isStalled) {
      return false;
    }
    setRateFactor(factor);
    boolean sustained = isSustainedFor(TRIAL_DURATION);
    if (!sustained) {
      awaitRecovery();
    }
    return sustained;
  }

  private boolean isSustainedFor(Duration duration) throws InterruptedException {
    Thread.sleep(duration);
    ProgressMonitor.Sample sample = monitor.takeSample();
    monitor.displaySample(sample);
    deliveredFraction = sample.messagesPerSecond() / getOfferedRate();
    if (!isSustained(sample)) {
      display.printEvent(
          "%,.0f messages/s are not sustained (%d refusals)",
          getOfferedRate(), sample.refusalCount());
    }
    return isSustained(sample);
  }

  private boolean isSustained(ProgressMonitor.Sample sample) {
    return sample.memberCount() == group.getViewSize()
        && sample.refusalCount() == 0
        && sample.p99Ms() <= MAX_SAMPLED_P99_MS
        && sample.messagesPerSecond() >= MIN_DELIVERED_FRACTION * getOfferedRate();
  }

  /** Lowers the rate until the backlog of an overload is delivered. */
  private void awaitRecovery() throws InterruptedException {
    setRateFactor(rateFactor / 4);
    for (int i = 0; i < MAX_RECOVERY_POLLS; i++) {
      Thread.sleep(RECOVERY_POLL_INTERVAL);
      if (isSustained(monitor.takeSample())) {
        return;
      }
    }
    isStalled = true;
    display.printEvent("the group did not recover at a quarter of the rate, so the search ends");
  }

  /** Returns once the rate is in force. The next sample starts then. */
  private void setRateFactor(double factor) throws InterruptedException {
    rateFactor = factor;
    group.broadcastCommand(new Command.ScaleRate(factor));
    Thread.sleep(RATE_CHANGE_DELAY);
    monitor.takeSample();
  }

  private double getOfferedRate() {
    return initialRate * rateFactor;
  }
}
