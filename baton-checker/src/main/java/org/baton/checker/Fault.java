package org.baton.checker;

import java.util.List;

/**
 * One entry of the fault log. Take the time just after a fault takes effect, and just before it is
 * lifted, so that the logged span lies within the real one.
 *
 * @param members member indexes; each names the incarnation that runs at {@code timeNanos}
 * @param sides the member indexes on each side of a partition; an unlisted member reaches all
 * @param eventIndex the scenario event that caused the entry, or {@link #NO_EVENT}
 * @param repetition the repetition of that event, from 0
 * @param detail the request's id for {@link Kind#SWAP}; otherwise free text, such as the swap phase
 */
public record Fault(
    long timeNanos,
    Kind kind,
    List<Integer> members,
    List<List<Integer>> sides,
    int eventIndex,
    int repetition,
    String detail) {
  public static final int NO_EVENT = -1;

  public enum Kind {
    KILL,
    PAUSE,
    RESUME,
    /** Replaces any earlier partition. */
    PARTITION,
    /** Drops only the packets to the first side. Replaces any earlier partition. */
    ONE_WAY_PARTITION,
    HEAL,
    RESTART,
    JOIN,
    LEAVE,
    SLOW_CONSUMER,
    SLOW_CONSUMER_END,
    /** Degrades the links of the members in any way that is not a partition. */
    SET_NETWORK,
    SET_NETWORK_END,
    SLOW_CPU,
    SLOW_CPU_END,
    /** The hypervisor withholds CPU time from the members' machine. Measured, not injected. */
    STEAL,
    STEAL_END,
    /** Not a fault by itself: the members' links have a bandwidth limit. */
    BANDWIDTH_CAP,
    BANDWIDTH_CAP_END,
    /** Not a fault: the group is asked to raise its feature level. */
    FINALIZE,
    /** Not a fault: associates a swap request with its event. */
    SWAP
  }

  public Fault {
    members = List.copyOf(members);
    sides = sides.stream().map(List::copyOf).toList();
  }

  public static Fault of(long timeNanos, Kind kind, Integer... members) {
    return of(timeNanos, kind, List.of(members));
  }

  public static Fault of(long timeNanos, Kind kind, List<Integer> members) {
    return new Fault(timeNanos, kind, members, List.of(), NO_EVENT, 0, "");
  }

  public static Fault ofPartition(long timeNanos, List<List<Integer>> sides, boolean oneWay) {
    Kind kind = oneWay ? Kind.ONE_WAY_PARTITION : Kind.PARTITION;
    return new Fault(timeNanos, kind, List.of(), sides, NO_EVENT, 0, "");
  }

  public Fault withEvent(int newEventIndex, int newRepetition, String newDetail) {
    return new Fault(timeNanos, kind, members, sides, newEventIndex, newRepetition, newDetail);
  }
}
