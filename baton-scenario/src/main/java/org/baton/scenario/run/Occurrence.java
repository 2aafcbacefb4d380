package org.baton.scenario.run;

import java.util.List;
import java.util.Queue;
import java.util.function.LongSupplier;
import org.baton.checker.Fault;
import org.baton.scenario.format.Event;

/**
 * One repetition of an event, with the state of the group in which it fired.
 *
 * @param clock the clock of the histories
 */
record Occurrence(
    Event event, int repetition, TargetSelector selector, LongSupplier clock, Queue<Fault> log) {
  /** Records an action on one member, at this instant. */
  void logFault(Fault.Kind kind, int memberIndex, String detail) {
    logFault(Fault.of(clock.getAsLong(), kind, memberIndex), detail);
  }

  void logFault(Fault fault, String detail) {
    log.add(fault.withEvent(event.index(), repetition, detail));
  }

  List<Integer> selectTargets() {
    return selector.selectMembers(event.selection());
  }
}
