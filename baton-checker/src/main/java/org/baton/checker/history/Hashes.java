package org.baton.checker.history;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/** The hash functions that the recorder and the checker share. */
public final class Hashes {
  private Hashes() {}

  /** Returns one message's term of its sender's digest. The digest is the sum of the terms. */
  public static int hashMessage(long sequence, int payloadHash) {
    return (int) mix(sequence << 32 | Integer.toUnsignedLong(payloadHash));
  }

  /** Returns the CRC32C of the remaining bytes, and leaves the position unchanged. */
  static int hashPayload(CRC32C checksum, ByteBuffer payload) {
    int position = payload.position();
    checksum.reset();
    checksum.update(payload);
    payload.position(position);
    return (int) checksum.getValue();
  }

  static long extendRunningHash(long hash, long index, long senderId, int messageHash) {
    return mix((hash ^ senderId) + (index << 32 | Integer.toUnsignedLong(messageHash)));
  }

  /** The finalizer of SplitMix64, which is a bijection. */
  private static long mix(long value) {
    long mixed = (value ^ value >>> 30) * 0xbf58476d1ce4e5b9L;
    mixed = (mixed ^ mixed >>> 27) * 0x94d049bb133111ebL;
    return mixed ^ mixed >>> 31;
  }
}
