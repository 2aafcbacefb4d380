package org.baton.core.view;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.core.state.Membership;

/** Decides when to poll the evicted members that may still be running. */
final class EvictedMembers {
  /** The next poll follows after the time since the first one, divided by this. */
  private static final int INTERVAL_DIVISOR = 4;

  private record Schedule(long firstNanos, long nextNanos) {}

  private static final Schedule TERMINATED = new Schedule(0, Long.MAX_VALUE);

  private final Map<Peer, Schedule> schedules = new HashMap<>();

  /** Returns up to {@code maxCount} members to poll now, the latest evictions first. */
  List<Peer> takeDueMembers(Membership membership, int maxCount, long nowNanos) {
    List<Peer> evicted =
        membership.listUnreplacedDepartures().reversed().stream()
            .filter(it -> !it.voluntary())
            .map(Departure::member)
            .toList();
    schedules.keySet().retainAll(Set.copyOf(evicted));
    List<Peer> dueMembers = new ArrayList<>();
    for (Peer member : evicted) {
      Schedule last = schedules.getOrDefault(member, new Schedule(nowNanos, nowNanos));
      if (last.nextNanos() <= nowNanos && dueMembers.size() < maxCount) {
        long intervalNanos = (nowNanos - last.firstNanos()) / INTERVAL_DIVISOR;
        schedules.put(member, new Schedule(last.firstNanos(), nowNanos + intervalNanos));
        dueMembers.add(member);
      }
    }
    return dueMembers;
  }

  void recordTermination(Peer member) {
    schedules.replace(member, TERMINATED);
  }
}
