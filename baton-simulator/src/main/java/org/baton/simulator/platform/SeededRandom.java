package org.baton.simulator.platform;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** The source of every choice in a simulation. Its sequence is equal on all JVMs. */
public final class SeededRandom {
  private final SplittableRandom generator;

  public SeededRandom(long seed) {
    this(new SplittableRandom(seed));
  }

  private SeededRandom(SplittableRandom generator) {
    this.generator = generator;
  }

  /** Returns an independent generator, so that one component's draws do not shift another's. */
  public SeededRandom split() {
    return new SeededRandom(generator.split());
  }

  public RandomGenerator getGenerator() {
    return generator;
  }

  /** Returns true with the given probability. */
  public boolean nextBoolean(double probability) {
    return probability > 0 && generator.nextDouble() < probability;
  }

  /** Returns a uniform value from {@code min} to {@code max}, inclusive. */
  public int nextInt(int min, int max) {
    return generator.nextInt(min, max + 1);
  }

  /** Returns a uniform value from 0 to {@code max}, inclusive. */
  public long nextLong(long max) {
    return generator.nextLong(max + 1);
  }

  /** Returns a value between two positive bounds, with all orders of magnitude equally likely. */
  public double nextLogUniform(double min, double max) {
    return min * StrictMath.pow(max / min, generator.nextDouble());
  }

  /** Returns a log-uniform duration in nanoseconds. */
  public long nextNanos(double minMillis, double maxMillis) {
    return (long) (nextLogUniform(minMillis, maxMillis) * 1e6);
  }

  public long nextExponential(double mean) {
    return (long) (-mean * StrictMath.log(1 - generator.nextDouble()));
  }

  public <T> T choose(List<T> values) {
    return values.get(generator.nextInt(values.size()));
  }

  /** Returns up to {@code count} distinct elements in random order. */
  public <T> List<T> sample(List<T> values, int count) {
    List<T> shuffled = new ArrayList<>(values);
    Collections.shuffle(shuffled, generator);
    return List.copyOf(shuffled.subList(0, Math.min(count, shuffled.size())));
  }

  public byte[] nextBytes(int count) {
    byte[] bytes = new byte[count];
    generator.nextBytes(bytes);
    return bytes;
  }
}
