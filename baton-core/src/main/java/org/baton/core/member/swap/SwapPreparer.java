package org.baton.core.member.swap;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.api.Termination;
import org.baton.core.member.send.BarrierSequence;
import org.baton.core.member.service.OwnNode;
import org.baton.core.member.transfer.PreparationOrder;
import org.baton.core.node.swap.LoadedModules;
import org.baton.core.node.swap.ReplacementModule;
import org.baton.core.node.swap.SwappableServices;
import org.baton.core.service.NodeRequest;
import org.baton.core.service.SwapPreparation;
import org.baton.core.service.SwapPreparation.Result;
import org.baton.core.state.Command;
import org.baton.core.state.Deployment;
import org.baton.core.state.GroupState;
import org.baton.core.state.Installation;
import org.baton.core.state.PendingSwap;
import org.baton.core.state.SoleVoters;
import org.baton.core.state.SwapProposal;
import org.baton.core.system.LocalMember;
import org.baton.core.system.SwapStopwatch;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * A member's own part in swaps. It submits its requests, verifies and loads each pending swap, and
 * keeps the group's modules loaded, because it may have to take over its node.
 */
public final class SwapPreparer implements ProtocolModule, OwnNode.Events {
  private static final long OUTAGE_NANOS = TimingConfig.DEFAULT.getMaxHealthySilenceNanos();
  private static final int MAX_PROPOSAL_BYTES = 12 << 10;
  private static final Codec<SwapProposal> PROPOSAL_CODEC = Codec.of(SwapProposal.class);

  private final Peer self;
  private final OwnNode node;
  private final SwapStopwatch stopwatch;
  private final BarrierSequence barriers;
  private final Consumer<Termination> terminator;
  private final LoadedModules loaded;
  private final Timer requestTimer;
  private final Timer delayTimer;
  private final Map<String, SwapProposal> ownRequests = new LinkedHashMap<>();

  /** The barrier of each own request whose expected modules this member has yet to check. */
  private final Map<String, Long> barriersBySwapId = new HashMap<>();

  private final List<SwapRecord> finishedSwaps = new ArrayList<>();
  private @Nullable GroupState state;
  private Optional<SwapPreparation> preparation = Optional.empty();
  private String delayedSwapId = "";
  private boolean hasLoadedModules;

  public SwapPreparer(
      ModuleContext context,
      LocalMember local,
      BarrierSequence barriers,
      Consumer<Termination> terminator) {
    this.barriers = barriers;
    this.self = local.self();
    this.node = context.require(OwnNode.SERVICE);
    this.stopwatch = local.swapStopwatch();
    this.terminator = terminator;
    this.loaded = new LoadedModules(context, this::reconcile);
    this.requestTimer = new Timer(context, this::submitRequests);
    this.delayTimer = new Timer(context, this::reconcile);
    context.subscribe(OwnNode.SERVICE, this);
  }

  /** The outcome goes to {@link #drainFinishedSwaps}. */
  public void requestSwap(SwapProposal proposal) {
    byte[] bytes = PROPOSAL_CODEC.encode(proposal);
    if (!PROPOSAL_CODEC.decode(bytes).equals(proposal)) {
      finishedSwaps.add(
          proposal.createRejection(
              0, "the id, a module name or a parameter has an unpaired surrogate"));
      return;
    }
    int byteCount = bytes.length;
    if (byteCount > MAX_PROPOSAL_BYTES) {
      String reason = "the request has " + byteCount + " bytes; the limit is " + MAX_PROPOSAL_BYTES;
      finishedSwaps.add(proposal.createRejection(0, reason));
      return;
    }
    String refusal =
        state == null || isRecorded(proposal.id()) ? null : findRefusal(proposal, state);
    if (refusal != null) {
      finishedSwaps.add(proposal.createRejection(node.getExecutedPosition().lastIndex(), refusal));
      return;
    }
    if (ownRequests.putIfAbsent(proposal.id(), proposal) == null
        && !proposal.expectedDigests().isEmpty()
        && (state == null || state.getLevel() < SwapProposal.EXPECTATION_LEVEL)) {
      barriersBySwapId.put(proposal.id(), barriers.requestBarrier());
    }
    requestTimer.schedule(0);
  }

  private static @Nullable String findRefusal(SwapProposal proposal, GroupState current) {
    if (current.getLevel() < PendingSwap.COMPARISON_LEVEL
        && proposal.toRequest().hasComparisonSettings()) {
      return PendingSwap.LEVEL_REFUSAL;
    }
    return current.lacksSecondCopy() && proposal.mode() != SwapRequest.Mode.DRY_RUN
        ? SoleVoters.SWAP_REFUSAL
        : null;
  }

  /** Passes on this member's requests that have reached their final state. */
  public void drainFinishedSwaps(Consumer<SwapRecord> action) {
    finishedSwaps.forEach(action);
    finishedSwaps.clear();
  }

  /** Tells whether the group's history has a swap with this id. */
  public boolean isRecorded(String swapId) {
    return state != null
        && state.deployment().history().listRecords().stream()
            .anyMatch(swap -> swap.id().equals(swapId));
  }

  /** Ignores the modules that {@linkplain Installation#awaitsStart await their start}. */
  public boolean hasLoadedModules() {
    return hasLoadedModules;
  }

  /** Returns nothing without a pending swap, and while this member is preparing it. */
  public Optional<SwapPreparation> getPreparation() {
    return preparation;
  }

