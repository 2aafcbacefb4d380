package org.baton.core.service;

import org.baton.api.Peer;

/**
 * The last report of a member that a coordinator has received.
 *
 * @param nodeStatus the status that contained {@code report}
 */
public record ObservedMember(
    MemberReport report, Peer node, Status nodeStatus, long receivedNanos) {
  /** Returns the consumed slot. Slots that wait for the archives are no backlog, so they count. */
  public long getConsumedSlot() {
    return report.consumedSlot() >= nodeStatus.durableSlot()
        ? nodeStatus.executedSlot()
        : report.consumedSlot();
  }

  /** Tells whether the member has its state and the modules, and its node runs them. */
  public boolean isReady() {
    return report.isReady() && nodeStatus.runsCurrentModules();
  }

  public boolean isLeaving() {
    return report.details().leaving();
  }

  public DiskStatus getDisk() {
    return report.details().disk();
  }
}
