package org.baton.core.archive;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.baton.api.ArchiveMember;
import org.baton.api.Termination;
import org.baton.core.archive.storage.ArchivePosition;
import org.baton.core.delivery.ApplicationPort;
import org.baton.core.delivery.EpochStart;
import org.baton.core.delivery.ExecutedSlot;
import org.baton.core.delivery.Group;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.ViewRecord;
import org.baton.core.system.LocalMember;
import org.baton.core.transfer.JarLibrary;
import org.baton.core.transfer.SnapshotPort;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Brings this member's disk in line with the replicated {@link Durability}, and passes slots to the
 * application once they are durable. In a memory-only group, that is as soon as they are executed.
 */
public final class ArchiveModule implements ProtocolModule, LocalDisk, Archives, Group.Events {
  private final LocalMember local;
  private final ApplicationPort application;
  private final Consumer<Termination> terminator;

  private final RecordKeeper records;
  private final Archiver archiver;
  private final SyncReports reports = new SyncReports();
  private final SyncReporter reporter;
  private final Archives.Events events;
  private @Nullable DurabilityGate gate;
  private @Nullable Roster roster;

  /** The state after the last slot that was added to the gate. */
  private @Nullable GroupState previousState;

  private long epochBoundarySlot;
  private @Nullable GroupState state;

  /** Null in a memory-only group, and in a group that this member's directory does not suit. */
  private @Nullable Durability durability;

  public ArchiveModule(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      ApplicationPort application,
      SnapshotPort snapshots,
      JarLibrary library,
      Consumer<Termination> terminator) {
    this.local = local;
    this.application = application;
    this.terminator = terminator;

    Runnable onChange = context.getNotifier(LocalDisk.SERVICE)::onDiskStatusChanged;
    this.records = new RecordKeeper(context, local, protocolExecutor, onChange);
    this.reporter = new SyncReporter(context, local.self().id(), reports);
    SnapshotScheduler scheduler =
        new SnapshotScheduler(context, local, protocolExecutor, snapshots, reports);
    this.archiver =
        new Archiver(
            context,
            local,
            protocolExecutor,
            library,
            scheduler,
            reporter,
            this::reconcileArchiver);
    this.events = context.getNotifier(Archives.SERVICE);
    context.provide(Archives.SERVICE, this);
    context.provide(LocalDisk.SERVICE, this);
    context.subscribe(Group.SERVICE, this);
  }

  /** Releases the blocks that wait for the disk. Called when the member terminates. */
  public void close() {
    archiver.closeSession();
  }

  public RecordKeeper getRecords() {
    return records;
  }

  public long getDurableIndex() {
    return getDurablePoint().position().lastIndex();
  }

  public List<ArchiveMember> describeArchiveMembers() {
    return durability == null || roster == null
        ? List.of()
        : reports.describe(durability.getArchiveMembers(), roster.getVoters().size());
  }

  /** Tells whether a restart would run the current modules, or there can be no restart. */
  public boolean areModulesDurable() {
    return gate == null || gate.isStateDurable();
  }

  @Override
  public DurablePoint getDurablePoint() {
    return new DurablePoint(
        durability == null ? 0 : durability.getGeneration(),
        gate == null ? ArchivePosition.ORIGIN : gate.getPosition());
  }

  @Override
  public void learnDurablePoint(DurablePoint point) {
    if (gate != null && point.generation() == getDurablePoint().generation()) {
      gate.release(point.position().slotIndex());
    }
  }

  @Override
  public boolean isBacklogged() {
    return gate != null && gate.getHeldBytes() > archiver.getBacklogLimitBytes() / 4;
  }

  @Override
  public boolean isRebuilding() {
    return reports.isRebuilding();
  }

  @Override
  public Set<Long> listMemberIds(Predicate<ArchiveMember.State> condition) {
    return reports.listMemberIds(id -> condition.test(reports.getState(id)));
  }

  @Override
  public Set<Long> listCaughtUpIds() {
    ArchivePosition durable = requireNonNull(gate).getArchivedPosition();
    return reports.listMemberIds(id -> !durable.isAfter(reports.getPosition(id)));
  }

  @Override
  public DiskStatus getStatus() {
    if (durability == null) {
      return DiskStatus.UNUSED;
    }
    return new DiskStatus(
        records.getSyncedRevision(),
        durability.established() ? List.of() : records.listFormerIds(durability.getGeneration()),
        records.hasFailed() || archiver.hasFailed());
  }

  @Override
  public void onEpoch(EpochStart start) {
    epochBoundarySlot = start.slotIndex();
    if (gate == null) {
      gate = new DurabilityGate(local.self(), application, start);
      previousState = start.state();
    }
  }

  @Override
  public void onState(GroupState newState, Roster newRoster) {
    Optional<Termination> conflict = findConflict(newState.durability());
    if (conflict.isPresent()) {
      terminator.accept(conflict.get());
      return;
    }
    state = newState;
    if (roster != newRoster) {
      // A new leader may have lost the last report, and a joiner has not seen it.
      reporter.invalidate();
    }
    roster = newRoster;
    Durability previous = durability;
    durability = newState.durability().orElse(null);
    if (durability == null) {
      return;
    }
    reports.update(durability, newRoster);
    if (!durability.equals(previous) && !durability.record().views().isEmpty()) {
      records.recordView(durability.record());
    }
  }

  @Override
  public void onExecuted(ExecutedSlot slot) {
    if (state != null) {
      addSlot(slot, state);
      reconcileArchiver();
    }
  }

  @Override
  public void onRemoved(GroupState finalState, ExecutedSlot finalSlot) {
    archiver.closeSession();
    if (state != null) {
      requireNonNull(gate).add(new LogEntry(finalSlot, finalState, true));
      gate.release(0);
    }
    roster = null;
  }

  private void addSlot(ExecutedSlot slot, GroupState current) {
    // Roles and swap approvals change often, and mean nothing after a restart. The first slot of an
    // epoch shows a joiner when the state at its admission is durable.
    boolean archivesState =
        slot.getSlotIndex() - epochBoundarySlot <= 1
            || !requireNonNull(previousState)
                .deployment()
                .history()
                .equals(current.deployment().history());
    previousState = current;
    LogEntry entry = new LogEntry(slot, current, archivesState);
    requireNonNull(gate).add(entry);
    archiver.append(entry);
    reports.recordEntry(entry);
    long releasedSlot = gate.getPosition().slotIndex();
    gate.release(durability == null ? 0 : reports.getSyncedSlot(durability));
    if (releasedSlot <= epochBoundarySlot && gate.getPosition().slotIndex() > epochBoundarySlot) {
      events.onEpochDurable(current.getEpoch());
    }
  }

  private void reconcileArchiver() {
    if (durability != null && roster != null && reports.isArchiving(local.self().id())) {
      boolean isGenerationRecorded =
          durability.established() && records.getSyncedRevision() == durability.getRevision();
      archiver.reconcile(durability, requireNonNull(gate), isGenerationRecorded);
    } else {
      archiver.closeSession();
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
