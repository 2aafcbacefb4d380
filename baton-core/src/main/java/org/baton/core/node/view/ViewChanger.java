package org.baton.core.node.view;

import static org.baton.core.state.DurableView.collectIds;
import static org.baton.core.state.DurableView.listIds;

import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.baton.api.Peer;
import org.baton.api.Restart;
import org.baton.core.service.Archives;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.RepeatedCommand;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Command;
import org.baton.core.state.Durability;
import org.baton.core.state.DurableView;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.core.state.Removal;
import org.baton.core.state.ViewRecord;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.ModuleContext;
import org.slf4j.Logger;

/**
 * Turns the change that the leader currently requires into commands.
 *
 * <p>With an archive, the next voters and archive members are first prepared. They are committed
 * once enough members have that {@link ViewRecord} on disk, and enough of the next archive members
 * have caught up. Voting never waits for a disk, and an eviction never for a snapshot or for the
 * former archive members.
 */
final class ViewChanger {
  private static final Logger LOG = PlainTextLogger.getLogger(ViewChanger.class);

  private final PeerLiveness liveness;
  private final Archives archives;
  private final ArchivePolicy policy;
  private final DiskQuorums disks;
  private final RepeatedCommand viewCommand;
  private final RepeatedCommand nomination;
  private long durableEpoch;
  private boolean hasDurableView;
  private long seenEpoch;
  private long seenRevision;
  private long warnedEpoch;

  ViewChanger(ModuleContext context) {
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.archives = context.require(Archives.SERVICE);
    this.policy = new ArchivePolicy(context);
    this.disks = new DiskQuorums(context);

    this.viewCommand = new RepeatedCommand(context);
    this.nomination = new RepeatedCommand(context);
    context.subscribe(Archives.SERVICE, epoch -> durableEpoch = epoch);
  }

  /** Takes the next step. {@code required} may be empty. */
  void run(Command.ChangeView required, GroupState state) {
    planCommand(required, state).ifPresent(viewCommand::submit);
  }

  /**
   * Prepares a view for {@code removals}, which {@link #run} later commits or cancels. Returns
   * false if the caller must call {@link #run} instead.
   */
  boolean tryPrepare(List<Removal> removals, GroupState state) {
    Membership membership = state.membership();
    if (removals.isEmpty()
        || 2 * removals.size() >= membership.voters().size()
        || state
            .durability()
            .filter(it -> it.established() && !policy.isDeliveryBlocked(it, membership, List.of()))
            .isEmpty()) {
      return false;
    }
    planCommand(new Command.ChangeView(state.getEpoch(), List.of(), List.of(), removals), state)
        .filter(Command.PrepareView.class::isInstance)
        .ifPresent(viewCommand::submit);
    return true;
  }

  private Optional<Command> planCommand(Command.ChangeView required, GroupState state) {
    policy.setDrainedHosts(state.settings().drainedHosts());
    long revision = state.durability().map(Durability::getRevision).orElse(0L);
    if (state.getEpoch() != seenEpoch || revision != seenRevision) {
      seenEpoch = state.getEpoch();
      seenRevision = revision;
      viewCommand.reset();
    }
    return state
        .durability()
        .map(durability -> planDurably(required, durability, state.membership()))
        .orElseGet(() -> required.isEmpty() ? Optional.empty() : Optional.of(required));
  }

  private Optional<Command> planDurably(
      Command.ChangeView required, Durability durability, Membership membership) {
    Command.ChangeView change =
        new Command.ChangeView(
            required.epoch(),
            canAdmit(durability, required.epoch()) ? required.admitted() : List.of(),
            listPromotableIds(required, membership),
            required.removals());
    change = separatePromotions(change, durability, membership);
    List<Long> nomineeIds = selectNominees(change, durability, membership);
    submitNomination(nomineeIds, durability, membership);
    if (!durability.established()) {
      return planFirstView(change, nomineeIds, durability, membership);
    }

    if (!change.admitted().isEmpty() && disks.lacksDisks(nomineeIds, durability, membership)) {
      return Optional.of(restrict(change, _ -> false, _ -> false));
    }
    List<Long> currentIds = listIds(durability.getArchiveMembers());
    List<Long> archiveIds = nomineeIds;
    if (!(policy.canAdopt(nomineeIds, membership)
            || policy.isShutdownWithoutSnapshots(nomineeIds, durability, membership))
        || !listVotersAfter(change, membership).containsAll(nomineeIds)) {
      boolean awaitsSecondCopy =
          currentIds.size() == 1
              && nomineeIds.size() > 1
              && nomineeIds.equals(policy.selectNominees(change, durability, membership));
      warnIfSnapshotsDelayLeave(change, nomineeIds, currentIds, membership);
      // An archive member leaves only once its successors no longer need its files.
      change =
          restrict(
              change,
              _ -> !awaitsSecondCopy,
              removal -> !removal.voluntary() || !currentIds.contains(removal.memberId()));

      archiveIds =
          policy.isDeliveryBlocked(durability, membership, change.listRemovedIds())
                  && !awaitsSecondCopy
              ? selectNominees(change, durability, membership)
              : currentIds;
    }
    if (!archiveIds.equals(currentIds) && !disks.canRecord(listVotersAfter(change, membership))) {
      // The new archives let a joiner restore its state. Its promotion then completes the next
      // view.
      change = restrict(change, _ -> false, _ -> false);
    }
    if (!archiveIds.equals(currentIds)
        || !listVotersAfter(change, membership).equals(collectIds(membership.voters()))) {
      return planView(change, archiveIds, durability, membership);
    }
    if (durability.prepared()) {
      return Optional.of(new Command.CancelView(durability.getRevision()));
    }
    return change.isEmpty() ? Optional.empty() : Optional.of(change);
  }

