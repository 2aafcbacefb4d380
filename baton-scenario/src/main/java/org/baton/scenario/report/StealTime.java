package org.baton.scenario.report;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.DoubleSummaryStatistics;
import java.util.List;
import java.util.stream.Stream;
import org.baton.checker.Fault;
import org.baton.checker.TimeSpan;
import org.baton.scenario.report.RunRecord.Machine;
import org.baton.scenario.report.RunRecord.StealSample;

/**
 * Decides which machines lost so much CPU time to the hypervisor that their members are affected.
 */
final class StealTime {
  /** One machine in the report. {@code maxStealFraction} is that of its worst second. */
  record MachineEntry(int index, double stealFraction, double maxStealFraction, boolean affected) {}

  private static final double MAX_HARMLESS_FRACTION = 0.2;

  private final List<Machine> machines;
  private final List<Machine> affectedMachines;

  /** At most a tenth of the machines are affected, the worst first. */
  StealTime(List<RunRecord> records) {
    machines =
        records.stream()
            .flatMap(run -> Stream.ofNullable(run.machine()))
            .sorted(Comparator.comparingInt(Machine::index))
            .toList();
    affectedMachines =
        machines.stream()
            .filter(machine -> listHarmfulSamples(machine).findAny().isPresent())
            .sorted(
                Comparator.comparingDouble(
                    machine ->
                        -listHarmfulSamples(machine).mapToDouble(StealSample::fraction).sum()))
            .limit(machines.size() / 10)
            .toList();
  }

  /** Returns a span for each run of harmful seconds, which lasts twice as long as that run. */
  List<Fault> listFaults() {
    List<Fault> faults = new ArrayList<>();
    for (Machine machine : affectedMachines) {
      for (TimeSpan span : listSpans(machine)) {
        faults.add(Fault.of(span.startNanos(), Fault.Kind.STEAL, machine.memberIndexes()));
        faults.add(Fault.of(span.endNanos(), Fault.Kind.STEAL_END, machine.memberIndexes()));
      }
    }
    return faults;
  }

  /** Returns the spans of {@link #listFaults} that apply to {@code memberIndex}. */
  List<TimeSpan> listMemberSpans(int memberIndex) {
    return affectedMachines.stream()
        .filter(machine -> machine.memberIndexes().contains(memberIndex))
        .flatMap(machine -> listSpans(machine).stream())
        .toList();
  }

  List<MachineEntry> listEntries() {
    return machines.stream()
        .filter(machine -> !machine.stealSamples().isEmpty())
        .map(this::createEntry)
        .toList();
  }

  private MachineEntry createEntry(Machine machine) {
    DoubleSummaryStatistics fractions =
        machine.stealSamples().stream().mapToDouble(StealSample::fraction).summaryStatistics();
    return new MachineEntry(
        machine.index(),
        LimitResult.round(fractions.getAverage()),
        LimitResult.round(fractions.getMax()),
        affectedMachines.contains(machine));
  }

  private static List<TimeSpan> listSpans(Machine machine) {
    List<TimeSpan> seconds =
        listHarmfulSamples(machine)
            .map(sample -> new TimeSpan(sample.startNanos(), sample.endNanos()))
            .toList();
    return TimeSpan.merge(
        TimeSpan.merge(seconds, TimeSpan.SECOND / 2).stream()
            .map(span -> span.extend(0, span.getDurationNanos()))
            .toList(),
        0);
  }

  private static Stream<StealSample> listHarmfulSamples(Machine machine) {
    return machine.stealSamples().stream()
        .filter(sample -> sample.fraction() > MAX_HARMLESS_FRACTION);
  }
}
