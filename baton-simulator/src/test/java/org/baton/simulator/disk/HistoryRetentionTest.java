package org.baton.simulator.disk;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.baton.api.MemberConfig;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.record.HistoryRetention;
import org.baton.core.storage.segment.HistoryFile;
import org.baton.simulator.platform.EventQueue;
import org.baton.simulator.platform.Trace;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A disk has room for 100 segments. */
class HistoryRetentionTest {
  private static final int SEGMENT_BYTES = 1000;
  private static final int CAPACITY_BYTES = 100 * SEGMENT_BYTES;

  private final MemberConfig.Builder config =
      MemberConfig.builder("test", "127.0.0.1:0")
          .dataDirectory(Path.of("unused"))
          .snapshotIntervalBytes(SEGMENT_BYTES)
          .disableSecurity();
  private final Map<SimulatedDisk, HistoryRetention> retentions = new HashMap<>();
  private long monotonicSeconds;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "default share, -1, 9999, 10, 25",
    "the last 60 s exceed the share, -1, 9999, 2, 31",
    "the last 60 s exceed half of the disk, -1, 9999, 1, 50",
    "size, 70000, 9999, 10, 70",
    "size above the disk's, 200000, 9999, 10, 98",
    "age, -1, 100, 10, 10",
    "no history, 0, 9999, 1, 0"
  })
  void keepsTheNewestSegments(
      String name, long historyBytes, int ageSeconds, int secondsPerSegment, int expectedCount)
      throws IOException {
    config.historyBytes(historyBytes).historyAge(Duration.ofSeconds(ageSeconds));
    SimulatedDisk disk = new SimulatedDisk();
    disk.setCapacityBytes(CAPACITY_BYTES);
    for (long slot = 0; slot < 200; slot++) {
      addSegment(disk, slot, slot * secondsPerSegment);
    }

    assertThat(listHistory(disk))
        .as(name)
        .map(it -> it.start().slotIndex())
        .hasSize(expectedCount)
        .allMatch(slot -> slot >= 200 - expectedCount);
  }

  @Test
  void sevenDirectoriesLeaveAnEighthOfASharedDiskFree() throws IOException {
    List<SimulatedDisk> directories = Stream.generate(SimulatedDisk::new).limit(7).toList();
    long freeBytes = CAPACITY_BYTES;
    for (long slot = 0; slot < 100; slot++) {
      for (SimulatedDisk directory : directories) {
        directory.setCapacityBytes(directory.getUsedBytes() + freeBytes);
        addSegment(directory, slot, 0);
        freeBytes = directory.getUsableBytes();
        assertThat(freeBytes).isGreaterThan(CAPACITY_BYTES / 8);
      }
    }
  }

  @Test
  void oldestSegmentsYieldTheirInodes() throws IOException {
    SimulatedDisk disk = new SimulatedDisk();
    disk.setMaxFileCount(20);

    for (long slot = 0; slot < 40; slot++) {
      addSegment(disk, slot, 0);
    }

    assertThat(disk.listFiles()).hasSize(12);
  }

  @Test
  void jarDoesNotLowerTheDefaultShare() throws IOException {
    SimulatedDisk disk = new SimulatedDisk();
    disk.setCapacityBytes(CAPACITY_BYTES);
    disk.setContent("jar_00", new byte[CAPACITY_BYTES / 4]);
    for (long slot = 0; slot < 50; slot++) {
      addSegment(disk, slot, 10 * slot);
    }

    assertThat(disk.listFiles()).filteredOn(it -> it.endsWith(HistoryFile.SUFFIX)).hasSize(25);
  }

  /** Each start of the member has another origin of the monotonic clock. */
  @Test
  void ageAccumulatesAcrossStartsOfTheMember() throws IOException {
    config.historyAge(Duration.ofSeconds(100));
    SimulatedDisk disk = new SimulatedDisk();
    addSegment(disk, 0, 0);
    trimHistory(disk, 60);

    retentions.clear();
    trimHistory(disk, 1_000_000);
    trimHistory(disk, 1_000_039);
    assertThat(listHistory(disk)).hasSize(1);

    trimHistory(disk, 1_000_040);
    assertThat(listHistory(disk)).isEmpty();
  }

  @Test
  void eachDeletionIsLoggedWithItsCause() throws IOException {
    config.historyAge(Duration.ofSeconds(100));
    SimulatedDisk disk = new SimulatedDisk();
    addSegment(disk, 0, 0);
    addSegment(disk, 1, 0);
    List<HistoryFile> files = listHistory(disk);
    List<String> lines = new ArrayList<>();

    new Trace(new EventQueue(), lines::add)
        .captureLogs(() -> assertThatNoException().isThrownBy(() -> trimHistory(disk, 100)));

    assertThat(listHistory(disk)).isEmpty();
    assertThat(files)
        .hasSize(2)
        .extracting(it -> "deleted " + it.getName() + ", because its age of 100 s")
        .allSatisfy(
            text -> assertThat(lines).anyMatch(it -> it.contains(" INFO ") && it.contains(text)));
  }

  @Test
  void copyHasTheAgeOfItsOriginal() throws IOException {
    config.historyAge(Duration.ofSeconds(100));
    SimulatedDisk disk = new SimulatedDisk();
    addSegment(disk, 0, 0);

    retentions.get(disk).recordCopy(listHistory(disk).getFirst(), 90);
    trimHistory(disk, 10);

    assertThat(listHistory(disk)).isEmpty();
  }

  @Test
  void corruptAgesStartAtZero() throws IOException {
    config.historyAge(Duration.ofSeconds(100));
    SimulatedDisk disk = new SimulatedDisk();
    addSegment(disk, 0, 0);
    trimHistory(disk, 60);
    disk.setContent("ages", new byte[100]);

    retentions.clear();
    trimHistory(disk, 60);
    trimHistory(disk, 159);

    assertThat(listHistory(disk)).hasSize(1);
  }

  private void addSegment(SimulatedDisk disk, long slot, long nowSeconds) throws IOException {
    var file = new HistoryFile("g000000000001_000000001", new ArchivePosition(slot, 0), nowSeconds);
    // The ages are as large as five of these segments, and 0.0001 % of real ones.
    disk.deleteFile("ages");
    disk.setContent(file.getName(), new byte[SEGMENT_BYTES]);
    trimHistory(disk, nowSeconds);
  }

  private void trimHistory(SimulatedDisk disk, long nowSeconds) throws IOException {
    monotonicSeconds = nowSeconds;
    retentions
        .computeIfAbsent(
            disk,
            _ ->
                new HistoryRetention(disk, config.build(), () -> SECONDS.toNanos(monotonicSeconds)))
        .trimHistory(0);
  }

  private static List<HistoryFile> listHistory(SimulatedDisk disk) {
    return disk.listFiles().stream().flatMap(it -> HistoryFile.parseName(it).stream()).toList();
  }
}
