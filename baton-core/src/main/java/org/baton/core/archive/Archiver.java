package org.baton.core.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.concurrent.Executor;
import org.baton.api.ArchiveMember.State;
import org.baton.core.archive.storage.ArchivePosition;
import org.baton.core.replacement.SwapPreparation;
import org.baton.core.state.Durability;
import org.baton.core.state.Generation;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.transfer.JarLibrary;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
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

  private final LocalMember local;
  private final Executor protocolExecutor;
  private final JarLibrary library;
  private final SnapshotScheduler snapshots;
  private final SyncReporter reporter;
  private final Runnable onProgress;
  private final Clock clock;

  private final Counters.Counter failureCount;
  private final SpaceReserve reserve = new SpaceReserve();
  private final long backlogLimitBytes;
  private @Nullable ArchivedJars jars;

  private @Nullable ArchiveSession session;
  private @Nullable ArchiveSession closedSession;
  private long highestReportedSlot;
  private long lastOpenNanos;
  private long nextOpenNanos = Long.MIN_VALUE;
  private long failureEndNanos = Long.MIN_VALUE;

  /** {@code onProgress} must call {@link #reconcile}. */
  Archiver(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      JarLibrary library,
      SnapshotScheduler snapshots,
      SyncReporter reporter,
      Runnable onProgress) {
    this.local = local;
    this.protocolExecutor = protocolExecutor;
    this.library = library;
    this.snapshots = snapshots;
    this.reporter = reporter;
    this.onProgress = onProgress;
    this.clock = context.require(Clock.SERVICE);

    this.failureCount = local.counters().register("archive_failures");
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
    if (session == null
        && clock.getNanos() >= nextOpenNanos
        && (closedSession == null || closedSession.isIdle())) {
      openSession(gate, durability.identifyGeneration());
    }
    ArchivePosition synced = session == null ? null : session.getSyncedPosition();
    if (session == null || synced == null) {
      reporter.report(
          ArchivePosition.ORIGIN, hasFailed() ? State.FAILED : State.NO_SNAPSHOT, false);
      return;
    }
    if (!durability.established() && session.hasFirstSnapshotFailed()) {
      // The first view waits for most nominees' snapshots, so this nominee should be replaced.
      failureEndNanos = clock.getNanos() + RETRY_DELAY_NANOS;
    }
    if (isGenerationRecorded && synced.slotIndex() >= highestReportedSlot) {
      session.supersedeOtherArchives();
    }
    highestReportedSlot = Math.max(highestReportedSlot, synced.slotIndex());
    reserve.setRecordedMemberCount(gate.getState().membership().voters().size());
    requireNonNull(jars).addArrivedJars();
    session.setMarksEnd(
        durability.record().views().stream().anyMatch(it -> it.archiveMembers().size() == 1));
    session.setDurablePosition(gate.getArchivedPosition());
    snapshots.reconcile(session, gate, durability);
    session.startTasks();
    reporter.report(
        jars.limitPosition(synced),
        session.hasSnapshot() && jars.hasInitialJars() ? State.SYNCED : State.NO_SNAPSHOT,
        snapshots.needsTurn(session));
  }

  boolean hasFailed() {
    return clock.getNanos() < failureEndNanos
        || (session != null && session.isOutOfSpace())
        || (closedSession != null && closedSession.getFailure() != null && !closedSession.isIdle());
  }

  void closeSession() {
    if (session != null) {
      session.close();
      closedSession = session;
      session = null;
      reporter.invalidate();
    }
  }

  private void openSession(DurabilityGate gate, Generation generation) {
    LOG.info("{} starts to archive after {}", local.self(), gate.getArchivedPosition());
    lastOpenNanos = clock.getNanos();
    session = new ArchiveSession(local, clock, protocolExecutor, reserve, onProgress);
    session.open(generation, gate.getArchivedPosition());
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
      failureCount.increment();
      nextOpenNanos = lastOpenNanos + RETRY_DELAY_NANOS;
      failureEndNanos = clock.getNanos() + RETRY_DELAY_NANOS;
      closeSession();
    }
  }
}
