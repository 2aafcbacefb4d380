package org.baton.spi.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what {@link WireWriter} wrote, and never allocates more than the input justifies. */
final class WireReader {
  /** One zero byte is the encoding of every type's default. */
  private static final byte[] DEFAULT_FIELD = {0};

  private final byte[] bytes;
  private int position;

  /** The end of the record that is being read. */
  private int limit;

  WireReader(byte[] bytes) {
    this.bytes = bytes;
    this.limit = bytes.length;
  }

  /** Confines this reader to the next record, and returns the limit for {@link #endRecord}. */
  int beginRecord() {
    int outerLimit = limit;
    int byteCount = checkCount(readVarint());
    limit = position + byteCount;
    return outerLimit;
  }

  /** Returns the reader of the next field, which yields its default if the record has ended. */
  WireReader selectField() {
    return position < limit ? this : new WireReader(DEFAULT_FIELD);
  }

  /** Skips the record's unknown fields. */
  void endRecord(int outerLimit) {
    position = limit;
    limit = outerLimit;
  }

  long readLong() {
    long zigzag = readVarint();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  boolean readBoolean() {
    return readInt(0, 1) == 1;
  }

  double readDouble() {
    return Double.longBitsToDouble(readLong());
  }

  int readInt() {
    return readInt(Integer.MIN_VALUE, Integer.MAX_VALUE);
  }

  int readInt(int min, int max) {
    long value = readLong();
    if (value < min || value > max) {
      throw new MalformedMessageException(
          "value %d at offset %d is outside %d to %d".formatted(value, position, min, max));
    }
    return (int) value;
  }

  /** Reads a number of elements, each of which occupies at least one byte. */
  int readCount() {
    return checkCount(readLong());
  }

  byte[] readBytes() {
    int count = readCount();
    position += count;
    return Arrays.copyOfRange(bytes, position - count, position);
  }

  String readString() {
    int count = readCount();
    position += count;
    return new String(bytes, position - count, count, StandardCharsets.UTF_8);
  }

  int getRemainingBytes() {
    return limit - position;
  }

  private int checkCount(long count) {
    if (count < 0 || count > getRemainingBytes()) {
      throw new MalformedMessageException(
          "count " + count + " does not fit the remaining " + getRemainingBytes() + " bytes");
    }
    return (int) count;
  }

  private long readVarint() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE && position < limit; shift += 7) {
      byte next = bytes[position++];
      value |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return value;
      }
    }
    throw new MalformedMessageException("unterminated integer at offset " + position);
  }
}
