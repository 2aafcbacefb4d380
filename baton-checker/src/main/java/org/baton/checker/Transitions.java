package org.baton.checker;

import static org.baton.checker.TimeSpan.NEVER;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.checker.history.HistoryEvent;

/**
 * The spans in which it is unknown whether a member votes. A joiner counts in the quorum, and a
 * leaver stops counting, one commit round before applications see the view that says so.
 */
final class Transitions {
  /** How long after its crash a joiner may still be promoted on the strength of its last report. */
  private static final long PROMOTION_DELAY_NANOS = TimeSpan.SECOND;

  private final Map<Long, TimeSpan> joins = new HashMap<>();
  private final Map<Long, TimeSpan> leaves = new HashMap<>();

  /** {@code admissions} and {@code removals} map member ids to the views that effect them. */
  Transitions(
      List<Incarnation> members, Map<Long, GroupView> admissions, Map<Long, GroupView> removals) {
    for (Incarnation member : members) {
      GroupView admission = admissions.get(member.getId());
      GroupView removal = removals.get(member.getId());
      member
          .getHistory()
          .findFirst(HistoryEvent.Restored.class)
          .ifPresent(
              restored ->
                  joins.put(
                      member.getId(),
                      new TimeSpan(
                          restored.timeNanos(),
                          admission != null
                              ? admission.timeNanos()
                              : findDisproof(member, restored.timeNanos(), members))));
      if (admission != null && member.getLeaveNanos() != NEVER) {
        leaves.put(
            member.getId(),
            new TimeSpan(
                Math.max(member.getLeaveNanos(), admission.timeNanos()),
                removal != null ? removal.timeNanos() : NEVER));
      }
    }
  }

  /**
   * Returns until when {@code joiner} may have been an unannounced voter. A promotion is announced
   * before any later message of its generation is accepted, so such a message disproves it
   * altogether.
   */
  private static long findDisproof(
      Incarnation joiner, long restoredNanos, List<Incarnation> members) {
    long lastPromotionNanos = joiner.getStopNanos() + PROMOTION_DELAY_NANOS;
    long disproofNanos = NEVER;
    for (Incarnation sender : members) {
      long acceptedNanos =
          sender.getHistory().getSends().findFirstAcceptanceOfSendAfter(lastPromotionNanos);
      if (acceptedNanos < NEVER && sender.getViewIdAt(restoredNanos) >= 0) {
        return restoredNanos;
      }
      disproofNanos = Math.min(disproofNanos, acceptedNanos);
    }
    return disproofNanos;
  }

  Set<Long> listJoiners(long timeNanos) {
    return selectAt(joins, timeNanos);
  }

  Set<Long> listLeavers(long timeNanos) {
    return selectAt(leaves, timeNanos);
  }

  List<Long> listChangeTimes(long notBeforeNanos) {
    return Stream.concat(joins.values().stream(), leaves.values().stream())
        .flatMap(span -> Stream.of(span.startNanos(), span.endNanos()))
        .filter(timeNanos -> timeNanos >= notBeforeNanos)
        .toList();
  }

  private static Set<Long> selectAt(Map<Long, TimeSpan> spans, long timeNanos) {
    return spans.entrySet().stream()
        .filter(e -> e.getValue().contains(timeNanos))
        .map(Map.Entry::getKey)
        .collect(Collectors.toSet());
  }
}
