package org.baton.core.replacement;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.baton.api.ModuleKind;
import org.baton.api.SwapRecord;
import org.baton.api.Termination;
import org.baton.core.delivery.ApplicationPort;
import org.baton.core.delivery.Group;
import org.baton.core.log.GroupLog;
import org.baton.core.stack.FixedModuleContext;
import org.baton.core.stack.ServiceStack;
import org.baton.core.state.Command;
import org.baton.core.state.Deployment;
import org.baton.core.state.GroupState;
import org.baton.core.state.PendingSwap;
import org.baton.core.state.SwapProposal;
import org.baton.core.system.LocalMember;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Brings this member's modules in line with the replicated {@link Deployment}.
 *
 * <p>Everything is derived from the current state rather than from events. The same code therefore
 * handles a swap, a rollback, a new roster and a join, at whichever step a crash interrupted them.
 */
public final class ReplacementModule implements ProtocolModule, Replacement, Group.Events {
  private static final long OUTAGE_NANOS = MILLISECONDS.toNanos(1500);
  private static final long POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  private static final long RESUBMIT_INTERVAL_NANOS = MILLISECONDS.toNanos(250);
  private static final int MAX_PROPOSAL_BYTES = 12 << 10;
  private static final Codec<SwapProposal> PROPOSAL_CODEC = Codec.of(SwapProposal.class);

  private final ServiceStack stack;
  private final ApplicationPort application;
  private final Consumer<Termination> terminator;
  private final Clock clock;
  private final Group group;
  private final GroupLog log;
  private final Timer timer;
  private final Replacement.Events events;
  private final LoadedModules loaded;
  private final RunningModules running;
  private final SwapVoter voter;
  private final Map<String, SwapProposal> ownRequests = new LinkedHashMap<>();
  private Map<Command, Long> submissionNanos = Map.of();
  private @Nullable Deployment deployment;
  private @Nullable Roster roster;
  private long epoch;
  private long checkpointNanos;
  private boolean hadOutage;

  public ReplacementModule(
      FixedModuleContext context,
      LocalMember local,
      ServiceStack stack,
      ApplicationPort application,
      Consumer<Termination> terminator) {
    this.stack = stack;
    this.application = application;
    this.terminator = terminator;
    this.clock = context.require(Clock.SERVICE);
    this.group = context.require(Group.SERVICE);
    this.log = context.require(GroupLog.SERVICE);
    this.timer = new Timer(context, this::reconcile);
    this.loaded = new LoadedModules(context, this::reconcile);
    this.events = context.getNotifier(Replacement.SERVICE);
    this.running = new RunningModules(context, local, stack, loaded, this::onModuleFault);
    this.voter = new SwapVoter(context, local, stack, loaded, () -> timer.schedule(0));
    context.subscribe(Group.SERVICE, this);
    context.provide(Replacement.SERVICE, this);
  }

  public void requestSwap(SwapProposal proposal) {
    int byteCount = PROPOSAL_CODEC.encode(proposal).length;
    if (byteCount > MAX_PROPOSAL_BYTES) {
      String reason = "the request has " + byteCount + " bytes; the limit is " + MAX_PROPOSAL_BYTES;
      application.onSwapFinished(proposal.createRejection(0, reason));
      return;
    }
    ownRequests.putIfAbsent(proposal.id(), proposal);
    timer.schedule(0);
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
  public List<ModuleFault> listFaults() {
    return running.listFaults();
  }

  @Override
  public boolean isDelayedByAnotherModule(ModuleKind kind) {
    return deployment != null && running.isDelayedByAnotherModule(deployment.getInstallation(kind));
  }

  @Override
  public void onState(GroupState state, Roster newRoster) {
    deployment = state.deployment();
    if (roster == null) {
      checkpointNanos = clock.getNanos();
    }
    epoch = state.getEpoch();
    roster = newRoster;
    loaded.retainOnly(deployment.getRetainedModules());
    reconcile();
  }

  @Override
  public void onCheckpoint(Command.Checkpoint checkpoint) {
    updateOutage();
    running.retire(checkpoint.stableSlot());
    if (checkpoint.silenceMillis().isEmpty()) {
      stack.endExtendedSuspension();
    }
  }

  private void onModuleFault() {
    events.onModuleFailed();
    timer.schedule(0);
  }

  private void updateOutage() {
    hadOutage |= clock.getNanos() - checkpointNanos > OUTAGE_NANOS;
    checkpointNanos = clock.getNanos();
  }

  private void reconcile() {
    if (deployment == null || roster == null) {
      return;
    }
    running.reconcile(deployment, roster);
    String loadFailure = running.getLoadFailure();
    boolean isLearner = !roster.isVoter(roster.getSelf().id());
    if (isLearner && loadFailure != null) {
      // A joiner that cannot run the group's modules must not make the group roll them back.
      // After an outage the jar may only have been unreachable, so the application should rejoin.
      updateOutage();
      terminator.accept(
          new Termination(
              hadOutage ? Termination.Cause.EVICTED : Termination.Cause.FAILED, loadFailure));
      return;
    }
    List<Command> commands = new ArrayList<>(running.listRestartRequests(deployment));
    PendingSwap swap = deployment.pendingSwap().orElse(null);
    if (swap == null) {
      voter.reset();
    } else {
      Command vote = voter.reconcile(swap, epoch, roster);
      if (vote != null) {
        commands.add(vote);
      }
    }
    reconcileOwnRequests(deployment, commands);
    submit(commands);
    if (swap != null || running.hasStoppedModules() || !ownRequests.isEmpty()) {
      timer.scheduleIfIdle(POLL_INTERVAL_NANOS);
    }
  }

  private void reconcileOwnRequests(Deployment current, List<Command> commands) {
    for (SwapProposal proposal : List.copyOf(ownRequests.values())) {
      SwapRecord record =
          current.history().findRecord(proposal, group.getOrderedIndex()).orElse(null);
      if (record == null) {
        commands.add(new Command.StartSwap(proposal));
      } else if (record.state() != SwapRecord.State.PREPARING) {
        ownRequests.remove(proposal.id());
        application.onSwapFinished(record);
      }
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
