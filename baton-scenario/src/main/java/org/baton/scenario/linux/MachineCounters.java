package org.baton.scenario.linux;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The cumulative counters of some processes and of their machine, from {@code /proc}.
 *
 * @param threads by thread id
 * @param interfaces by network namespace and name, for the namespaces of the processes
 * @param diskBusyMillis by device
 */
public record MachineCounters(
    long timeNanos,
    CpuTimes cpu,
    Map<String, ThreadTimes> threads,
    Map<String, Traffic> interfaces,
    Map<String, Long> diskBusyMillis) {
  private static final Path PROC = Path.of("/proc");

  /** {@code name} has at most 15 characters. {@code waitNanos} is the time in the run queue. */
  public record ThreadTimes(String name, long runNanos, long waitNanos) {}

  public record Traffic(String namespace, long sentBytes, long sentPackets) {}

  public static MachineCounters readCurrent(List<Long> processIds, boolean includesLoopback)
      throws IOException {
    long startNanos = System.nanoTime();
    Map<String, ThreadTimes> threads = new HashMap<>();
    Map<String, Traffic> interfaces = new HashMap<>();
    for (long processId : processIds) {
      Path process = PROC.resolve(Long.toString(processId));
      try (Stream<Path> tasks = Files.list(process.resolve("task"))) {
        tasks.forEach(task -> readThread(task, threads));
        readInterfaces(process, includesLoopback, interfaces);
      } catch (IOException | UncheckedIOException _) {
        // The process has ended.
      }
    }
    Map<String, Long> diskBusyMillis = new HashMap<>();
    for (String line : Files.readAllLines(PROC.resolve("diskstats"))) {
      String[] fields = splitFields(line);
      diskBusyMillis.put(fields[2], Long.parseLong(fields[12]));
    }
    long timeNanos = startNanos + (System.nanoTime() - startNanos) / 2;
    return new MachineCounters(
        timeNanos, CpuTimes.readCurrent(), threads, interfaces, diskBusyMillis);
  }

  private static void readThread(Path task, Map<String, ThreadTimes> threads) {
    try {
      String[] fields = splitFields(Files.readString(task.resolve("schedstat")));
      threads.put(
          task.getFileName().toString(),
          new ThreadTimes(
              Files.readString(task.resolve("comm")).strip(),
              Long.parseLong(fields[0]),
              Long.parseLong(fields[1])));
    } catch (IOException _) {
      // The thread has ended.
    }
  }

  private static void readInterfaces(
      Path process, boolean includesLoopback, Map<String, Traffic> interfaces) throws IOException {
    Path namespace = Files.readSymbolicLink(process.resolve("ns/net"));
    for (String line : Files.readAllLines(process.resolve("net/dev"))) {
      if (line.contains(":") && (includesLoopback || !line.strip().startsWith("lo:"))) {
        String[] fields = splitFields(line.replace(':', ' '));
        interfaces.put(
            namespace + fields[0],
            new Traffic(
                namespace.toString(), Long.parseLong(fields[9]), Long.parseLong(fields[10])));
      }
    }
  }

  private static String[] splitFields(String line) {
    return line.strip().split(" +", -1);
  }
}
