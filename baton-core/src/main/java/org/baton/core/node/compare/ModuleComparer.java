package org.baton.core.node.compare;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MICROSECONDS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.Unpooled;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.stream.Stream;
import org.baton.api.ModuleComparison;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRequest;
import org.baton.core.node.compare.ComparisonMessage.Arrival;
import org.baton.core.node.compare.ComparisonMessage.Probe;
import org.baton.core.node.compare.ComparisonMessage.Reply;
import org.baton.core.node.compare.ComparisonMessage.Usage;
import org.baton.core.node.compare.RegressionJudge.Sample;
import org.baton.core.node.order.OrderObserver;
import org.baton.core.platform.Platform;
import org.baton.core.service.Flow;
import org.baton.core.service.RepeatedCommand;
import org.baton.core.service.Replacement;
import org.baton.core.stack.ServiceStack;
import org.baton.core.state.Command;
import org.baton.core.state.DurableView;
import org.baton.core.state.GroupState;
import org.baton.core.state.Installation;
import org.baton.core.state.Node;
import org.baton.core.state.PendingSwap;
import org.baton.core.state.SwapHistory;
import org.baton.core.system.BulkChannel;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.LocalMember;
import org.baton.core.system.ModuleFrames;
import org.baton.core.system.SwapStopwatch;
import org.baton.core.timing.GroupClock;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Compares a swap's modules with their predecessors: in the trial, and in a probation after the
 * commit. The leader probes the nodes and judges. The other nodes only answer.
 */
public final class ModuleComparer {
  private static final long PROBATION_NANOS = SECONDS.toNanos(60);
  private static final long TRIAL_INTERVAL_NANOS = MILLISECONDS.toNanos(25);
  private static final long PROBATION_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** A trial that stays undecided for this long after its shadow leaves that to the probation. */
  private static final long MAX_UNDECIDED_NANOS = SECONDS.toNanos(5);

  /** New instances may need this long for their links and their first election. */
  private static final long SETTLING_NANOS = TimingConfig.DEFAULT.getStallTimeoutNanos();

  /** In a larger group, the nodes take turns. */
  private static final int MAX_PROBED_NODES = 16;

  /** {@code regression} is the reason to abort the swap, if there is one. */
  public record Verdict(Optional<String> regression, List<ModuleComparison> comparisons) {}

  private record Probation(long installationId, long endNanos, RegressionJudge judge) {}

  private final Platform platform;
  private final GroupClock groupClock;
  private final SwapStopwatch stopwatch;
  private final Duration timerSlack;
  private final Replacement replacement;
  private final Flow flow;
  private final BulkChannel<ComparisonMessage> channel;
  private final RepeatedCommand rollback;
  private final Timer timer;
  private final ModuleMeter liveMeter;
  private final ModuleMeter trialMeter;
  private final ProbeHistory history = new ProbeHistory();
  private final Map<ModuleKind, RegressionJudge> trialJudges = new EnumMap<>(ModuleKind.class);
  private final Map<ModuleKind, Probation> probations = new EnumMap<>(ModuleKind.class);
  private final Map<Long, Long> nodeIdsBySenderId = new HashMap<>();
  private @Nullable GroupState state;
  private @Nullable Roster roster;
  private @Nullable PendingSwap trial;
  private @Nullable Verdict verdict;
  private long shadowEndNanos;
  private long settledNanos;
  private long liveDeclaredNanos;
  private long trialDeclaredNanos;
  private int nextProbedRank;

  public ModuleComparer(
      ModuleContext context, LocalMember local, ServiceStack stack, ModuleFrames frames) {
    this.platform = local.platform();
    this.groupClock = local.groupClock();
    this.stopwatch = local.swapStopwatch();
    this.timerSlack = local.config().batchInterval();
    this.replacement = context.require(Replacement.SERVICE);
    this.flow = context.require(Flow.SERVICE);
    this.channel =
        new BulkChannel<>(
            context,
            ChannelIds.MODULE_COMPARISON,
            ComparisonMessage.class,
            (source, message, _) -> onMessage(source, message));
    this.rollback = new RepeatedCommand(context);
    this.timer = new Timer(context, this::runRound);
    this.liveMeter = new ModuleMeter(context, local, stack, frames);
    this.trialMeter = new ModuleMeter(context, local, stack, frames);
    context.subscribe(FailureDetector.SERVICE, liveMeter);
  }

