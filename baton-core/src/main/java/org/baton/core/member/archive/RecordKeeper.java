package org.baton.core.member.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.Closeable;
import java.io.IOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.baton.api.Peer;
import org.baton.api.Restart;
import org.baton.core.member.service.OwnNode;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.record.HistoryRetention;
import org.baton.core.storage.record.MemberRecord;
import org.baton.core.storage.segment.DiskQueue;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Keeps the {@link MemberRecord} on disk equal to the latest one, also after a failed write or a
 * deletion.
 */
public final class RecordKeeper {
  private static final Logger LOG = PlainTextLogger.getLogger(RecordKeeper.class);
  private static final long RETRY_DELAY_NANOS = MILLISECONDS.toNanos(500);

  private final LocalMember local;
  private final OwnNode node;
  private final DiskQueue queue;
  private final DiskQueue auditQueue;
  private final Timer retryTimer;
  private final Timer auditTimer;
  private final Optional<AuditedDisk> disk;
  private final Optional<HistoryRetention> retention;

  private @Nullable MemberRecord latest;
  private @Nullable MemberRecord formerIdsRecord;
  private @Nullable ViewRecord formerIdsView;
  private @Nullable Roster formerIdsRoster;
  private List<Long> formerIds = List.of();
  private @Nullable MemberRecord synced;
  private ViewRecord.@Nullable Version markedVersion;
  private int level;
  private boolean failed;
  private boolean hasMarkerFailed;

  RecordKeeper(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      Optional<HistoryRetention> retention) {
    this.retention = retention;
    this.local = local;
    this.node = context.require(OwnNode.SERVICE);
    this.queue = new DiskQueue(local.platform(), context.require(Clock.SERVICE), protocolExecutor);
    this.auditQueue =
        new DiskQueue(local.platform(), context.require(Clock.SERVICE), protocolExecutor);
    this.retryTimer = new Timer(context, this::retryWrite);
    this.auditTimer = new Timer(context, this::auditFile);
    this.disk = local.platform().getDisk().map(AuditedDisk::new);
  }

  /** Adopts the record that the directory held when this member started. */
  public void adopt(MemberRecord record) {
    latest = record;
    synced = record;
  }

  /** Adopts the {@link RecordMarker} that the directory held when this member started. */
  public void adoptMarker(ViewRecord.Version version) {
    markedVersion = version;
  }

  /**
   * Returns the version of the directory's marker if it follows {@code recorded}, and else that.
   */
  public ViewRecord.Version getKnownVersion(ViewRecord.Version recorded) {
    return markedVersion != null && markedVersion.isAfter(recorded) ? markedVersion : recorded;
  }

  long getMarkedRevision(long generation) {
    return markedVersion != null
            && markedVersion.generation() == generation
            && getSyncedRevision() > 0
        ? markedVersion.revision()
        : 0;
  }

  boolean isUnwritable() {
    return hasMarkerFailed || queue.isHung(DiskQueue.WRITE_TIMEOUT);
  }

  public Optional<MemberRecord> getLatest() {
    return Optional.ofNullable(latest);
  }

  public Optional<MemberRecord> getSynced() {
    return Optional.ofNullable(synced);
  }

  /** Agrees to {@code ballot} if it is above every generation that this directory knows. */
  public void promise(MemberRecord.Ballot ballot) {
    if (latest != null && ballot.generation() > latest.getFencedGeneration()) {
      latest = latest.withPromise(ballot);
      writeIfChanged();
    }
  }

  /** Tells whether this directory has promised no later generation than that of {@code view}. */
  public boolean canAccept(ViewRecord view) {
    return latest == null
        || (latest.view().groupId() == view.groupId()
            && latest.getFencedGeneration() <= view.version().generation());
  }

  /** Records {@code view} for {@code memberIds}, unless the directory already knows a later one. */
  public void recordView(ViewRecord view, List<Long> memberIds) {
    MemberRecord current = latest == null ? MemberRecord.create(local, view) : latest;
    if (!current.view().version().isAfter(view.version())) {
      latest = current.withView(memberIds, view).raiseLevel(level);
      writeIfChanged();
    }
  }

  /** From now on, the record refuses a release without {@code groupLevel}. */
  void recordLevel(int groupLevel) {
    level = groupLevel;
    if (latest != null && latest.level() < level) {
      latest = latest.raiseLevel(level);
      writeIfChanged();
    }
  }

  void recordView(ViewRecord view) {
    recordView(view, List.of(local.self().id()));
  }

  /** Returns true once the directory would revert {@code restart} after a crash. */
  public boolean beginForcedRestart(Restart restart) {
    latest = requireNonNull(latest).beginForcedRestart(restart);
    writeIfChanged();
    return latest.equals(synced);
  }

