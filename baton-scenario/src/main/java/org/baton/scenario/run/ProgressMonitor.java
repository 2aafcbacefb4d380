package org.baton.scenario.run;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.baton.scenario.control.Command;
import org.baton.scenario.control.Report;

/**
 * Polls the members: once a second for the live display, and then to detect the end of draining.
 */
final class ProgressMonitor {
  private static final Duration REPLY_TIMEOUT = Duration.ofMillis(400);
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(30);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(200);

  /**
   * The median member's rate and p50, the worst member's p99, and the refusals, of the members that
   * answered.
   */
  record Sample(
      double messagesPerSecond, double p50Ms, double p99Ms, long refusalCount, int memberCount) {}

  private final Group group;
  private final LiveDisplay display;
  private final Map<MemberProcess, Report.Progress> previous = new HashMap<>();

  ProgressMonitor(Group group, LiveDisplay display, long startNanos) {
    this.group = group;
    this.display = display;
    var initial = new Report.Progress(startNanos, 0, 0, false, 0, 0, List.of(), false);
    group.listLiveProcesses().forEach(process -> previous.put(process, initial));
  }

  /** Shows one sample per second after {@code startNanos}, {@code sampleCount} times. */
  void displayProgress(long startNanos, long sampleCount) throws InterruptedException {
    for (long second = 1; second <= sampleCount; second++) {
      Tasks.sleepUntil(startNanos + second * 1_000_000_000);
      displaySample(takeSample());
    }
  }

  void displaySample(Sample sample) {
    display.printRow(
        group.getViewSize(), sample.messagesPerSecond(), sample.p50Ms(), sample.p99Ms());
  }

  /** Measures the time since the previous sample. */
  Sample takeSample() throws InterruptedException {
    List<Double> rates = new ArrayList<>();
    List<Double> medians = new ArrayList<>();
    long worstMicros = 0;
    long refusalCount = 0;
    for (var entry : pollMembers().entrySet()) {
      entry.getKey().sampleCpuNanos();
      Report.Progress now = entry.getValue();
      Report.Progress before =
          entry.getKey().hasJoined() ? previous.put(entry.getKey(), now) : null;
      if (before != null) {
        double seconds = (double) (now.timeNanos() - before.timeNanos()) / 1e9;
        rates.add((double) Math.max(0, now.deliveredIndex() - before.deliveredIndex()) / seconds);
        medians.add((double) now.p50Micros() / 1e3);
        worstMicros = Math.max(worstMicros, now.p99Micros());
        refusalCount += now.refusalCount() - before.refusalCount();
      }
    }
    return new Sample(
        findMedian(rates),
        findMedian(medians),
        (double) worstMicros / 1e3,
        refusalCount,
        rates.size());
  }

  /** Returns whether, within 30 s, all live members were idle in one view at one index. */
  boolean awaitDrain() throws InterruptedException {
    long deadlineNanos = System.nanoTime() + DRAIN_TIMEOUT.toNanos();
    // Other machines' members may still be sending, which shows only as deliveries here.
    int requiredQuietCount = group.isDistributed() ? 10 : 1;
    int quietCount = 0;
    Set<Long> previousIndexes = Set.of();
    while (System.nanoTime() < deadlineNanos) {
      Collection<Report.Progress> replies = pollMembers().values();
      boolean idle =
          replies.size() == group.listLiveProcesses().size()
              && replies.stream().allMatch(Report.Progress::isIdle)
              && group.listRestartedProcesses().isEmpty()
              && (replies.isEmpty() || group.isViewStable());
      Set<Long> indexes =
          replies.stream().map(Report.Progress::deliveredIndex).collect(Collectors.toSet());
      quietCount =
          idle && indexes.size() <= 1 && indexes.equals(previousIndexes) ? quietCount + 1 : 0;
      if (quietCount == requiredQuietCount) {
        return true;
      }
      previousIndexes = indexes;
      Thread.sleep(DRAIN_POLL_INTERVAL);
    }
    return false;
  }

  private Map<MemberProcess, Report.Progress> pollMembers() throws InterruptedException {
    return group.pollMembers(
        new Command.GetProgress(),
        Report.Progress.class,
        Report.Progress::timeNanos,
        REPLY_TIMEOUT);
  }

  private static double findMedian(List<Double> values) {
    return values.stream().sorted().skip(values.size() / 2).findFirst().orElse(0.0);
  }
}
