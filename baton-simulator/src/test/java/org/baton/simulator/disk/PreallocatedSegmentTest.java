package org.baton.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.simulator.disk.ArchiveFixture.getPosition;

import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import org.baton.core.platform.Disk;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.ArchiveReader;
import org.baton.core.storage.segment.ArchiveState;
import org.baton.core.storage.segment.ArchiveWriter;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The last segment has two synced entries, which zeros follow. */
class PreallocatedSegmentTest {
  private static final int LAST_SLOT = 4;

  private final SimulatedDisk disk = new SimulatedDisk();
  private final ArchiveFixture fixture = new ArchiveFixture(disk);
  private ArchiveWriter writer;

  @BeforeEach
  void writeSegments() throws IOException {
    writer = fixture.startArchive();
    for (int slot = 1; slot <= 2; slot++) {
      syncSlot(slot);
      ArchiveFixture.fillSpare(writer);
      writer.endSegment();
    }
    syncSlot(3);
    syncSlot(LAST_SLOT);
  }

  @Test
  void entriesChangeNoFileSize() throws IOException {
    long usedBytes = disk.getUsedBytes();

    syncSlot(LAST_SLOT + 1);

    assertThat(disk.getUsedBytes()).isEqualTo(usedBytes);
  }

  @Test
  void zerosAreNoIncompleteWriteAndHideNoMark() throws IOException {
    writer.markDurable(getPosition(LAST_SLOT));

    ArchiveState state = fixture.recoverArchive();
    assertThat(state.end()).isEqualTo(getPosition(LAST_SLOT));
    assertThat(state.warnings()).isEmpty();
    assertThat(state.damage()).isEmpty();
    assertThat(fixture.archive.findDurablePosition()).isEqualTo(getPosition(LAST_SLOT));
  }

  @Test
  void zerosBeforeASyncMarkerAreDamage() throws IOException {
    String name = findLastFile(".segment");
    byte[] content = disk.getContent(name);
    Arrays.fill(content, 40, 140, (byte) 0);
    disk.setContent(name, content);

    assertThat(fixture.recoverArchive().damage().orElseThrow()).contains(name);
  }

  @ParameterizedTest
  @ValueSource(ints = {100, 10_000})
  void truncationFailsTheNextWrite(int size) {
    disk.truncateFile(findLastFile(".segment"), size);

    assertThatThrownBy(() -> syncSlot(LAST_SLOT + 1))
        .hasMessageContaining("has " + size + " bytes");
  }

  /** The writer adds an entry and its marker right after the reader has found zeros there. */
  @Test
  void entryThatOvertakesAReaderIsNoDamage() throws IOException {
    Disk racing = createProxy(Disk.class, disk, (result, _) -> wrapFile(result));

    try (ArchiveReader reader = new Archive(racing, "g1").readAfterSlot(LAST_SLOT)) {
      assertThat(reader.readNext()).isNull();
    }
    assertThat(fixture.recoverArchive().end()).isEqualTo(getPosition(LAST_SLOT + 1));
  }

  @Test
  void entryMayExceedTheZeros() throws IOException {
    ByteBuffer payload = ByteBuffer.wrap(new byte[100_000]).put(99_999, (byte) 1);

    writer.append(getPosition(LAST_SLOT + 1), List.of(), payload);
    writer.sync();
    syncSlot(LAST_SLOT + 2);

    try (ArchiveReader reader = fixture.archive.readAfterSlot(LAST_SLOT)) {
      assertThat(reader.readNext().payload()).isEqualTo(payload);
      assertThat(reader.readNext()).isEqualTo(ArchiveFixture.createEntry(LAST_SLOT + 2));
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void deletedOrTruncatedSpareIsNotUsed(boolean isDeleted) throws IOException {
    ArchiveFixture.fillSpare(writer);
    if (isDeleted) {
      disk.removeFile(findLastFile(".tmp"));
    } else {
      disk.truncateFile(findLastFile(".tmp"), 10);
    }

    writer.endSegment();
    syncSlot(LAST_SLOT + 1);

    assertThat(fixture.recoverArchive().end()).isEqualTo(getPosition(LAST_SLOT + 1));
  }

  @Test
  void closeFreesTheSpare() throws IOException {
    ArchiveFixture.fillSpare(writer);

    writer.close();

    assertThat(disk.listFiles()).noneMatch(name -> name.endsWith(".tmp"));
    assertThat(disk.getOpenFileCount()).isZero();
  }

  private Object wrapFile(Object result) {
    return result instanceof Disk.File file
        ? createProxy(Disk.File.class, file, this::syncAfterZeroHeader)
        : result;
  }

  private Object syncAfterZeroHeader(Object result, Object[] arguments) throws IOException {
    if (arguments != null
        && arguments[1] instanceof ByteBuffer bytes
        && bytes.duplicate().clear().equals(ByteBuffer.allocate(32))) {
      syncSlot(LAST_SLOT + 1);
    }
    return result;
  }

  private interface ResultFilter {
    Object apply(Object result, Object[] arguments) throws IOException;
  }

  private static <T> T createProxy(Class<T> type, T target, ResultFilter filter) {
    InvocationHandler handler =
        (_, method, arguments) -> filter.apply(method.invoke(target, arguments), arguments);
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  private void syncSlot(int slot) throws IOException {
    ArchiveFixture.appendSlot(writer, slot);
    writer.sync();
  }

  private String findLastFile(String suffix) {
    return disk.listFiles().stream().filter(name -> name.endsWith(suffix)).toList().getLast();
  }
}