  public ModuleMeter getLiveMeter() {
    return liveMeter;
  }

  public ModuleMeter getTrialMeter() {
    return trialMeter;
  }

  /** Returns the observer of the live order module, or of the one on trial. */
  public OrderObserver createOrderObserver(boolean isTrial) {
    return new OrderObserver() {
      @Override
      public void onOrdered(long offerNanos, long outputNanos, boolean hasOtherCause) {
        if (timer.isScheduled()) {
          addSample(
              ModuleKind.TOTAL_ORDER,
              isTrial,
              new Sample(offerNanos, outputNanos, 0, 0, hasOtherCause));
        }
      }

      @Override
      public void onLatencyDeclared(long latencyNanos) {
        if (isTrial) {
          trialDeclaredNanos = latencyNanos;
        } else {
          liveDeclaredNanos = latencyNanos;
        }
      }
    };
  }

  public void updateState(GroupState newState, Roster newRoster) {
    if (newRoster != roster
        || !listInstanceIds(newState).equals(listInstanceIds(requireNonNull(state)))) {
      settledNanos = platform.nanoTime() + SETTLING_NANOS;
      liveMeter.forgetSuspicions();
    }
    if (newRoster != roster) {

      nodeIdsBySenderId.clear();
      Set<Long> nodeIds = DurableView.collectIds(newRoster.getMembers());
      history.retainNodes(nodeIds);
      trialJudges.values().forEach(it -> it.retainNodes(nodeIds));
      probations.values().forEach(it -> it.judge().retainNodes(nodeIds));
      liveMeter.setSoleNode(newRoster.getVoters().size() == 1);
      trialMeter.setSoleNode(newRoster.getVoters().size() == 1);
    }
    state = newState;
    roster = newRoster;
    if (isLeader()) {
      newState.deployment().installations().forEach(this::updateProbation);
    } else {
      probations.clear();
      trialJudges.clear();
    }
  }

  /** This node starts new instances of the modules of {@code swap}. Earlier evidence stands. */
  public void startTrial(PendingSwap swap) {
    settledNanos = platform.nanoTime() + SETTLING_NANOS;
    trialMeter.forgetSuspicions();
    if (trial == null) {
      trial = swap;
      long remainingNanos = swap.proposal().shadowNanos() - stopwatch.getTrialNanos(swap.getId());
      // A successor whose shadow has elapsed still has the whole time for a verdict.
      shadowEndNanos = platform.nanoTime() + Math.max(remainingNanos, 0);
      trialDeclaredNanos = 0;
      for (ModuleSpec spec : swap.modules()) {
        // These set the start of the first usage.
        var _ = liveMeter.takeUsage(spec.kind());
        var _ = trialMeter.takeUsage(spec.kind());
      }
    }
  }

  public void endTrial() {
    trial = null;
    verdict = null;
    trialJudges.clear();
  }

  /**
   * Returns the leader's verdict on the trial, once there is one. A rollback needs none.
   *
   * @param isWorking the modules have shown that they work, however slowly
   */
  public Optional<Verdict> pollVerdict(PendingSwap swap, boolean isWorking) {
    if (requireNonNull(state).getLevel() < PendingSwap.COMPARISON_LEVEL
        || swap.proposal().mode() == SwapRequest.Mode.ROLLBACK
        || !swap.comparisons().isEmpty()) {
      return Optional.of(new Verdict(Optional.empty(), swap.comparisons()));
    }
    if (verdict == null && trial != null && trialJudges.isEmpty()) {
      startJudges(swap);
      // A module that makes each leader slow must not pass because their evidence was lost.
      shadowEndNanos = Math.max(shadowEndNanos, platform.nanoTime());
    } else if (verdict == null && trial != null) {
      Optional<String> regression =
          swap.modules().stream().flatMap(spec -> streamRegression(spec, isWorking)).findFirst();
      long overtimeNanos = platform.nanoTime() - shadowEndNanos;
      boolean isAcceptable =
          overtimeNanos > MAX_UNDECIDED_NANOS
              || (overtimeNanos >= 0
                  && trialJudges.values().stream().allMatch(RegressionJudge::isAcceptable));
      if (regression.isPresent() || (isWorking && isAcceptable)) {
        verdict = new Verdict(regression, createComparisons(swap));
        trialJudges.clear();
      }
    }
    return Optional.ofNullable(verdict);
  }

