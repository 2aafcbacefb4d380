package org.baton.scenario.member;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.baton.scenario.workload.Seeds;

/**
 * Application state of {@code byteCount} incompressible bytes. They are a function of the seed and
 * the snapshot's index, so a donor needs no memory for them and a joiner can verify every one.
 */
record SeededState(long seed, long byteCount) {
  private static final int CHUNK_BYTES = 64 << 10;

  void writeState(long index, OutputStream output) throws IOException {
    var random = new SplittableRandom(Seeds.derive(seed, index));
    byte[] chunk = new byte[CHUNK_BYTES];
    for (long offset = 0; offset < byteCount; offset += CHUNK_BYTES) {
      random.nextBytes(chunk);
      output.write(chunk, 0, (int) Math.min(CHUNK_BYTES, byteCount - offset));
    }
  }

  /** Throws unless {@code input} holds exactly what {@link #writeState} writes at {@code index}. */
  void verifyState(long index, InputStream input) throws IOException {
    var random = new SplittableRandom(Seeds.derive(seed, index));
    byte[] expected = new byte[CHUNK_BYTES];
    byte[] actual = new byte[CHUNK_BYTES];
    for (long offset = 0; offset < byteCount; offset += CHUNK_BYTES) {
      random.nextBytes(expected);
      int length = (int) Math.min(CHUNK_BYTES, byteCount - offset);
      int readLength = input.readNBytes(actual, 0, length);
      int mismatch = Arrays.mismatch(expected, 0, length, actual, 0, readLength);
      if (mismatch >= 0) {
        throw new IOException(
            "the snapshot at index %d is wrong or truncated at offset %d"
                .formatted(index, offset + mismatch));
      }
    }
    if (input.read() >= 0) {
      throw new IOException("the snapshot at index " + index + " exceeds " + byteCount + " bytes");
    }
  }
}
