package org.baton.scenario.workload;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.SplittableRandom;

/** Incompressible bytes, in chunks that are concatenated to reach a payload's size. */
final class RandomCorpus implements Corpus {
  private static final int CHUNK_BYTES = 128;
  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);

  private final SplittableRandom random;

  RandomCorpus(SplittableRandom random) {
    this.random = random;
  }

  @Override
  public int writeMessage(byte[] target, int offset) {
    for (int i = 0; i < CHUNK_BYTES; i += Long.BYTES) {
      LONGS.set(target, offset + i, random.nextLong());
    }
    return offset + CHUNK_BYTES;
  }

  @Override
  public int getMaxMessageBytes() {
    return CHUNK_BYTES;
  }
}
