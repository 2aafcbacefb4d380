package org.baton.core.flow;

import org.baton.core.node.MemberReport;

/** The part of a {@link MemberReport} from which the leader computes a credit. */
record FlowReport(long memberId, long consumedIndex, long demand, boolean isWaiting) {
  static FlowReport of(MemberReport report) {
    return new FlowReport(
        report.memberId(), report.consumedIndex(), report.demand(), report.isWaitingForCredit());
  }
}
