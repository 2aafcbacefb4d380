package org.baton.core.state;

/** The definition of a majority: more than half, so that any two majorities intersect. */
public final class Quorums {
  private Quorums() {}

  public static int getMajoritySize(int totalCount) {
    return totalCount / 2 + 1;
  }

  public static boolean isMajority(long count, int totalCount) {
    return count >= getMajoritySize(totalCount);
  }
}
