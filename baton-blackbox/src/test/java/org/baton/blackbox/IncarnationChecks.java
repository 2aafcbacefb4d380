package org.baton.blackbox;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import org.baton.api.Restart;
import org.baton.api.SwapRecord;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.blackbox.Event.Accepted;
import org.baton.blackbox.Event.Anomaly;
import org.baton.blackbox.Event.Delivered;
import org.baton.blackbox.Event.Refused;
import org.baton.blackbox.Event.Restarted;
import org.baton.blackbox.Event.Restored;
import org.baton.blackbox.Event.RolesChanged;
import org.baton.blackbox.Event.Sent;
import org.baton.blackbox.Event.Settled;
import org.baton.blackbox.Event.SwapChanged;
import org.baton.blackbox.Event.SwapFailed;
import org.baton.blackbox.Event.SwapRequested;
import org.baton.blackbox.Event.SwapReturned;
import org.baton.blackbox.Event.Terminated;
import org.baton.blackbox.Event.TimedOut;
import org.baton.blackbox.Event.Unknown;
import org.baton.blackbox.Event.ViewChanged;

/** The checks that need only one record. */
final class IncarnationChecks {
  private final History history;
  private final Set<Long> leaverIds;
  private final Violations violations;

  /** {@code leaverIds} are the members that have left voluntarily, and voted for their removal. */
  IncarnationChecks(History history, Set<Long> leaverIds, Violations violations) {
    this.history = history;
    this.leaverIds = leaverIds;
    this.violations = violations;
  }

  void runChecks() {
    checkCallbacks();
    checkViews();
    if (history.contains(Settled.class)) {
      checkResults();
    }
    history.select(Anomaly.class).forEach(e -> require(false, Check.CALLBACK_CONTRACT, e));
    history.select(TimedOut.class).forEach(e -> require(false, Check.PROGRESS, e));
    for (Terminated event : history.select(Terminated.class)) {
      require(
          event.termination().cause() != Termination.Cause.FAILED,
          Check.TERMINATION_JUSTIFIED,
          event);
    }
  }

  private void checkCallbacks() {
    long index = 0;
    Event previous = null;
    for (Event.Callback event : history.select(Event.Callback.class)) {
      boolean misplaced =
          previous instanceof Terminated || (previous != null && event instanceof Restored);
      require(!misplaced, Check.CALLBACK_CONTRACT, event, "follows", previous);
      previous = event;
      switch (event) {
        case Restored restored -> index = restored.index();
        case Delivered delivery -> {
          require(
              delivery.index() == index + 1,
              Check.CONTIGUOUS_INDEXES,
              delivery,
              "follows index",
              index);
          index = delivery.index();
        }
        case ViewChanged(View view) ->
            require(view.index() == index, Check.EVENT_INDEX, view, "follows index", index);
        case SwapChanged(SwapRecord swap) ->
            require(swap.index() == index, Check.EVENT_INDEX, swap, "follows index", index);
        case Restarted(Restart restart) ->
            require(
                restart.recoveredIndex() == index,
                Check.EVENT_INDEX,
                restart,
                "follows index",
                index);
        case RolesChanged _, Terminated _ -> {}
      }
    }
  }

  private void checkViews() {
    View view = null;
    Set<Long> members = Set.of();
    Set<Long> removed = new HashSet<>();
    for (Event.Callback event : history.select(Event.Callback.class)) {
      if (event instanceof Restarted) {
        removed.addAll(members);
        view = null;
      } else if (event instanceof Delivered delivery && view != null) {
        require(
            members.contains(delivery.id().senderId()), Check.SENDER_IN_VIEW, delivery, "in", view);
      } else if (event instanceof ViewChanged(View next)) {
        Set<Long> nextMembers = History.getIds(next);
        require(
            Collections.disjoint(removed, nextMembers),
            Check.IDENTITY_RETIRED,
            next,
            "has a removed member");
        if (view != null) {
          long voterCount =
              members.stream()
                  .filter(id -> nextMembers.contains(id) || leaverIds.contains(id))
                  .count();
          require(2 * voterCount > members.size(), Check.VIEW_MAJORITY, next, "follows", view);
          require(next.id() > view.id(), Check.SAME_CALLBACKS, next, "follows", view);
        }
        members.stream().filter(id -> !nextMembers.contains(id)).forEach(removed::add);
        view = next;
        members = nextMembers;
      }
    }
  }

  private void checkResults() {
    boolean terminated = history.contains(Terminated.class);
    Set<Object> pending = new HashSet<>();
    for (Entry entry : history.entries()) {
      boolean valid =
          switch (entry.event()) {
            case Sent sent -> pending.add(sent.token());
            case Accepted result -> pending.remove(result.token());
            case Refused result -> pending.remove(result.token());
            case Unknown result -> pending.remove(result.token()) && terminated;
            case SwapRequested request -> pending.add(request.id());
            case SwapReturned result -> pending.remove(result.swap().id());
            case SwapFailed result -> pending.remove(result.id()) && terminated;
            default -> true;
          };
      require(
          valid, Check.EVERY_RESULT, entry.event(), "is a second result, or needs a termination");
    }
    pending.forEach(
        request -> require(false, Check.EVERY_RESULT, "request", request, "has no result"));
  }

  private void require(boolean holds, Check check, Object... parts) {
    violations.require(holds, check, history, parts);
  }
}
