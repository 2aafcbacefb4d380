package org.baton.core.node.failover;

import static java.util.Objects.requireNonNull;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.service.Flow;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.RepeatedCommand;
import org.baton.core.service.ResponseTimes;
import org.baton.core.service.Statuses;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.core.state.Quorums;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;

/**
 * Chooses the nodes that lose their roles, and those that get them back. The leader does that for
 * all others, and the standbys for a slow leader.
 */
final class RolePolicy {
  /** The others take over the work of slow nodes, so one voter in this many can be demoted. */
  private static final int VOTERS_PER_SLOW_NODE = 3;

  private static final long MIN_TERM_NANOS = TimingConfig.DEFAULT.toleratedPauseNanos();

  private final Clock clock;
  private final PeerLiveness liveness;
  private final Statuses statuses;
  private final Flow flow;
  private final ResponseTimes responses;
  private final RepeatedCommand roleChange;

  /** If the leader's own work makes each leader slow, each is replaced later than the last. */
  private final Backoff termBackoff = new Backoff(64 * MIN_TERM_NANOS);

  private long rosterChangedNanos;
  private long leaderId;
  private long leaderSinceNanos;
  private long minTermNanos;

  RolePolicy(ModuleContext context) {
    this.clock = context.require(Clock.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.statuses = context.require(Statuses.SERVICE);
    this.flow = context.require(Flow.SERVICE);
    this.responses = context.require(ResponseTimes.SERVICE);
    this.roleChange = new RepeatedCommand(context);
  }

  void recordRosterChange(Roster roster) {
    rosterChangedNanos = clock.getNanos();
    roleChange.reset();
    if (roster.getLeader().id() != leaderId) {
      // A leader that its own work makes slow is found so only after a few seconds.
      long shortTermNanos = 2 * minTermNanos + TimingConfig.DEFAULT.getProbationNanos();
      if (leaderId == 0 || rosterChangedNanos - leaderSinceNanos > shortTermNanos) {
        termBackoff.reset();
      }
      // One short term may have any cause, so the minimum doubles from the second one on.
      minTermNanos = Math.max(termBackoff.recordAttempt(MIN_TERM_NANOS / 2), MIN_TERM_NANOS);
      leaderId = roster.getLeader().id();
      leaderSinceNanos = rosterChangedNanos;
    }
  }

  /** A slow or starved standby is demoted with the leader, so that a fast one succeeds it. */
  void replaceSlowLeader(long epoch, Roster roster) {
    // The standby that submits this cannot tell that it is starved too, and succeeds the leader.
    long termNanos = responses.hasLateTimers(roster.getLeader()) ? minTermNanos / 2 : minTermNanos;
    if (responses.isLeaderSlow() && clock.getNanos() - leaderSinceNanos >= termNanos) {
      List<Long> demotedIds =
          roster.getCoordinators().stream()
              .filter(it -> responses.listSlowNodes().contains(it) || responses.hasLateTimers(it))
              .map(Peer::id)
              .toList();
      roleChange.submit(
          new Command.ChangeRoles(epoch, roster.getSelf().id(), demotedIds, List.of()));
    }
  }

  /** {@code failedIds} are the nodes on which a module has stopped. */
  void changeRoles(GroupState state, Roster roster, Set<Long> failedIds) {
    long epoch = state.getEpoch();
    Set<Long> ineligibleIds = new LinkedHashSet<>(failedIds);
    DrainedNodes.listNodes(state, roster, statuses).forEach(it -> ineligibleIds.add(it.id()));
    List<Peer> slowNodes = responses.listSlowNodes();
    List<Long> demotedIds =
        Stream.of(
                liveness.listSilentNodes().stream(),
                selectNodesOfLostZones(state.membership()),
                selectSlowNodes(slowNodes, roster).stream(),
                ineligibleIds.stream().map(id -> requireNonNull(roster.findMember(id))))
            .flatMap(Function.identity())
            .filter(roster::isEligible)
            .map(Peer::id)
            .distinct()
            .toList();
    List<Peer> demoted = roster.getVoters().stream().filter(it -> !roster.isEligible(it)).toList();
    long probationNanos = getProbationNanos(roster, demoted.size());
    // Restorations wait for each other, because each change of roles has a cost.
    if (demotedIds.isEmpty() && clock.getNanos() - rosterChangedNanos < probationNanos / 3) {
      return;
    }
    List<Long> restoredIds =
        demoted.stream()
            .filter(node -> liveness.getResponsiveNanos(node) > probationNanos)
            // A failover or a suspicion demotes a node that still counts as responsive.
            .filter(node -> !liveness.isOverdue(node))
            .filter(node -> !ineligibleIds.contains(node.id()) && !slowNodes.contains(node))
            .filter(node -> hasCaughtUp(node, liveness.getTiming()))
            .map(Peer::id)
            .toList();
    if ((!demotedIds.isEmpty() || !restoredIds.isEmpty()) && liveness.hasMajority()) {
      roleChange.submit(
          new Command.ChangeRoles(epoch, roster.getSelf().id(), demotedIds, restoredIds));
    }
  }

  /** A lost zone has too many nodes to become leaves, so it is demoted before it is silent. */
  private Stream<Peer> selectNodesOfLostZones(Membership membership) {
    return membership.nodes().stream()
        .filter(node -> node.voting() && !node.zone().isEmpty())
        .collect(groupingBy(Node::zone, TreeMap::new, mapping(Node::toPeer, toList())))
        .values()
        .stream()
        .filter(nodes -> nodes.size() > 1 && nodes.stream().allMatch(liveness::isOverdue))
        .flatMap(List::stream);
  }

  /** A slow standby is demoted in any case, because it would succeed the leader. */
  private List<Peer> selectSlowNodes(List<Peer> slowNodes, Roster roster) {
    List<Peer> selected = new ArrayList<>();
    long count = roster.getVoters().stream().filter(it -> !roster.isEligible(it)).count();
    for (Peer node : slowNodes) {
      if (roster.isEligible(node)
          && (roster.getCoordinators().contains(node)
              || (count < roster.getVoters().size() / VOTERS_PER_SLOW_NODE
                  && !isExplainedByOverload(node)))) {
        selected.add(node);
        count++;
      }
    }
    return selected;
  }

  /**
   * On saturated links some nodes always get their blocks last, and each demotion lowers the
   * capacity. So an overload demotes only those that lack CPU time, or fall far behind.
   */
  private boolean isExplainedByOverload(Peer node) {
    // The overload's own queues must not raise the limit.
    TimingConfig timing = liveness.getTiming().withRoundTrip(liveness.getMinRoundTripNanos());
    return flow.isThrottled() && !responses.hasLateTimers(node) && hasCaughtUp(node, timing);
  }

  /** The probation is short while standbys or relays are scarce. */
  private long getProbationNanos(Roster roster, int demotedCount) {
    int voterCount = roster.getVoters().size();
    boolean isUrgent =
        roster.getCoordinators().size() < Math.min(Membership.COORDINATOR_COUNT, voterCount)
            || Quorums.isMajority(demotedCount, voterCount);
    TimingConfig timing = liveness.getTiming();
    return isUrgent ? timing.getStallTimeoutNanos() : timing.getProbationNanos();
  }

  private boolean hasCaughtUp(Peer node, TimingConfig timing) {
    return statuses
        .findLastStatus(node)
        .map(status -> flow.getLag(status.executedSlot(), clock.getNanos()))
        .filter(it -> !it.isLowerBound() && it.nanos() < timing.getRecoveryTimeoutNanos())
        .isPresent();
  }
}
