package org.baton.core.state;

import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Collectors;
import org.baton.api.Peer;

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

  /** Tells whether every majority has one of {@code answering} outside any one host. */
  public static boolean hasHostMargin(int absentCount, List<Peer> answering) {
    return !isMajority(
        absentCount + listLargestHost(answering).size(), absentCount + answering.size());
  }

  /** Tells whether all archives are intact, or every majority has one without the one fault. */
  public static boolean hasArchiveMargin(int silentCount, int faultyCount, int totalCount) {
    return silentCount + faultyCount == 0
        || !isMajority(silentCount + Math.max(faultyCount, 1), totalCount);
  }

  public static List<Peer> listLargestHost(List<Peer> members) {
    return members.stream().collect(Collectors.groupingBy(Peer::host)).values().stream()
        .max(Comparator.comparingInt(List::size))
        .orElse(List.of());
  }

  /** Returns the highest value that one member of every majority has reached. Sorts the array. */
  public static long findValueReachedByHalf(long[] values) {
    Arrays.sort(values);
    return values[getMajoritySize(values.length) - 1];
  }

  /** Returns how many other archives must be synced for one to be safe to stop. */
  public static int countArchivesRequiredAfterStop(int archiveCount, int voterCount) {
    // Either of two archives has every durable slot, but delivery waits for a view that replaces
    // the stopped one. That needs disks which may have failed unnoticed since the last view, so a
    // majority must remain without the stopped member and one more.
    int requiredOfTwo = isMajority(voterCount - 2, voterCount) ? 1 : 2;
    return archiveCount == 2 ? requiredOfTwo : getMajoritySize(archiveCount);
  }
}
