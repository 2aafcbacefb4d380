package org.baton.core.archive;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import org.baton.api.Artifact;
import org.baton.api.Snapshot;
import org.baton.core.archive.storage.ArchivePosition;
import org.baton.core.block.Block;
import org.baton.core.platform.Disk;
import org.baton.core.state.SyncPoint;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.transfer.SnapshotPort;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Writes one archive, from the slot at which this member starts to archive until it stops or a
 * write fails. Whatever arrives during one sync shares the next.
 */
final class ArchiveSession {
  private static final Logger LOG = PlainTextLogger.getLogger(ArchiveSession.class);

  /** An application may need a while before its first bytes. */
  private static final Duration SNAPSHOT_TIMEOUT = Duration.ofSeconds(30);

  private record PendingSnapshot(
      ArchivePosition position, SnapshotHeader header, Snapshot snapshot) {}

  private final LocalMember local;
  private final Executor protocolExecutor;
  private final SnapshotPort application;
  private final Runnable onProgress;
  private final DiskQueue entryQueue;
  private final DiskQueue snapshotQueue;
  private final List<PendingEntry> entries = new ArrayList<>();
  private final List<Callable<Artifact>> jars = new ArrayList<>();
  private @Nullable Set<String> retainedHashes;
  private @Nullable ArchiveFiles files;
  private ArchiveFiles.@Nullable Batch lastBatch;
  private @Nullable PendingSnapshot pendingSnapshot;
  private @Nullable String failure;
  private SyncPoint appendedPoint = SyncPoint.NONE;
  private SyncPoint syncedPoint = SyncPoint.NONE;
  private int unsyncedJarCount;
  private long backlogBytes;
  private long bytesUntilSnapshot;
  private boolean takingSnapshot;
  private boolean hasSnapshot;
  private boolean closed;

  /** {@code onProgress} runs after each sync, and after a failure. */
  ArchiveSession(
      LocalMember local,
      Clock clock,
      Executor protocolExecutor,
      SnapshotPort application,
      Runnable onProgress) {
    this.local = local;
    this.protocolExecutor = protocolExecutor;
    this.application = application;
    this.onProgress = onProgress;
    this.entryQueue = new DiskQueue(local.platform(), clock, protocolExecutor);
    this.snapshotQueue = new DiskQueue(local.platform(), clock, protocolExecutor);
  }

  void open(long generation, ArchivePosition start, SyncPoint point) {
    Disk disk = local.platform().getDisk().orElseThrow();
    appendedPoint = point;
    syncedPoint = point;
    entryQueue.run(
        () -> new ArchiveFiles(disk, generation, start, local),
        created -> {
          files = created;
          startTasks();
        },
        this::fail);
  }

  void append(ArchivePosition position, SyncPoint point, ArchivedSlot slot) {
    appendedPoint = point;
    PendingEntry entry = new PendingEntry(position, slot);
    entries.add(entry);
    backlogBytes += entry.sumBlocks(Block::getByteCount);
    bytesUntilSnapshot -= entry.sumBlocks(Block::getUncompressedByteCount);
    startTasks();
  }

  void addJar(Callable<Artifact> source) {
    jars.add(source);
    unsyncedJarCount++;
    startTasks();
  }

  /** Deletes the other jars, once no archive on the disk ends in a state that needs them. */
  void retainJars(Set<String> hashes) {
    retainedHashes = hashes;
  }

  boolean isSnapshotDue() {
    return !takingSnapshot && (!hasSnapshot || bytesUntilSnapshot <= 0);
  }

  /** The application must not have received the slot at {@code position} yet. */
  void takeSnapshot(ArchivePosition position, SnapshotHeader header) {
    takingSnapshot = true;
    bytesUntilSnapshot = local.config().snapshotIntervalBytes();
    application.runBetweenSlots(
        position.slotIndex(),
        (state, actual) -> {
          try {
            if (actual.slotIndex() != position.slotIndex()) {
              throw new IllegalStateException(
                  "the application is at " + actual + ", not at " + position);
            }
            PendingSnapshot taken =
                new PendingSnapshot(position, header, local.takeSnapshot(state));
            protocolExecutor.execute(() -> onSnapshotTaken(taken));
          } catch (RuntimeException cause) {
            protocolExecutor.execute(() -> onSnapshotFailed(cause));
          }
        });
  }

