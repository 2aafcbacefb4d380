package org.baton.core.node.leaf;

import static java.util.Objects.requireNonNull;

import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.Roster;

/** The leader's choice of leaves. */
public final class LeafTable {
  /** The other nodes take over the upload of the leaves, so one voter in this many can be one. */
  private static final int VOTERS_PER_LEAF = 3;

  /** In an overload some node is always the slowest, and each leaf lowers the capacity further. */
  private static final int VOTERS_PER_LEAF_IN_OVERLOAD = 10;

  /** A leaf that has been on time for this long gives way to a late node. */
  private static final long MIN_RECOVERY_NANOS = TimingConfig.DEFAULT.getStallTimeoutNanos();

  /** A short pause must not cost a relay for long. A node that stays slow is demoted. */
  private static final long MIN_DURATION_NANOS = TimingConfig.DEFAULT.getStallTimeoutNanos();

  private static final class Entry {
    /** A node that keeps up only as a leaf would otherwise delay the group at each expiry. */
    final Backoff backoff = new Backoff(64 * MIN_DURATION_NANOS);

    long lastLateNanos = Long.MIN_VALUE / 2;

    long durationNanos;
  }

  private record Accusation(long parentId, long expiryNanos) {}

  private final Map<Long, Entry> entries = new HashMap<>();
  private final Map<Long, Accusation> accusationsByChild = new HashMap<>();
  private final Set<Long> leafIds = new LinkedHashSet<>();
  private boolean areSendersThrottled;

  public void setSendersThrottled(boolean areThrottled) {
    areSendersThrottled = areThrottled;
  }

  public List<Long> listLeafIds() {
    return List.copyOf(leafIds);
  }

  /** Continues with the leaves of the previous leader. */
  public void inheritLeaves(List<Long> inheritedIds, long nowNanos) {
    leafIds.clear();
    inheritedIds.forEach(nodeId -> addLeaf(nodeId, nowNanos));
  }

  /** Each delay counts as current for {@code validityNanos}. */
  public void recordDelays(List<Delay> delays, Roster roster, long nowNanos, long validityNanos) {
    accusationsByChild.values().removeIf(accusation -> accusation.expiryNanos() < nowNanos);
    for (Delay delay : delays) {
      if (delay.causeId() != delay.nodeId()) {
        accusationsByChild.put(
            delay.nodeId(), new Accusation(delay.causeId(), nowNanos + validityNanos));
      }
    }
    for (Delay delay : delays) {
      long causeId = delay.causeId();
      if (canBeLeaf(causeId, roster)
          && (causeId == delay.nodeId() || isSlowParent(causeId))
          && (leafIds.contains(causeId)
              || !isEligible(causeId, roster)
              || tryMakeRoom(roster, nowNanos))) {
        addLeaf(causeId, nowNanos);
      }
    }
  }

  /** Also removes the leaves that have departed, or now lead. */
  public void removeExpiredLeaves(Roster roster, long nowNanos) {
    entries.keySet().removeIf(nodeId -> !canBeLeaf(nodeId, roster));
    leafIds.removeIf(
        nodeId -> {
          Entry entry = entries.get(nodeId);
          return entry == null || nowNanos - entry.lastLateNanos >= entry.durationNanos;
        });
  }

  private int getMaxLeafCount(int voterCount) {
    int maxCount = voterCount / VOTERS_PER_LEAF;
    return areSendersThrottled
        ? Math.min(maxCount, Math.ceilDiv(voterCount, VOTERS_PER_LEAF_IN_OVERLOAD))
        : maxCount;
  }

  private static boolean canBeLeaf(long nodeId, Roster roster) {
    return roster.isVoter(nodeId) && nodeId != roster.getLeader().id();
  }

  private static boolean isEligible(long nodeId, Roster roster) {
    return roster.isEligible(requireNonNull(roster.findMember(nodeId)));
  }

  /** A parent that waits for a slow parent of its own is excused. */
  private boolean isSlowParent(long nodeId) {
    Accusation own = accusationsByChild.get(nodeId);
    return hasSeveralAccusers(nodeId)
        && (own == null
            || !(leafIds.contains(own.parentId()) || hasSeveralAccusers(own.parentId())));
  }

  private boolean hasSeveralAccusers(long nodeId) {
    return accusationsByChild.values().stream().filter(it -> it.parentId() == nodeId).count() > 1;
  }

  /** A demoted leaf, which may not have executed its demotion yet, takes no room. */
  private boolean tryMakeRoom(Roster roster, long nowNanos) {
    List<Long> countedIds = leafIds.stream().filter(id -> isEligible(id, roster)).toList();
    int eligibleCount = (int) roster.getVoters().stream().filter(roster::isEligible).count();
    ToLongFunction<Long> getLastLateNanos = id -> requireNonNull(entries.get(id)).lastLateNanos;
    return countedIds.size() < getMaxLeafCount(eligibleCount)
        || countedIds.stream()
            .min(Comparator.comparingLong(getLastLateNanos))
            .filter(id -> getLastLateNanos.applyAsLong(id) < nowNanos - MIN_RECOVERY_NANOS)
            .map(leafIds::remove)
            .orElse(false);
  }

  private void addLeaf(long nodeId, long nowNanos) {
    Entry entry = entries.computeIfAbsent(nodeId, _ -> new Entry());
    if (leafIds.add(nodeId)) {
      if (nowNanos - entry.lastLateNanos > entry.durationNanos + MIN_DURATION_NANOS) {
        entry.backoff.reset();
      }
      entry.durationNanos = entry.backoff.recordAttempt(MIN_DURATION_NANOS);
    }
    entry.lastLateNanos = nowNanos;
  }
}
