package org.baton.checker;

import org.baton.api.Termination;

/** Checks that a member which has left has delivered every message of its views. */
final class LeaveCheck {
  private LeaveCheck() {}

  static void checkLeavers(Timeline timeline, Findings findings) {
    for (Incarnation member : timeline.getMembers()) {
      if (member.terminatedWith(Termination.Cause.LEFT)) {
        timeline
            .findRemoval(member)
            .filter(removal -> removal.getGeneration() == member.getGeneration())
            .ifPresent(removal -> checkLeaver(member, removal, findings));
      }
    }
  }

  private static void checkLeaver(Incarnation leaver, GroupView removal, Findings findings) {
    boolean hasJoined =
        leaver.getViews().stream().anyMatch(it -> it.memberIds().contains(leaver.getId()));
    for (var view : removal.installer().getViews()) {
      if (hasJoined && view.viewId() == removal.id() && leaver.getLastIndex() < view.viewIndex()) {
        findings.addViolation(
            leaver,
            "left after index",
            leaver.getLastIndex(),
            "but was in the view up to index",
            view.viewIndex());
      }
    }
  }
}
