package org.baton.core.node.swap;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.baton.api.ModuleComparison;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.core.node.compare.ModuleComparer;
import org.baton.core.node.compare.ModuleComparer.Verdict;
import org.baton.core.service.Leaves;
import org.baton.core.service.MemberReport;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.SwapPreparation;
import org.baton.core.stack.ServiceStack;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.core.state.PendingSwap;
import org.baton.core.system.LocalMember;
import org.baton.core.system.ModuleFrames;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;

/**
 * This node's part in the pending swap: it runs the trial, and approves each phase for its prepared
 * voters, or aborts. The group commits when the last approval is ordered, so no crash can leave a
 * swap half done.
 */
final class SwapVoter {
  private static final long TRIAL_TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final long SWAP_TIMEOUT_NANOS = SECONDS.toNanos(20);
  private static final int MAX_NAMED_MEMBERS = 5;

  private final LocalMember local;
  private final Peer self;
  private final ServiceStack stack;
  private final ModuleFrames frames;
  private final Clock clock;
  private final LoadedModules loaded;
  private final NodeMembers members;
  private final Leaves leaves;
  private final ModuleComparer comparer;
  private final Runnable onChange;
  private final ApprovalCollector collector;
  private final ApprovalWaiver waiver;
  private String swapId = "";
  private long deadlineNanos;
  private Map<ModuleSpec, Long> provenNanos = Map.of();
  private long partialApprovalNanos;
  private long trialId;
  private @Nullable Roster trialRoster;
  private long trialStartNanos;
  private boolean trialPassed;
  private @Nullable Trial trial;
  private @Nullable String refusal;

  SwapVoter(
      ModuleContext context,
      LocalMember local,
      ServiceStack stack,
      ModuleFrames frames,
      LoadedModules loaded,
      ModuleComparer comparer,
      Runnable onChange) {
    this.comparer = comparer;
    this.waiver = new ApprovalWaiver(context);
    this.local = local;
    this.self = local.self();
    this.stack = stack;
    this.frames = frames;
    this.clock = context.require(Clock.SERVICE);
    this.loaded = loaded;
    this.members = context.require(NodeMembers.SERVICE);
    this.leaves = context.require(Leaves.SERVICE);
    this.onChange = onChange;
    this.collector = new ApprovalCollector(context, onChange);
  }

  /** Advances this node's work on {@code swap}, and returns the command to submit, or null. */
  @Nullable Command reconcile(PendingSwap swap, GroupState state, Roster roster) {
    Membership membership = state.membership();
    if (!swap.getId().equals(swapId)) {
      reset();
      swapId = swap.getId();
      long startNanos = clock.getNanos() - local.swapStopwatch().getSwapNanos(swapId);
      deadlineNanos = startNanos + SWAP_TIMEOUT_NANOS + swap.proposal().shadowNanos();
      partialApprovalNanos = clock.getNanos() + PendingSwap.MAX_PREPARATION_DELAY_NANOS;
    }
    List<Long> voterIds = membership.findNode(self.id()).orElseThrow().voterIds();
    Set<Long> preparedIds = collectPreparedIds(voterIds);
    Map<ModuleSpec, ModuleFactory> factories =
        findPreparation(members.getDelegateReport()).filter(SwapPreparation::isLoaded).isPresent()
            ? load(swap)
            : Map.of();
    boolean prepared = factories.size() == swap.modules().size();
    if (swap.trialId() != trialId) {
      provenNanos = trial == null ? Map.of() : trial.collectProvenNanos();
      closeTrial();
      if (swap.hasOrderModule() && trialRoster != null) {
        trialPassed &= trialRoster.getLeader().equals(roster.getLeader());
      }
      trialId = swap.trialId();
      trialRoster = roster;
    }
    if (prepared && swap.isInTrial()) {
      runTrial(swap, factories, requireNonNull(trialRoster), roster);
    }
    boolean isLeader = roster.getLeader().equals(self);
    Optional<Verdict> verdict =
        isLeader && swap.isInTrial() ? comparer.pollVerdict(swap, trialPassed) : Optional.empty();
    verdict.flatMap(Verdict::regression).ifPresent(this::refuse);
    List<ModuleComparison> comparisons = verdict.map(Verdict::comparisons).orElse(List.of());
    if (hasTimedOut() && isLeader) {
      List<Peer> missing = swap.listMissingVoters(membership.voters());
      refuse(
          "timed out waiting for %d members, including %s"
              .formatted(missing.size(), missing.stream().limit(MAX_NAMED_MEMBERS).toList()));
    }
    if (!roster.isVoter(self.id())) {
      return null;
    }
    if (refusal != null) {
      return new Command.AbortSwap(swapId, refusal, comparisons);
    }
    // A delegate whose clock finds the signature expired loads once the approvals overrule it.
    boolean hasPassed = swap.isInTrial() ? trialPassed : prepared || isExpiredOnDelegate();
    List<Long> ownIds = hasPassed ? selectOwnApprovals(swap, voterIds, preparedIds) : List.of();
    collector.updateSwap(swap, membership);
    if (!isLeader) {
      collector.sendApproval(swap, ownIds, roster.getLeader());
      return null;
    }
    collector.addApprovals(ownIds);
    if (hasPassed) {
      collector.addApprovals(
          waiver.selectWaivedIds(
              collector.withCollectedApprovals(swap),
              state,
              leaves.findRoutingRoster().orElse(roster),
              clock.getNanos()));
    }
    // No approval is ordered before the verdict, so the next leader cannot commit without one.
    return swap.isInTrial() && verdict.isEmpty()
        ? null
        : collector.findDueCommand(swap, membership, comparisons);
  }

