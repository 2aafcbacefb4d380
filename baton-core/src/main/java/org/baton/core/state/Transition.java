package org.baton.core.state;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongUnaryOperator;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.spi.codec.Codec;

/** The effect of one slot's commands: the next state, and the swap records that it adds. */
public record Transition(GroupState state, List<SwapRecord> swapEvents) {
  private static final Codec<GroupState> STATE_CODEC = Codec.of(GroupState.class);

  /**
   * Applies {@code commands} in order.
   *
   * @param orderedIndex the index of the last message before the commands
   * @param lastSequences gives the last delivered message of a member id
   */
  public static Transition apply(
      GroupState current,
      List<Command> commands,
      long orderedIndex,
      LongUnaryOperator lastSequences) {
    List<SwapRecord> swapEvents = new ArrayList<>();
    DeploymentEditor editor =
        new DeploymentEditor(current.deployment(), orderedIndex, swapEvents::add);
    DurabilityEditor views = new DurabilityEditor(current.durability());
    Membership membership = current.membership();
    ShutdownPhase shutdown = current.shutdown();
    Features features = current.features();
    GroupSettings settings = current.settings();
    boolean hasNewDelegate = false;
    for (Command command : commands) {
      switch (command) {
        case Command.Checkpoint _ -> editor.recordCheckpoint();
        case Command.ChangeView change -> {
          // One slot ends at most one epoch.
          if (membership.epoch() == current.getEpoch() && shutdown != ShutdownPhase.STOPPED) {
            Membership changed =
                MembershipRules.changeView(
                    membership, features.filterJoiners(change), lastSequences);
            membership = views.changeView(membership, changed);
            features = features.updateMembers(membership, change.admitted());
          }
        }
        case Command.CommitView commit -> {
          Command.ChangeView change = commit.change();
          if (membership.epoch() == current.getEpoch() && change.epoch() == current.getEpoch()) {
            Membership changed =
                MembershipRules.changeView(
                    membership, features.filterJoiners(change), lastSequences);
            membership = views.commitView(commit, membership, changed);
            features = features.updateMembers(membership, change.admitted());
          }
        }
        case Command.RaiseLevel(long epoch, int level, String requester) -> {
          if (membership.epoch() == current.getEpoch()
              && epoch == current.getEpoch()
              && level > features.level()
              && new GroupState(
                      membership, current.deployment(), views.build(), shutdown, features, settings)
                  .findLevelRefusal(level)
                  .isEmpty()) {
            membership = views.changeView(membership, membership.startNextEpoch());
            long groupId =
                current.getGroupId() != 0
                    ? current.getGroupId()
                    : membership.voters().getFirst().id();
            features =
                features.raiseLevel(
                    new Features.LevelChange(level, orderedIndex, requester), groupId);
          }
        }
        case Command.ChangeSetting(long revision, Setting setting, String requester) -> {
          var state =
              new GroupState(
                  membership, current.deployment(), views.build(), shutdown, features, settings);
          if (revision == settings.revision()
              && !state.ignoresSetting(setting)
              && state.findSettingConflict(setting).isEmpty()) {
            settings = settings.addChange(setting, orderedIndex, requester);
            if (setting instanceof Setting.ArchiveSize(int memberCount)) {
              views.setArchiveSize(memberCount);
            }
          }
        }
        case Command.PrepareView prepare -> views.prepareView(prepare, membership);
        case Command.CancelView cancel -> views.cancelView(cancel.revision(), membership);
        case Command.SealView seal -> views.sealView(seal.revision(), membership);
        case Command.Drain _ -> {
          if (shutdown == ShutdownPhase.NONE && !current.isProvisional()) {
            shutdown = ShutdownPhase.DRAINING;
          }
        }
        case Command.Stop stop -> {
          if (shutdown == ShutdownPhase.DRAINING && stop.epoch() == membership.epoch()) {
            shutdown = ShutdownPhase.STOPPED;
            views.sealView(views.build().map(Durability::getRevision).orElse(0L), membership);
          }
        }
        case Command.Nominate nomination -> views.nominate(nomination);
        case Command.RecordArchives _,
            Command.Credit _,
            Command.Barrier _,
            Command.Tick _,
            Command.MarkRecord _ -> {}
        case Command.RecordDelegate takeover -> {
          Membership changed = MembershipRules.recordDelegate(membership, takeover);
          hasNewDelegate |= !changed.equals(membership);
          membership = changed;
        }
        case Command.RecordZone zone -> membership = MembershipRules.recordZone(membership, zone);
        case Command.ChangeRoles change ->
            membership = MembershipRules.changeRoles(membership, change);
        case Command.Recover recovery -> membership = MembershipRules.recover(membership, recovery);
        case Command.ReportMissedDeadline miss -> {
          if (editor.recordMissedDeadline(miss)) {
            membership = MembershipRules.demoteLeader(membership);
          }
        }
        case Command.StartSwap start -> editor.startSwap(start.proposal(), current.getLevel());
        case Command.ApproveSwap approval -> editor.approveSwap(approval, current.membership());
        case Command.AbortSwap abort -> editor.abortSwap(abort);
        case Command.RestartModule request -> editor.restartModule(request);
        case Command.RecordLocalFailure failure -> editor.recordFailure(failure);
        case Command.ConfirmStarts starts -> editor.confirmStarts(starts.installationIds());
        case Command.ReportFault fault -> editor.rollBack(fault);
      }
    }
    // The participants of an instance are fixed, and a successor is a new participant.
    boolean hasNewParticipants = hasNewDelegate || membership.epoch() != current.getEpoch();
    if (hasNewParticipants) {
      editor.restart(ModuleKind.FAILURE_DETECTOR);
      editor.restart(ModuleKind.TOTAL_ORDER);
      editor.restart(ModuleKind.RELIABLE_MULTICAST);
      editor.restartTrial();
    }
    if (hasOtherLeader(current.membership(), membership)) {
      editor.recordLeaderChange();
    }
    if (views.build().filter(it -> it.record().lacksSecondCopy()).isPresent()
        && editor
            .build()
            .pendingSwap()
            .filter(it -> it.proposal().mode() != SwapRequest.Mode.DRY_RUN)
            .isPresent()) {
      editor.abortPendingSwap(SoleVoters.SWAP_REFUSAL);
    }
    if (shutdown != ShutdownPhase.NONE && editor.build().pendingSwap().isPresent()) {
      editor.abortPendingSwap("the group is shutting down");
    }
    editor.advanceSwap(membership.voters());
    GroupState next =
        new GroupState(membership, editor.build(), views.build(), shutdown, features, settings);
    if (!next.equals(current)) {
      // An older release would lose these parts, and would differ from this one once they count.
      next = STATE_CODEC.restrictToLevel(next, next.getLevel()).orElseThrow();
    }
    return new Transition(next.equals(current) ? current : next, swapEvents);
  }

  /** Returns what a restart from disk makes of the modules of {@code last}. */
  public static Transition inheritModules(GroupState last, long recoveredIndex) {
    List<SwapRecord> swapEvents = new ArrayList<>();
    DeploymentEditor editor =
        new DeploymentEditor(last.deployment(), recoveredIndex, swapEvents::add);
    editor.inheritModules(last.getLevel());
    return new Transition(
        new GroupState(
            last.membership(),
            editor.build(),
            last.durability(),
            ShutdownPhase.NONE,
            last.features(),
            last.settings()),
        swapEvents);
  }

  private static boolean hasOtherLeader(Membership before, Membership after) {
    return !before.equals(after) && !findLeader(before).equals(findLeader(after));
  }

  private static Optional<Peer> findLeader(Membership membership) {
    return membership.getNodeRoles().coordinators().stream().findFirst();
  }
}
