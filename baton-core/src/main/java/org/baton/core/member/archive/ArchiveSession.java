package org.baton.core.member.archive;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.baton.api.Member;
import org.baton.core.block.Block;
import org.baton.core.platform.Disk;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Durability;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.core.storage.record.HistoryRetention;
import org.baton.core.storage.segment.DiskQueue;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Writes one archive, from the slot at which this member starts to archive until it stops or a
 * write fails. Whatever arrives during one sync shares the next.
 */
final class ArchiveSession {
  private static final Logger LOG = PlainTextLogger.getLogger(ArchiveSession.class);

  /** A batch has what the disk last wrote in this time, so that a backlog is delivered in steps. */
  private static final Duration BATCH_DURATION = Duration.ofSeconds(2);

  private static final long MIN_BATCH_LIMIT_BYTES = 1 << 20;

  /** An estimate of what an entry adds to its blocks. */
  private static final int ENTRY_OVERHEAD_BYTES = 256;

  /** Room for a durable mark, or for the end of a segment and the header of the next. */
  private static final long MIN_MARKER_SPACE_BYTES = 8 << 10;

  /** Under load, each batch has the durable mark, and a write of its own would delay the next. */
  static final long DURABLE_MARK_DELAY_NANOS = MILLISECONDS.toNanos(20);

  /** Zeros take at most a fifth of the disk's time. A slow disk thus gets fewer spare segments. */
  private static final int SPARE_PAUSE_FACTOR = 4;

  private record QueuedEntry(ArchivePosition position, PendingEntry entry, long byteCount) {}

  private final LocalMember local;
  private final Clock clock;
  private final SpaceReserve reserve;
  private final ArchiveCounters counters;
  private final Runnable onProgress;
  private final DiskQueue entryQueue;
  private final DiskQueue snapshotQueue;
  private final DiskQueue auditQueue;
  private final ArrayDeque<QueuedEntry> entries = new ArrayDeque<>();
  private final List<JarWrite> jars = new ArrayList<>();
  private @Nullable Set<String> retainedHashes;

  private @Nullable ArchiveFiles files;
  private ArchiveFiles.@Nullable Batch lastBatch;
  private ArchiveFiles.@Nullable PendingSnapshot pendingSnapshot;
  private @Nullable String failure;
  private @Nullable ArchivePosition syncedPosition;
  private @Nullable ArchivePosition maxPosition;
  private ArchivePosition durablePosition = ArchivePosition.ORIGIN;
  private ArchivePosition markedPosition = ArchivePosition.ORIGIN;
  private ArchivePosition snapshotPosition = ArchivePosition.ORIGIN;
  private ArchivePosition releasedPosition = ArchivePosition.ORIGIN;
  private int unsyncedJarCount;
  private long backlogBytes;
  private long bytesUntilSnapshot;
  private long nextSnapshotNanos = Long.MIN_VALUE;
  private long nextAuditNanos;
  private long lastRequiredBytes;
  private long roomNanos;
  private long nextSpareStepNanos = Long.MIN_VALUE;
  private long nextMarkNanos = Long.MIN_VALUE;
  private long batchLimitBytes = MIN_BATCH_LIMIT_BYTES;
  private boolean lastSnapshotFailed;
  private boolean takingSnapshot;
  private boolean hasSnapshot;
  private boolean marksEnd;
  private boolean isEndMarked;
  private boolean closed;

  /** {@code onProgress} runs after each task, and must call {@link #startTasks}. */
  ArchiveSession(
      LocalMember local,
      Clock clock,
      ArchiveQueues queues,
      SpaceReserve reserve,
      ArchiveCounters counters,
      Runnable onProgress) {
    this.local = local;
    this.clock = clock;
    this.reserve = reserve;
    this.counters = counters;
    this.onProgress = onProgress;
    this.entryQueue = queues.entries();
    this.snapshotQueue = queues.snapshots();
    this.auditQueue = queues.audits();
    this.roomNanos = clock.getNanos();
    this.nextAuditNanos = roomNanos + AuditedDisk.INTERVAL_NANOS;
  }

  void open(Durability durability, ArchivePosition start, HistoryRetention retention) {
    Disk disk = local.platform().getDisk().orElseThrow();
    entryQueue.run(
        () -> new ArchiveFiles(disk, durability, start, local, retention),
        created -> {
          files = created;
          syncedPosition = start;
          continueWork();
        },
        this::fail);
  }

