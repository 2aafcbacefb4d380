package org.baton.core.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.Executor;
import org.baton.api.Artifact;
import org.baton.api.Peer;
import org.baton.core.archive.storage.ArchivePosition;
import org.baton.core.delivery.ExecutedSlot;
import org.baton.core.delivery.Group;
import org.baton.core.log.GroupLog;
import org.baton.core.state.Command;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.SyncPoint;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.transfer.JarLibrary;
import org.baton.core.transfer.SnapshotPort;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Archives the executed slots for as long as the group's state says that this member should, and
 * reports each sync. After a failure it starts a new archive, unless it has been replaced by then.
 */
final class Archiver {
  private static final Logger LOG = PlainTextLogger.getLogger(Archiver.class);
  private static final long RETRY_DELAY_NANOS = SECONDS.toNanos(3);
  private static final long REPORT_TIMEOUT_NANOS = MILLISECONDS.toNanos(50);
  private static final long MIN_BACKLOG_LIMIT_BYTES = 16 << 20;
  private static final long MAX_BACKLOG_LIMIT_BYTES = 256 << 20;

  private final LocalMember local;
  private final Executor protocolExecutor;
  private final SnapshotPort application;
  private final JarLibrary library;
  private final Runnable onChange;
  private final Clock clock;
  private final Group group;
  private final GroupLog log;
  private final Counters.Counter failureCount;
  private final long backlogLimitBytes;
  private final Set<String> missingHashes = new LinkedHashSet<>();
  private Set<String> retainedHashes = Set.of();
  private @Nullable ArchiveSession session;
  private @Nullable ArchiveSession closedSession;
  private @Nullable GroupState archivedState;
  private long retryNanos = Long.MIN_VALUE;
  private SyncPoint reportedPoint = SyncPoint.NONE;
  private SyncPoint earlierSessionsPoint = SyncPoint.NONE;
  private long reportNanos;
  private SyncPoint confirmedPoint = SyncPoint.NONE;

  /** {@code onChange} runs when an archive becomes complete, and when it fails. */
  Archiver(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      SnapshotPort application,
      JarLibrary library,
      Runnable onChange) {
    this.local = local;
    this.protocolExecutor = protocolExecutor;
    this.application = application;
    this.library = library;
    this.onChange = onChange;
    this.clock = context.require(Clock.SERVICE);
    this.group = context.require(Group.SERVICE);
    this.log = context.require(GroupLog.SERVICE);
    this.failureCount = local.counters().register("archive_failures");
    this.backlogLimitBytes =
        Math.clamp(
            local.config().retentionBytes() / 8, MIN_BACKLOG_LIMIT_BYTES, MAX_BACKLOG_LIMIT_BYTES);
  }

  /** {@code state} is the one after {@code slot}. Checkpoints make this run regularly. */
  void onExecuted(ExecutedSlot slot, GroupState state, Durability durability) {
    if (!durability.shouldArchive(local.self())) {
      closeSession();
      return;
    }
    ArchivePosition position = new ArchivePosition(slot.getSlotIndex(), slot.getLastIndex());
    // The senders' sequences are known only for the last slot that was executed.
    boolean isLatest = slot.getSlotIndex() == group.getExecutedSlot();
    if (session != null) {
      append(session, position, slot, state);
    } else if (isLatest && !hasFailed() && (closedSession == null || closedSession.isIdle())) {
      openSession(position, state, durability.getGeneration());
    }
    if (session != null && isLatest && session.isSnapshotDue()) {
      session.takeSnapshot(position, createHeader(state));
    }
    reconcile();
  }

  void onReportOrdered(SyncPoint point) {
    confirmedPoint = confirmedPoint.max(point);
  }

  /** A joiner knows only the reports that follow its admission. */
  void repeatReport() {
    confirmedPoint = SyncPoint.NONE;
  }

  SyncPoint getArchivedPoint() {
    return session == null ? SyncPoint.NONE : session.getArchivedPoint();
  }

