package org.baton.simulator.disk;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import org.baton.core.platform.Disk;
import org.baton.core.storage.segment.CorruptFileException;
import org.baton.core.storage.segment.FileVerifier;
import org.baton.core.storage.segment.HistoryFile;
import org.baton.core.storage.segment.RecordFiles;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class FileVerifierTest {
  private static final int LAST_SLOT = 14;
  private static final int FOLIO_BYTES = 2 << 20;

  /** The reader that a restart uses decides whether an edit has lost an entry. */
  @ParameterizedTest
  @CsvSource({"false, false", "true, false", "true, true"})
  void finishedFileIsDamagedExactlyIfItLacksAnEntry(boolean isHistory, boolean isLast)
      throws IOException {
    var original = new ArchiveFixture(new SimulatedDisk());
    original.writeArchive(LAST_SLOT);
    if (isHistory) {
      original.archive.retire(0);
    }
    List<String> names = listEntryFiles(original);
    String name = isLast ? names.getLast() : names.getFirst();
    byte[] content = original.disk.getContent(name);
    int harmlessCount = 0;
    for (int offset = 0; offset < content.length; offset++) {
      byte[] flipped = content.clone();
      flipped[offset] ^= 1;
      byte[] truncated = Arrays.copyOf(content, offset);
      for (byte[] edited : List.of(flipped, truncated, Arrays.copyOf(truncated, content.length))) {
        var fixture = new ArchiveFixture(original.disk.copy());
        fixture.disk.setContent(name, edited);

        boolean isReadable = isReadable(fixture);

        assertThat(isIntact(fixture.disk, name, 300)).as("offset %d", offset).isEqualTo(isReadable);
        harmlessCount += isReadable ? 1 : 0;
      }
    }
    assertThat(harmlessCount).isBetween(1, content.length);
  }

  @Test
  void truncatedLastHistoryFileIsDamaged() throws IOException {
    var fixture = new ArchiveFixture(new SimulatedDisk());
    fixture.writeArchive(LAST_SLOT);
    fixture.archive.retire(0);
    String name = listEntryFiles(fixture).getLast();
    assertThat(countEntries(fixture)).isEqualTo(LAST_SLOT);

    fixture.disk.truncateFile(name, fixture.disk.getSize(name) / 2);

    assertThat(countEntries(fixture)).isLessThan(LAST_SLOT);
    assertThat(isIntact(fixture.disk, name, 300))
        .as("truncated file passes the verification")
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void predecessorOfADeletedHistoryFileIsDamaged(boolean isLast) throws IOException {
    var fixture = new ArchiveFixture(new SimulatedDisk());
    fixture.writeArchive(LAST_SLOT);
    fixture.archive.retire(0);
    List<String> names = listEntryFiles(fixture);
    int deletedIndex = isLast ? names.size() - 1 : 1;

    fixture.disk.removeFile(names.get(deletedIndex));

    assertThat(isIntact(fixture.disk, names.get(deletedIndex - 1), 300)).isFalse();
  }

  @Test
  void archiveIsRetiredWithoutAFreeInode() throws IOException {
    var fixture = new ArchiveFixture(new SimulatedDisk());
    fixture.writeArchive(LAST_SLOT);
    fixture.disk.setMaxFileCount(1);

    fixture.archive.retire(0);

    assertThat(fixture.disk.listFiles()).allMatch(it -> it.endsWith(HistoryFile.SUFFIX));
    assertThat(countEntries(fixture)).isEqualTo(LAST_SLOT);
  }

  private static List<String> listEntryFiles(ArchiveFixture fixture) {
    return fixture.disk.listFiles().stream()
        .filter(it -> it.endsWith(".segment") || it.endsWith(HistoryFile.SUFFIX))
        .sorted()
        .toList();
  }

  @Test
  void lastSegmentMayEndAnywhere() throws IOException {
    var fixture = new ArchiveFixture(new SimulatedDisk());
    fixture.writeArchive(2);
    String name =
        fixture.disk.listFiles().stream()
            .filter(it -> it.endsWith(".segment"))
            .findAny()
            .orElseThrow();
    for (int size = fixture.disk.getSize(name); size > 100; size--) {
      fixture.disk.truncateFile(name, size);
      assertThat(isIntact(fixture.disk, name, 300)).as("size %d", size).isTrue();
    }
  }

  /** Like Linux, the cache keeps a folio of which only a part is dropped. */
  @Test
  void noByteIsReadFromThePageCache() throws IOException {
    var files = new SimulatedDisk();
    RecordFiles.write(files, "view", new byte[9 << 20]);
    var droppedFolios = new BitSet();
    var cachedFolios = new BitSet();
    Disk.File file =
        observeCalls(
            Disk.File.class,
            files.openFile("view"),
            (method, arguments) -> {
              if (method.equals("read")) {
                long start = (long) arguments[0];
                long end = start + ((ByteBuffer) arguments[1]).remaining();
                for (int folio = (int) (start / FOLIO_BYTES);
                    (long) folio * FOLIO_BYTES < end;
                    folio++) {
                  cachedFolios.set(folio, cachedFolios.get(folio) || !droppedFolios.get(folio));
                }
              }
              return null;
            });
    Disk disk =
        observeCalls(
            Disk.class,
            files,
            (method, arguments) -> {
              if (method.equals("dropCache")) {
                long start = (long) arguments[1];
                int first = (int) Math.ceilDiv(start, FOLIO_BYTES);
                int end = (int) ((start + (long) arguments[2]) / FOLIO_BYTES);
                droppedFolios.set(first, Math.max(first, end));
              }
              return method.equals("openFile") ? file : null;
            });

    assertThat(isIntact(disk, "view", FOLIO_BYTES)).isTrue();

    assertThat(cachedFolios.stream()).isEmpty();
    assertThat(droppedFolios.cardinality()).isEqualTo(5);
  }

  private interface CallObserver {
    /** Returns the call's result, or null to forward it. */
    Object onCall(String method, Object[] arguments);
  }

  /** The result ignores {@code close}. */
  private static <T> T observeCalls(Class<T> type, T target, CallObserver observer) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, method, arguments) -> {
              Object result = observer.onCall(method.getName(), arguments);
              return result != null || method.getName().equals("close")
                  ? result
                  : method.invoke(target, arguments);
            }));
  }

  private static boolean isIntact(Disk disk, String name, long stepBytes) throws IOException {
    try {
      FileVerifier.Progress progress = FileVerifier.Progress.START;
      while (!progress.isComplete()) {
        progress = FileVerifier.verifyStep(disk, name, progress, stepBytes);
      }
      return true;
    } catch (CorruptFileException _) {
      return false;
    }
  }

  /** Returns the number of entries before the archive's end or its first damage. */
  private static int countEntries(ArchiveFixture fixture) throws IOException {
    int entryCount = 0;
    try (var reader = fixture.archive.includeHistory().readAfterSlot(0)) {
      while (reader.readNext() != null) {
        entryCount++;
      }
      return entryCount;
    } catch (CorruptFileException _) {
      return entryCount;
    }
  }

  private static boolean isReadable(ArchiveFixture fixture) throws IOException {
    try (var reader = fixture.archive.includeHistory().readAfterSlot(0)) {
      for (int slot = 1; slot <= LAST_SLOT; slot++) {
        assertThat(reader.readNext()).isEqualTo(ArchiveFixture.createEntry(slot));
      }
      return true;
    } catch (CorruptFileException _) {
      return false;
    }
  }
}
