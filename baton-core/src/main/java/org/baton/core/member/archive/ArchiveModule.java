package org.baton.core.member.archive;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.baton.api.ArchiveMember;
import org.baton.api.Peer;
import org.baton.api.Termination;
import org.baton.core.member.service.DurabilityGate;
import org.baton.core.member.service.OwnNode;
import org.baton.core.member.transfer.JarLibrary;
import org.baton.core.member.transfer.SnapshotPort;
import org.baton.core.service.DiskStatus;
import org.baton.core.service.SwapPreparation;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.record.ArchiveCatalog;
import org.baton.core.storage.record.HistoryRetention;
import org.baton.core.storage.record.LogEntry;
import org.baton.core.storage.record.MemberRecord;
import org.baton.core.storage.segment.HistoryFile;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/** Brings this member's disk in line with the replicated {@link Durability}. */
public final class ArchiveModule implements ProtocolModule, OwnNode.Events {
  /** The pauses between two passes. History has its own, because one can take many hours. */
  private static final long PROBE_INTERVAL_NANOS = SECONDS.toNanos(15);

  private static final long SCRUB_INTERVAL_NANOS = SECONDS.toNanos(10);

  private static final long HISTORY_SCRUB_INTERVAL_NANOS = SECONDS.toNanos(30);

  private final LocalMember local;
  private final OwnNode node;
  private final Consumer<Termination> terminator;
  private final BooleanSupplier areSendsAccepted;
  private final RecordKeeper records;
  private final Archiver archiver;
  private final SnapshotScheduler snapshots;
  private final SyncReporter reporter;
  private final HeldEntryTransfer heldEntries;
  private final List<FileScrubber> scrubbers;
  private final Timer leaveTimer;
  private final Timer probeTimer;
  private final Timer activityTimer;
  private final Timer retirementTimer;
  private boolean mayHaveArchives = true;
  private @Nullable Termination pendingLeave;
  private @Nullable DurabilityGate gate;
  private @Nullable Roster roster;
  private Set<String> keptJarHashes = Set.of();
  private ArchivePosition probedPosition = ArchivePosition.ORIGIN;
  private boolean isArchiving;
  private boolean isRemoved;

  /** Null in a memory-only group, and in a group that this member's directory does not suit. */
  private @Nullable Durability durability;

  public ArchiveModule(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      SnapshotPort application,
      JarLibrary library,
      Optional<HistoryRetention> retention,
      Consumer<Termination> terminator,
      BooleanSupplier areSendsAccepted) {
    this.local = local;
    this.node = context.require(OwnNode.SERVICE);
    this.terminator = terminator;
    this.areSendsAccepted = areSendsAccepted;
    this.records = new RecordKeeper(context, local, protocolExecutor, retention);
    this.reporter = new SyncReporter(context, local.self().id());
    this.snapshots = new SnapshotScheduler(local, protocolExecutor, application);
    this.archiver =
        new Archiver(
            context,
            local,
            protocolExecutor,
            library,
            retention,
            snapshots,
            reporter,
            this::reconcileArchiver);
    this.heldEntries = new HeldEntryTransfer(context, local, protocolExecutor, () -> isArchiving);
    this.scrubbers =
        retention.isEmpty()
            ? List.of()
            : List.of(
                new FileScrubber(
                    context,
                    local,
                    protocolExecutor,
                    name ->
                        name.equals(MemberRecord.FILE_NAME) || ArchiveCatalog.isRestartFile(name),
                    SCRUB_INTERVAL_NANOS,
                    this::repairFile),
                new FileScrubber(
                    context,
                    local,
                    protocolExecutor,
                    name -> HistoryFile.parseName(name).isPresent(),
                    HISTORY_SCRUB_INTERVAL_NANOS,
                    (_, _) -> {}));
    this.probeTimer = new Timer(context, this::probeIdleDisk);
    this.leaveTimer = new Timer(context, this::terminateIfSynced);
    this.activityTimer = new Timer(context, this::publishActivity);
    this.retirementTimer = new Timer(context, this::retireFormerArchives);
    context.subscribe(OwnNode.SERVICE, this);
  }

  /** Releases the blocks that wait for the disk. Called when the member terminates. */
  public void close() {
    heldEntries.close();
    archiver.closeSession();
  }

