package org.baton.scenario.run;

import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;
import org.baton.scenario.linux.CpuTimes;
import org.baton.scenario.report.RunRecord;

/** Samples this machine's steal time once per second. */
final class StealMonitor {
  private final Queue<RunRecord.StealSample> samples = new ConcurrentLinkedQueue<>();

  /** Runs until it is interrupted. {@code clock} is that of the histories. */
  void sampleStealTime(LongSupplier clock) throws IOException, InterruptedException {
    while (CpuTimes.isAvailable()) {
      long startNanos = clock.getAsLong();
      CpuTimes start = CpuTimes.readCurrent();
      Thread.sleep(Duration.ofSeconds(1));
      double fraction = CpuTimes.readCurrent().getStealFractionSince(start);
      samples.add(new RunRecord.StealSample(startNanos, clock.getAsLong(), fraction));
    }
  }

  List<RunRecord.StealSample> getSamples() {
    return List.copyOf(samples);
  }
}
