package org.baton.checker.history;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** Computes the CRC32C of payloads without allocating. Not thread-safe. */
final class PayloadHasher {
  private final CRC32C checksum = new CRC32C();
  private final byte[] scratch = new byte[4096];

  /** Hashes the remaining bytes, and leaves the position unchanged. */
  int hashPayload(ByteBuffer payload) {
    int position = payload.position();
    checksum.reset();
    if (payload.isDirect() || payload.hasArray()) {
      checksum.update(payload);
      payload.position(position);
    } else {
      // For a read-only heap buffer, CRC32C would allocate an array on every call.
      for (int offset = position; offset < payload.limit(); offset += scratch.length) {
        int length = Math.min(scratch.length, payload.limit() - offset);
        payload.get(offset, scratch, 0, length);
        checksum.update(scratch, 0, length);
      }
    }
    return (int) checksum.getValue();
  }
}
