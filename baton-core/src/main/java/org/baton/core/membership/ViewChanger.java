package org.baton.core.membership;

import static org.baton.core.state.DurableView.collectIds;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.baton.core.log.RepeatedCommand;
import org.baton.core.state.Command;
import org.baton.core.state.Durability;
import org.baton.core.state.DurableView;
import org.baton.core.state.GroupState;
import org.baton.core.state.SyncPoint;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;

/**
 * Turns the change that the leader currently requires into commands.
 *
 * <p>With an archive, a view is first prepared, and is committed once enough members have its
 * {@link ViewRecord} on disk. Voting never waits for a disk. The voters and the archive members
 * change in separate steps, so that an eviction never waits for a snapshot.
 */
final class ViewChanger {
  private final ArchivePolicy policy;
  private final RepeatedCommand viewCommand;
  private final RepeatedCommand nomination;
  private long seenEpoch;
  private long seenRevision;

  ViewChanger(ModuleContext context, ArchivePolicy policy) {
    this.policy = policy;
    this.viewCommand = new RepeatedCommand(context);
    this.nomination = new RepeatedCommand(context);
  }

  /** Takes the next step. {@code required} may be empty. */
  void run(Command.ChangeView required, GroupState state, Roster roster, long nowNanos) {
    long revision = state.durability().map(Durability::getRevision).orElse(0L);
    if (state.getEpoch() != seenEpoch || revision != seenRevision) {
      seenEpoch = state.getEpoch();
      seenRevision = revision;
      viewCommand.reset();
    }
    state
        .durability()
        .map(durability -> planDurably(required, durability, roster, nowNanos))
        .orElseGet(() -> required.isEmpty() ? Optional.empty() : Optional.of(required))
        .ifPresent(viewCommand::submit);
  }

  private Optional<Command> planDurably(
      Command.ChangeView required, Durability durability, Roster roster, long nowNanos) {
    List<Long> nomineeIds = policy.selectNominees(durability, roster, nowNanos);
    if (!nomineeIds.equals(durability.nomineeIds())) {
      nomination.submit(new Command.Nominate(durability.nomineeIds(), nomineeIds));
    }
    Command.ChangeView change =
        new Command.ChangeView(
            required.epoch(),
            // A joiner could not record a generation that has no view on disk yet.
            durability.getBaseViews().isEmpty() ? List.of() : required.admitted(),
            required.promoted().stream().filter(id -> policy.isPromotable(id, nowNanos)).toList(),
            required.removals().stream()
                .filter(
                    it -> !it.voluntary() || !policy.delaysLeave(it.memberId(), durability, roster))
                .toList());
    if (durability.established()
        && !listVotersAfter(change, roster).equals(collectIds(roster.getVoters()))) {
      return planVoterChange(change, durability, roster, nowNanos);
    }
    // Any new epoch cancels a prepared view, so only a removal may interrupt one.
    if (durability.preparedPoint().isEmpty() ? !change.isEmpty() : !change.removals().isEmpty()) {
      return Optional.of(change);
    }
    return planArchiveChange(change.epoch(), durability, roster, nowNanos);
  }

  /** Learners that became ready after the view was prepared wait for the next one. */
  private Optional<Command> planVoterChange(
      Command.ChangeView change, Durability durability, Roster roster, long nowNanos) {
    DurableView prepared = durability.getPreparedView().orElse(null);
    if (prepared != null && prepared.archiveMembers().equals(durability.getArchiveMembers())) {
      Set<Long> preparedIds = collectIds(prepared.voters());
      List<Long> promoted = change.promoted().stream().filter(preparedIds::contains).toList();
      Command.ChangeView preparedChange =
          new Command.ChangeView(change.epoch(), change.admitted(), promoted, change.removals());
      if (listVotersAfter(preparedChange, roster).equals(preparedIds)) {
        return planCommit(preparedChange, durability, nowNanos);
      }
    }
    return Optional.of(
        new Command.PrepareView(
            durability.getRevision(),
            change.promoted(),
            change.listRemovedIds(),
            DurableView.listIds(durability.getArchiveMembers())));
  }

  /** Makes the nominees the archive members, which also establishes a provisional generation. */
  private Optional<Command> planArchiveChange(
      long epoch, Durability durability, Roster roster, long nowNanos) {
    List<Long> nomineeIds = durability.nomineeIds();
    DurableView prepared = durability.getPreparedView().orElse(null);
    if (prepared == null) {
      return isArchiveChangeDue(durability, roster, nowNanos)
          ? Optional.of(
              new Command.PrepareView(durability.getRevision(), List.of(), List.of(), nomineeIds))
          : Optional.empty();
    }
    if (!DurableView.listIds(prepared.archiveMembers()).equals(nomineeIds)
        || !collectIds(prepared.voters()).equals(collectIds(roster.getVoters()))) {
      return Optional.of(new Command.CancelView(durability.getRevision()));
    }
    // Later messages are accepted only if both sets of archive members have synced them.
    Set<Long> archiveIds =
        policy.listArchivesAt(durability.preparedPoint().orElseThrow(), nowNanos);
    return DurableView.hasMajority(prepared.archiveMembers(), archiveIds)
        ? planCommit(
            new Command.ChangeView(epoch, List.of(), List.of(), List.of()), durability, nowNanos)
        : Optional.empty();
  }

  private boolean isArchiveChangeDue(Durability durability, Roster roster, long nowNanos) {
    List<Long> nomineeIds = durability.nomineeIds();
    List<Long> currentIds = DurableView.listIds(durability.getArchiveMembers());
    if (nomineeIds.isEmpty() || nomineeIds.equals(currentIds)) {
      return false;
    }
    Set<Long> completeIds = policy.listArchivesAt(new SyncPoint(0, 0), nowNanos);
    return nomineeIds.stream().allMatch(id -> currentIds.contains(id) || completeIds.contains(id))
        && (durability.established() || canEstablish(durability, roster, nowNanos));
  }

  /** The first view waits for the inherited majorities, so that it is as large as they are. */
  private boolean canEstablish(Durability durability, Roster roster, long nowNanos) {
    Set<Long> formerIds = policy.listFormerIdentities(roster.getVoters(), nowNanos);
    return durability.record().hasVoterMajorities(formerIds);
  }

  private Optional<Command> planCommit(
      Command.ChangeView change, Durability durability, long nowNanos) {
    long revision = durability.getRevision();
    return durability.record().hasVoterMajorities(policy.listIdentitiesAt(revision, nowNanos))
        ? Optional.of(new Command.CommitView(revision, change))
        : Optional.empty();
  }

  private static Set<Long> listVotersAfter(Command.ChangeView change, Roster roster) {
    return DurableView.collectIdsAfter(
        roster.getVoters(), change.promoted(), change.listRemovedIds());
  }
}