  private void warnIfSnapshotsDelayLeave(
      Command.ChangeView change,
      List<Long> nomineeIds,
      List<Long> archiveIds,
      Membership membership) {
    if (warnedEpoch == change.epoch()
        || change.removals().stream()
            .noneMatch(it -> it.voluntary() && archiveIds.contains(it.memberId()))) {
      return;
    }
    List<Peer> failing =
        nomineeIds.stream()
            .filter(policy::hasFirstSnapshotFailed)
            .flatMap(id -> membership.findMember(id).stream())
            .toList();
    if (!failing.isEmpty()) {
      warnedEpoch = change.epoch();
      LOG.warn(
          "an archive member cannot leave, because the snapshots of its successors {} fail; repair them, or start another member",
          failing);
    }
  }

  /**
   * A learner that writes the second copy lags while it takes its snapshot. It stays a nominee, but
   * no view waits for it.
   */
  private void submitNomination(
      List<Long> nomineeIds, Durability durability, Membership membership) {
    Set<Long> ids = new TreeSet<>(nomineeIds);
    if (durability.established() && membership.voters().size() == 1) {
      listIds(membership.learners()).stream()
          .filter(durability.nomineeIds()::contains)
          .forEach(ids::add);
    }
    if (!List.copyOf(ids).equals(durability.nomineeIds())) {
      nomination.submit(new Command.Nominate(durability.nomineeIds(), List.copyOf(ids)));
    }
  }

  /**
   * Archive members are chosen among the voters that stay. If that is only one, a promotion would
   * make a view of two with one copy. So a leave waits for a promotion, and a promotion for an
   * eviction.
   */
  private static Command.ChangeView separatePromotions(
      Command.ChangeView change, Durability durability, Membership membership) {
    Predicate<Command.ChangeView> keepsTwoVoters =
        it ->
            DurableView.collectIdsAfter(membership.voters(), List.of(), it.listRemovedIds()).size()
                > 1;
    if (!durability.established()
        || change.promoted().isEmpty()
        || membership.voters().size() == 1
        || keepsTwoVoters.test(change)) {
      return change;
    }
    Command.ChangeView withoutLeaves = restrict(change, _ -> true, it -> !it.voluntary());
    return keepsTwoVoters.test(withoutLeaves)
        ? withoutLeaves
        : restrict(change, _ -> false, _ -> true);
  }

  /** Learners archive only if delivery would otherwise wait, and with it their state transfer. */
  private List<Long> selectNominees(
      Command.ChangeView change, Durability durability, Membership membership) {
    List<Long> nomineeIds = policy.selectNominees(change, durability, membership);
    return !membership.learners().isEmpty()
            && (policy.isDeliveryBlocked(durability, membership, List.of())
                || !Collections.disjoint(membership.learners(), durability.getArchiveMembers()))
        ? disks.substituteLearners(nomineeIds, change, durability, membership)
        : nomineeIds;
  }

  /** A leaver counts as a voter, because its removal may have to wait. */
  private List<Long> listPromotableIds(Command.ChangeView required, Membership membership) {
    Set<Long> voterIds = collectIds(membership.voters());
    required.removals().stream()
        .filter(it -> !it.voluntary())
        .forEach(it -> voterIds.remove(it.memberId()));
    return required.promoted().stream().filter(id -> policy.isPromotable(id, voterIds)).toList();
  }

