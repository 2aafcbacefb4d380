package org.baton.scenario.report;

import static org.baton.scenario.report.LimitResult.round;

import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.ToLongFunction;
import org.baton.scenario.linux.MachineCounters;
import org.baton.scenario.linux.MachineCounters.ThreadTimes;
import org.baton.scenario.linux.MachineCounters.Traffic;

/**
 * What one machine did during the measured seconds. The fractions concern the whole machine.
 *
 * @param threads the members' threads that exist at the end, by kind
 * @param sentBytesPerS of the busiest interface of each network namespace, which is the loopback
 *     only if all members run on one machine. A tunnel, bond or VLAN counts the same bytes on
 *     several interfaces.
 * @param diskBusyFraction of the busiest device
 */
public record MachineUsage(
    double seconds,
    Map<String, ThreadUsage> threads,
    long sentBytesPerS,
    long sentPacketsPerS,
    double diskBusyFraction,
    double idleFraction,
    double stealFraction) {
  /** By the start of a thread's name. The longest match applies. */
  private static final Map<String, String> THREAD_KINDS =
      Map.ofEntries(
          Map.entry("baton-protocol", "protocol"),
          Map.entry("baton-node", "node"),
          Map.entry("baton-delivery", "delivery"),
          Map.entry("baton-backgroun", "background"),
          Map.entry("baton-", "workers"),
          Map.entry("sender-", "sender"),
          Map.entry("C1 Compiler", "compiler"),
          Map.entry("C2 Compiler", "compiler"),
          Map.entry("VM Thread", "collector"),
          Map.entry("GC Thread", "collector"),
          Map.entry("G1 ", "collector"),
          Map.entry("Z", "collector"),
          Map.entry("", "other"));

  /**
   * The CPU time of the threads of one kind.
   *
   * @param waitingCores the time in run queues, in the unit of {@code cores}
   * @param maxCores of the busiest thread
   */
  public record ThreadUsage(double cores, double waitingCores, double maxCores) {
    ThreadUsage add(ThreadUsage other) {
      return new ThreadUsage(
          cores + other.cores,
          waitingCores + other.waitingCores,
          Math.max(maxCores, other.maxCores));
    }
  }

  public static MachineUsage compute(MachineCounters start, MachineCounters end) {
    double nanos = (double) (end.timeNanos() - start.timeNanos());
    Map<String, ThreadUsage> threads = new TreeMap<>();
    end.threads()
        .forEach(
            (id, last) -> {
              ThreadTimes first = start.threads().getOrDefault(id, new ThreadTimes("", 0, 0));
              double cores = (double) (last.runNanos() - first.runNanos()) / nanos;
              double waitingCores = (double) (last.waitNanos() - first.waitNanos()) / nanos;
              threads.merge(
                  findKind(last.name()),
                  new ThreadUsage(cores, waitingCores, cores),
                  ThreadUsage::add);
            });
    threads.replaceAll(
        (_, it) ->
            new ThreadUsage(round(it.cores()), round(it.waitingCores()), round(it.maxCores())));
    long diskBusyMillis =
        end.diskBusyMillis().entrySet().stream()
            .mapToLong(
                it ->
                    it.getValue() - start.diskBusyMillis().getOrDefault(it.getKey(), it.getValue()))
            .max()
            .orElse(0);
    return new MachineUsage(
        round(nanos / 1e9),
        threads,
        computeRate(start, end, Traffic::sentBytes),
        computeRate(start, end, Traffic::sentPackets),
        round(1e6 * (double) diskBusyMillis / nanos),
        round(end.cpu().getIdleFractionSince(start.cpu())),
        round(end.cpu().getStealFractionSince(start.cpu())));
  }

  double sumCores() {
    return threads.values().stream().mapToDouble(ThreadUsage::cores).sum();
  }

  private static String findKind(String threadName) {
    return THREAD_KINDS.entrySet().stream()
        .filter(it -> threadName.startsWith(it.getKey()))
        .max(Map.Entry.comparingByKey())
        .orElseThrow()
        .getValue();
  }

  private static long computeRate(
      MachineCounters start, MachineCounters end, ToLongFunction<Traffic> counter) {
    Map<String, Long> countsByNamespace = new HashMap<>();
    end.interfaces()
        .forEach(
            (name, last) -> {
              Traffic first = start.interfaces().get(name);
              long difference =
                  counter.applyAsLong(last) - (first == null ? 0 : counter.applyAsLong(first));
              countsByNamespace.merge(last.namespace(), difference, Math::max);
            });
    long count = countsByNamespace.values().stream().mapToLong(Long::longValue).sum();
    return Math.round(1e9 * (double) count / (double) (end.timeNanos() - start.timeNanos()));
  }
}
