package org.baton.scenario.linux;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** The cumulative clock ticks of all CPUs of this machine. */
public record CpuTimes(long idleTicks, long stealTicks, long totalTicks) {
  private static final Path STATISTICS_FILE = Path.of("/proc/stat");

  /** The next field is the idle time with pending disk requests. */
  private static final int IDLE_FIELD = 4;

  /** The fields after steal time are guest times, which the user times include. */
  private static final int STEAL_FIELD = 8;

  public static boolean isAvailable() {
    return Files.isReadable(STATISTICS_FILE);
  }

  public static CpuTimes readCurrent() throws IOException {
    return parseLine(Files.readAllLines(STATISTICS_FILE).getFirst());
  }

  static CpuTimes parseLine(String line) {
    long[] ticks =
        Stream.of(line.split(" +")).skip(1).limit(STEAL_FIELD).mapToLong(Long::parseLong).toArray();
    return new CpuTimes(
        ticks[IDLE_FIELD - 1] + ticks[IDLE_FIELD],
        ticks[STEAL_FIELD - 1],
        LongStream.of(ticks).sum());
  }

  public double getIdleFractionSince(CpuTimes earlier) {
    return (double) (idleTicks - earlier.idleTicks) / Math.max(1, totalTicks - earlier.totalTicks);
  }

  /** Returns the share of the CPU time since {@code earlier} that the hypervisor withheld. */
  public double getStealFractionSince(CpuTimes earlier) {
    return (double) (stealTicks - earlier.stealTicks)
        / Math.max(1, totalTicks - earlier.totalTicks);
  }
}
