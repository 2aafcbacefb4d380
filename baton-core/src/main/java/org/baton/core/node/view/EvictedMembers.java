package org.baton.core.node.view;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.baton.api.Departure;
import org.baton.api.Peer;
import org.baton.core.state.Membership;
import org.baton.core.timing.TimingConfig;

/** Decides when to poll the evicted members that may still be running. */
public final class EvictedMembers {
  /** The next poll follows after the time since the first one, divided by this. */
  private static final int INTERVAL_DIVISOR = 4;

  /** A member that knows no current address learns of its eviction only from a poll. */
  private static final long MAX_INTERVAL_NANOS = TimingConfig.DEFAULT.removalDeadlineNanos();

  private record Schedule(long firstNanos, long nextNanos, boolean hasRefused) {
    Schedule computeNext(long nowNanos) {
      long intervalNanos =
          hasRefused
              ? MAX_INTERVAL_NANOS
              : Math.min((nowNanos - firstNanos) / INTERVAL_DIVISOR, MAX_INTERVAL_NANOS);
      return new Schedule(firstNanos, nowNanos + intervalNanos, hasRefused);
    }
  }

  private static final Schedule TERMINATED = new Schedule(0, Long.MAX_VALUE, true);

  private final Map<Peer, Schedule> schedules = new HashMap<>();

  /**
   * Returns the members to poll now, the new evictions and then the longest overdue first. Those
   * that have refused a connection have a {@code maxCount} of their own, so they delay no others.
   */
  public List<Peer> takeDueMembers(Membership membership, int maxCount, long nowNanos) {
    List<Peer> evicted =
        membership.listUnreplacedDepartures().reversed().stream()
            .filter(it -> !it.voluntary())
            .map(Departure::member)
            .toList();
    schedules.keySet().retainAll(Set.copyOf(evicted));
    Schedule initial = new Schedule(nowNanos, Long.MIN_VALUE, false);
    Function<Peer, Schedule> getSchedule = it -> schedules.getOrDefault(it, initial);
    List<Peer> dueMembers = new ArrayList<>();
    for (boolean hasRefused : List.of(false, true)) {
      evicted.stream()
          .filter(it -> getSchedule.apply(it).hasRefused() == hasRefused)
          .filter(it -> getSchedule.apply(it).nextNanos() <= nowNanos)
          .sorted(Comparator.comparingLong(it -> getSchedule.apply(it).nextNanos()))
          .limit(maxCount)
          .forEachOrdered(dueMembers::add);
    }
    for (Peer member : dueMembers) {
      schedules.put(member, getSchedule.apply(member).computeNext(nowNanos));
    }
    return dueMembers;
  }

  /** Only slows the polls, because a firewall also refuses connections to a running member. */
  public void recordRefusedConnection(Peer member, long nowNanos) {
    schedules.computeIfPresent(
        member,
        (_, schedule) ->
            schedule.hasRefused()
                ? schedule
                : new Schedule(schedule.firstNanos(), nowNanos + MAX_INTERVAL_NANOS, true));
  }

  /**
   * Ends the polls of an address that has refused a connection earlier. A process outside the group
   * listens there now, and may log each poll.
   */
  public void recordRefusedHandshake(Peer member) {
    schedules.computeIfPresent(
        member, (_, schedule) -> schedule.hasRefused() ? TERMINATED : schedule);
  }
}
