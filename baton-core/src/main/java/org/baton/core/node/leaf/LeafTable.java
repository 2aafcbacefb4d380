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

  /**
   * In an overload some node is always the slowest, and each leaf lowers the capacity further. Flow
   * control skips one voter in this many, so more leaves than that could not raise the rate.
   */
  private static final int VOTERS_PER_LEAF_IN_OVERLOAD = 10;

  /** A leaf that has been on time for this long gives way to a late node. */
  private static final long MIN_RECOVERY_NANOS = TimingConfig.DEFAULT.getStallTimeoutNanos();

  private static final long MIN_DURATION_NANOS = 2 * TimingConfig.DEFAULT.toleratedPauseNanos();

  private static final class Entry {
    /** A node that keeps up only as a leaf would otherwise delay the group at each expiry. */
    final Backoff backoff = new Backoff(8 * MIN_DURATION_NANOS);

    long lastLateNanos = Long.MIN_VALUE / 2;

    /** Like {@code lastLateNanos}, but a sole accusation sets it only when it makes the leaf. */
    long lastConfirmedLateNanos = Long.MIN_VALUE / 2;

    long durationNanos;
  }

  private record Accusation(long parentId, long expiryNanos) {}

  private final Map<Long, Entry> entries = new HashMap<>();
  private final Map<Long, Accusation> accusationsByChild = new HashMap<>();
  private final Map<Long, LatenessMeter> soleAccuserLateness = new HashMap<>();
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
    inheritedIds.forEach(nodeId -> addLeaf(nodeId, true, nowNanos));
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
      long causeId = resolveCauseId(delay, nowNanos, validityNanos);
      // The cause is late itself, or is a parent, which needs several accusers.
      boolean isConfirmed = causeId == delay.causeId();
      if (canBeLeaf(causeId, roster)
          && (causeId == delay.nodeId() || isSlowParent(causeId))
          && (leafIds.contains(causeId)
              || leafIds.size() < getMaxLeafCount(roster.getVoters().size())
              || tryRemoveLeafOnTimeSince(nowNanos - MIN_RECOVERY_NANOS, isConfirmed))) {
        addLeaf(causeId, isConfirmed, nowNanos);
      }
    }
  }

  /** Also removes the leaves that have departed, or now lead. */
  public void removeExpiredLeaves(Roster roster, long nowNanos) {
    entries.keySet().removeIf(nodeId -> !canBeLeaf(nodeId, roster));
    soleAccuserLateness.keySet().removeIf(nodeId -> !canBeLeaf(nodeId, roster));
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

  /**
   * A saturated downlink may queue only the busiest of its connections. So a node that alone keeps
   * waiting for a healthy parent, while the senders are throttled, is the cause itself.
   */
  private long resolveCauseId(Delay delay, long nowNanos, long validityNanos) {
    long causeId = delay.causeId();
    if (!areSendersThrottled
        || causeId == delay.nodeId()
        || leafIds.contains(causeId)
        || accusationsByChild.containsKey(causeId)
        || hasSeveralAccusers(causeId)) {
      return causeId;
    }
    LatenessMeter meter =
        soleAccuserLateness.computeIfAbsent(delay.nodeId(), _ -> new LatenessMeter());
    meter.recordLateness(validityNanos, nowNanos);
    return meter.isSlow(nowNanos) ? delay.nodeId() : causeId;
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

  /**
   * A sole accuser may merely have one link with a long delay, so its delays do not count against a
   * candidate whose lateness {@code isConfirmed}.
   */
  private boolean tryRemoveLeafOnTimeSince(long sinceNanos, boolean isConfirmed) {
    ToLongFunction<Long> getLastLateNanos =
        id -> {
          Entry entry = requireNonNull(entries.get(id));
          return isConfirmed ? entry.lastConfirmedLateNanos : entry.lastLateNanos;
        };
    return leafIds.stream()
        .min(Comparator.comparingLong(getLastLateNanos))
        .filter(nodeId -> getLastLateNanos.applyAsLong(nodeId) < sinceNanos)
        .map(leafIds::remove)
        .orElse(false);
  }

  private void addLeaf(long nodeId, boolean isConfirmed, long nowNanos) {
    Entry entry = entries.computeIfAbsent(nodeId, _ -> new Entry());
    boolean isNew = leafIds.add(nodeId);
    if (isNew) {
      if (nowNanos - entry.lastLateNanos > entry.durationNanos + MIN_DURATION_NANOS) {
        entry.backoff.reset();
      }
      entry.durationNanos = entry.backoff.recordAttempt(MIN_DURATION_NANOS);
    }
    entry.lastLateNanos = nowNanos;
    if (isNew || isConfirmed) {
      entry.lastConfirmedLateNanos = nowNanos;
    }
  }
}
