package org.baton.core.archive;

import org.baton.api.ArchiveMember;
import org.baton.core.archive.storage.ArchivePosition;
import org.baton.core.log.RepeatedCommand;
import org.baton.core.state.Command;
import org.baton.spi.ModuleContext;
import org.jspecify.annotations.Nullable;

/** Submits each change of this member's archive, and repeats it until it is ordered. */
final class SyncReporter {
  private final long memberId;
  private final SyncReports orderedReports;
  private final RepeatedCommand submission;
  private Command.@Nullable ReportSync lastReport;
  private long version;

  SyncReporter(ModuleContext context, long memberId, SyncReports orderedReports) {
    this.memberId = memberId;
    this.orderedReports = orderedReports;
    this.submission = new RepeatedCommand(context);
  }

  void report(ArchivePosition position, ArchiveMember.State state, boolean snapshotDue) {
    var report = new Command.ReportSync(memberId, version, position, state, snapshotDue);
    if (!report.equals(lastReport)) {
      report = new Command.ReportSync(memberId, ++version, position, state, snapshotDue);
      lastReport = report;
      submission.reset();
    }
    if (orderedReports.getVersion(memberId) < version) {
      submission.submit(report);
    }
  }

  /** Makes the next report count as a change. */
  void invalidate() {
    lastReport = null;
  }
}