  /** The voters of a node share one approval, unless some of them are slow. */
  private List<Long> selectOwnApprovals(
      PendingSwap swap, List<Long> voterIds, Set<Long> preparedIds) {
    List<Long> missingIds = new ArrayList<>(voterIds);
    missingIds.removeAll(new HashSet<>(swap.approvals()));
    boolean isPartial = missingIds.retainAll(preparedIds);
    if (missingIds.isEmpty()
        || (isPartial
            && clock.getNanos() - partialApprovalNanos
                < ApprovalCollector.PARTIAL_INTERVAL_NANOS)) {
      return List.of();
    }
    partialApprovalNanos = clock.getNanos();
    return missingIds;
  }

  /** Ends all work on the current swap. */
  void reset() {
    closeTrial();
    collector.reset();
    swapId = "";
    waiver.reset();
    comparer.endTrial();
    provenNanos = Map.of();
    trialPassed = false;
    refusal = null;
  }

  private boolean isExpiredOnDelegate() {
    return findPreparation(members.getDelegateReport())
        .filter(it -> it.result() == SwapPreparation.Result.EXPIRED)
        .isPresent();
  }

  private boolean hasTimedOut() {
    return clock.getNanos() > deadlineNanos;
  }

  /** Also adopts the refusal of any of {@code voterIds}. */
  private Set<Long> collectPreparedIds(List<Long> voterIds) {
    Set<Long> preparedIds = new HashSet<>();
    for (long voterId : voterIds) {
      members
          .findReport(voterId)
          .flatMap(this::findPreparation)
          .ifPresent(
              preparation -> {
                if (preparation.result() == SwapPreparation.Result.PREPARED) {
                  preparedIds.add(voterId);
                } else if (preparation.result() == SwapPreparation.Result.REFUSED
                    || (hasTimedOut() && !preparation.isLoaded())) {
                  refuse(preparation.reason());
                }
              });
    }
    return preparedIds;
  }

  private Optional<SwapPreparation> findPreparation(MemberReport report) {
    return report.details().swap().filter(it -> it.swapId().equals(swapId));
  }

  private Map<ModuleSpec, ModuleFactory> load(PendingSwap swap) {
    Map<ModuleSpec, ModuleFactory> factories = new LinkedHashMap<>();
    for (ModuleSpec spec : swap.modules()) {
      String failure = loaded.takeFailure(spec);
      if (failure != null) {
        refuse(
            "cannot load " + spec + " " + SwappableServices.describeFault(local.member(), failure));
      }
      ModuleFactory factory = refusal == null ? loaded.findFactory(spec) : null;
      if (factory != null) {
        factories.put(spec, factory);
      }
    }
    return factories;
  }

  /** A member that has passed keeps its trial running, because others rely on it as a relay. */
  private void runTrial(
      PendingSwap swap, Map<ModuleSpec, ModuleFactory> factories, Roster initial, Roster current) {
    if (trial == null) {
      trial = new Trial(stack, frames, local, initial, swap, comparer, this::onTrialFailed);
      trialStartNanos = clock.getNanos();
      for (ModuleSpec spec : swap.modules()) {
        trial.start(spec, requireNonNull(factories.get(spec)), provenNanos.getOrDefault(spec, 0L));
      }
    } else if (!trialPassed) {
      Roster routingRoster = leaves.findRoutingRoster().orElse(current);
      boolean isSlow = !routingRoster.isEligible(self);
      if (trial.isDelayedByLiveModule() || hasNewDemotion(initial, current) || isSlow) {
        trialStartNanos = clock.getNanos();
      }
      if (refusal == null && !isSlow) {
        trial.failFloodingModules(routingRoster);
      }
      String shortfall = trial.findShortfall(routingRoster);
      trialPassed = shortfall == null;
      if (shortfall != null && clock.getNanos() - trialStartNanos > TRIAL_TIMEOUT_NANOS) {
        refuse("the trial timed out " + SwappableServices.describeFault(local.member(), shortfall));
      }
    }
  }

  /**
   * A module on trial can keep its initial roles, so it may be waiting for a member that has lost
   * them.
   */
  private static boolean hasNewDemotion(Roster initial, Roster current) {
    return initial.getVoters().stream()
        .anyMatch(it -> initial.isEligible(it) && !current.isEligible(it));
  }

  private void onTrialFailed(String reason) {
    refuse(reason);
    onChange.run();
  }

  private void refuse(String reason) {
    if (refusal == null) {
      refusal = reason;
    }
  }

  private void closeTrial() {
    if (trial != null) {
      trial.close();
      trial = null;
    }
  }
}