  /** A member that archives approves a swap only once its archive has the jars. */
  public SwapPreparation restrictPreparation(SwapPreparation preparation) {
    return archiver.restrictPreparation(preparation);
  }

  public RecordKeeper getRecords() {
    return records;
  }

  public long getDurableIndex() {
    return gate == null ? 0 : gate.getPosition().lastIndex();
  }

  /** Tells whether a restart would run the current modules, or there can be no restart. */
  public boolean areModulesDurable() {
    return gate == null || gate.isStateDurable();
  }

  public DiskStatus getDiskStatus() {
    if (durability == null) {
      return DiskStatus.UNUSED;
    }
    // The leader commits a view with one archive only after that archive has marked its end.
    long maxRevision =
        archiver.awaitsEndMark(durability) ? durability.getRevision() - 1 : Long.MAX_VALUE;
    return new DiskStatus(
        Math.min(records.getSyncedRevision(), maxRevision),
        records.listFormerIds(durability.record(), requireNonNull(roster)),
        records.hasFailed() || archiver.hasFailed(),
        records.getMarkedRevision(durability.getGeneration()),
        records.isUnwritable(),
        records.getDirectoryId(),
        durability.record().lacksSecondCopy() && !areSendsAccepted.getAsBoolean(),
        archiver.hasFirstSnapshotFailed(),
        archiver.getMaxSlotBytes());
  }

  @Override
  public void onState(GroupState state, Roster newRoster) {
    Optional<Termination> conflict = findConflict(state.durability());
    if (conflict.isPresent()) {
      terminator.accept(conflict.get());
      return;
    }
    if (gate == null) {
      scrubbers.forEach(FileScrubber::start);
      state.durability().ifPresent(_ -> probeTimer.schedule(PROBE_INTERVAL_NANOS));
    }
    gate = node.getDurabilityGate();
    if (roster != newRoster) {
      // A new leader or delegate may lack the last report.
      reporter.invalidate();
    }
    roster = newRoster;
    keptJarHashes = Set.copyOf(state.deployment().keptJarHashes());
    Durability previous = durability;
    durability = state.durability().orElse(null);
    records.recordLevel(state.getLevel());
    isArchiving = state.isArchiving(local.self().id());
    if (isArchiving) {
      mayHaveArchives = true;
    } else {
      archiver.closeSession();
      if (mayHaveArchives && durability != null) {
        scheduleRetirement();
      }
    }
    if (durability != null
        && !durability.equals(previous)
        && !durability.record().views().isEmpty()) {
      records.recordView(durability.record());
    }
  }

  @Override
  public void onExecuted(LogEntry entry, Map<Long, Long> senderSequences) {
    if (isArchiving) {
      snapshots.recordSlot(entry.slot(), senderSequences);
      archiver.append(entry);
    }
  }

  /**
   * An archive has no gaps, so a new one starts at the durable position, as a replacement's does.
   */
  @Override
  public void onSkipped() {
    isArchiving = false;
    archiver.closeSession();
  }

  @Override
  public void onDurable(boolean hasSnapshotTurn) {
    snapshots.setTurn(hasSnapshotTurn);
    reconcileArchiver();
  }

  @Override
  public void onRemoved(LogEntry finalEntry) {
    isRemoved = true;
    if (durability == null || !durability.established()) {
      isArchiving = false;
      archiver.closeSession();
      return;
    }
    // If one member remains, only this directory can show that the other one has lost its end.
    records.recordView(finalEntry.state().durability().orElseThrow().record());
    onExecuted(finalEntry, Map.of());
    reconcileArchiver();
  }

  @Override
  public void onLeft(Termination termination) {
    pendingLeave = termination;
    terminateIfSynced();
  }

  private void terminateIfSynced() {
    reconcileArchiver();
    boolean isRecording = !records.hasFailed() && !records.getSynced().equals(records.getLatest());
    boolean isAppending =
        isArchiving
            && !archiver.hasFailed()
            && node.getExecutedPosition().isAfter(reporter.getPosition());
    if (archiver.isDurableMarkDue() || isRecording || (isRemoved && isAppending)) {
      leaveTimer.schedule(TimingConfig.DEFAULT.getBatchDelayNanos());
    } else {
      terminator.accept(requireNonNull(pendingLeave));
    }
  }

