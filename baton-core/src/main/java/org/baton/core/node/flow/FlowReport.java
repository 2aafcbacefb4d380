package org.baton.core.node.flow;

import org.baton.core.service.MemberReport;

/**
 * The part of a {@link MemberReport} from which the leader computes a credit.
 *
 * @param consumedIndex includes the buffered messages, so that a socket client can send before it
 *     reads
 */
record FlowReport(long memberId, long consumedIndex, long demand, boolean isWaiting) {
  static FlowReport of(MemberReport report) {
    return new FlowReport(
        report.memberId(),
        report.consumedIndex() + report.bufferedCount(),
        report.demand(),
        report.isWaitingForCredit());
  }
}