  /** Returns the revision that is on disk along with this member's identity, or 0. */
  long getSyncedRevision() {
    return synced != null && synced.memberIds().contains(local.self().id())
        ? synced.view().version().revision()
        : 0;
  }

  /**
   * Returns the earlier identities among the voters of {@code view} or {@code roster}, unless they
   * have promised to ignore the generation of {@code view}. Until a restart prepares its first
   * view, only {@code roster} has its voters.
   */
  @SuppressWarnings("ReferenceEquality") // The compared objects are immutable.
  List<Long> listFormerIds(ViewRecord view, Roster roster) {
    if (latest == null || latest.getFencedGeneration() > view.version().generation()) {
      return List.of();
    }
    // Each turn asks, and the answer takes a pass over the voters for each identity.
    if (view != formerIdsView || roster != formerIdsRoster || latest != formerIdsRecord) {
      formerIdsView = view;
      formerIdsRoster = roster;
      formerIdsRecord = latest;
      formerIds =
          latest.memberIds().stream()
              .filter(id -> id != local.self().id() && (view.hasVoter(id) || roster.isVoter(id)))
              .toList();
    }
    return formerIds;
  }

  /**
   * Call it for another member that runs now. If it is in the record, this directory is a copy of
   * its own.
   */
  public void dropCopiedIds(Peer running) {
    if (latest != null
        && running.id() != local.self().id()
        && latest.memberIds().contains(running.id())) {
      LOG.warn(
          "{} has a copy of the data directory of the running member {}, and no longer answers for that member",
          local.self(),
          running);
      latest = latest.dropIdsUpTo(running.id());
      writeIfChanged();
    }
  }

  long getDirectoryId() {
    return latest == null || latest.memberIds().isEmpty() ? 0 : latest.memberIds().getFirst();
  }

  public boolean hasFailed() {
    return failed || queue.isHung(DiskQueue.WRITE_TIMEOUT);
  }

  private void writeIfChanged() {
    if (failed || !Objects.equals(latest, synced)) {
      writeUnlessBusy();
    }
  }

  /** Also writes an unchanged record, so that {@link #hasFailed} covers an idle disk. */
  void writeUnlessBusy() {
    MemberRecord record = latest;
    if (record != null && !queue.isBusy()) {
      boolean hasMarker = markedVersion != null;
      queue.run(() -> writeRecord(record, hasMarker), this::onWritten, this::onWriteFailed);
    }
  }

  /** Blocks. */
  private MemberRecord writeRecord(MemberRecord record, boolean hasMarker) throws IOException {
    try {
      record.write(disk.orElseThrow());
    } catch (IOException e) {
      // Before a restart, nothing else frees the space of the history for the next attempt.
      try (Closeable _ = () -> retention.orElseThrow().trimHistory(0)) {
        throw e;
      }
    }
    if (hasMarker) {
      RecordMarker.deleteObsolete(disk.orElseThrow(), record.view());
    }
    RecordMarker.reserveFile(disk.orElseThrow());
    return record;
  }

  private void writeMarkerIfRequested() {
    ViewRecord view = requireNonNull(latest).view();
    // The proposal of a restart has the revision 0, which also means that no marker is requested.
    if (view.version().revision() > 0
        && view.version().revision() == node.getRevisionToMark()
        && !view.version().equals(markedVersion)
        && !queue.isBusy()) {
      queue.run(
          () -> RecordMarker.write(disk.orElseThrow(), view),
          version -> {
            markedVersion = version;
            hasMarkerFailed = false;
          },
          _ -> hasMarkerFailed = true);
    }
  }

  private void retryWrite() {
    if (failed) {
      retryTimer.schedule(RETRY_DELAY_NANOS);
    }
    writeIfChanged();
  }

  private void auditFile() {
    auditTimer.schedule(AuditedDisk.INTERVAL_NANOS);
    if (!auditQueue.isBusy()) {
      auditQueue.run(() -> disk.orElseThrow().verifyFiles(), _ -> {}, this::onWriteFailed);
    }
  }

  private void onWritten(MemberRecord record) {
    auditTimer.scheduleIfIdle(AuditedDisk.INTERVAL_NANOS);
    synced = record;
    failed = false;
    hasMarkerFailed = false;
    writeIfChanged();
  }

  void onWriteFailed(Throwable cause) {
    if (!failed) {
      LOG.error(
          "{} cannot write the view record in its data directory: {}",
          local.self(),
          cause.toString());
    }
    failed = true;

    retryTimer.schedule(RETRY_DELAY_NANOS);
    writeMarkerIfRequested();
  }
}
