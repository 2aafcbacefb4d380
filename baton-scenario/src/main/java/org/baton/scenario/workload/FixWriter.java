package org.baton.scenario.workload;

import static java.nio.charset.StandardCharsets.US_ASCII;

/** Encodes one FIX 4.4 message at a time into a byte array, without allocating. */
final class FixWriter {
  /** The length of the checksum field that {@link #finishMessage} appends. */
  static final int TRAILER_BYTES = 7;

  private static final byte SEPARATOR = 1;
  private static final byte[] HEADER = "8=FIX.4.4\u00019=0000".getBytes(US_ASCII);
  private static final byte[] BASE_32 = "0123456789ABCDEFGHJKMNPQRSTVWXYZ".getBytes(US_ASCII);

  private byte[] target = {};
  private int start;
  private int position;

  void startMessage(byte[] newTarget, int offset) {
    target = newTarget;
    start = offset;
    position = offset;
    putBytes(HEADER);
  }

  /** Fills in the body length, appends the checksum, and returns the offset after the message. */
  int finishMessage() {
    int bodyEnd = position;
    position = start + HEADER.length - 4;
    putDigits(bodyEnd - start - HEADER.length, 4);
    position = bodyEnd;
    int checksum = SEPARATOR;
    for (int i = start; i < bodyEnd; i++) {
      checksum += target[i];
    }
    startField(10).putDigits(checksum & 0xff, 3);
    target[position++] = SEPARATOR;
    return position;
  }

  /** Returns the length that the message would have if it were finished now. */
  int getLength() {
    return position + 1 - start + TRAILER_BYTES;
  }

  /** Ends the previous field and starts the value of {@code tag}. */
  FixWriter startField(int tag) {
    target[position++] = SEPARATOR;
    return putNumber(tag).putCharacter('=');
  }

  FixWriter putCharacter(int character) {
    target[position++] = (byte) character;
    return this;
  }

  FixWriter putBytes(byte[] bytes) {
    System.arraycopy(bytes, 0, target, position, bytes.length);
    position += bytes.length;
    return this;
  }

  FixWriter putNumber(long value) {
    int digitCount = 1;
    for (long limit = 10; limit <= value; limit *= 10) {
      digitCount++;
    }
    return putDigits(value, digitCount);
  }

  /** Writes the last {@code digitCount} decimal digits of {@code value}. */
  FixWriter putDigits(long value, int digitCount) {
    for (int i = digitCount - 1; i >= 0; i--, value /= 10) {
      target[position + i] = (byte) ('0' + value % 10);
    }
    position += digitCount;
    return this;
  }

  /** Writes the low bits of {@code bits} as at most 12 base-32 characters. */
  FixWriter putIdentifier(long bits, int characterCount) {
    for (int i = 0; i < characterCount; i++, bits >>>= 5) {
      target[position++] = BASE_32[(int) bits & 31];
    }
    return this;
  }

  FixWriter putPrice(long cents) {
    return putNumber(cents / 100).putCharacter('.').putDigits(cents, 2);
  }

  /** Writes {@code HH:MM:SS.ssssss}. */
  FixWriter putTimeOfDay(long micros) {
    long seconds = micros / 1_000_000;
    putDigits(seconds / 3600 % 24, 2).putCharacter(':');
    putDigits(seconds / 60 % 60, 2).putCharacter(':');
    return putDigits(seconds % 60, 2).putCharacter('.').putDigits(micros, 6);
  }
}
