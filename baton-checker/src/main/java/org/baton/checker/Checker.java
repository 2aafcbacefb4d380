package org.baton.checker;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.baton.checker.history.History;

/** Checks every {@link Invariant}, from the histories and the fault log. */
public final class Checker {
  private Checker() {}

  /** Checks a run that has drained. {@code histories} has one entry per incarnation. */
  public static Map<Invariant, InvariantResult> check(List<History> histories, FaultLog faultLog) {
    return check(new Timeline(histories, faultLog));
  }

  public static Map<Invariant, InvariantResult> check(Timeline timeline) {
    return check(timeline, Map.of(), Map.of());
  }

  /**
   * Checks that subscribers, and joiners after their checkpoints, got a range of the members'
   * sequence: every message and event once, and none that the surviving members lack.
   *
   * @param readers their histories, whose member indexes no member has
   */
  public static Map<Invariant, InvariantResult> checkReaders(
      List<History> members, List<History> readers, FaultLog faultLog) {
    var timeline =
        new Timeline(Stream.concat(members.stream(), readers.stream()).toList(), faultLog);
    Map<Invariant, Findings> collected = new EnumMap<>(Invariant.class);
    Function<Invariant, Findings> findings =
        key -> collected.computeIfAbsent(key, _ -> new Findings());
    new OrderCheck(timeline, findings).run();
    new CallbackCheck(timeline, findings).run();
    return toResults(collected);
  }

  /** Returns the evicted members that had no logged fault beyond a tolerated pause. */
  public static List<Incarnation> listUnexplainedEvictions(Timeline timeline) {
    var check = new RemovalCheck(timeline, new Findings());
    return timeline.getMembers().stream()
        .filter(member -> check.findUnexplainedEviction(member).isPresent())
        .toList();
  }

  /**
   * Adds what only an observer inside the members knows. The keys of both maps are member ids.
   *
   * @param removalNanos a time by which the member's removal had been committed
   */
  public static Map<Invariant, InvariantResult> check(
      Timeline timeline, Map<Long, FinalViews> finalViews, Map<Long, Long> removalNanos) {
    Map<Invariant, Findings> collected = new EnumMap<>(Invariant.class);
    Function<Invariant, Findings> findings =
        key -> collected.computeIfAbsent(key, _ -> new Findings());
    new OrderCheck(timeline, findings).run();
    new CallbackCheck(timeline, findings).run();
    new SendCheck(timeline, findings).run();
    new NameCheck(timeline, findings.apply(Invariant.NAMED_ONCE)).run();
    RealTimeCheck.checkOrder(
        timeline,
        findings.apply(Invariant.REAL_TIME_ORDER),
        findings.apply(Invariant.READ_BARRIER));
    ReplicatedEventCheck.checkViews(timeline, findings.apply(Invariant.VIRTUAL_SYNCHRONY));
    LeaveCheck.checkLeavers(timeline, findings.apply(Invariant.VIRTUAL_SYNCHRONY));
    new SwapCheck(timeline, findings.apply(Invariant.SWAP_ATOMICITY)).run();
    new MajorityCheck(timeline, removalNanos, findings.apply(Invariant.MAJORITY_REQUIRED)).run();
    new RestartCheck(timeline, finalViews, findings).run();
    new RemovalCheck(timeline, findings.apply(Invariant.CRASH_REMOVAL_WITHIN_5_S)).run();
    new RejoinCheck(timeline, findings.apply(Invariant.REJOIN_AS_NEW_MEMBER)).run();
    new ProgressCheck(timeline, findings.apply(Invariant.NO_DEADLOCK)).run();
    return toResults(collected);
  }

  private static Map<Invariant, InvariantResult> toResults(Map<Invariant, Findings> collected) {
    Map<Invariant, InvariantResult> results = new EnumMap<>(Invariant.class);
    collected.forEach((invariant, value) -> results.put(invariant, value.toResult()));
    return results;
  }
}
