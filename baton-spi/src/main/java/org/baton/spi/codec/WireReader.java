package org.baton.spi.codec;

import java.nio.charset.StandardCharsets;
import java.util.Arrays;

/** Reads what {@link WireWriter} wrote, and never allocates more than the input justifies. */
final class WireReader {
  private final byte[] bytes;
  private int position;

  WireReader(byte[] bytes) {
    this.bytes = bytes;
  }

  long readLong() {
    long zigzag = 0;
    for (int shift = 0; shift < Long.SIZE && position < bytes.length; shift += 7) {
      byte next = bytes[position++];
      zigzag |= (next & 0x7FL) << shift;
      if (next >= 0) {
        return (zigzag >>> 1) ^ -(zigzag & 1);
      }
    }
    throw new MalformedMessageException("unterminated integer at offset " + position);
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
    int count = readInt(0, Integer.MAX_VALUE);
    if (count > getRemainingBytes()) {
      throw new MalformedMessageException(
          "count " + count + " exceeds the remaining " + getRemainingBytes() + " bytes");
    }
    return count;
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
    return bytes.length - position;
  }
}
