package org.baton.spi.codec;

import java.util.Arrays;

/** Appends primitive values to a growing array. */
final class WireWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private final int level;
  private final boolean sortsMaps;
  private byte[] bytes = new byte[128];
  private int length;
  private boolean isInvalid;

  WireWriter(int level, boolean sortsMaps) {
    this.level = level;
    this.sortsMaps = sortsMaps;
  }

  /** Returns an empty writer with the same settings. */
  WireWriter createSibling() {
    return new WireWriter(level, sortsMaps);
  }

  boolean includesLevel(int partLevel) {
    return partLevel <= level;
  }

  /** Invalidates the result if this writer is below {@code variantLevel}. */
  void requireLevel(int variantLevel) {
    isInvalid |= variantLevel > level;
  }

  boolean isInvalid() {
    return isInvalid;
  }

  boolean sortsMaps() {
    return sortsMaps;
  }

  /** Writes a zigzag varint. */
  void write(long value) {
    reserve(MAX_VARINT_BYTES);
    length = putVarint(length, (value << 1) ^ (value >> 63));
  }

  void write(int value) {
    write((long) value);
  }

  void write(boolean value) {
    write(value ? 1L : 0L);
  }

  void write(double value) {
    write(Double.doubleToLongBits(value));
  }

  void write(byte[] value) {
    write(value.length);
    reserve(value.length);
    System.arraycopy(value, 0, bytes, length, value.length);
    length += value.length;
  }

  /** Reserves one byte for a record's length, and returns the offset of its first field. */
  int beginRecord() {
    reserve(1);
    return ++length;
  }

  /** Writes the record's length as a varint, and moves the fields if that needs further bytes. */
  void endRecord(int start) {
    int byteCount = length - start;
    if (byteCount > 0x7F) {
      int extraBytes = (Integer.SIZE - 1 - Integer.numberOfLeadingZeros(byteCount)) / 7;
      reserve(extraBytes);
      System.arraycopy(bytes, start, bytes, start + extraBytes, byteCount);
      length += extraBytes;
    }
    putVarint(start - 1, byteCount);
  }

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, length);
  }

  /** Stores 7 bits a byte, least significant first, and returns the offset after the last byte. */
  private int putVarint(int start, long value) {
    int offset = start;
    long remaining = value;
    while ((remaining & ~0x7FL) != 0) {
      bytes[offset++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    bytes[offset] = (byte) remaining;
    return offset + 1;
  }

  private void reserve(int byteCount) {
    if (bytes.length - length < byteCount) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + byteCount));
    }
  }
}
