package org.baton.scenario.report;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.baton.checker.Fault;
import org.baton.checker.FaultLog;
import org.baton.scenario.format.Action;
import org.baton.scenario.format.Scenario;

/** Builds the checker's fault log from the records of all machines. */
final class MergedFaultLog {
  private MergedFaultLog() {}

  /** Adds the spans of steal time and of bandwidth caps to what the runners logged. */
  static FaultLog mergeRecords(Scenario scenario, List<RunRecord> records, StealTime steal) {
    List<FaultLog> logs = records.stream().map(RunRecord::faultLog).toList();
    long startNanos = logs.stream().mapToLong(FaultLog::startNanos).max().orElseThrow();
    List<Fault> logged = logs.stream().flatMap(log -> log.faults().stream()).toList();
    List<Fault> faults = new ArrayList<>(logged);
    faults.addAll(steal.listFaults());
    if (scenario.network().hasBandwidthCap()) {
      records.stream()
          .flatMap(run -> Stream.ofNullable(run.machine()))
          .forEach(
              machine ->
                  faults.add(
                      Fault.of(startNanos, Fault.Kind.BANDWIDTH_CAP, machine.memberIndexes())));
    } else {
      logged.stream()
          .filter(fault -> setsBandwidth(scenario, fault))
          .map(MergedFaultLog::toBandwidthCap)
          .forEach(faults::add);
    }
    return new FaultLog(
        startNanos, logs.stream().mapToLong(FaultLog::endNanos).min().orElseThrow(), faults);
  }

  private static boolean setsBandwidth(Scenario scenario, Fault fault) {
    return scenario.events().stream()
        .anyMatch(
            event ->
                event.index() == fault.eventIndex()
                    && event.action() instanceof Action.SetNetwork(var network)
                    && network.hasBandwidthCap());
  }

  private static Fault toBandwidthCap(Fault fault) {
    boolean isStart = fault.kind() == Fault.Kind.SET_NETWORK;
    return Fault.of(
        fault.timeNanos(),
        isStart ? Fault.Kind.BANDWIDTH_CAP : Fault.Kind.BANDWIDTH_CAP_END,
        fault.members());
  }
}