  /** Returns what this archive can restore. */
  SyncPoint getArchivedPoint() {
    return hasSnapshot ? syncedPoint : SyncPoint.NONE;
  }

  long getBacklogBytes() {
    return backlogBytes;
  }

  /** Returns why this session cannot continue, or null. */
  @Nullable String getFailure() {
    if (entryQueue.isHung(DiskQueue.WRITE_TIMEOUT)) {
      return "a write has not returned for " + DiskQueue.WRITE_TIMEOUT.toSeconds() + " s";
    }
    if (snapshotQueue.isHung(SNAPSHOT_TIMEOUT)) {
      return "a snapshot has written nothing for " + SNAPSHOT_TIMEOUT.toSeconds() + " s";
    }
    return failure;
  }

  /** Drops what is not written yet. The files stay, because a restart may need them. */
  void close() {
    closed = true;
    if (lastBatch != null) {
      // Its task may have failed early, or may never run.
      entries.addAll(lastBatch.takeEntries());
    }
    entries.forEach(PendingEntry::close);
    entries.clear();
    jars.clear();
    startTasks();
  }

  /** Tells whether a closed session has stopped using the disk. */
  boolean isIdle() {
    return !entryQueue.isBusy() && !snapshotQueue.isBusy();
  }

  private void startTasks() {
    ArchiveFiles open = files;
    if (open == null) {
      return;
    }
    if (closed) {
      if (!entryQueue.isBusy()) {
        files = null;
        entryQueue.run(open::close, _ -> {}, cause -> LOG.debug("cannot close the archive", cause));
      }
    } else if (failure == null) {
      startCommit(open);
      startSnapshot(open);
    }
  }

  private void startCommit(ArchiveFiles open) {
    if (entryQueue.isBusy() || (entries.isEmpty() && jars.isEmpty())) {
      return;
    }
    Optional<Set<String>> retained = Optional.empty();
    if (hasSnapshot) {
      retained = Optional.ofNullable(retainedHashes);
      retainedHashes = null;
    }
    ArchiveFiles.Batch batch =
        new ArchiveFiles.Batch(
            List.copyOf(jars), new AtomicReference<>(List.copyOf(entries)), retained);
    lastBatch = batch;
    long batchBytes = backlogBytes;
    int jarCount = jars.size();
    SyncPoint point = appendedPoint;
    jars.clear();
    entries.clear();
    entryQueue.run(
        () -> open.commit(batch), _ -> onCommitted(point, batchBytes, jarCount), this::fail);
  }

  private void onCommitted(SyncPoint point, long batchBytes, int jarCount) {
    unsyncedJarCount -= jarCount;
    syncedPoint = point;
    backlogBytes -= batchBytes;
    local.counters().register("archive_syncs").increment();
    local.counters().register("archive_bytes").add(batchBytes);
    startTasks();
    onProgress.run();
  }

  private void onSnapshotTaken(PendingSnapshot taken) {
    pendingSnapshot = taken;
    startTasks();
  }

  /** A snapshot makes the archive usable for a restart, so the jars must be on disk first. */
  private void startSnapshot(ArchiveFiles open) {
    PendingSnapshot pending = pendingSnapshot;
    if (pending != null && unsyncedJarCount == 0) {
      pendingSnapshot = null;
      snapshotQueue.run(
          () ->
              open.writeSnapshot(
                  pending.position(),
                  pending.header(),
                  pending.snapshot(),
                  snapshotQueue::recordProgress),
          this::onSnapshotWritten,
          this::onSnapshotFailed);
    }
  }

  /** A large snapshot postpones the next, so that snapshots are at most half of all writes. */
  private void onSnapshotWritten(long byteCount) {
    takingSnapshot = false;
    hasSnapshot = true;
    bytesUntilSnapshot += Math.max(byteCount - local.config().snapshotIntervalBytes(), 0);
    local.counters().register("archive_snapshots").increment();
    onProgress.run();
  }

  /** After the first snapshot, a failure only postpones the deletion of old segments. */
  private void onSnapshotFailed(Throwable cause) {
    if (hasSnapshot) {
      takingSnapshot = false;
      LOG.error("{} cannot archive a snapshot: {}", local.self(), cause.toString());
    } else {
      fail(cause);
    }
  }

  private void fail(Throwable cause) {
    failure = cause.toString();
    startTasks();
    onProgress.run();
  }
}