  /**
   * The trial names the cause for a module that does not work. One that occupies the thread has the
   * leader demoted before its trial ends, so that regression does not wait.
   */
  private Stream<String> streamRegression(ModuleSpec spec, boolean isWorking) {
    RegressionJudge judge = requireNonNull(trialJudges.get(spec.kind()));
    return Stream.ofNullable(isWorking || judge.hasOccupiedThread() ? judge.findRegression() : null)
        .map(reason -> spec + " is too slow: " + reason);
  }

  private List<ModuleComparison> createComparisons(PendingSwap swap) {
    boolean hasMirror = swap.proposal().shadowNanos() > 0;
    return trialJudges.values().stream()
        .map(it -> it.createComparison(hasMirror, groupClock.estimateMicros(), platform.nanoTime()))
        .toList();
  }

  private void startJudges(PendingSwap swap) {
    for (ModuleSpec spec : swap.modules()) {
      ModuleSpec current = requireNonNull(state).deployment().getInstallation(spec.kind()).spec();
      var judge = new RegressionJudge(current, spec, null, timerSlack, platform.nanoTime());
      judge.declareLatency(getRequestedLatencyNanos(swap, spec));
      trialJudges.put(spec.kind(), judge);
    }
    timer.schedule(0);
  }

  /**
   * A repeated swap that declares no latency inherits the active module's. Its comparison, which
   * the probation reads, would otherwise have only what the module declares itself.
   */
  private long getRequestedLatencyNanos(PendingSwap swap, ModuleSpec spec) {
    Installation active = requireNonNull(state).deployment().getInstallation(spec.kind());
    long requestedNanos = swap.proposal().declaredLatencyNanos();
    return requestedNanos == 0 && spec.equals(active.spec())
        ? active.trial().map(this::getDeclaredLatencyNanos).orElse(0L)
        : requestedNanos;
  }

  private long getDeclaredLatencyNanos(ModuleComparison firstTrial) {
    SwapHistory swaps = requireNonNull(state).deployment().history();
    return MICROSECONDS.toNanos(swaps.getDeclaredLatencyMicros(firstTrial));
  }

  /** The end is replicated, so a new leader continues the probation. */
  private void updateProbation(Installation installation) {
    ModuleKind kind = installation.spec().kind();
    Probation known = probations.get(kind);
    if (known != null && known.installationId() == installation.installationId()) {
      return;
    }
    probations.remove(kind);
    ModuleComparison evidence = installation.trial().orElse(null);
    if (evidence == null || kind == ModuleKind.FAILURE_DETECTOR || !installation.hasFallback()) {
      return;
    }
    long nowNanos = platform.nanoTime();
    long ageNanos =
        MILLISECONDS.toNanos(
            MICROSECONDS.toMillis(groupClock.estimateMicros()) - evidence.endEpochMillis());
    var judge =
        new RegressionJudge(
            installation.fallback(), installation.spec(), evidence.current(), timerSlack, nowNanos);
    // A module that replaces itself keeps the baseline and the end of its first trial.
    judge.declareLatency(getDeclaredLatencyNanos(evidence));
    long endNanos = nowNanos + PROBATION_NANOS - Math.clamp(ageNanos, 0, PROBATION_NANOS);
    probations.put(kind, new Probation(installation.installationId(), endNanos, judge));
    timer.scheduleIfIdle(0);
  }