  /**
   * A joiner must not record a generation that has no view on disk, or that a crash would revert.
   */
  private boolean canAdmit(Durability durability, long epoch) {
    hasDurableView |= durability.established() && durableEpoch == epoch;
    boolean isRevertible =
        !hasDurableView
            && durability.restart().filter(Restart::forced).isPresent()
            && durability.record().listVoters().size() == 1;
    return !durability.getBaseViews().isEmpty() && !isRevertible;
  }

  /** The first view waits for the inherited majorities, so that it is as large as they are. */
  private Optional<Command> planFirstView(
      Command.ChangeView change,
      List<Long> nomineeIds,
      Durability durability,
      Membership membership) {
    // Any new epoch cancels a prepared view, so only a removal may interrupt one.
    if (durability.prepared() ? !change.removals().isEmpty() : !change.isEmpty()) {
      return Optional.of(change);
    }
    // Both directories of a sealed view count, even if an application never restores.
    List<List<Long>> formerIds =
        policy.listFormerIdentities(
            durability.record().findWitness().isPresent()
                ? membership.listMembers()
                : membership.voters());
    if (policy.hasSnapshotMajority(nomineeIds)
        && (membership.voters().size() > 1
            || !durability.record().soleVoters().needsSecondCopy()
            || durability.getBaseViews().isEmpty())
        && durability.getBaseViews().stream()
            .allMatch(view -> DurableView.hasDirectoryMajority(view.voters(), formerIds))) {
      var noChange = new Command.ChangeView(change.epoch(), List.of(), List.of(), List.of());
      return planView(noChange, nomineeIds, durability, membership);
    }
    return durability.prepared()
        ? Optional.of(new Command.CancelView(durability.getRevision()))
        : Optional.empty();
  }

  /** Later promotions and removals wait for the next view, or a series of them would starve all. */
  private Optional<Command> planView(
      Command.ChangeView change,
      List<Long> archiveIds,
      Durability durability,
      Membership membership) {
    DurableView prepared = durability.getPreparedView().orElse(null);
    if (prepared != null && listIds(prepared.archiveMembers()).equals(archiveIds)) {
      Set<Long> preparedIds = collectIds(prepared.voters());
      Command.ChangeView preparedChange =
          restrict(
              change, preparedIds::contains, removal -> !preparedIds.contains(removal.memberId()));
      if (listVotersAfter(preparedChange, membership).equals(preparedIds)
          && liveness.hasMajorityWithout(preparedChange.listRemovedIds())
          && (disks.canRecord(preparedIds) || preparedChange.equals(change))) {
        return planCommit(preparedChange, prepared, durability, membership);
      }
    }
    return Optional.of(
        new Command.PrepareView(
            durability.getRevision(),
            change.promoted(),
            change.listRemovedIds(),
            archiveIds,
            policy.collectNewDirectoryIds(listVotersAfter(change, membership), durability)));
  }

  /**
   * The slots after the preparation become durable only through both sets of archive members. Any
   * earlier one may be durable on another node, so the new set must have them all.
   */
  private Optional<Command> planCommit(
      Command.ChangeView change,
      DurableView prepared,
      Durability durability,
      Membership membership) {
    long revision = durability.getRevision();
    boolean keepsArchives = prepared.archiveMembers().equals(durability.getArchiveMembers());
    boolean areArchivesReady =
        keepsArchives
            || (DurableView.hasMajority(prepared.archiveMembers(), archives.listCaughtUpIds())
                && !disks.awaitsEndMark(prepared, revision));
    ArchivePosition minPosition =
        keepsArchives ? archives.getDurablePoint().position() : archives.getHandoverPosition();
    if (!disks.isRecorded(durability, membership)) {
      return disks.needsMarkers(durability, membership)
          ? Optional.of(new Command.MarkRecord(revision))
          : Optional.empty();
    }
    return areArchivesReady && !policy.awaitsLastSends(prepared, durability, membership)
        ? Optional.of(new Command.CommitView(revision, change, minPosition.lastIndex()))
        : Optional.empty();
  }

  private static Command.ChangeView restrict(
      Command.ChangeView change,
      Predicate<Long> promotionFilter,
      Predicate<Removal> removalFilter) {
    return new Command.ChangeView(
        change.epoch(),
        change.admitted(),
        change.promoted().stream().filter(promotionFilter).toList(),
        change.removals().stream().filter(removalFilter).toList());
  }

  private static Set<Long> listVotersAfter(Command.ChangeView change, Membership membership) {
    return DurableView.collectIdsAfter(
        membership.voters(), change.promoted(), change.listRemovedIds());
  }
}