  /**
   * The next view needs this disk, so its failure must be known before an operator stops a member.
   */
  private void probeIdleDisk() {
    if (isRemoved || pendingLeave != null) {
      return;
    }
    if (reporter.getPosition().equals(probedPosition)) {
      records.writeUnlessBusy();
    }
    probedPosition = reporter.getPosition();
    probeTimer.schedule(PROBE_INTERVAL_NANOS);
  }

  private void repairFile(String name, IOException damage) {
    if (name.equals(MemberRecord.FILE_NAME)) {
      records.onWriteFailed(damage);
    } else {
      archiver.replaceArchiveOf(name, damage);
    }
  }

  private void scheduleRetirement() {
    retirementTimer.scheduleIfIdle(Archiver.RETRY_DELAY_NANOS);
  }

  /**
   * A restart needs a former archive member's files until its successors have snapshots and jars.
   */
  private void retireFormerArchives() {
    if (!isArchiving) {
      mayHaveArchives =
          !areSuccessorsSynced(requireNonNull(durability))
              || !archiver.retireArchives(keptJarHashes, this::scheduleRetirement);
      if (mayHaveArchives) {
        scheduleRetirement();
      }
    }
  }

  /** A learner's generation may be a forced one that is reverted, so only a voter can tell. */
  private boolean areSuccessorsSynced(Durability current) {
    List<Peer> synced =
        node.getStatus().archiveMembers().stream()
            .filter(it -> it.state() == ArchiveMember.State.SYNCED)
            .map(ArchiveMember::member)
            .toList();
    return current.established()
        && !current.prepared()
        && !requireNonNull(gate).getState().deployment().awaitsStarts()
        && current.record().hasVoter(local.self().id())
        && records.getSyncedRevision() == current.getRevision()
        && synced.containsAll(current.getArchiveMembers());
  }

  private void reconcileArchiver() {
    if (durability == null || !isArchiving) {
      return;
    }
    if (!requireNonNull(gate).holdsAllUndurableSlots()) {
      Set<Long> archivingIds = durability.collectArchivingIds();
      heldEntries.fetchEntries(
          requireNonNull(roster).getMembers().stream()
              .filter(it -> archivingIds.contains(it.id()) && !it.equals(local.self()))
              .toList());
      return;
    }
    boolean isGenerationRecorded =
        durability.established() && records.getSyncedRevision() == durability.getRevision();
    archiver.reconcile(durability, gate, isGenerationRecorded);
    publishActivity();
  }

  /**
   * Lets a reader of the directory tell an idle group from an archive that no longer follows it.
   */
  private void publishActivity() {
    boolean isActive = archiver.isWriting() && node.hasMajority();
    local.platform().getDisk().orElseThrow().setArchiving(isActive);
    if (isActive) {
      activityTimer.scheduleIfIdle(AuditedDisk.INTERVAL_NANOS);
    }
  }

  /** Returns why this member, with its data directory, must not be part of the group. */
  private Optional<Termination> findConflict(Optional<Durability> groupDurability) {
    if (groupDurability.isPresent() != local.platform().getDisk().isPresent()) {
      return createFailure(
          groupDurability.isPresent()
              ? "the group has an archive, so this member needs a data directory"
              : "the group is memory-only, but this member has a data directory");
    }
    ViewRecord own = records.getLatest().map(MemberRecord::view).orElse(null);
    if (own == null || groupDurability.isEmpty()) {
      return Optional.empty();
    }
    if (groupDurability.get().divergesFrom(own)) {
      return createFailure(
          "the history in its data directory diverges from the group's, as after an incomplete return to a backup; to abandon that history and join, empty the directory");
    }
    long generation = groupDurability.get().getGeneration();
    if (own.version().generation() > generation) {
      String detail =
          "it was admitted to generation %s, but its data directory knows generation %s"
              .formatted(generation, own.version().generation());
      return Optional.of(new Termination(Termination.Cause.RESTARTED, detail));
    }

    return Optional.empty();
  }

  private static Optional<Termination> createFailure(String detail) {
    return Optional.of(new Termination(Termination.Cause.FAILED, detail));
  }
}
