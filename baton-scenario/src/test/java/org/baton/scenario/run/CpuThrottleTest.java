package org.baton.scenario.run;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.baton.scenario.linux.Signal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CpuThrottleTest {
  @Test
  void busyProcessGetsOnlyAPartOfTheCpuTimeAndThenRunsAgain() throws Exception {
    var process =
        new MemberProcess(
            0, 0, new ProcessBuilder("sh", "-c", "while :; do :; done").start(), Path.of("unused"));
    try {
      Signal.linkNativeCall();
      try (var _ = new CpuThrottle(process, 0.1)) {
        long startNanos = System.nanoTime();
        long startCpuNanos = process.sampleCpuNanos();
        awaitCpuTime(process, startCpuNanos + 100_000_000);
        assertThat(System.nanoTime() - startNanos).isGreaterThan(400_000_000);
      }
      awaitCpuTime(process, process.sampleCpuNanos() + 100_000_000);
    } finally {
      process.kill();
      process.awaitExit();
    }
  }

  private static void awaitCpuTime(MemberProcess process, long cpuNanos)
      throws InterruptedException {
    while (process.sampleCpuNanos() < cpuNanos) {
      Thread.sleep(10);
    }
  }
}
