package org.baton.blackbox;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.concurrent.ThreadLocalRandom;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import org.baton.api.Member;

/** A payload is its send's token, then random bytes. */
final class Payloads {
  /** The length of a sender's last message of a run, and of no other. */
  static final int FINAL_LENGTH = Long.BYTES;

  private Payloads() {}

  /** Draws mostly 200 to 2,000 bytes, and rarely a length around the limits. */
  static int drawLength() {
    Random random = ThreadLocalRandom.current();
    return switch (random.nextInt(4000)) {
      case 0 -> Member.MAX_MESSAGE_BYTES;
      case 1 -> Member.MAX_MESSAGE_BYTES + 1;
      case 2, 3, 4, 5 -> random.nextInt(2000, 200_000);
      case 6, 7, 8, 9 -> random.nextInt(FINAL_LENGTH + 1, 200);
      default -> random.nextInt(200, 2001);
    };
  }

  /** Returns a buffer whose position is not 0. Half of the payloads are compressible. */
  static ByteBuffer createPayload(long token, int length) {
    int offset = 3;
    byte[] bytes = new byte[offset + length];
    ThreadLocalRandom.current().nextBytes(bytes);
    if (token % 2 == 0) {
      Arrays.fill(bytes, bytes.length / 4, bytes.length, (byte) token);
    }
    return ByteBuffer.wrap(bytes).putLong(offset, token).position(offset);
  }

  static long computeDigest(ByteBuffer payload) {
    CRC32 high = new CRC32();
    CRC32C low = new CRC32C();
    high.update(payload.duplicate());
    low.update(payload.duplicate());
    return high.getValue() << 32 | low.getValue();
  }
}