  private void runRound() {
    long nowNanos = platform.nanoTime();
    List<RegressionJudge> judges = new ArrayList<>(trialJudges.values());
    List<ModuleKind> kinds = new ArrayList<>();
    for (ModuleKind kind : ModuleKind.values()) {
      RegressionJudge judge = findProbationJudge(kind, nowNanos);
      if (judge != null) {
        judges.add(judge);
      }
      if (judge != null || trialJudges.containsKey(kind)) {
        kinds.add(kind);
      }
    }
    if (judges.isEmpty()) {
      history.clear();
      return;
    }
    Set<Peer> nodes = selectProbedNodes(judges);
    String swapId = trial == null || trialJudges.isEmpty() ? "" : trial.getId();
    history.recordRound(List.copyOf(nodes), nowNanos);
    var probe = new Probe(nowNanos, swapId, kinds);
    Peer self = requireNonNull(roster).getSelf();
    channel.send(
        nodes.stream().filter(it -> !it.equals(self)).toList(), probe, Unpooled.EMPTY_BUFFER);
    // At once, so that a window that ends now has the handlers that have prolonged it.
    recordReply(self, createReply(probe));
    for (ModuleKind kind : kinds) {
      updateJudge(kind, trialJudges.get(kind), trialDeclaredNanos, nodes, nowNanos);
      RegressionJudge judge = findProbationJudge(kind, nowNanos);
      if (judge != null && replacement.isDelayedByAnotherModule(kind)) {
        judge.excuseSamplesBefore(nowNanos + SETTLING_NANOS);
      }
      updateJudge(kind, judge, liveDeclaredNanos, nodes, nowNanos);
      if (judge != null && judge.findRegression() != null) {
        reportRegression(kind, judge, nowNanos);
      }
    }
    timer.schedule(
        judges.stream().anyMatch(RegressionJudge::needsFrequentProbes)
            ? ProbeHistory.MIN_INTERVAL_NANOS
            : trialJudges.isEmpty() ? PROBATION_INTERVAL_NANOS : TRIAL_INTERVAL_NANOS);
  }

  private void updateJudge(
      ModuleKind kind,
      @Nullable RegressionJudge judge,
      long declaredOrderNanos,
      Set<Peer> probedNodes,
      long nowNanos) {
    if (judge == null) {
      return;
    }
    judge.declareLatency(kind == ModuleKind.TOTAL_ORDER ? declaredOrderNanos : 0);
    judge.excuseSamplesBefore(settledNanos);
    if (kind == ModuleKind.RELIABLE_MULTICAST && flow.isThrottled()) {
      // Blocks then queue at their writers, where no probe sees them.
      judge.excuseSamplesBefore(nowNanos + SETTLING_NANOS);
    }
    if (judge.isWindowComplete(nowNanos)) {
      boolean isFullyProbed =
          requireNonNull(roster).getVoters().stream()
              .allMatch(node -> probedNodes.contains(node) || !judge.mayDependOn(node.id()));
      judge.closeWindow(
          history.listStalls(judge::mayDependOn, nowNanos),
          isFullyProbed,
          probedNodes.size(),
          nowNanos);
    }
  }

  private void reportRegression(ModuleKind kind, RegressionJudge judge, long nowNanos) {
    rollback.submit(
        new Command.ReportFault(
            kind,
            requireNonNull(probations.get(kind)).installationId(),
            "in its probation, " + judge.findRegression(),
            List.of(judge.createComparison(false, groupClock.estimateMicros(), nowNanos))));
  }

  /**
   * Selects the coordinators and an order module's participants, and some of the others in turn.
   */
  private Set<Peer> selectProbedNodes(List<RegressionJudge> judges) {
    List<Peer> voters = requireNonNull(roster).getVoters();
    Set<Peer> nodes = new LinkedHashSet<>(roster.getCoordinators());
    voters.stream()
        .filter(node -> judges.stream().anyMatch(judge -> judge.isParticipant(node.id())))
        .limit(MAX_PROBED_NODES / 2)
        .forEach(nodes::add);
    while (nodes.size() < Math.min(voters.size(), MAX_PROBED_NODES)) {
      nextProbedRank = (nextProbedRank + 1) % voters.size();
      nodes.add(voters.get(nextProbedRank));
    }
    return nodes;
  }

