package org.baton.core.storage.segment;

import static org.baton.core.storage.segment.RecordHeader.FORMAT_VERSION;
import static org.baton.core.storage.segment.RecordHeader.MIN_FORMAT_VERSION;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Optional;
import java.util.function.Predicate;
import org.baton.core.platform.Disk;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.segment.RecordHeader.RecordKind;
import org.jspecify.annotations.Nullable;

/**
 * Reads the records of a published file, up to the size that it had when it was opened. A segment
 * may end with zeros, which its writer is replacing.
 */
final class RecordReader implements Closeable {
  private static final int SCAN_BYTES = 1 << 20;
  private static final byte[] ZEROS = new byte[64 << 10];

  /** The page cache keeps a folio, of up to this size, unless all of it is dropped. */
  private static final long FOLIO_BYTES = 2 << 20;

  private final String name;
  private final String originalName;
  private final Disk.File file;
  private long size;

  /** Present if each range is dropped from the page cache before it is read. */
  private @Nullable Disk uncachedDisk;

  private final BitSet droppedFolios = new BitSet(0);
  private int formatVersion;
  private long offset = RecordHeader.PREAMBLE_BYTES;

  record FileRecord(long offset, RecordKind kind, ArchivePosition position, ByteBuffer payload) {}

  private RecordReader(String name, String originalName, Disk.File file) {
    this.originalName = originalName;
    this.name = name;
    this.file = file;
  }

  /** Checks the preamble and the first record, which were synced before the file got its name. */
  static RecordReader open(Disk disk, String name) throws IOException {
    return open(disk, name, name);
  }

  /** The checksums cover {@code originalName}. */
  static RecordReader open(Disk disk, String name, String originalName) throws IOException {
    return start(new RecordReader(name, originalName, disk.openFile(name)));
  }

  /** Like {@link #open}, but reads every record from the device. */
  static RecordReader openUncached(Disk disk, String name, String originalName) throws IOException {
    var reader = new RecordReader(name, originalName, disk.openFile(name));
    reader.uncachedDisk = disk;
    return start(reader);
  }

  private static RecordReader start(RecordReader reader) throws IOException {
    try {
      reader.readStart();
      return reader;
    } catch (IOException e) {
      try (reader) {
        throw e;
      }
    }
  }

  private void readStart() throws IOException {
    size = file.getSize();
    if (size < RecordHeader.PREAMBLE_BYTES
        || readBytes(0, Integer.BYTES).getInt() != RecordHeader.MAGIC) {
      throw new CorruptFileException(name, "it does not start like a Baton data file");
    }
    formatVersion = readBytes(Integer.BYTES, Integer.BYTES).getInt();
    if (formatVersion < MIN_FORMAT_VERSION || formatVersion > FORMAT_VERSION) {
      String problem =
          "it has format version %d, and this release reads versions %d to %d"
              .formatted(formatVersion, MIN_FORMAT_VERSION, FORMAT_VERSION);
      // The checksum of the first record covers the version.
      throw readRecord() == null
          ? createError(problem)
          : CorruptFileException.ofUnknownVersion(name, problem);
    }
    FileRecord first = readRecord();
    if (first == null || first.kind() != RecordKind.START) {
      throw createInvalidRecordError();
    }
  }

  /** Returns null, and keeps its offset, if no complete and valid record follows. */
  @Nullable FileRecord readRecord() throws IOException {
    FileRecord next = readRecordAt(offset);
    if (next != null) {
      offset += RecordHeader.BYTES + next.payload().remaining();
    }
    return next;
  }

  /** Reads and verifies again the block record at {@code blockOffset}, which this reader passed. */
  ByteBuffer readBlock(long blockOffset) throws IOException {
    FileRecord block = blockOffset > 0 && blockOffset < offset ? readRecordAt(blockOffset) : null;
    if (block == null || block.kind() != RecordKind.BLOCK) {
      throw createError("the block at offset " + blockOffset + " is corrupt or missing");
    }
    return block.payload();
  }

  private @Nullable FileRecord readRecordAt(long start) throws IOException {
    long payloadOffset = start + RecordHeader.BYTES;
    if (payloadOffset > size) {
      return null;
    }
    RecordHeader header =
        RecordHeader.decode(
            readBytes(start, RecordHeader.BYTES), 0, originalName, start, formatVersion);
    if (header == null || header.payloadLength() > size - payloadOffset) {
      return null;
    }
    ByteBuffer payload = readBytes(payloadOffset, header.payloadLength());
    if (RecordHeader.computeChecksum(payload) != header.payloadChecksum()) {
      return null;
    }
    return new FileRecord(start, header.kind(), header.position(), payload);
  }

