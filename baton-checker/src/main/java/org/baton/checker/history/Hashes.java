package org.baton.checker.history;

/** The hash functions that the recorder and the checker share. */
public final class Hashes {
  private Hashes() {}

  /** Returns one message's term of its sender's digest. The digest is the sum of the terms. */
  public static int hashMessage(long sequence, int payloadHash) {
    return (int) mix(sequence << 32 | Integer.toUnsignedLong(payloadHash));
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