  private void onMessage(Peer source, ComparisonMessage message) {
    switch (message) {
      case Probe probe -> channel.send(List.of(source), createReply(probe), Unpooled.EMPTY_BUFFER);
      case Reply reply -> {
        if (timer.isScheduled()) {
          recordReply(source, reply);
        }
      }
    }
  }

  private void recordReply(Peer node, Reply reply) {
    history.recordReply(node.id(), reply, platform.nanoTime());
    reply.live().forEach(usage -> addUsage(node, false, usage));
    reply.trial().forEach(usage -> addUsage(node, true, usage));
    trialJudges.values().forEach(it -> it.recordInstance(node.id(), reply.trial()));
    probations.values().forEach(it -> it.judge().recordInstance(node.id(), reply.live()));
  }

  private Reply createReply(Probe probe) {
    boolean runsTrial = trial != null && trial.getId().equals(probe.swapId());
    return new Reply(
        probe.sentNanos(),
        platform.getEpochMicros(),
        takeUsages(liveMeter, probe),
        runsTrial ? takeUsages(trialMeter, probe) : List.of());
  }

  private static List<Usage> takeUsages(ModuleMeter meter, Probe probe) {
    return probe.kinds().stream().filter(meter::isRunning).map(meter::takeUsage).toList();
  }

  /** A live module is the baseline of a trial, and the candidate of its own probation. */
  private void addUsage(Peer node, boolean isTrial, Usage usage) {
    RegressionJudge trialJudge = trialJudges.get(usage.kind());
    if (trialJudge != null) {
      trialJudge.addUsage(isTrial, node, usage);
    }
    RegressionJudge judge = isTrial ? null : findProbationJudge(usage.kind(), platform.nanoTime());
    if (judge != null) {
      judge.addUsage(true, node, usage);
    }
    for (Arrival arrival : usage.arrivals()) {
      OptionalLong sentNanos =
          history.toPlatformNanos(getNodeId(arrival.senderId()), arrival.sentEpochMicros());
      if (sentNanos.isPresent()) {
        long endNanos =
            history.toPlatformNanos(node.id(), arrival.arrivalEpochMicros()).orElseThrow();
        addSample(
            usage.kind(),
            isTrial,
            new Sample(sentNanos.getAsLong(), endNanos, arrival.writerId(), node.id(), false));
      }
    }
  }

  private void addSample(ModuleKind kind, boolean isTrial, Sample sample) {
    RegressionJudge trialJudge = trialJudges.get(kind);
    if (trialJudge != null) {
      trialJudge.addSample(isTrial, sample);
    }
    RegressionJudge judge = isTrial ? null : findProbationJudge(kind, sample.endNanos());
    if (judge != null) {
      judge.addSample(true, sample);
    }
  }

  private @Nullable RegressionJudge findProbationJudge(ModuleKind kind, long nowNanos) {
    Probation probation = probations.get(kind);
    return probation != null && nowNanos - probation.endNanos() < 0 ? probation.judge() : null;
  }

  /** A probe's sender is a node, and that of a run is a member. */
  private long getNodeId(long senderId) {
    if (nodeIdsBySenderId.isEmpty()) {
      for (Node node : requireNonNull(state).membership().nodes()) {
        node.listMemberIds().forEach(memberId -> nodeIdsBySenderId.put(memberId, node.id()));
      }
    }
    return nodeIdsBySenderId.getOrDefault(senderId, senderId);
  }

  private boolean isLeader() {
    return requireNonNull(roster).getLeader().equals(roster.getSelf());
  }

  private static List<Long> listInstanceIds(GroupState state) {
    return state.deployment().installations().stream()
        .flatMap(it -> Stream.of(it.installationId(), it.instanceId()))
        .toList();
  }
}
