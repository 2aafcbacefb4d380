package org.baton.core.member.diagnostics;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.View;
import org.baton.core.member.diagnostics.Diagnostics.Coverage;
import org.baton.core.member.diagnostics.Diagnostics.MemberSummary;
import org.baton.core.member.diagnostics.Diagnostics.Role;
import org.baton.core.member.diagnostics.Diagnostics.Swap;
import org.baton.core.member.diagnostics.Diagnostics.SwapPhase;
import org.baton.core.member.service.OwnNode;
import org.baton.core.node.execution.AcceptanceMonitor;
import org.baton.core.node.health.GroupHealth;
import org.baton.core.node.health.GroupLatency;
import org.baton.core.node.health.HealthInspector;
import org.baton.core.node.health.MemberHealth;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.stack.ModuleBindings;
import org.baton.core.state.Deployment;
import org.baton.core.state.GroupState;
import org.baton.core.state.PendingSwap;
import org.baton.core.state.ShutdownPhase;
import org.baton.core.state.SwapHistory;
import org.baton.core.storage.record.LogEntry;
import org.baton.core.system.LocalMember;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;

/** Follows the group's state for the {@link EventLog}, and assembles {@link Diagnostics}. */
public final class DiagnosticsModule implements ProtocolModule, OwnNode.Events {
  /** How long a completed swap stays in the diagnostics. */
  private static final long ACTIVATION_EXPIRY_NANOS = SECONDS.toNanos(5);

  /** A member has activated {@code swap} once it has executed {@code slotIndex}. */
  private record Activation(Swap swap, long slotIndex, long nanos) {}

  private record ExecutedOutcome(SwapRecord swap, Swap activation, long slotIndex) {}

  private final Clock clock;
  private final Supplier<List<ModuleBindings>> describeModules;
  private final AcceptanceMonitor acceptanceMonitor;
  private final HealthQueries queries;
  private final EventLog eventLog;
  private final OwnNode node;
  private final LatencyReporter latencyReporter;
  private long epochBoundarySlot;
  private boolean hasMajority = true;
  private @Nullable Deployment deployment;
  private @Nullable Roster roster;
  private @Nullable View unannouncedView;
  private final Deque<ExecutedOutcome> undurableOutcomes = new ArrayDeque<>();
  private Stall.Cause refusalCause = Stall.Cause.FIRST_VIEW;
  private OptionalLong refusingSinceNanos = OptionalLong.empty();
  private Optional<Activation> lastActivation = Optional.empty();

  public DiagnosticsModule(
      ModuleContext context,
      LocalMember local,
      Supplier<Optional<HealthInspector>> inspector,
      AcceptanceMonitor acceptanceMonitor,
      Supplier<List<ModuleBindings>> describeModules) {
    this.clock = context.require(Clock.SERVICE);
    this.acceptanceMonitor = acceptanceMonitor;
    this.describeModules = describeModules;
    this.queries = new HealthQueries(context, local.self(), inspector);
    this.eventLog = new EventLog(local);
    this.node = context.require(OwnNode.SERVICE);
    this.latencyReporter = new LatencyReporter(context, local);
    context.subscribe(OwnNode.SERVICE, this);
  }

  /** Calls {@code callback} once a coordinator has answered, or the query has timed out. */
  public void collectDiagnostics(Coverage coverage, Consumer<Diagnostics> callback) {
    queries.startQuery(coverage, health -> callback.accept(assembleDiagnostics(coverage, health)));
  }

  @Override
  public void onEpoch(EpochStart start) {
    unannouncedView = start.viewId() == start.state().getEpoch() ? start.getView() : null;
    epochBoundarySlot = start.slotIndex();
  }

  @Override
  public void onState(GroupState state, Roster newRoster) {
    if (roster != null && roster != newRoster) {
      eventLog.recordMembership(roster, newRoster, state);
    }
    if (deployment != null) {
      recordSwaps(deployment, state.deployment());
    }
    boolean isShuttingDown = state.shutdown() != ShutdownPhase.NONE;
    if (isShuttingDown) {
      refusalCause = Stall.Cause.SHUTDOWN;
    } else {
      refusalCause = state.isProvisional() ? Stall.Cause.FIRST_VIEW : Stall.Cause.SECOND_COPY;
    }
    refusingSinceNanos =
        state.awaitsVoters() || isShuttingDown
            ? OptionalLong.of(refusingSinceNanos.orElse(clock.getNanos()))
            : OptionalLong.empty();
    roster = newRoster;
    deployment = state.deployment();
    latencyReporter.updateMembership(state.membership());
    queries.setCoordinators(newRoster.getCoordinators());
  }

  @Override
  public void onExecuted(LogEntry entry, Map<Long, Long> senderSequences) {
    ExecutedSlot slot = entry.slot();
    if (unannouncedView != null && slot.getSlotIndex() > epochBoundarySlot) {
      eventLog.recordView(unannouncedView);
      unannouncedView = null;
    }
  }

  public void recordMajority(boolean value) {
    if (roster != null && value != hasMajority) {
      hasMajority = value;
      eventLog.recordMajority(value);
    }
  }

