package org.baton.core.state;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.api.ModuleComparison;
import org.baton.api.ModuleKind;
import org.baton.spi.codec.Since;

/**
 * An instruction to the group, ordered in a slot. Commands may be lost, repeated or late, so each
 * is idempotent and names the state to which it applies, and its sender repeats it until it sees
 * the effect.
 *
 * <p>A recovery sends the undecided slots from one member to all, so no command lists every member.
 * See journal/decisions/separate-machines.md.
 */
public sealed interface Command {

  /**
   * Tells whether only one of this command and {@code other} need be in a slot. A repeated command
   * may differ from its predecessor, and list hundreds of members.
   */
  default boolean repeats(Command other) {
    return equals(other);
  }

  default boolean mayEndEpoch() {
    return this instanceof ChangeView || this instanceof CommitView || this instanceof RaiseLevel;
  }

  /** Returns a command that replaces both this one and {@code earlier}, if there is one. */
  default Optional<Command> mergeWith(Command earlier) {
    return repeats(earlier) ? Optional.of(this) : Optional.empty();
  }

  /**
   * The leader's periodic slot. Its absence is a stall, even in an idle group.
   *
   * @param stableSlot nodes may release the slots up to this one, and a lagging node may skip them
   * @param consumedSlot every member's application has consumed this slot, or it is 0 if unknown
   * @param settledEpoch every node that left before this epoch has terminated, or fallen silent
   * @param expectsEviction a node is silent to the leader
   */
  record Checkpoint(long stableSlot, long consumedSlot, long settledEpoch, boolean expectsEviction)
      implements Command {

    @Override
    public boolean repeats(Command other) {
      return other instanceof Checkpoint;
    }
  }

  /**
   * The leader's limits on senders. Amounts are in the cost units of {@code flow.CostLedger}.
   *
   * @param paceIndex the messages up to this one no longer count against their senders
   * @param paceTicks a clock that advances by 1,000 for each window that the pace passes
   * @param targetDelayNanos the time from a send to the pace at which the window aims
   * @param window what all senders together may have beyond the pace
   * @param share the most that one sender may have beyond the pace
   * @param allowance the part of the share that a sender may use before it has reported a demand
   * @param maxQueuedCost a sender refuses messages while this much waits for credit
   */
  record Credit(
      long paceIndex,
      long paceTicks,
      long targetDelayNanos,
      long window,
      long share,
      long allowance,
      long maxQueuedCost,
      Load load)
      implements Command {
    public enum Load {
      LIGHT,
      /** The demand is over half of the smallest window, or a sender waits. */
      HEAVY,
      /** The demand exceeds the window. */
      SATURATED,
      /** The pace does not advance. */
      STALLED;

      public boolean isThrottled() {
        return this == SATURATED || this == STALLED;
      }
    }

    public boolean isThrottled() {
      return load.isThrottled();
    }

    /** Tells whether senders have been throttled for long enough to show the group's capacity. */
    public boolean isOverloaded() {
      return maxQueuedCost < Long.MAX_VALUE;
    }

    @Override
    public Optional<Command> mergeWith(Command earlier) {
      return earlier instanceof Credit ? Optional.of(this) : Optional.empty();
    }
  }

  /** Ends {@code epoch}: admits learners, promotes learners to voters, and removes members. */
  record ChangeView(long epoch, List<Joiner> admitted, List<Long> promoted, List<Removal> removals)
      implements Command {
    public List<Long> listRemovedIds() {
      return removals.stream().map(Removal::memberId).toList();
    }

    public boolean isEmpty() {
      return admitted.isEmpty() && promoted.isEmpty() && removals.isEmpty();
    }

    @Override
    public boolean repeats(Command other) {
      return other instanceof ChangeView change && change.epoch == epoch;
    }
  }

  /** Moves roles away from suspected nodes, and makes recovered ones eligible again. */
  record ChangeRoles(long epoch, long coordinatorId, List<Long> demoted, List<Long> restored)
      implements Command {}

  /** Opens a recovery round, and installs its owner as the leader. */
  record Recover(long leaderId, List<Long> demoted) implements Command {
    public Recover addDemoted(List<Long> memberIds) {
      List<Long> allIds = Stream.concat(demoted.stream(), memberIds.stream()).distinct().toList();
      return new Recover(leaderId, allIds);
    }
  }

  /**
   * An instance of the order module missed the ordering deadline without an excuse. The leader
   * submits this only once, to its own next slot, because each one counts.
   */
  record ReportMissedDeadline(long instanceId) implements Command {}

