package org.baton.core.member.archive;

import org.baton.api.ArchiveMember;
import org.baton.core.member.service.OwnNode;
import org.baton.core.service.NodeRequest;
import org.baton.core.service.RepeatedCommand;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Command;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;

/** Submits each change of this member's archive, and repeats it until it is ordered. */
final class SyncReporter {
  private final long memberId;

  private final RepeatedCommand submission;
  private Command.@Nullable ReportSync lastReport;
  private long version;
  private long orderedVersion;

  SyncReporter(ModuleContext context, long memberId) {
    this.memberId = memberId;
    OwnNode node = context.require(OwnNode.SERVICE);
    this.submission =
        new RepeatedCommand(
            context.require(Clock.SERVICE),
            command -> node.submit(new NodeRequest.Submit(command)));
  }

  void recordSlot(ExecutedSlot slot) {
    for (Command command : slot.getCommands()) {
      if (command instanceof Command.ReportSync report && report.memberId() == memberId) {
        orderedVersion = Math.max(orderedVersion, report.version());
      }
    }
  }

  void report(ArchivePosition position, ArchiveMember.State state, boolean snapshotDue) {
    var report = new Command.ReportSync(memberId, version, position, state, snapshotDue);
    if (!report.equals(lastReport)) {
      report = new Command.ReportSync(memberId, ++version, position, state, snapshotDue);
      lastReport = report;
      submission.reset();
    }
    if (orderedVersion < version) {
      submission.submit(report);
    }
  }

  /** Returns the position of the last report. */
  ArchivePosition getPosition() {
    return lastReport == null ? ArchivePosition.ORIGIN : lastReport.position();
  }

  /** Makes the next report count as a change. */
  void invalidate() {
    lastReport = null;
  }
}