  @Override
  public void onState(GroupState newState, Roster roster) {
    PendingSwap swap = newState.deployment().pendingSwap().orElse(null);
    if (swap != null) {
      stopwatch.recordSwap(swap.getId(), swap.isInTrial());
    }
    if (swap == null || swap.isInTrial()) {
      delayTimer.cancel();
    } else if (!swap.getId().equals(delayedSwapId)) {
      delayedSwapId = swap.getId();
      delayTimer.schedule(
          PreparationOrder.computeDelayNanos(roster, swap.proposal().initiatorId()));
    }
    state = newState;
    loaded.retainOnly(newState.deployment().getRetainedModules());
    finishRequests(newState.deployment());
    reconcile();
  }

  private void reconcile() {
    GroupState current = requireNonNull(state);
    hasLoadedModules = true;
    for (Installation installation : current.deployment().installations()) {
      loaded.preload(installation.fallback());
      if (!loaded.preload(installation.spec()) && !installation.awaitsStart()) {
        hasLoadedModules = false;
        if (current.membership().learners().contains(self)) {
          terminateIfUnloadable(installation.spec());
        }
      }
    }
    PendingSwap swap = current.deployment().pendingSwap().orElse(null);
    if (swap == null || delayTimer.isScheduled()) {
      preparation = Optional.empty();
    } else if (preparation
        .filter(it -> it.swapId().equals(swap.getId()) && it.result() != Result.EXPIRED)
        .isEmpty()) {
      preparation = prepareSwap(swap, current.membership().voters().size());
    }
  }

  /**
   * A joiner that cannot run the group's modules must not make the group roll them back. After an
   * outage the jar may only have been unreachable, so the application should rejoin.
   */
  private void terminateIfUnloadable(ModuleSpec spec) {
    String failure = loaded.takeFailure(spec);
    if (failure != null) {
      boolean hadOutage = node.getMaxSlotGapNanos() > OUTAGE_NANOS;
      terminator.accept(
          new Termination(
              hadOutage ? Termination.Cause.EVICTED : Termination.Cause.FAILED,
              "cannot load " + spec + ": " + failure));
    }
  }

  /** Each member verifies the signature, but the clocks of half of the voters overrule its own. */
  private Optional<SwapPreparation> prepareSwap(PendingSwap swap, int voterCount) {
    boolean authorized = loaded.isAuthorized(swap.proposal());
    LoadedModules.AuthorizationFailure failure = loaded.getAuthorizationFailure();
    if (failure == null) {
      return authorized ? loadModules(swap) : Optional.empty();
    }
    if (failure.expired() && (swap.isInTrial() || 2 * swap.approvals().size() >= voterCount)) {
      return loadModules(swap);
    }
    String reason =
        "authorization failed " + SwappableServices.describeFault(self, failure.reason());
    return Optional.of(
        new SwapPreparation(
            swap.getId(), failure.expired() ? Result.EXPIRED : Result.REFUSED, reason));
  }

  private Optional<SwapPreparation> loadModules(PendingSwap swap) {
    boolean isComplete = true;
    for (ModuleSpec spec : swap.modules()) {
      String failure = loaded.takeFailure(spec);
      if (failure != null) {
        String reason =
            "cannot load " + spec + " " + SwappableServices.describeFault(self, failure);
        return Optional.of(new SwapPreparation(swap.getId(), Result.REFUSED, reason));
      }
      isComplete &= loaded.findFactory(spec) != null;
    }
    return isComplete
        ? Optional.of(new SwapPreparation(swap.getId(), Result.PREPARED, ""))
        : Optional.empty();
  }

  private void finishRequests(Deployment deployment) {
    for (SwapProposal proposal : List.copyOf(ownRequests.values())) {
      findRecord(deployment, proposal)
          .filter(record -> record.state() != SwapRecord.State.PREPARING)
          .ifPresent(this::finishRequest);
    }
  }

  private void finishRequest(SwapRecord outcome) {
    ownRequests.remove(outcome.id());
    barriersBySwapId.remove(outcome.id());
    finishedSwaps.add(outcome);
  }

  private void submitRequests() {
    Deployment deployment = requireNonNull(state).deployment();
    finishRequests(deployment);
    for (SwapProposal proposal : List.copyOf(ownRequests.values())) {
      if (findRecord(deployment, proposal).isEmpty()) {
        submitRequest(proposal, deployment);
        requestTimer.schedule(ReplacementModule.RESUBMIT_INTERVAL_NANOS);
      }
    }
  }

  /**
   * Below {@link SwapProposal#EXPECTATION_LEVEL}, this member checks the expected modules itself,
   * once it has executed every slot that was decided before the request.
   */
  private void submitRequest(SwapProposal proposal, Deployment deployment) {
    Long barrier = barriersBySwapId.get(proposal.id());
    if (barrier != null) {
      if (!barriers.isConfirmed(barrier)) {
        return;
      }
      barriersBySwapId.remove(proposal.id());
      Optional<String> conflict = proposal.findConflict(deployment.getModules());
      if (conflict.isPresent()) {
        finishRequest(
            proposal.createRejection(node.getExecutedPosition().lastIndex(), conflict.get()));
        return;
      }
    }
    node.submit(new NodeRequest.Submit(createNextCommand(proposal, deployment)));
  }

  /** A rollback follows the abort of a shadow, at a level where it would not cause that itself. */
  private Command createNextCommand(SwapProposal proposal, Deployment deployment) {
    boolean needsAbort =
        requireNonNull(state).getLevel() < PendingSwap.UNCONDITIONAL_ABORT_LEVEL
            && deployment.rollbackModules().isEmpty();
    return deployment
        .pendingSwap()
        .filter(_ -> needsAbort)
        .<Command>flatMap(pending -> pending.findAbortBy(proposal))
        .orElseGet(() -> new Command.StartSwap(proposal));
  }

  private Optional<SwapRecord> findRecord(Deployment deployment, SwapProposal proposal) {
    return deployment.history().findRecord(proposal, node.getExecutedPosition().lastIndex());
  }
}
