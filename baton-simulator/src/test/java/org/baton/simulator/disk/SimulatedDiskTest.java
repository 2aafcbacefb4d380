package org.baton.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import java.util.concurrent.atomic.AtomicInteger;
import org.baton.core.platform.Disk;
import org.junit.jupiter.api.Test;

final class SimulatedDiskTest {
  private final SimulatedDisk disk = new SimulatedDisk();

  @Test
  void restoreSurvivesAPowerLossAndDetachesOpenFiles() throws IOException {
    Disk.File file = disk.createFile("old");
    file.append(ByteBuffer.wrap(new byte[] {1}));
    SimulatedDisk backup = disk.copy();
    disk.createFile("new");
    disk.syncDirectory();

    disk.restore(backup);
    file.append(ByteBuffer.wrap(new byte[] {2}));
    file.sync();
    disk.losePower(new SplittableRandom(1));

    assertThat(disk.listFiles()).containsExactly("old");
    assertThat(disk.getContent("old")).containsExactly(1);
  }

  @Test
  void openFileSeesTruncationAndFlippedBit() throws IOException {
    Disk.File file = disk.createFile("file");
    file.append(ByteBuffer.wrap(new byte[] {2, 4, 6}));

    disk.truncateFile("file", 2);
    disk.flipBit("file", 1);

    ByteBuffer content = ByteBuffer.allocate((int) file.getSize());
    file.read(0, content);
    assertThat(content.array()).containsExactly(2, 5);
  }

  @Test
  void interruptReportsOnceAndFailsAllLaterOperations() throws IOException {
    var reportCount = new AtomicInteger();
    disk.interruptAfter(1, reportCount::incrementAndGet);

    Disk.File file = disk.createFile("file");
    assertThat(reportCount).hasValue(0);
    assertThatIOException().isThrownBy(file::sync);
    assertThatIOException().isThrownBy(disk::syncDirectory);

    assertThat(reportCount).hasValue(1);
    assertThat(disk.getOperationCount()).isEqualTo(1);
  }
}
