package org.baton.core.archive;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.baton.api.Departure;
import org.baton.api.Termination;
import org.baton.core.delivery.ApplicationPort;
import org.baton.core.delivery.EpochStart;
import org.baton.core.delivery.ExecutedSlot;
import org.baton.core.delivery.Group;
import org.baton.core.state.Command;
import org.baton.core.state.Durability;
import org.baton.core.state.GroupState;
import org.baton.core.state.SyncPoint;
import org.baton.core.state.ViewRecord;
import org.baton.core.system.LocalMember;
import org.baton.core.transfer.JarLibrary;
import org.baton.core.transfer.SnapshotPort;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.jspecify.annotations.Nullable;

/**
 * Brings this member's disk in line with the replicated {@link Durability}, and decides when its
 * messages are accepted. In a memory-only group, that is as soon as they are ordered.
 */
public final class ArchiveModule implements ProtocolModule, LocalDisk, Group.Events {
  private final LocalMember local;
  private final ApplicationPort application;
  private final Consumer<Termination> terminator;
  private final Group group;
  private final RecordKeeper records;
  private final Archiver archiver;
  private final Acceptance acceptance;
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
    this.group = context.require(Group.SERVICE);
    Runnable onChange = context.getNotifier(LocalDisk.SERVICE)::onDiskStatusChanged;
    this.records = new RecordKeeper(context, local, protocolExecutor, onChange);
    this.archiver = new Archiver(context, local, protocolExecutor, snapshots, library, onChange);
    this.acceptance = new Acceptance(application::onAccepted, application::onDeparturesFinal);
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
    return Math.max(acceptance.getDurablePoint().index(), 0);
  }

  /** Tells whether a restart would run the current modules, or there can be no restart. */
  public boolean areModulesDurable() {
    return state == null
        || durability == null
        || acceptance.getDurablePoint().installationId()
            >= state.deployment().getLastInstallationId();
  }

  /** Returns what this member has archived since it was admitted. */
  public SyncPoint getReportedPoint() {
    return archiver.getReportedPoint();
  }

  @Override
  public DiskStatus getStatus() {
    if (durability == null) {
      return DiskStatus.UNUSED;
    }
    return new DiskStatus(
        records.getSyncedRevision(),
        durability.established() ? List.of() : records.listFormerIds(durability.getGeneration()),
        archiver.getArchivedPoint(),
        records.hasFailed() || archiver.hasFailed(),
        archiver.isBacklogged());
  }

  @Override
  public void onEpoch(EpochStart start) {
    List<Departure> departures = start.state().membership().departures();
    if (start.state().durability().isPresent()) {
      acceptance.addDepartures(start.orderedIndex(), departures);
      archiver.repeatReport();
    } else {
      application.onDeparturesFinal(departures);
    }
  }

  @Override
  public void onState(GroupState newState, Roster roster) {
    Optional<Termination> conflict = findConflict(newState.durability());
    if (conflict.isPresent()) {
      terminator.accept(conflict.get());
      return;
    }
    state = newState;
    Durability next = newState.durability().orElse(null);
    if (next == null || next.equals(durability)) {
      return;
    }
    durability = next;
    if (!next.record().views().isEmpty()) {
      records.recordView(next.record());
    }
    acceptance.retainReports(next, roster);
    acceptance.update(next);
  }

  @Override
  public void onExecuted(ExecutedSlot slot) {
    if (state == null || durability == null) {
      return;
    }
    for (Command command : slot.getCommands()) {
      if (command instanceof Command.ReportSync report) {
        acceptance.recordReport(report);
        acceptance.update(durability);
        if (report.memberId() == local.self().id()) {
          archiver.onReportOrdered(report.point());
        }
      }
    }
    archiver.onExecuted(slot, state, durability);
  }

  @Override
  public void onOrdered(long sequence) {
    if (local.platform().getDisk().isPresent()) {
      acceptance.addSequence(group.getOrderedIndex(), sequence);
    } else {
      application.onAccepted(sequence);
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
    if (own.groupId() != groupDurability.get().record().groupId()) {
      return createFailure(
          "the data directory belongs to a group of the same name that was founded separately;"
              + " start with an empty directory to join this one");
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
