package org.baton.scenario.report;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.baton.core.latency.HistogramRecorder;
import org.baton.core.latency.Stage;
import org.baton.scenario.linux.CpuTimes;
import org.baton.scenario.linux.MachineCounters;
import org.baton.scenario.linux.MachineCounters.ThreadTimes;
import org.baton.scenario.linux.MachineCounters.Traffic;
import org.baton.scenario.report.MachineUsage.ThreadUsage;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class TimeBudgetTest extends ScriptedRunTestBase {
  private static final MachineUsage USAGE =
      MachineUsage.compute(
          new MachineCounters(
              0,
              new CpuTimes(100, 0, 1000),
              Map.of("1", createThread("baton-protocol-", 1, 1), "9", createThread("ended", 5, 5)),
              Map.of("a-eth0", new Traffic("a", 500, 50)),
              Map.of("vda", 700L, "vdb", 0L)),
          new MachineCounters(
              SECONDS.toNanos(10),
              new CpuTimes(600, 100, 2000),
              Map.of(
                  "1", createThread("baton-protocol-", 9, 2),
                  "2", createThread("baton-protocol-", 4, 2),
                  "3", createThread("baton-tls-0", 1, 0),
                  "4", createThread("C2 CompilerThre", 2, 0)),
              Map.of(
                  "a-eth0", new Traffic("a", 7500, 120),
                  "a-tun0", new Traffic("a", 6000, 60),
                  "b-eth0", new Traffic("b", 3000, 30)),
              Map.of("vda", 3700L, "vdb", 1000L)));

  private static ThreadTimes createThread(String name, int runSeconds, int waitSeconds) {
    return new ThreadTimes(name, SECONDS.toNanos(runSeconds), SECONDS.toNanos(waitSeconds));
  }

  /** The machine has one host, whose syncs take 10 ms times {@code index} + 1. */
  private static RunRecord.Machine createMachine(int index) {
    return createMachine(index, MILLISECONDS.toNanos(10L * (index + 1)));
  }

  private static RunRecord.Machine createMachine(int index, long syncNanos) {
    var syncs = new HistogramRecorder();
    syncs.recordLatency(syncNanos, 100);
    var stage = new RunRecord.HostStage("host-" + index, Stage.SYNC, syncs.getHistogram());
    return new RunRecord.Machine(
        index, List.of(index), List.of(), new RunRecord.Budget(USAGE, List.of(stage)));
  }

  @Override
  int getMemberCount() {
    return 10;
  }

  @Test
  void usageIsTheDifferenceOfTheCounters() {
    Map<String, ThreadUsage> threads =
        Map.of(
            "protocol", new ThreadUsage(1.2, 0.3, 0.8),
            "workers", new ThreadUsage(0.1, 0, 0.1),
            "compiler", new ThreadUsage(0.2, 0, 0.2));

    assertThat(USAGE).isEqualTo(new MachineUsage(10, threads, 1000, 10, 0.3, 0.5, 0.1));
  }

  @Test
  void reportMergesTheHostsOfAllMachines() throws IOException {
    machines = IntStream.range(0, 10).mapToObj(TimeBudgetTest::createMachine).toList();
    check("", "");

    JsonNode sync = report.at("/budget/stages/sync");
    assertThat(sync.get("mean_ms").asDouble()).isEqualTo(55);
    assertThat(sync.at("/p50_ms/median_host").asDouble()).isBetween(40.0, 50.0);
    assertThat(sync.at("/p50_ms/p90_host").asDouble()).isBetween(85.0, 100.0);
    assertThat(sync.at("/p99_ms/worst_host_name").asString()).isEqualTo("host-9");
    assertThat(report.at("/budget/machines/9/threads/protocol/cores").asDouble()).isEqualTo(1.2);
    assertThat(output.toString()).contains("sync 45.00/49.90 (99.85 host-9)", "disk busy 30%");
    assertThat(Files.readString(path.resolve("report.html"))).contains("(host-9)");
  }

  @Test
  void quantileBeyondTheHistogramIsMarked() throws IOException {
    machines = List.of(createMachine(0, SECONDS.toNanos(33)));
    check("", "");

    assertThat(output.toString()).contains("sync over 10000.00/over 10000.00");
    assertThat(Files.readString(path.resolve("report.html"))).containsPattern("over 10,?000");
  }
}