  void append(ArchivePosition position, ArchivedSlot slot) {
    PendingEntry entry = new PendingEntry(position, slot);
    long byteCount = ENTRY_OVERHEAD_BYTES + entry.sumBlocks(Block::getByteCount);
    entries.add(new QueuedEntry(position, entry, byteCount));
    backlogBytes += byteCount;
    bytesUntilSnapshot -= entry.sumBlocks(Block::getUncompressedByteCount);
  }

  void addJar(JarWrite write) {
    jars.add(write);
    unsyncedJarCount++;
  }

  /** Keeps the entries after {@code position} in the queue. Null releases them. */
  void setMaxPosition(@Nullable ArchivePosition position) {
    maxPosition = position;
  }

  /** Returns the free space that the next snapshot and the largest message need. */
  long getSpareBytes() {
    return reserve.getRequiredBytes(Member.MAX_MESSAGE_BYTES);
  }

  /** Deletes the other jars, once no archive on the disk ends in a state that needs them. */
  void retainJars(Set<String> hashes) {
    retainedHashes = hashes;
  }

  /** Allows the retirement of the directory's other archives, once this one has a snapshot. */
  void supersedeOtherArchives() {
    if (files != null) {
      files.supersedeOtherArchives();
    }
  }

  /**
   * Requests an {@code EndMark} for the entries that are synced already, and for each later sync.
   */
  void setMarksEnd(boolean value) {
    marksEnd = value;
    isEndMarked &= value;
  }

  /** Tells whether an {@code EndMark} covers {@link #getSyncedPosition}. */
  boolean isEndMarked() {
    return isEndMarked;
  }

  /**
   * Only the entries up to {@code position} are readable, and can be made obsolete by a snapshot.
   */
  void setDurablePosition(ArchivePosition position) {
    durablePosition =
        syncedPosition != null && position.isAfter(syncedPosition) ? syncedPosition : position;
  }

  /**
   * Tells whether readers have yet to learn of the durable position, and the disk has room for
   * that.
   */
  boolean isDurableMarkDue() {
    return durablePosition.isAfter(markedPosition) && getUsableBytes() >= MIN_MARKER_SPACE_BYTES;
  }

  boolean isSnapshotDue() {
    return !takingSnapshot
        && clock.getNanos() >= nextSnapshotNanos
        && (!hasSnapshot
            || bytesUntilSnapshot <= 0
            || (isFull() && durablePosition.isAfter(snapshotPosition)));
  }

  /** {@link #writeSnapshot} or {@link #abortSnapshot} follows. */
  void beginSnapshot() {
    takingSnapshot = true;
    bytesUntilSnapshot = local.config().snapshotIntervalBytes();
    snapshotPosition = durablePosition;
    reserve.beginSnapshot();
  }

  void writeSnapshot(ArchiveFiles.PendingSnapshot snapshot) {
    pendingSnapshot = snapshot;
    continueWork();
  }

  /** The archive continues without the snapshot, for as long as its segments have room. */
  void abortSnapshot(Throwable cause) {
    LOG.error("{} cannot archive a snapshot: {}", local.self(), cause.toString());
    takingSnapshot = false;
    lastSnapshotFailed = true;
    bytesUntilSnapshot = 0;
    nextSnapshotNanos = clock.getNanos() + Archiver.RETRY_DELAY_NANOS;
    counters.snapshotFailures().increment();
    continueWork();
  }

  /** Tells whether a snapshot is in progress that the archive could do without. */
  boolean isReplacingSnapshot() {
    return takingSnapshot && hasSnapshot;
  }

  boolean hasFirstSnapshotFailed() {
    return !hasSnapshot && lastSnapshotFailed;
  }

  boolean awaitsFirstSnapshotRetry() {
    return !hasSnapshot && clock.getNanos() < nextSnapshotNanos;
  }

  boolean hasSnapshot() {
    return hasSnapshot;
  }

  /** Returns null until the archive exists on the disk. */
  @Nullable ArchivePosition getSyncedPosition() {
    return syncedPosition;
  }

  long getUsableBytes() {
    return files == null ? 0 : files.getUsableBytes();
  }

  long getBacklogBytes() {
    return backlogBytes;
  }

