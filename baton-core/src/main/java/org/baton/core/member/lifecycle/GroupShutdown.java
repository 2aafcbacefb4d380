package org.baton.core.member.lifecycle;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.baton.api.Termination;
import org.baton.core.member.service.OwnNode;
import org.baton.core.service.NodeRequest;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.state.ShutdownPhase;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/** Requests a shutdown of the group, and ends this member with it. See {@link ShutdownPhase}. */
public final class GroupShutdown implements ProtocolModule, OwnNode.Events {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  private final OwnNode node;
  private final Lifecycle lifecycle;
  private final Consumer<Termination> terminator;
  private final Timer timer;
  private final List<CompletableFuture<Long>> requests = new ArrayList<>();
  private @Nullable GroupState state;

  /** {@code terminator} ends the member once its disk has the final state. */
  public GroupShutdown(
      ModuleContext context, Lifecycle lifecycle, Consumer<Termination> terminator) {
    this.node = context.require(OwnNode.SERVICE);
    this.lifecycle = lifecycle;
    this.terminator = terminator;
    this.timer = new Timer(context, this::advance);
    context.subscribe(OwnNode.SERVICE, this);
  }

  /** See {@link org.baton.api.Member#shutDownGroup}. */
  public void requestShutdown(CompletableFuture<Long> result) {
    requests.add(result);
    if (getPhase() == ShutdownPhase.STOPPED) {
      completeRequests();
    } else if (state == null || state.isProvisional() || !node.hasMajority()) {
      failRequests("the member is not in a group with a majority; nothing changed");
    } else {
      timer.schedule(0);
    }
  }

  @Override
  public void onState(GroupState next, Roster roster) {
    ShutdownPhase previous = getPhase();
    state = next;
    if (next.shutdown() == previous) {
      return;
    }
    lifecycle.beginShutdown();
    if (next.shutdown() == ShutdownPhase.STOPPED) {
      completeRequests();
      // A member that has paused needs the others to learn of this phase.
      timer.schedule(TIMING.getMaxHealthySilenceNanos());
    } else {
      timer.schedule(0);
    }
  }

  private ShutdownPhase getPhase() {
    return state == null ? ShutdownPhase.NONE : state.shutdown();
  }

  private void advance() {
    ShutdownPhase phase = getPhase();
    long lastIndex = node.getExecutedPosition().lastIndex();
    if (phase == ShutdownPhase.STOPPED) {
      terminator.accept(
          new Termination(
              Termination.Cause.SHUT_DOWN, "the group was shut down after index " + lastIndex));
    } else if (node.hasMajority()) {
      timer.schedule(TIMING.getHeartbeatIntervalNanos());
      if (phase == ShutdownPhase.NONE) {
        node.submit(new NodeRequest.Submit(new Command.Drain()));
      }
    } else if (phase == ShutdownPhase.DRAINING) {
      // The others may have ended already.
      lifecycle.depart(new Termination(Termination.Cause.EVICTED, "it lost its majority"));
    } else {
      failRequests("the member has lost its majority; the shutdown may still take effect");
    }
  }

  private void completeRequests() {
    long lastIndex = node.getExecutedPosition().lastIndex();
    requests.forEach(result -> lifecycle.completeFuture(() -> result.complete(lastIndex)));
    requests.clear();
  }

  private void failRequests(String reason) {
    var error = new IllegalStateException(reason);
    requests.forEach(result -> lifecycle.completeFuture(() -> result.completeExceptionally(error)));
    requests.clear();
  }
}
