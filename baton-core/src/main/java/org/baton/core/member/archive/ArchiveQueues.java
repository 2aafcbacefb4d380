package org.baton.core.member.archive;

import java.time.Duration;
import java.util.Optional;
import java.util.function.Supplier;
import org.baton.core.storage.segment.DiskQueue;

/** The disk tasks of a member's archives. One archive at a time uses them. */
record ArchiveQueues(DiskQueue entries, DiskQueue snapshots, DiskQueue audits) {
  /** An application may need a while before its first bytes. */
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(30);

  ArchiveQueues(Supplier<DiskQueue> factory) {
    this(factory.get(), factory.get(), factory.get());
  }

  boolean isIdle() {
    return !entries.isBusy() && !snapshots.isBusy() && !audits.isBusy();
  }

  /** Describes a task that has timed out. It may still succeed. */
  Optional<String> findTimeout() {
    if (entries.isHung(DiskQueue.WRITE_TIMEOUT) || audits.isHung(DiskQueue.WRITE_TIMEOUT)) {
      return Optional.of(
          "a task that reads or writes its data directory has not ended in "
              + DiskQueue.WRITE_TIMEOUT.toSeconds()
              + " s");
    }
    return snapshots.isHung(SNAPSHOT_TIMEOUT)
        ? Optional.of(
            "a snapshot has written nothing for over " + SNAPSHOT_TIMEOUT.toSeconds() + " s")
        : Optional.empty();
  }
}