  /** Describes the entry that has long waited for room, unless a snapshot is about to free it. */
  Optional<String> findSpaceShortage() {
    return clock.getNanos() - roomNanos > DiskQueue.WRITE_TIMEOUT.toNanos()
        ? findMissingSpace().map(it -> "its data directory needs " + it.freeBytes() + " free bytes")
        : Optional.empty();
  }

  /** Is present while the next entry waits for space, however briefly. */
  Optional<SpaceMonitor.Requirement> findMissingSpace() {
    return isFull()
        ? Optional.of(reserve.getRequirement(entries.element().byteCount()))
        : Optional.empty();
  }

  void failIfNeeded(String damagedName, Throwable cause) {
    if (files != null && files.needsFile(damagedName)) {
      fail(cause);
    }
  }

  /** Returns why this session cannot continue, or null. */
  @Nullable String getFailure() {
    return failure;
  }

  /** Drops what is not written yet. The files stay, because a restart may need them. */
  void close() {
    closed = true;
    if (lastBatch != null) {
      // Its task may have failed early, or may never run.
      lastBatch.takeEntries().forEach(PendingEntry::close);
    }
    entries.forEach(queued -> queued.entry().close());
    entries.clear();
    jars.clear();
    startTasks();
  }

  void startTasks() {
    ArchiveFiles open = files;
    if (open == null) {
      return;
    }
    if (closed) {
      pendingSnapshot = null;
      if (!entryQueue.isBusy()) {
        files = null;
        entryQueue.run(
            open::close,
            _ -> onProgress.run(),
            cause -> LOG.debug("cannot close the archive", cause));
      }
    } else if (failure == null) {
      if (!isFull() || (snapshotQueue.isBusy() && !lastSnapshotFailed)) {
        roomNanos = clock.getNanos();
      }
      startCommit(open);
      startSegmentRelease(open);
      startDurableMark(open);
      startSnapshot(open);
      startAudit(open);
      startSpareStep(open);
    }
  }

  private void continueWork() {
    if (closed) {
      startTasks();
    } else {
      onProgress.run();
    }
  }

  /** Tells whether the next entry waits for space. */
  boolean isFull() {
    return files != null
        && !entries.isEmpty()
        && entries.element().byteCount() > getAvailableBytes(files);
  }

  private boolean hasWritableEntry() {
    return !entries.isEmpty()
        && (maxPosition == null || !entries.element().position().isAfter(maxPosition));
  }

  private long getAvailableBytes(ArchiveFiles open) {
    return reserve.getAvailableBytes(open.getUsableBytes(), entries.element().byteCount());
  }

  private void startCommit(ArchiveFiles open) {
    boolean isMarkDue = marksEnd && !isEndMarked;
    if (entryQueue.isBusy()
        || (jars.isEmpty() && !isMarkDue && (!hasWritableEntry() || isFull()))) {
      return;
    }
    long availableBytes = entries.isEmpty() ? 0 : getAvailableBytes(open);
    List<PendingEntry> batchEntries = new ArrayList<>();
    long byteCount = 0;
    while (hasWritableEntry()
        && byteCount < batchLimitBytes
        && byteCount + entries.element().byteCount() <= availableBytes) {
      byteCount += entries.element().byteCount();
      batchEntries.add(entries.remove().entry());
    }
    Optional<Set<String>> retained = Optional.empty();
    if (entries.isEmpty() && open.isOnlyArchive()) {
      retained = Optional.ofNullable(retainedHashes);
      retainedHashes = null;
    }
    ArchiveFiles.Batch batch =
        new ArchiveFiles.Batch(
            List.copyOf(jars),
            new AtomicReference<>(batchEntries),
            retained,
            marksEnd,
            durablePosition);
    lastBatch = batch;
    jars.clear();
    long estimatedBytes = byteCount;
    long startNanos = clock.getNanos();
    nextMarkNanos = startNanos + DURABLE_MARK_DELAY_NANOS;
    long platformStartNanos = local.platform().nanoTime();
    entryQueue.run(
        () -> {
          ArchiveFiles.Commit commit = open.commit(batch);
          local.tracer().recordArchiveWrite(local.platform().nanoTime() - platformStartNanos);
          return commit;
        },
        commit -> {
          long durationNanos = Math.max(clock.getNanos() - startNanos, 1);
          double bytesPerNano = (double) estimatedBytes / durationNanos;
          batchLimitBytes =
              Math.max((long) (bytesPerNano * BATCH_DURATION.toNanos()), MIN_BATCH_LIMIT_BYTES);
          isEndMarked = marksEnd && batch.marksEnd();
          markedPosition = batch.durablePosition();
          onCommitted(commit, estimatedBytes, batch.jars().size());
        },
        this::fail);
  }

