package org.baton.scenario.run;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import org.baton.checker.Fault;
import org.baton.scenario.control.Command;
import org.baton.scenario.control.Report;
import org.baton.scenario.format.Action;
import org.baton.scenario.format.Target;
import org.baton.scenario.workload.Workload;

/** Carries out the procedure of docs/upgrading.md. */
final class UpgradeDriver {
  private static final Duration TIMEOUT = Duration.ofSeconds(90);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration DEFAULT_HOST_INTERVAL = Duration.ofSeconds(1);

  /**
   * Lets the sender threads offer what was due. A member of feature level 1 cannot confirm that.
   */
  private static final Duration SENDER_STOP_DELAY = Duration.ofMillis(100);

  private final int membersPerHost;
  private final Group group;
  private final FaultInjector injector;
  private final LiveDisplay display;

  UpgradeDriver(Workload workload, Group group, FaultInjector injector, LiveDisplay display) {
    this.membersPerHost = workload.scenario().membersPerHost();
    this.group = group;
    this.injector = injector;
    this.display = display;
  }

  void awaitStableGroup() throws IOException, InterruptedException {
    awaitCondition("a view of all running members", group::isViewStable);
  }

  /** Takes the leader's host last, and skips the members that already run {@code build}. */
  void upgradeHosts(Occurrence occurrence, Action.Build build)
      throws IOException, InterruptedException {
    int leaderHost =
        occurrence.selector().selectMembers(List.of(Target.Role.LEADER)).getFirst()
            / membersPerHost;
    Map<Integer, List<MemberProcess>> processesByHost =
        new TreeMap<>(
            Comparator.comparing((Integer host) -> host == leaderHost).thenComparing(host -> host));
    for (int index : occurrence.selectTargets()) {
      if (group.getBuild(index) != build) {
        processesByHost
            .computeIfAbsent(index / membersPerHost, _ -> new ArrayList<>())
            .add(group.findProcess(index).orElseThrow());
      }
    }
    for (List<MemberProcess> processes : processesByHost.values()) {
      replaceMembers(occurrence, processes, build);
      Thread.sleep(occurrence.event().duration().orElse(DEFAULT_HOST_INTERVAL));
    }
  }

  private void replaceMembers(
      Occurrence occurrence, List<MemberProcess> processes, Action.Build build)
      throws IOException, InterruptedException {
    List<Integer> indexes = processes.stream().map(MemberProcess::getIndex).sorted().toList();
    String names = LiveDisplay.formatMembers(indexes);
    display.printEvent("take %s to the %s build", names, LiveDisplay.formatName(build));
    processes.forEach(process -> process.sendCommand(new Command.StopLoad(System.nanoTime())));
    Thread.sleep(SENDER_STOP_DELAY);
    for (MemberProcess process : processes) {
      occurrence.logFault(Fault.Kind.LEAVE, process.getIndex(), "");
      process.sendCommand(new Command.Leave());
    }
    awaitCondition(
        "the leave of " + names, () -> processes.stream().noneMatch(MemberProcess::isLive));
    for (MemberProcess process : processes) {
      int index = process.getIndex();
      group.setBuild(index, build);
      injector.replaceProcess(process, () -> occurrence.logFault(Fault.Kind.RESTART, index, ""));
    }
    awaitCondition(
        "the join of " + names,
        () -> group.listView().containsAll(indexes) && group.isViewStable());
  }

  private void awaitCondition(String description, BooleanSupplier condition)
      throws IOException, InterruptedException {
    if (!group.waitUntil(condition, TIMEOUT)) {
      throw new IOException(
          "%s took over %d s; see the members' logs".formatted(description, TIMEOUT.toSeconds()));
    }
  }

  /** Returns once every running member has the new level. */
  void finalizeLevel(Occurrence occurrence) throws IOException, InterruptedException {
    occurrence.logFault(Fault.of(occurrence.clock().getAsLong(), Fault.Kind.FINALIZE), "");
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      Collection<Report.Level> reports =
          group
              .pollMembers(
                  new Command.RaiseLevel(), Report.Level.class, Report.Level::timeNanos, TIMEOUT)
              .values();
      int level = reports.stream().mapToInt(Report.Level::requestedLevel).max().orElse(0);
      for (Report.Level report : reports) {
        if (!report.refusal().isEmpty()) {
          throw new IOException("the group refuses to finalize: " + report.refusal());
        }
      }
      if (level > 0 && reports.stream().allMatch(report -> report.level() == level)) {
        display.printEvent("the group is at feature level %d", level);
        return;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    throw new IOException("the feature level has not risen in " + TIMEOUT.toSeconds() + " s");
  }
}
