package org.baton.core.state;

import java.util.Arrays;

/** The definition of a majority: more than half, so that any two majorities intersect. */
public final class Quorums {
  private Quorums() {}

  public static int getMajoritySize(int totalCount) {
    return totalCount / 2 + 1;
  }

  public static boolean isMajority(long count, int totalCount) {
    return count >= getMajoritySize(totalCount);
  }

  /** Tells whether the others are no majority, so that {@code count} is at least half. */
  public static boolean intersectsEveryMajority(long count, int totalCount) {
    return !isMajority(totalCount - count, totalCount);
  }

  /** Returns the highest value that one member of every majority has reached. Sorts the array. */
  public static long findValueReachedByHalf(long[] values) {
    Arrays.sort(values);
    return values[getMajoritySize(values.length) - 1];
  }
}
