package org.baton.core.node.health;

import java.util.List;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.service.Flow;
import org.baton.core.service.Group;
import org.baton.core.service.Lanes;
import org.baton.core.service.MemberReport;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.Status;
import org.baton.core.service.VoterProgress;
import org.baton.core.state.Command;
import org.baton.core.state.DurableView;
import org.baton.core.state.GroupState;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.LocalMember;
import org.baton.core.system.RelayedChannel;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.Cut;
import org.baton.spi.service.FailureDetector;
import org.jspecify.annotations.Nullable;

/** Reports this node's status, and collects the statuses of all nodes on a coordinator. */
public final class HealthModule implements ProtocolModule, Group.Events {
  private final Lanes lanes;
  private final Flow flow;
  private final PeerLiveness liveness;
  private final FailureDetector detector;
  private final RelayedChannel<HealthMessage> channel;
  private final StatusTable statuses;
  private final StatusReporter reporter;
  private final SuspicionVerifier verifier;
  private final HealthInspector inspector;
  private final LinkChecker linkChecker;
  private final RunTracer runTracer;
  private @Nullable Roster roster;
  private Set<Long> voterIds = Set.of();

  public HealthModule(ModuleContext context, LocalMember local) {
    this.lanes = context.require(Lanes.SERVICE);
    this.flow = context.require(Flow.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.detector = context.require(FailureDetector.SERVICE);
    this.channel =
        new RelayedChannel<>(context, ChannelIds.HEALTH, HealthMessage.class, this::onMessage);
    this.statuses = new StatusTable(context);
    this.reporter = new StatusReporter(context, channel, local.config().retentionBytes());
    this.verifier = new SuspicionVerifier(channel);
    this.inspector = new HealthInspector(context, local, statuses);
    this.linkChecker = new LinkChecker(context, reporter::forgetMulticastFailures);
    this.runTracer = new RunTracer(context, local);
    context.subscribe(Group.SERVICE, this);
  }

  public RunTracer getRunTracer() {
    return runTracer;
  }

  public HealthInspector getInspector() {
    return inspector;
  }

  @Override
  public void onState(GroupState state, Roster newRoster) {
    reporter.updateState(state, newRoster);
    inspector.updateState(state, newRoster);
    if (newRoster != roster) {
      roster = newRoster;
      statuses.updateMembers(state.membership(), newRoster);
      verifier.clear();
      linkChecker.updateRoster(newRoster);
      voterIds =
          isCoordinator(newRoster) ? DurableView.collectIds(state.membership().voters()) : Set.of();
    }
  }

  @Override
  public void onCheckpoint(Command.Checkpoint checkpoint) {
    if (roster != null && isCoordinator(roster)) {
      inspector.recordThrottleCauses();
    }
  }

  private void onMessage(Peer source, HealthMessage message) {
    if (roster == null || roster.getRank(source.id()) < 0) {
      return;
    }
    switch (message) {
      case HealthMessage.Report(Status status) -> {
        // A candidate records them too, so that its first slot as the leader can evict.
        if (statuses.recordStatus(source, status) && isCoordinator(roster)) {
          onStatus(source, status);
          verifySuspicions(status, roster);
        }
      }
      case HealthMessage.Refutation(long suspectId) -> {
        Peer suspect = roster.findMember(suspectId);
        if (suspect != null && reporter.suspects(suspectId)) {
          detector.refute(suspect);
        }
      }
    }
  }

  private void onStatus(Peer node, Status status) {
    for (MemberReport report : status.members()) {
      if (voterIds.contains(report.memberId())) {
        flow.recordProgress(
            report.memberId(),
            new VoterProgress(
                statuses.findLastReport(report.memberId()).orElseThrow().getConsumedSlot(),
                report.consumedIndex(),
                report.snapshotDelayNanos(),
                status.executedSlot(),
                status.retainedBytes(),
                status.getMaxWindowBytes(),
                report.details().hasLostGap(),
                report.details().isAwaitingHistory()));
      }
    }
    inspector.recordSuspicions(node, status);
    verifier.recordStatus(node, status);
    if (status.writtenPosition() > 0) {
      // This is how blocks get ordered even if no multicast module works.
      lanes.demand(new Cut(List.of(new BlockId(node.id(), status.writtenPosition()))), node.id());
    }
  }

  private void verifySuspicions(Status status, Roster current) {
    for (long suspectId : status.suspectIds()) {
      Peer suspect = current.findMember(suspectId);
      if (suspect != null) {
        liveness.verifySuspicion(suspect);
      }
    }
  }

  private static boolean isCoordinator(Roster roster) {
    return roster.getCoordinators().contains(roster.getSelf());
  }
}