  private void onCommitted(ArchiveFiles.Commit commit, long estimatedBytes, int jarCount) {
    unsyncedJarCount -= jarCount;
    syncedPosition = commit.end();
    backlogBytes -= estimatedBytes;
    // Views and states count towards the next snapshot too.
    bytesUntilSnapshot -= Math.max(commit.entryBytes() - estimatedBytes, 0);
    reserve.recordEntries(commit.entryBytes());
    counters.syncs().increment();
    counters.bytes().add(commit.entryBytes());
    continueWork();
  }

  private void startDurableMark(ArchiveFiles open) {
    if (isDurableMarkDue() && !entryQueue.isBusy() && clock.getNanos() >= nextMarkNanos) {
      ArchivePosition position = durablePosition;
      entryQueue.run(
          () -> open.markDurable(position),
          marked -> {
            markedPosition = marked;
            continueWork();
          },
          this::fail);
    }
  }

  /** A disk can fill before its last segment does, and only a segment that has ended is freed. */
  private void startSegmentRelease(ArchiveFiles open) {
    boolean hasSnapshotAtEnd =
        hasSnapshot
            && !takingSnapshot
            && !lastSnapshotFailed
            && snapshotPosition.equals(syncedPosition);
    if (isFull()
        && hasSnapshotAtEnd
        && snapshotPosition.isAfter(releasedPosition)
        && open.getUsableBytes() >= MIN_MARKER_SPACE_BYTES
        && !entryQueue.isBusy()) {
      releasedPosition = snapshotPosition;
      long requiredBytes = reserve.getRequiredBytes(entries.element().byteCount());
      entryQueue.run(() -> open.releaseSegment(requiredBytes), _ -> continueWork(), this::fail);
    }
  }

  /** A snapshot makes the archive sufficient for a restart, so the jars must be on disk first. */
  private void startSnapshot(ArchiveFiles open) {
    ArchiveFiles.PendingSnapshot pending = pendingSnapshot;
    if (pending != null && unsyncedJarCount == 0) {
      pendingSnapshot = null;
      snapshotQueue.run(
          () -> open.writeSnapshot(pending, snapshotQueue::recordProgress),
          this::onSnapshotWritten,
          this::abortSnapshot);
    }
  }

  /** A large snapshot postpones the next, so that snapshots are at most half of all writes. */
  private void onSnapshotWritten(long byteCount) {
    takingSnapshot = false;
    hasSnapshot = true;
    lastSnapshotFailed = false;
    lastRequiredBytes = 0;
    bytesUntilSnapshot += Math.max(byteCount - local.config().snapshotIntervalBytes(), 0);
    reserve.commitSnapshot(byteCount);
    counters.snapshots().increment();
    continueWork();
  }

  private void startAudit(ArchiveFiles open) {
    long requiredBytes = isFull() ? reserve.getRequiredBytes(entries.element().byteCount()) : 0;
    boolean freesSpace = requiredBytes > 0 && requiredBytes != lastRequiredBytes;
    if (!auditQueue.isBusy() && (freesSpace || clock.getNanos() >= nextAuditNanos)) {
      lastRequiredBytes = requiredBytes;
      nextAuditNanos = clock.getNanos() + AuditedDisk.INTERVAL_NANOS;
      auditQueue.run(() -> open.audit(requiredBytes), _ -> continueWork(), this::fail);
    }
  }

  /** With a backlog, the disk's bandwidth matters more than the time of a sync. */
  private void startSpareStep(ArchiveFiles open) {
    long startNanos = clock.getNanos();
    if (!auditQueue.isBusy()
        && startNanos >= nextSpareStepNanos
        && backlogBytes < MIN_BATCH_LIMIT_BYTES
        && open.needsSpareSegment()) {
      auditQueue.run(
          open::extendSpareSegment,
          _ -> {
            long endNanos = clock.getNanos();
            nextSpareStepNanos = endNanos + SPARE_PAUSE_FACTOR * (endNanos - startNanos);
            continueWork();
          },
          this::fail);
    }
  }

  private void fail(Throwable cause) {
    failure = cause.toString();
    continueWork();
  }
}
