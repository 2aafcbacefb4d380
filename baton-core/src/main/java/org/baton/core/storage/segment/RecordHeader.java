package org.baton.core.storage.segment;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.baton.core.state.ArchivePosition;
import org.jspecify.annotations.Nullable;

/**
 * Every file is an 8-byte preamble (magic, format version) and a sequence of records. A record is
 * this header and a payload. All integers are big-endian.
 *
 * <pre>
 * offset  size  field
 *      0     4  kind
 *      4     4  payload length
 *      8     8  slot index
 *     16     8  last message index
 *     24     4  CRC32C of the payload
 *     28     4  CRC32C of the bytes above, the record's 8-byte offset, the file's name and, from
 *               version 3 on, the 4-byte format version
 * </pre>
 *
 * The offset and the name make a record invalid anywhere else, such as inside a payload or in
 * another file.
 */
record RecordHeader(
    RecordKind kind, int payloadLength, ArchivePosition position, int payloadChecksum) {
  static final int MAGIC = 0x4241_5441; // "BATA"
  static final int FORMAT_VERSION = 5;
  static final int MIN_FORMAT_VERSION = 2;
  static final int FIRST_VERSION_WITH_DURABLE_MARKS = 5;
  static final int PREAMBLE_BYTES = 8;
  static final int BYTES = 32;
  static final int MAX_PAYLOAD_BYTES = 1 << 30;

  private static final int CHECKSUM_OFFSET = 28;

  /** Kind codes start here, so that zeroed sectors are no record. */
  private static final int FIRST_KIND_CODE = 0x5245_4330; // "REC0"

  private static final RecordKind[] KINDS = RecordKind.values();

  enum RecordKind {
    /** The first record of every file. It is synced before the file gets its name. */
    START,
    /** One slot of a segment, or one chunk of another file. */
    DATA,
    /** Written once everything before it has been synced. */
    SYNCED,
    /** The last record of a complete file. In a segment, it implies that the next one exists. */
    END,
    /** A block of the entries that follow it in its segment. See {@link SegmentBlocks}. */
    BLOCK,
    /**
     * The group has made the slots up to its position durable. It says nothing about this file's
     * syncs. From version 5 on.
     */
    DURABLE
  }

  /** Returns the checksum of the remaining bytes of {@code parts}, without consuming them. */
  static int computeChecksum(ByteBuffer... parts) {
    CRC32C checksum = new CRC32C();
    for (ByteBuffer part : parts) {
      checksum.update(part.duplicate());
    }
    return (int) checksum.getValue();
  }

  ByteBuffer encode(String fileName, long fileOffset, int formatVersion) {
    ByteBuffer bytes = ByteBuffer.allocate(BYTES);
    bytes.putInt(FIRST_KIND_CODE + kind.ordinal()).putInt(payloadLength);
    bytes.putLong(position.slotIndex()).putLong(position.lastIndex()).putInt(payloadChecksum);
    return bytes
        .putInt(computeHeaderChecksum(bytes, 0, fileName, fileOffset, formatVersion))
        .flip();
  }

  /** Returns null unless a header for this file and offset starts at {@code index}. */
  static @Nullable RecordHeader decode(
      ByteBuffer bytes, int index, String fileName, long fileOffset, int formatVersion) {
    int kindIndex = bytes.getInt(index) - FIRST_KIND_CODE;
    if (kindIndex < 0
        || kindIndex >= KINDS.length
        || bytes.getInt(index + CHECKSUM_OFFSET)
            != computeHeaderChecksum(bytes, index, fileName, fileOffset, formatVersion)) {
      return null;
    }
    int length = bytes.getInt(index + 4);
    long slotIndex = bytes.getLong(index + 8);
    long lastIndex = bytes.getLong(index + 16);
    if (length < 0 || length > MAX_PAYLOAD_BYTES || slotIndex < 0 || lastIndex < 0) {
      return null;
    }
    var position = new ArchivePosition(slotIndex, lastIndex);
    return new RecordHeader(KINDS[kindIndex], length, position, bytes.getInt(index + 24));
  }

  private static int computeHeaderChecksum(
      ByteBuffer bytes, int index, String fileName, long fileOffset, int formatVersion) {
    return computeChecksum(
        bytes.slice(index, CHECKSUM_OFFSET),
        ByteBuffer.allocate(Long.BYTES).putLong(0, fileOffset),
        ByteBuffer.wrap(fileName.getBytes(UTF_8)),
        formatVersion == 2
            ? ByteBuffer.allocate(0)
            : ByteBuffer.allocate(Integer.BYTES).putInt(0, formatVersion));
  }
}
