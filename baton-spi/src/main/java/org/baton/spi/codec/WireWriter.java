package org.baton.spi.codec;

import java.util.Arrays;

/** Appends primitive values to a growing array. */
final class WireWriter {
  private static final int MAX_VARINT_BYTES = 10;

  private byte[] bytes = new byte[128];
  private int length;

  /** Writes a zigzag varint: 7 bits a byte, least significant first. */
  void write(long value) {
    reserve(MAX_VARINT_BYTES);
    long remaining = (value << 1) ^ (value >> 63);
    while ((remaining & ~0x7FL) != 0) {
      bytes[length++] = (byte) (remaining | 0x80);
      remaining >>>= 7;
    }
    bytes[length++] = (byte) remaining;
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

  byte[] toByteArray() {
    return Arrays.copyOf(bytes, length);
  }

  private void reserve(int byteCount) {
    if (bytes.length - length < byteCount) {
      bytes = Arrays.copyOf(bytes, Math.max(2 * bytes.length, length + byteCount));
    }
  }
}
