package org.baton.core.view;

import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.ToLongFunction;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.core.state.Membership;
import org.baton.core.timing.TimingConfig;

/** Decides when to poll the evicted members that may still be running. */
final class EvictedMembers {
  /** The next poll follows after the time since the first one, divided by this. */
  private static final int INTERVAL_DIVISOR = 4;

  /** A member that knows no current address learns of its eviction only from a poll. */
  private static final long MAX_INTERVAL_NANOS = TimingConfig.DEFAULT.removalDeadlineNanos();

  private record Schedule(long firstNanos, long nextNanos) {}

  private static final Schedule TERMINATED = new Schedule(0, Long.MAX_VALUE);

  private final Map<Peer, Schedule> schedules = new HashMap<>();

  /**
   * Returns up to {@code maxCount} members to poll now, the new evictions and then the longest
   * overdue first.
   */
  List<Peer> takeDueMembers(Membership membership, int maxCount, long nowNanos) {
    List<Peer> evicted =
        membership.listUnreplacedDepartures().reversed().stream()
            .filter(it -> !it.voluntary())
            .map(Departure::member)
            .toList();
    schedules.keySet().retainAll(Set.copyOf(evicted));
    Schedule initial = new Schedule(nowNanos, Long.MIN_VALUE);
    ToLongFunction<Peer> dueNanos = it -> schedules.getOrDefault(it, initial).nextNanos();
    List<Peer> dueMembers =
        evicted.stream()
            .filter(it -> dueNanos.applyAsLong(it) <= nowNanos)
            .sorted(Comparator.comparingLong(dueNanos))
            .limit(maxCount)
            .toList();
    for (Peer member : dueMembers) {
      long firstNanos = schedules.getOrDefault(member, initial).firstNanos();
      long intervalNanos = Math.min((nowNanos - firstNanos) / INTERVAL_DIVISOR, MAX_INTERVAL_NANOS);
      schedules.put(member, new Schedule(firstNanos, nowNanos + intervalNanos));
    }
    return dueMembers;
  }

  void recordTermination(Peer member) {
    schedules.replace(member, TERMINATED);
  }
}