  record StartSwap(SwapProposal proposal) implements Command {}

  /**
   * The voters with {@code ranks} in {@code epoch} have loaded the modules, or passed their trial.
   *
   * @param trialId see {@link PendingSwap#trialId}
   */
  record ApproveSwap(
      String swapId,
      long trialId,
      long epoch,
      RankSet ranks,
      @Since(2) List<ModuleComparison> comparisons)
      implements Command {
    public ApproveSwap(String swapId, long trialId, long epoch, RankSet ranks) {
      this(swapId, trialId, epoch, ranks, List.of());
    }
  }

  record AbortSwap(String swapId, String reason, @Since(2) List<ModuleComparison> comparisons)
      implements Command {
    public AbortSwap(String swapId, String reason) {
      this(swapId, reason, List.of());
    }
  }

  /** Replaces an instance on all members, because it has failed on one. */
  record RestartModule(ModuleKind kind, long instanceId) implements Command {}

  /** An installation has failed on one host, which is no reason for a rollback yet. */
  record RecordLocalFailure(long installationId, Installation.LocalFailure failure)
      implements Command {}

  /** All nodes run these installations. See {@link Installation#awaitsStart}. */
  record ConfirmStarts(List<Long> installationIds) implements Command {}

  /** An installation is faulty for the whole group, which therefore installs its fallback. */
  record ReportFault(
      ModuleKind kind,
      long installationId,
      String reason,
      @Since(2) List<ModuleComparison> comparisons)
      implements Command {
    public ReportFault(ModuleKind kind, long installationId, String reason) {
      this(kind, installationId, reason, List.of());
    }
  }

  /**
   * Adds the next view to the {@link ViewRecord} with {@code revision}, or replaces a prepared one.
   * Its voters are the current ones, with {@code promotedIds} and without {@code removedIds}.
   *
   * @param directoryIds those {@link DurableView#directoryIds} that the record lacks
   */
  record PrepareView(
      long revision,
      List<Long> promotedIds,
      List<Long> removedIds,
      List<Long> archiveIds,
      Map<Long, Long> directoryIds)
      implements Command {}

  record CancelView(long revision) implements Command {}

  /** The only voter of {@code revision} leaves. See {@link Durability#isSealed}. */
  record SealView(long revision) implements Command {}

  /** Ends {@code epoch} and starts the next at {@code level}, if every member supports that. */
  record RaiseLevel(long epoch, int level, String requester) implements Command {}

  /** Follows the {@link GroupSettings} with {@code revision}. */
  record ChangeSetting(long revision, Setting setting, String requester) implements Command {}

  /** Starts {@link ShutdownPhase#DRAINING}. */
  record Drain() implements Command {}

  /** Starts {@link ShutdownPhase#STOPPED}, if {@code epoch} has not ended. */
  record Stop(long epoch) implements Command {}

  /**
   * Enough members have synced {@code revision}, and {@code change} leads to its prepared view.
   *
   * @param durableIndex any later message that a node has delivered is on a majority of that view's
   *     archives
   */
  record CommitView(long revision, ChangeView change, long durableIndex) implements Command {
    @Override
    public boolean repeats(Command other) {
      return other instanceof CommitView commit && commit.revision == revision;
    }
  }

  /** Replaces {@link Durability#nomineeIds}. */
  record Nominate(List<Long> replacedIds, List<Long> nomineeIds) implements Command {}

  /**
   * Shows every node the leader's latest reports. The status and the snapshot turn follow from
   * these. Delivery waits for them only on a node that has missed the unordered messages.
   */
  record RecordArchives(List<SyncReport> reports) implements Command {
    @Override
    public Optional<Command> mergeWith(Command earlier) {
      return earlier instanceof RecordArchives ? Optional.of(this) : Optional.empty();
    }
  }

  /** Reports the time of its slot to the applications, and changes nothing. */
  @Since(2)
  record Tick() implements Command {}

  /** A member has taken over its node. This only informs applications and later joiners. */
  record RecordDelegate(long nodeId, long term, long memberId) implements Command {}

  /** The node's delegate in {@code term} is in {@code zone}. */
  @Since(2)
  record RecordZone(long nodeId, long term, String zone) implements Command {}

  /**
   * Changes nothing. A node that executes its own barrier has executed every slot that was decided
   * before it chose {@code sequence}.
   */
  record Barrier(long memberId, long sequence) implements Command {}

  /**
   * Two data directories have the {@link ViewRecord} with {@code revision}. A member that cannot
   * store it stores a marker instead.
   */
  record MarkRecord(long revision) implements Command {}
}
