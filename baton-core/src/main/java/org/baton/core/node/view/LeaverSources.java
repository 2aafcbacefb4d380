package org.baton.core.node.view;

import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;
import org.baton.core.service.ObservedMember;

/**
 * Keeps a voter from which the leavers can get their backlog. A newer node holds no slot from
 * before its admission. See model/leave.pml.
 */
final class LeaverSources {
  private LeaverSources() {}

  /**
   * Returns {@code leavers} without one that must stay as the last source.
   *
   * @param voters the responsive voters, which include {@code leavers}
   * @param hasEarlierLeavers a node that has left may still need any retained slot
   */
  static List<ObservedMember> selectLeaves(
      List<ObservedMember> leavers, List<ObservedMember> voters, boolean hasEarlierLeavers) {
    if (leavers.isEmpty()) {
      return leavers;
    }
    long firstSlot =
        leavers.stream()
            .mapToLong(it -> hasEarlierLeavers ? getStableSlot(it) : getExecutedSlot(it))
            .min()
            .orElseThrow();
    long lastSlot = voters.stream().mapToLong(LeaverSources::getStableSlot).max().orElseThrow();
    Predicate<ObservedMember> holdsBacklog =
        it -> getStableSlot(it) <= firstSlot && getExecutedSlot(it) >= lastSlot;
    // A leaver knows no newer member of a node. If all are newer, it most likely knows the oldest.
    long maxEntrySlot =
        Math.max(
            firstSlot,
            voters.stream()
                .filter(holdsBacklog)
                .mapToLong(LeaverSources::getEntrySlot)
                .min()
                .orElse(0));
    Predicate<ObservedMember> isSource = holdsBacklog.and(it -> getEntrySlot(it) <= maxEntrySlot);
    Set<Long> leaverIds = Set.copyOf(leavers.stream().map(it -> it.report().memberId()).toList());
    if (voters.stream()
        .filter(isSource)
        .anyMatch(it -> !leaverIds.contains(it.report().memberId()))) {
      return leavers;
    }
    List<ObservedMember> selected = new ArrayList<>(leavers);
    leavers.reversed().stream().filter(isSource).findFirst().ifPresent(selected::remove);
    return selected;
  }

  /** The member's node holds the slots after this one. */
  private static long getStableSlot(ObservedMember member) {
    return member.nodeStatus().retention().stableSlot();
  }

  private static long getEntrySlot(ObservedMember member) {
    return member.report().details().entrySlot();
  }

  private static long getExecutedSlot(ObservedMember member) {
    return member.nodeStatus().executedSlot();
  }
}
