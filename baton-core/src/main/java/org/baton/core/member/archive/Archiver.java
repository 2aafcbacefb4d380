package org.baton.core.member.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import org.baton.api.ArchiveMember.State;
import org.baton.core.member.service.DurabilityGate;
import org.baton.core.member.transfer.JarLibrary;
import org.baton.core.service.SwapPreparation;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Durability;
import org.baton.core.storage.record.ArchiveCatalog;
import org.baton.core.storage.record.HistoryRetention;
import org.baton.core.storage.record.LogEntry;
import org.baton.core.storage.segment.DiskQueue;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.Backoff;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Archives the executed slots for as long as the group's state says that this member should, and
 * reports each sync. After a failure it starts a new archive, unless it has been replaced by then.
 *
 * <p>Every archive starts at a durable position. A majority that reports a slot therefore holds all
 * slots between the durable one and that one, with or without a snapshot.
 */
final class Archiver {
  static final long RETRY_DELAY_NANOS = SECONDS.toNanos(3);

  private static final Logger LOG = PlainTextLogger.getLogger(Archiver.class);
  private static final long MIN_BACKLOG_LIMIT_BYTES = 16 << 20;
  private static final long MAX_BACKLOG_LIMIT_BYTES = 256 << 20;
  private static final long MAX_SNAPSHOT_BACKOFF_NANOS = SECONDS.toNanos(600);

  private final LocalMember local;
  private final ArchiveQueues queues;
  private final JarLibrary library;
  private final Optional<HistoryRetention> retention;
  private final SnapshotScheduler snapshots;
  private final SyncReporter reporter;
  private final Runnable onProgress;
  private final Clock clock;
  private final Timer markTimer;
  private final SpaceMonitor spaceMonitor;

  private final ArchiveCounters counters;
  private final SpaceReserve reserve = new SpaceReserve();
  private final long backlogLimitBytes;
  private final Backoff snapshotBackoff = new Backoff(MAX_SNAPSHOT_BACKOFF_NANOS);
  private @Nullable ArchivedJars jars;

  private @Nullable ArchiveSession session;
  private boolean isBlocked;
  private long highestReportedSlot;
  private long maxSlotBytes;
  private long lastOpenNanos;
  private long nextOpenNanos = Long.MIN_VALUE;
  private long failureEndNanos = Long.MIN_VALUE;
  private long snapshotFailureEndNanos = Long.MIN_VALUE;

  /** {@code onProgress} must call {@link #reconcile}. */
  Archiver(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      JarLibrary library,
      Optional<HistoryRetention> retention,
      SnapshotScheduler snapshots,
      SyncReporter reporter,
      Runnable onProgress) {
    this.local = local;

    this.library = library;
    this.retention = retention;
    this.snapshots = snapshots;
    this.reporter = reporter;
    this.onProgress = onProgress;
    this.clock = context.require(Clock.SERVICE);
    this.markTimer = new Timer(context, onProgress);
    this.spaceMonitor = new SpaceMonitor(context, local, protocolExecutor, retention);
    this.queues = new ArchiveQueues(() -> new DiskQueue(local.platform(), clock, protocolExecutor));

    this.counters = new ArchiveCounters(local.counters());
    this.backlogLimitBytes =
        Math.clamp(
            local.config().retentionBytes() / 8, MIN_BACKLOG_LIMIT_BYTES, MAX_BACKLOG_LIMIT_BYTES);
  }

  /** See {@link ArchivedJars#restrictPreparation}. */
  SwapPreparation restrictPreparation(SwapPreparation preparation) {
    return session == null
        ? preparation
        : requireNonNull(jars).restrictPreparation(preparation, local.self());
  }

  /** Does nothing unless this member archives. */
  void append(LogEntry entry) {
    if (session != null && entry.slot().isArchived()) {
      requireNonNull(jars).recordEntry(entry);
      session.append(entry.getPosition(), entry.toArchivedSlot());
    }
  }

  /**
   * Starts or continues archiving. Checkpoints make this run regularly.
   *
   * @param isGenerationRecorded this directory's record says that the generation is established
   */
  void reconcile(Durability durability, DurabilityGate gate, boolean isGenerationRecorded) {
    if (session != null) {
      closeIfFailed(session, gate);
    }
    if (session == null && clock.getNanos() >= nextOpenNanos && queues.isIdle()) {
      openSession(gate, durability);
    }
    updateBlockage();
    ArchivePosition synced = session == null ? null : session.getSyncedPosition();
    if (session == null || synced == null) {
      reporter.report(
          ArchivePosition.ORIGIN, hasFailed() ? State.FAILED : State.NO_SNAPSHOT, false);
      return;
    }
    if (!durability.established() && session.awaitsFirstSnapshotRetry()) {
      // The first view waits for most nominees' snapshots, so this nominee should be replaced.
      failureEndNanos = clock.getNanos() + RETRY_DELAY_NANOS;
    }
    if (isGenerationRecorded && synced.slotIndex() >= highestReportedSlot) {
      session.supersedeOtherArchives();
    }
    highestReportedSlot = Math.max(highestReportedSlot, synced.slotIndex());
    reserve.setProvisional(!durability.established());
    reserve.setRecordedMemberCount(gate.getState().membership().voters().size());
    requireNonNull(jars).addArrivedJars();
    session.setMarksEnd(needsEndMark(durability));
    maxSlotBytes = SpaceReserve.computeMaxSlotBytes(session.getUsableBytes());
    session.setDurablePosition(gate.getArchivedPosition());
    snapshots.reconcile(session, gate, durability);
    session.startTasks();
    if (session.isDurableMarkDue()) {
      markTimer.scheduleIfIdle(ArchiveSession.DURABLE_MARK_DELAY_NANOS);
    }
    State state = session.hasSnapshot() && jars.hasInitialJars() ? State.SYNCED : State.NO_SNAPSHOT;
    reporter.report(
        synced, isBlocked ? State.FAILED : state, !isBlocked && snapshots.needsTurn(session));
  }

