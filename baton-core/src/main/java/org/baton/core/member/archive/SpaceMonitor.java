package org.baton.core.member.archive;

import static java.util.concurrent.TimeUnit.MINUTES;

import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.baton.core.platform.Disk;
import org.baton.core.storage.record.ArchiveCatalog;
import org.baton.core.storage.record.HistoryRetention;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.DiskQueue;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;

/**
 * Tells whether a member that was replaced for a lack of disk space still lacks it. Otherwise, the
 * leader would take the member for healthy, and might prefer it to its replacement.
 */
final class SpaceMonitor {
  /** The requirement expires, because the state or the messages may have become smaller. */
  private static final long MAX_SHORTAGE_NANOS = MINUTES.toNanos(10);

  /**
   * @param freeBytes the free space that the next entry has waited for
   * @param snapshotBytes what a new archive needs in addition, unless it replaces a snapshot
   */
  record Requirement(long freeBytes, long snapshotBytes) {}

  private final LocalMember local;
  private final Optional<HistoryRetention> retention;
  private final Clock clock;
  private final DiskQueue queue;
  private final Timer timer;
  private Requirement requirement = new Requirement(0, 0);
  private long shortageEndNanos = Long.MIN_VALUE;

  SpaceMonitor(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      Optional<HistoryRetention> retention) {
    this.local = local;
    this.retention = retention;
    this.clock = context.require(Clock.SERVICE);
    this.queue = new DiskQueue(local.platform(), clock, protocolExecutor);
    this.timer = new Timer(context, this::checkSpace);
  }

  boolean lacksSpace() {
    return clock.getNanos() < shortageEndNanos;
  }

  void beginShortage(Requirement newRequirement) {
    requirement = newRequirement;
    shortageEndNanos = clock.getNanos() + MAX_SHORTAGE_NANOS;
    timer.schedule(AuditedDisk.INTERVAL_NANOS);
  }

  void endShortage() {
    shortageEndNanos = Long.MIN_VALUE;
  }

  private void checkSpace() {
    if (!lacksSpace()) {
      return;
    }
    timer.schedule(AuditedDisk.INTERVAL_NANOS);
    if (!queue.isBusy()) {
      Requirement checked = requirement;
      queue.run(
          () -> hasSpace(checked),
          isMet -> {
            if (isMet && checked.equals(requirement)) {
              endShortage();
            }
          },
          _ -> {});
    }
  }

  /** History counts as free, because an archive deletes it for space. Blocks. */
  private boolean hasSpace(Requirement checked) throws IOException {
    Disk disk = local.platform().getDisk().orElseThrow();
    boolean hasSnapshot = false;
    for (Archive archive : new ArchiveCatalog(disk).listArchives()) {
      hasSnapshot |= !archive.listSnapshots().isEmpty();
    }
    long requiredBytes = checked.freeBytes() + (hasSnapshot ? 0 : checked.snapshotBytes());
    long historyBytes = retention.orElseThrow().trimHistory(0);
    return disk.getUsableBytes() >= requiredBytes - historyBytes;
  }
}
