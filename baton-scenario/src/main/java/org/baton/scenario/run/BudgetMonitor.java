package org.baton.scenario.run;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.baton.core.latency.LatencyHistogram;
import org.baton.core.latency.Stage;
import org.baton.scenario.control.Command;
import org.baton.scenario.control.Report;
import org.baton.scenario.linux.CpuTimes;
import org.baton.scenario.linux.MachineCounters;
import org.baton.scenario.report.MachineUsage;
import org.baton.scenario.report.RunRecord;
import org.jspecify.annotations.Nullable;

/**
 * Reads the members' stage histograms and this machine's counters at both ends of the measured
 * seconds, and not in between. It omits the processes that end before.
 */
final class BudgetMonitor {
  private static final Duration REPLY_TIMEOUT = Duration.ofSeconds(2);

  /** The counters of 400 processes take a large part of this time to read. */
  private static final Duration END_MARGIN = Duration.ofSeconds(1);

  private final Group group;
  private final int membersPerHost;
  private final Map<MemberProcess, Report.Stages> startReports = new HashMap<>();
  private @Nullable MachineCounters startCounters;
  private @Nullable MachineCounters endCounters;

  BudgetMonitor(Group group, int membersPerHost) {
    this.group = group;
    this.membersPerHost = membersPerHost;
  }

  /** Replaces an earlier start. */
  synchronized void markStart() throws IOException, InterruptedException {
    startReports.putAll(pollStages());
    startCounters = CpuTimes.isAvailable() ? readCounters() : null;
  }

  /** Called while the load runs, because the counters of its threads end with them. */
  synchronized void markEnd() throws IOException {
    endCounters = CpuTimes.isAvailable() ? readCounters() : null;
  }

  /** Marks both ends in a scenario whose load starts at {@code startNanos}. */
  void markScenario(long startNanos, Duration duration) throws IOException, InterruptedException {
    Duration end = duration.minus(END_MARGIN);
    if (end.compareTo(RunRecord.WARM_UP) > 0) {
      Tasks.sleepUntil(startNanos + RunRecord.WARM_UP.toNanos());
      markStart();
    }
    Tasks.sleepUntil(startNanos + end.toNanos());
    markEnd();
  }

  /** Returns null on a system without {@code /proc}. */
  synchronized RunRecord.@Nullable Budget measureSinceStart()
      throws IOException, InterruptedException {
    if (startCounters == null) {
      return null;
    }
    MachineUsage usage =
        MachineUsage.compute(startCounters, endCounters == null ? readCounters() : endCounters);
    Map<MemberProcess, Report.Stages> endReports = pollStages();
    List<RunRecord.HostStage> hostStages = new ArrayList<>();
    for (Stage stage : Stage.values()) {
      Map<Integer, LatencyHistogram> byHost = new TreeMap<>();
      endReports.forEach(
          (process, end) ->
              byHost.merge(
                  process.getIndex() / membersPerHost,
                  getHistogram(end, stage).subtract(getHistogram(startReports.get(process), stage)),
                  LatencyHistogram::add));
      byHost.values().removeIf(it -> it.countAll() == 0);
      byHost.forEach(
          (index, it) -> hostStages.add(new RunRecord.HostStage("host-" + index, stage, it)));
    }
    return new RunRecord.Budget(usage, hostStages);
  }

  private static LatencyHistogram getHistogram(Report.@Nullable Stages report, Stage stage) {
    return report == null
        ? LatencyHistogram.EMPTY
        : report.histograms().getOrDefault(stage, LatencyHistogram.EMPTY);
  }

  private Map<MemberProcess, Report.Stages> pollStages() throws InterruptedException {
    return group.pollMembers(
        new Command.GetStages(), Report.Stages.class, Report.Stages::timeNanos, REPLY_TIMEOUT);
  }

  private MachineCounters readCounters() throws IOException {
    return MachineCounters.readCurrent(
        group.listLiveProcesses().stream().map(MemberProcess::getProcessId).toList(),
        !group.isDistributed());
  }
}
