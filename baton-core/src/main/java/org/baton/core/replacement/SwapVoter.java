package org.baton.core.replacement;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.core.stack.ServiceStack;
import org.baton.core.state.Command;
import org.baton.core.state.PendingSwap;
import org.baton.core.state.RankSet;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;

/**
 * This member's part in the pending swap: it loads the modules, runs their trial, and approves each
 * phase or aborts. The group commits when the last approval is ordered, so no coordinator exists
 * whose crash could leave a swap half done.
 */
final class SwapVoter {
  private static final long TRIAL_TIMEOUT_NANOS = SECONDS.toNanos(3);
  private static final long SWAP_TIMEOUT_NANOS = SECONDS.toNanos(20);
  private static final int MAX_NAMED_MEMBERS = 5;

  private final LocalMember local;
  private final Peer self;
  private final ServiceStack stack;
  private final Clock clock;
  private final LoadedModules loaded;
  private final Runnable onFailure;
  private String swapId = "";
  private long swapStartNanos;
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
      LoadedModules loaded,
      Runnable onFailure) {
    this.local = local;
    this.self = local.self();
    this.stack = stack;
    this.clock = context.require(Clock.SERVICE);
    this.loaded = loaded;
    this.onFailure = onFailure;
  }

  /** Advances this member's work on {@code swap}, and returns the command to submit, or null. */
  @Nullable Command reconcile(PendingSwap swap, long epoch, Roster roster) {
    if (!swap.getId().equals(swapId)) {
      reset();
      swapId = swap.getId();
      swapStartNanos = clock.getNanos();
    }
    Map<ModuleSpec, ModuleFactory> factories = isAuthorized(swap, roster) ? load(swap) : Map.of();
    boolean prepared = factories.size() == swap.modules().size();
    if (swap.trialId() != trialId) {
      closeTrial();
      trialId = swap.trialId();
      trialRoster = roster;
    }
    if (prepared && swap.isInTrial()) {
      runTrial(factories, requireNonNull(trialRoster), roster);
    }
    if (hasTimedOut() && roster.getLeader().equals(self)) {
      List<Peer> missing = swap.listMissingVoters(roster.getVoters());
      refuse(
          "timed out waiting for %d members, including %s"
              .formatted(missing.size(), missing.stream().limit(MAX_NAMED_MEMBERS).toList()));
    }
    if (!roster.isVoter(self.id())) {
      return null;
    }
    if (refusal != null) {
      return new Command.AbortSwap(swapId, refusal);
    }
    boolean approves = swap.isInTrial() ? trialPassed : prepared;
    return approves && !swap.approvals().contains(self.id())
        ? new Command.ApproveSwap(
            swapId, swap.isInTrial(), epoch, RankSet.of(roster.getRank(self.id())))
        : null;
  }

  /** Ends all work on the current swap. */
  void reset() {
    closeTrial();
    swapId = "";
    trialPassed = false;
    refusal = null;
  }

  private boolean hasTimedOut() {
    return clock.getNanos() - swapStartNanos > SWAP_TIMEOUT_NANOS;
  }

  /** Each member verifies the signature, but the clocks of half of the voters overrule its own. */
  private boolean isAuthorized(PendingSwap swap, Roster roster) {
    boolean authorized = loaded.isAuthorized(swap.proposal());
    LoadedModules.AuthorizationFailure failure = loaded.getAuthorizationFailure();
    if (failure == null) {
      return authorized;
    }
    if (failure.expired()
        && (swap.isInTrial() || 2 * swap.approvals().size() >= roster.getVoters().size())) {
      return true;
    }
    if (!failure.expired() || hasTimedOut()) {
      refuse("authorization failed " + SwappableServices.describeFault(self, failure.reason()));
    }
    return false;
  }

  private Map<ModuleSpec, ModuleFactory> load(PendingSwap swap) {
    Map<ModuleSpec, ModuleFactory> factories = new LinkedHashMap<>();
    for (ModuleSpec spec : swap.modules()) {
      String failure = loaded.takeFailure(spec);
      if (failure != null) {
        refuse("cannot load " + spec + " " + SwappableServices.describeFault(self, failure));
      }
      ModuleFactory factory = refusal == null ? loaded.findFactory(spec) : null;
      if (factory != null) {
        factories.put(spec, factory);
      }
    }
    return factories;
  }

  /** A member that has passed keeps its trial running, because others rely on it as a relay. */
  private void runTrial(Map<ModuleSpec, ModuleFactory> factories, Roster initial, Roster current) {
    if (trial == null) {
      trial = new Trial(stack, local, initial, trialId, this::onTrialFailed);
      trialStartNanos = clock.getNanos();
      factories.forEach(trial::start);
    } else if (!trialPassed) {
      if (trial.isDelayedByLiveModule() || hasNewDemotion(initial, current)) {
        trialStartNanos = clock.getNanos();
      }
      String shortfall = trial.findShortfall();
      trialPassed = shortfall == null;
      if (shortfall != null && clock.getNanos() - trialStartNanos > TRIAL_TIMEOUT_NANOS) {
        refuse("the trial timed out " + SwappableServices.describeFault(self, shortfall));
      }
    }
  }

  /** A trial keeps its initial roles, so it may be waiting for a member that has lost them. */
  private static boolean hasNewDemotion(Roster initial, Roster current) {
    return initial.getVoters().stream()
        .anyMatch(it -> initial.isEligible(it) && !current.isEligible(it));
  }

  private void onTrialFailed(String reason) {
    refuse(reason);
    onFailure.run();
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
