package org.baton.core.node.swap;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.core.node.compare.ModuleComparer;
import org.baton.core.service.Group;
import org.baton.core.service.GroupLog;
import org.baton.core.service.ModuleFault;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.NodeRequest;
import org.baton.core.service.Replacement;
import org.baton.core.stack.FixedModuleContext;
import org.baton.core.stack.ServiceStack;
import org.baton.core.state.Command;
import org.baton.core.state.Deployment;
import org.baton.core.state.GroupState;
import org.baton.core.state.Installation;
import org.baton.core.state.PendingSwap;
import org.baton.core.system.LocalMember;
import org.baton.core.system.ModuleFrames;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.Clock;
import org.baton.spi.service.FailureDetector;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Brings this node's modules in line with the replicated {@link Deployment}.
 *
 * <p>Everything is derived from the current state rather than from events. The same code therefore
 * handles a swap, a rollback, a new roster and a join, at whichever step a crash interrupted them.
 */
public final class ReplacementModule implements ProtocolModule, Replacement, Group.Events {

  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  public static final long RESUBMIT_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  private final ServiceStack stack;

  private final Clock clock;

  private final GroupLog log;
  private final NodeMembers members;
  private final Timer timer;
  private final Replacement.Events events;
  private final LoadedModules loaded;
  private final RunningModules running;
  private final ModuleComparer comparer;
  private final SwapVoter voter;

  private Map<Command, Long> submissionNanos = Map.of();
  private @Nullable Deployment deployment;
  private @Nullable Roster roster;
  private @Nullable GroupState groupState;
  private long lastCheckpointNanos;
  private long healthySinceNanos;

  public ReplacementModule(
      FixedModuleContext context, LocalMember local, ServiceStack stack, ModuleFrames frames) {
    this.stack = stack;

    this.clock = context.require(Clock.SERVICE);

    this.log = context.require(GroupLog.SERVICE);
    this.members = context.require(NodeMembers.SERVICE);
    this.timer = new Timer(context, this::reconcile);
    this.loaded = new LoadedModules(context, this::reconcile);
    this.events = context.getNotifier(Replacement.SERVICE);
    this.running = new RunningModules(context, local, stack, loaded, this::onModuleFault);
    this.comparer = new ModuleComparer(context, local, stack, frames);
    comparer.getLiveMeter().setModuleIds(running::listModuleIds);
    this.voter =
        new SwapVoter(context, local, stack, frames, loaded, comparer, () -> timer.schedule(0));
    context.subscribe(Group.SERVICE, this);
    context.subscribe(NodeMembers.SERVICE, (_, request) -> onRequest(request));
    context.provide(Replacement.SERVICE, this);
  }

  public ModuleComparer getComparer() {
    return comparer;
  }

  /** Releases the buffers of a running trial. */
  public void close() {
    voter.reset();
  }

  @Override
  public boolean isRunningCurrentModules() {
    return deployment != null && running.hasStarted(deployment);
  }

  @Override
  public List<Long> listStartedInstallationIds() {
    return deployment == null
        ? List.of()
        : deployment.installations().stream()
            .filter(it -> it.awaitsStart() && running.isRunning(it))
            .map(Installation::installationId)
            .toList();
  }

  @Override
  public List<ModuleFault> listFaults() {
    return running.listFaults();
  }

  @Override
  public boolean isDelayedByAnotherModule(ModuleKind kind) {
    return deployment != null && running.isDelayedByAnotherModule(deployment.getInstallation(kind));
  }

  @Override
  public void onState(GroupState state, Roster newRoster) {
    if (deployment != null) {
      reloadFallbacks(deployment, state.deployment());
    }
    deployment = state.deployment();
    groupState = state;
    roster = newRoster;
    loaded.retainOnly(deployment.getRetainedModules());
    comparer.updateState(state, newRoster);
    reconcile();
  }

  /** No member has authorized an automatic rollback, whose jars may have lost their authority. */
  private void reloadFallbacks(Deployment previous, Deployment next) {
    List<ModuleSpec> authorized =
        previous.pendingSwap().map(PendingSwap::modules).orElse(List.of());
    for (ModuleSpec spec : next.getModules()) {
      if (!previous.getModules().contains(spec) && !authorized.contains(spec)) {
        loaded.reloadModule(spec);
      }
    }
  }

  @Override
  public void onCheckpoint(Command.Checkpoint checkpoint) {
    running.retire(checkpoint.stableSlot());
    // A checkpoint that follows a stall of the log may have been proposed before the crash that
    // caused it.
    long nowNanos = clock.getNanos();
    if (checkpoint.expectsEviction()
        || nowNanos - lastCheckpointNanos > TimingConfig.DEFAULT.getGracePeriodNanos()) {
      healthySinceNanos = nowNanos;
    }
    lastCheckpointNanos = nowNanos;
    if (nowNanos - healthySinceNanos > TimingConfig.DEFAULT.getStallTimeoutNanos()) {
      stack.endExtendedSuspension();
    }
  }

  private void onModuleFault() {
    events.onModuleFailed();
    timer.schedule(0);
  }

  private void onRequest(NodeRequest request) {
    if (request instanceof NodeRequest.ReportChanged
        && deployment != null
        && deployment.pendingSwap().isPresent()) {
      timer.schedule(0);
    }
  }

  private void reconcile() {
    if (deployment == null || roster == null) {
      return;
    }
    if (!members.isTermRecorded(requireNonNull(groupState).membership())) {
      awaitNewInstances(deployment);
      return;
    }
    running.reconcile(deployment, roster);

    List<Command> commands = new ArrayList<>(running.listRestartRequests(deployment, roster));
    PendingSwap swap = deployment.pendingSwap().orElse(null);
    if (swap == null) {
      voter.reset();
    } else {
      Command vote = voter.reconcile(swap, requireNonNull(groupState), roster);
      if (vote != null) {
        commands.add(vote);
      }
    }

    submit(commands);
    if (swap != null || running.hasStoppedModules() || !commands.isEmpty()) {
      timer.scheduleIfIdle(POLL_INTERVAL_NANOS);
    }
  }

  /**
   * The other nodes rely on the state of a predecessor's instances, which is lost. A successor
   * therefore starts only those that replace them when the group records its term. Blocks wait for
   * that briefly, and are then left to the repair.
   */
  private void awaitNewInstances(Deployment inherited) {
    inherited.getModules().forEach(loaded::preload);
    stack.bindNullProvider(Agreement.SERVICE);
    stack.bindNullProvider(FailureDetector.SERVICE);
    long remainingNanos = TimingConfig.DEFAULT.getStallTimeoutNanos() - clock.getNanos();
    if (remainingNanos > 0) {
      timer.schedule(remainingNanos);
    } else {
      stack.bindNullProvider(ReliableMulticast.SERVICE);
    }
  }

  private void submit(List<Command> commands) {
    long nowNanos = clock.getNanos();
    Map<Command, Long> updatedNanos = new HashMap<>();
    for (Command command : commands) {
      Long lastNanos = submissionNanos.get(command);
      if (lastNanos == null || nowNanos - lastNanos >= RESUBMIT_INTERVAL_NANOS) {
        lastNanos = nowNanos;
        log.submit(command);
      }
      updatedNanos.put(command, lastNanos);
    }
    submissionNanos = updatedNanos;
  }
}