  /** Outlives a session, as its files do. */
  SyncPoint getReportedPoint() {
    return reportedPoint.max(earlierSessionsPoint);
  }

  boolean hasFailed() {
    return clock.getNanos() < retryNanos
        || (closedSession != null && closedSession.getFailure() != null && !closedSession.isIdle());
  }

  boolean isBacklogged() {
    return session != null && session.getBacklogBytes() > backlogLimitBytes / 4;
  }

  void closeSession() {
    if (session != null) {
      session.close();
      closedSession = session;
      session = null;
    }
  }

  private void openSession(ArchivePosition start, GroupState state, long generation) {
    LOG.info("{} starts to archive after {}", local.self(), start);
    session = new ArchiveSession(local, clock, protocolExecutor, application, this::reconcile);
    session.open(generation, start, SyncPoint.of(start.lastIndex(), state));
    earlierSessionsPoint = getReportedPoint();
    reportedPoint = SyncPoint.NONE;
    retainedHashes = Set.of();
    adoptState(session, state);
    addMissingJars(session);
  }

  private void append(
      ArchiveSession open, ArchivePosition position, ExecutedSlot slot, GroupState state) {
    boolean changed = isRelevantChange(requireNonNull(archivedState), state);
    if (changed) {
      adoptState(open, state);
    }
    ArchivedSlot entry = ArchivedSlot.of(slot, changed ? Optional.of(state) : Optional.empty());
    addMissingJars(open);
    if (!entry.isEmpty()) {
      open.append(position, SyncPoint.of(position.lastIndex(), state), entry);
    }
  }

  /** Roles and swap approvals change often, and mean nothing after a restart. */
  private static boolean isRelevantChange(GroupState archived, GroupState state) {
    return archived.getEpoch() != state.getEpoch()
        || !archived.deployment().history().equals(state.deployment().history());
  }

  private void adoptState(ArchiveSession open, GroupState state) {
    archivedState = state;
    Set<String> hashes = state.deployment().getRetainedJarHashes();
    hashes.stream().filter(hash -> !retainedHashes.contains(hash)).forEach(missingHashes::add);
    missingHashes.retainAll(hashes);
    retainedHashes = hashes;
    open.retainJars(hashes);
  }

  private void addMissingJars(ArchiveSession open) {
    for (String hash : List.copyOf(missingHashes)) {
      Optional<Callable<Artifact>> source = library.findJar(hash);
      if (source.isPresent()) {
        missingHashes.remove(hash);
        open.addJar(source.get());
      }
    }
  }

  private SnapshotHeader createHeader(GroupState state) {
    Map<Long, Long> sequences = new LinkedHashMap<>();
    for (Peer voter : state.membership().voters()) {
      sequences.put(voter.id(), group.getLastSequence(voter.id()));
    }
    return new SnapshotHeader(state, sequences);
  }

  private void reconcile() {
    if (session == null) {
      return;
    }
    String failure =
        session.getBacklogBytes() > backlogLimitBytes
            ? "the disk lags by " + session.getBacklogBytes() + " bytes"
            : session.getFailure();
    if (failure == null) {
      reportSync(session.getArchivedPoint());
      return;
    }
    LOG.error("{} stops archiving: {}", local.self(), failure);
    failureCount.increment();
    retryNanos = clock.getNanos() + RETRY_DELAY_NANOS;
    closeSession();
    onChange.run();
  }

  private void reportSync(SyncPoint point) {
    boolean isOverdue =
        !confirmedPoint.includes(point) && clock.getNanos() - reportNanos > REPORT_TIMEOUT_NANOS;
    if (!reportedPoint.includes(point) || isOverdue) {
      if (reportedPoint.equals(SyncPoint.NONE)) {
        onChange.run();
      }
      reportedPoint = point;
      reportNanos = clock.getNanos();
      log.submit(new Command.ReportSync(local.self().id(), point));
    }
  }
}