  String getOriginalName() {
    return originalName;
  }

  /**
   * Continues after the record at {@code recordOffset} if that is the entry at {@code position}.
   */
  boolean skipEntry(long recordOffset, ArchivePosition position) throws IOException {
    FileRecord entry = readRecordAt(recordOffset);
    if (entry == null || entry.kind() != RecordKind.DATA || !entry.position().equals(position)) {
      return false;
    }
    offset = recordOffset + RecordHeader.BYTES + entry.payload().remaining();
    return true;
  }

  long getOffset() {
    return offset;
  }

  /** Does nothing unless the record at {@code recordOffset} is ahead. */
  void skipTo(long recordOffset) {
    offset = Math.max(offset, recordOffset);
  }

  int getFormatVersion() {
    return formatVersion;
  }

  /** Returns the number of unread bytes, without the zeros at the end. */
  long countRemainingBytes() throws IOException {
    byte[] bytes = new byte[(int) Math.min(size - offset, ZEROS.length)];
    for (long end = size; end > offset; end -= bytes.length) {
      int length = (int) Math.min(end - offset, bytes.length);
      file.read(end - length, ByteBuffer.wrap(bytes, 0, length));
      if (!Arrays.equals(bytes, 0, length, ZEROS, 0, length)) {
        int zeroCount = 0;
        while (bytes[length - 1 - zeroCount] == 0) {
          zeroCount++;
        }
        return end - zeroCount - offset;
      }
    }
    return 0;
  }

  /**
   * Tells whether the unread bytes contain a record that is written only after a sync. If so, the
   * invalid record before it was once durable: it is corrupt, not torn by a power loss. It is read
   * again, because a writer may have added both since the first attempt.
   */
  boolean hasLaterSyncProof() throws IOException {
    return findLaterSyncProof().isPresent();
  }

  /** Returns the position of the last record that {@link #hasLaterSyncProof} would find. */
  Optional<ArchivePosition> findLaterSyncProof() throws IOException {
    Optional<RecordHeader> proof = findLastSyncProof();
    return proof.isPresent() && readRecordAt(offset) == null
        ? proof.map(RecordHeader::position)
        : Optional.empty();
  }

  /** Returns the last of the unread records that are written only after a sync. */
  Optional<RecordHeader> findLastSyncProof() throws IOException {
    return findLastHeader(kind -> kind == RecordKind.SYNCED || kind == RecordKind.END);
  }

  /** Searches the unread bytes from their end, so a corrupt record hides no later header. */
  Optional<RecordHeader> findLastHeader(Predicate<RecordKind> condition) throws IOException {
    // A header may end with zeros.
    long lastEnd = Math.min(offset + countRemainingBytes() + RecordHeader.BYTES, size);
    for (long end = lastEnd; end - offset >= RecordHeader.BYTES; end -= SCAN_BYTES) {
      long start = Math.max(offset, end - SCAN_BYTES - RecordHeader.BYTES + 1);
      ByteBuffer bytes = readBytes(start, (int) (end - start));
      for (int index = bytes.limit() - RecordHeader.BYTES; index >= 0; index--) {
        RecordHeader header =
            RecordHeader.decode(bytes, index, originalName, start + index, formatVersion);
        if (header != null && condition.test(header.kind())) {
          return Optional.of(header);
        }
      }
    }
    return Optional.empty();
  }

  CorruptFileException createInvalidRecordError() {
    return createError("the record at offset " + offset + " is corrupt or missing");
  }

  CorruptFileException createError(String problem) {
    return new CorruptFileException(name, problem);
  }

  private ByteBuffer readBytes(long fileOffset, int length) throws IOException {
    if (uncachedDisk != null) {
      dropFolios(uncachedDisk, fileOffset, length);
    }
    ByteBuffer bytes = ByteBuffer.allocate(length);
    file.read(fileOffset, bytes);
    return bytes.flip();
  }

  private void dropFolios(Disk disk, long fileOffset, int length) throws IOException {
    int first = droppedFolios.nextClearBit((int) (fileOffset / FOLIO_BYTES));
    int end = (int) Math.ceilDiv(fileOffset + length, FOLIO_BYTES);
    if (first < end) {
      disk.dropCache(name, first * FOLIO_BYTES, (end - first) * FOLIO_BYTES);
      droppedFolios.set(first, end);
    }
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
