package org.baton.scenario.workload;

/** Derives independent seeds, so that every process computes the same workload by itself. */
public final class Seeds {
  private Seeds() {}

  /** Returns a well-mixed function of both arguments (the SplitMix64 finalizer). */
  public static long derive(long seed, long key) {
    return mixBits(mixBits(seed) + key);
  }

  private static long mixBits(long value) {
    long bits = value + 0x9e3779b97f4a7c15L;
    bits = (bits ^ (bits >>> 30)) * 0xbf58476d1ce4e5b9L;
    bits = (bits ^ (bits >>> 27)) * 0x94d049bb133111ebL;
    return bits ^ (bits >>> 31);
  }
}