  /**
   * Tells whether the commit of the prepared view could make slots durable that have no {@code
   * EndMark}.
   */
  boolean awaitsEndMark(Durability durability) {
    return durability.prepared()
        && needsEndMark(durability)
        && session != null
        && !session.isEndMarked()
        && !hasFailed();
  }

  /** A provisional generation keeps the mark of the generation that the next restart restores. */
  private boolean needsEndMark(Durability durability) {
    return durability.established()
        && durability.record().views().stream()
            .anyMatch(it -> it.archiveMembers().equals(List.of(local.self())));
  }

  /**
   * Stays true for a growing time after the session, so that the leader tries every other member.
   */
  boolean hasFirstSnapshotFailed() {
    return session == null
        ? clock.getNanos() < snapshotFailureEndNanos
        : session.hasFirstSnapshotFailed();
  }

  /** Starts a new archive if the current one needs the file {@code damagedName}. */
  void replaceArchiveOf(String damagedName, Throwable cause) {
    if (session != null) {
      session.failIfNeeded(damagedName, cause);
    }
  }

  boolean isWriting() {
    return session != null && !hasFailed();
  }

  boolean isDurableMarkDue() {
    return session != null && session.isDurableMarkDue() && !hasFailed();
  }

  long getMaxSlotBytes() {
    return maxSlotBytes;
  }

  boolean hasFailed() {
    return clock.getNanos() < failureEndNanos
        || spaceMonitor.lacksSpace()
        || findBlockage().isPresent();
  }

  /** A blocked archive should be replaced, but stays open: a new one would repeat its writes. */
  private Optional<String> findBlockage() {
    return queues
        .findTimeout()
        .or(() -> session == null ? Optional.empty() : session.findSpaceShortage());
  }

  private void updateBlockage() {
    Optional<String> blockage = findBlockage();
    if (blockage.isPresent() && !isBlocked) {
      LOG.error("{} cannot archive: {}", local.self(), blockage.get());
      counters.failures().increment();
    }
    isBlocked = blockage.isPresent();
  }

  /**
   * Turns all archives into history and deletes the other jars, on a member that no longer
   * archives. Returns false if the disk is busy.
   */
  boolean retireArchives(Set<String> keptJarHashes, Runnable onFailure) {
    if (!queues.isIdle()) {
      return false;
    }
    ArchiveCatalog catalog = new ArchiveCatalog(local.platform().getDisk().orElseThrow());
    queues
        .entries()
        .run(
            () -> {
              catalog.retireGenerations(_ -> true, local.platform().getEpochSeconds());
              catalog.deleteJarsExcept(keptJarHashes);
              return catalog;
            },
            _ -> {},
            cause -> {
              LOG.debug("cannot retire the former archives", cause);
              onFailure.run();
            });
    return true;
  }

  void closeSession() {
    if (session != null) {
      if (session.hasFirstSnapshotFailed()) {
        snapshotFailureEndNanos =
            clock.getNanos() + snapshotBackoff.recordAttempt(RETRY_DELAY_NANOS);
      } else if (session.hasSnapshot()) {
        snapshotBackoff.reset();
      }
      session.findMissingSpace().ifPresent(spaceMonitor::beginShortage);
      session.close();

      session = null;
      reporter.invalidate();
    }
  }

  private void openSession(DurabilityGate gate, Durability durability) {
    LOG.info("{} starts to archive after {}", local.self(), gate.getArchivedPosition());
    lastOpenNanos = clock.getNanos();
    spaceMonitor.endShortage();
    session = new ArchiveSession(local, clock, queues, reserve, counters, onProgress);
    session.open(durability, gate.getArchivedPosition(), retention.orElseThrow());
    jars = new ArchivedJars(library, session, gate.getArchivedPosition(), gate.getState());
    gate.getEarlierEntries().forEach(session::append);
    gate.getHeldEntries().forEach(this::append);
  }

  /** An archive that delivery waits for does not lag, however long its backlog is. */
  private void closeIfFailed(ArchiveSession open, DurabilityGate gate) {
    long lagBytes = open.getBacklogBytes();
    if (lagBytes > backlogLimitBytes) {
      lagBytes -= gate.sumHeldBytes();
    }
    String failure =
        lagBytes > backlogLimitBytes
            ? "the disk lags by " + lagBytes + " bytes"
            : open.getFailure();
    if (failure != null) {
      LOG.error("{} stops archiving: {}", local.self(), failure);
      counters.failures().increment();
      nextOpenNanos = lastOpenNanos + RETRY_DELAY_NANOS;
      failureEndNanos = clock.getNanos() + RETRY_DELAY_NANOS;
      closeSession();
    }
  }
}
