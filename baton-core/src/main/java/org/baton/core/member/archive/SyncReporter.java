package org.baton.core.member.archive;

import org.baton.api.ArchiveMember;
import org.baton.core.member.service.OwnNode;
import org.baton.core.service.NodeRequest;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.SyncReport;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;

/** Tells the node of each change of this member's archive, and repeats the last one. */
final class SyncReporter {
  private static final long REPEAT_INTERVAL_NANOS =
      TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  private final OwnNode node;
  private final Clock clock;
  private SyncReport lastReport;
  private long repeatNanos = Long.MIN_VALUE;

  SyncReporter(ModuleContext context, long memberId) {
    this.node = context.require(OwnNode.SERVICE);
    this.clock = context.require(Clock.SERVICE);
    this.lastReport = SyncReport.createInitial(memberId);
  }

  void report(ArchivePosition position, ArchiveMember.State state, boolean snapshotDue) {
    if (!position.equals(lastReport.position())
        || state != lastReport.state()
        || snapshotDue != lastReport.snapshotDue()) {
      lastReport =
          new SyncReport(
              lastReport.memberId(), lastReport.version() + 1, position, state, snapshotDue);
    } else if (clock.getNanos() < repeatNanos) {
      return;
    }
    repeatNanos = clock.getNanos() + REPEAT_INTERVAL_NANOS;
    node.submit(new NodeRequest.ReportSync(lastReport));
  }

  /** Returns the position of the last report. */
  ArchivePosition getPosition() {
    return lastReport.position();
  }

  /** Sends the next report even if it is unchanged. */
  void invalidate() {
    repeatNanos = Long.MIN_VALUE;
  }
}
