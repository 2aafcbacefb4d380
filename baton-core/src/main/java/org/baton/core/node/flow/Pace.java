package org.baton.core.node.flow;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.state.Quorums;
import org.baton.core.timing.TimingConfig;

/**
 * The index that the group has consumed: the lowest among the voters, without those that consume
 * nothing and without the slowest third. At least half of the voters have reached it, or are taking
 * a snapshot.
 */
final class Pace {
  /** A voter is skipped when it has reported no progress for this long. */
  static final long INACTIVITY_NANOS = TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  /** One voter in this many is skipped, or one host in this many if that is more. */
  private static final int SKIP_DIVISOR = 3;

  /** A voter that is behind the pace spends one in this many messages on catching up. */
  private static final int CATCH_UP_DIVISOR = 8;

  private static final class Voter {
    String host = "";
    long consumedIndex;
    long progressNanos = Long.MIN_VALUE / 2;
    boolean isAwaited;
    boolean isTakingSnapshot;

    /**
     * How far the voter fell behind while it was skipped. If it counts again, the pace follows its
     * rate, instead of stopping until it has caught up.
     */
    double excusedCount;

    long getPosition() {
      return consumedIndex + (long) excusedCount;
    }
  }

  private Map<Long, Voter> voters = Map.of();
  private final Map<String, Integer> voterCountsByHost = new HashMap<>();
  private long index;
  private long inactivityNanos = INACTIVITY_NANOS;

  /** A healthy member that shares its core may not run for several slots. */
  void setMembersPerCore(int membersPerCore) {
    inactivityNanos = INACTIVITY_NANOS * membersPerCore;
  }

  void setVoters(List<Peer> members) {
    voterCountsByHost.clear();
    members.forEach(member -> voterCountsByHost.merge(member.host(), 1, Integer::sum));
    Map<Long, Voter> previous = voters;
    voters = new LinkedHashMap<>();
    for (Peer member : members) {
      Voter voter = previous.getOrDefault(member.id(), new Voter());
      voter.host = member.host();
      voters.put(member.id(), voter);
    }
  }

  /** These voters are never skipped. */
  void setAwaitedVoters(Set<Long> memberIds) {
    voters.forEach((id, voter) -> voter.isAwaited = memberIds.contains(id));
  }

  /** These voters do not count as stopped applications. */
  void setSnapshotTakers(Set<Long> memberIds) {
    voters.forEach((id, voter) -> voter.isTakingSnapshot = memberIds.contains(id));
  }

  void recordConsumed(long memberId, long consumedIndex, long orderedIndex, long nowNanos) {
    Voter voter = voters.get(memberId);
    if (voter != null && consumedIndex > voter.consumedIndex) {
      double repaidCount = (double) (consumedIndex - voter.consumedIndex) / CATCH_UP_DIVISOR;
      voter.excusedCount =
          Math.max(
              Math.min(voter.excusedCount - repaidCount, (double) (orderedIndex - consumedIndex)),
              (double) Math.max(index - consumedIndex, 0));
      voter.consumedIndex = consumedIndex;
      voter.progressNanos = nowNanos;
    }
  }

  long getIndex() {
    return index;
  }

  void advanceTo(long newIndex) {
    index = Math.max(index, newIndex);
  }

  /** Advances the pace as far as the reports allow. */
  void updateIndex(long nowNanos) {
    long[] positions = new long[voters.size()];
    List<Voter> activeVoters = new ArrayList<>(voters.size());
    long limit = Long.MAX_VALUE;
    long highestPosition = 0;
    int count = 0;
    for (Voter voter : voters.values()) {
      boolean isActive = nowNanos - voter.progressNanos < inactivityNanos;
      positions[count++] =
          voter.isTakingSnapshot && !isActive ? Long.MAX_VALUE : voter.getPosition();
      highestPosition = Math.max(highestPosition, voter.getPosition());
      limit = voter.isAwaited ? Math.min(limit, voter.getPosition()) : limit;
      if (isActive) {
        activeVoters.add(voter);
      }
    }
    activeVoters.sort(Comparator.comparingLong(Voter::getPosition));
    int skippedCount = countSkippedVoters(activeVoters);
    if (skippedCount < activeVoters.size()) {
      limit = Math.min(limit, activeVoters.get(skippedCount).getPosition());
    }
    advanceTo(
        Math.min(limit, Math.min(highestPosition, Quorums.findValueReachedByHalf(positions))));
  }

  /** Hosts count whole, as long as a majority of the voters remains. */
  private int countSkippedVoters(List<Voter> slowestFirst) {
    int maxHostCount = Math.max(voterCountsByHost.size() / SKIP_DIVISOR, 1);
    int count = 0;
    for (String host :
        slowestFirst.stream().map(it -> it.host).distinct().limit(maxHostCount).toList()) {
      int newCount = count + requireNonNull(voterCountsByHost.get(host));
      count = Quorums.intersectsEveryMajority(newCount, voters.size()) ? count : newCount;
    }
    return Math.max(count, voters.size() / SKIP_DIVISOR);
  }
}