  /** Reports the swap outcomes that have become durable, and tells whether there were any. */
  public boolean reportDurableOutcomes() {
    int previousCount = undurableOutcomes.size();
    while (!undurableOutcomes.isEmpty()
        && undurableOutcomes.element().slotIndex()
            <= node.getDurabilityGate().getPosition().slotIndex()) {
      ExecutedOutcome outcome = undurableOutcomes.remove();
      eventLog.recordSwap(outcome.swap());
      if (outcome.swap().state() == SwapRecord.State.COMPLETED) {
        lastActivation =
            Optional.of(
                new Activation(outcome.activation(), outcome.slotIndex(), clock.getNanos()));
      }
    }
    return undurableOutcomes.size() < previousCount;
  }

  /** New and changed records are at the end of the history, which is usually unchanged. */
  private void recordSwaps(Deployment before, Deployment after) {
    List<SwapHistory.Entry> history = after.history().entries();
    int knownCount = history.size();
    while (knownCount > 0
        && before.history().entries().lastIndexOf(history.get(knownCount - 1)) < 0) {
      knownCount--;
    }
    for (SwapHistory.Entry entry : history.subList(knownCount, history.size())) {
      SwapRecord swap = entry.swap();
      lastActivation = Optional.empty();
      if (swap.state() == SwapRecord.State.PREPARING) {
        eventLog.recordSwap(swap);
      } else {
        Swap activation =
            Swap.of(
                swap.id(), swap.modules(), SwapPhase.ACTIVATION, entry.mode(), before.getModules());
        undurableOutcomes.add(
            new ExecutedOutcome(swap, activation, node.getExecutedPosition().slotIndex()));
      }
    }
    if (getTrialId(after) > getTrialId(before)) {
      eventLog.recordTrial(after.pendingSwap().orElseThrow());
    }
  }

  private static long getTrialId(Deployment deployment) {
    return deployment.pendingSwap().map(PendingSwap::trialId).orElse(0L);
  }

  private Diagnostics assembleDiagnostics(Coverage coverage, Optional<GroupHealth> health) {
    Map<Long, MemberHealth> healthById = health.map(GroupHealth::members).orElse(Map.of());
    PendingSwap pending = deployment == null ? null : deployment.pendingSwap().orElse(null);
    Activation activation =
        lastActivation
            .filter(it -> clock.getNanos() - it.nanos() < ACTIVATION_EXPIRY_NANOS)
            .orElse(null);
    Swap swap = null;
    Set<Long> passedIds = new HashSet<>();
    if (pending != null) {
      SwapPhase phase = pending.isInTrial() ? SwapPhase.TRIAL : SwapPhase.LOADING;
      swap =
          Swap.of(
              pending.getId(),
              pending.modules(),
              phase,
              pending.proposal().mode(),
              requireNonNull(deployment).getModules());
      passedIds.addAll(pending.approvals());
    } else if (activation != null) {
      swap = activation.swap();
      healthById.entrySet().stream()
          .filter(entry -> entry.getValue().executedSlot() >= activation.slotIndex())
          .forEach(entry -> passedIds.add(entry.getKey()));
    }
    List<MemberSummary> summaries = new ArrayList<>();
    if (roster != null) {
      for (Peer member :
          coverage == Coverage.GROUP ? roster.getMembers() : List.of(roster.getSelf())) {
        summaries.add(
            new MemberSummary(
                member,
                getRole(member, roster),
                Optional.ofNullable(healthById.get(member.id())),
                passedIds.contains(member.id())));
      }
    }
    return new Diagnostics(
        health.map(GroupHealth::observer),
        summaries,
        health.map(GroupHealth::suspicions).orElse(List.of()),
        Optional.ofNullable(swap),
        describeModules.get(),
        eventLog.listEvents(),
        findStall(health.map(GroupHealth::maxSendWaitNanos).orElse(0L)),
        deployment == null
            ? List.of()
            : deployment.getAcceptedModules().stream()
                .filter(it -> !it.listArtifactHashes().isEmpty())
                .toList(),
        health.map(GroupHealth::latency).orElse(GroupLatency.UNKNOWN));
  }

  private Optional<Stall> findStall(long maxSendWaitNanos) {
    if (refusingSinceNanos.isPresent()) {
      long waitNanos = clock.getNanos() - refusingSinceNanos.getAsLong();
      return Optional.of(new Stall(refusalCause, NANOSECONDS.toMillis(waitNanos)));
    }
    long durationMillis = NANOSECONDS.toMillis(acceptanceMonitor.getStallNanos(maxSendWaitNanos));
    if (durationMillis < Stall.MIN_DURATION_MILLIS) {
      return Optional.empty();
    }
    if (acceptanceMonitor.getDeliveredSlot() < node.getExecutedPosition().slotIndex()) {
      return Optional.of(new Stall(Stall.Cause.DURABILITY, durationMillis));
    }
    return Optional.of(
        new Stall(
            node.getStatus().throttled() ? Stall.Cause.THROTTLING : Stall.Cause.ORDER,
            durationMillis));
  }

  private static Role getRole(Peer member, Roster roster) {
    if (roster.getCoordinators().contains(member)) {
      return member.equals(roster.getLeader()) ? Role.LEADER : Role.STANDBY;
    }
    if (!roster.isVoter(member.id())) {
      return Role.LEARNER;
    }
    return roster.isEligible(member) ? Role.VOTER : Role.DEMOTED;
  }
}
