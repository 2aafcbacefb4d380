package org.baton.core.node.failover;

import static java.util.Objects.requireNonNull;

import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.service.Flow;
import org.baton.core.service.Leaves;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.RepeatedCommand;
import org.baton.core.service.Statuses;
import org.baton.core.state.Command;
import org.baton.core.state.Membership;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;

/** The leader's choice of the nodes that lose their roles, and of those that get them back. */
final class RolePolicy {
  private final Clock clock;
  private final PeerLiveness liveness;
  private final Statuses statuses;
  private final Flow flow;
  private final Leaves leaves;
  private final RepeatedCommand roleChange;
  private long rosterChangedNanos;

  RolePolicy(ModuleContext context) {
    this.clock = context.require(Clock.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.statuses = context.require(Statuses.SERVICE);
    this.flow = context.require(Flow.SERVICE);
    this.leaves = context.require(Leaves.SERVICE);
    this.roleChange = new RepeatedCommand(context);
  }

  void recordRosterChange() {
    rosterChangedNanos = clock.getNanos();
    roleChange.reset();
  }

  /** {@code ineligibleIds} are the nodes on which a module has stopped. */
  void changeRoles(long epoch, Roster roster, Set<Long> ineligibleIds) {
    List<Long> demotedIds =
        Stream.of(
                liveness.listSilentNodes().stream(),
                leaves.listSlowCoordinators().stream(),
                roster.getCoordinators().stream().skip(1).filter(this::isFarBehind),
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
            .filter(node -> !ineligibleIds.contains(node.id()) && hasCaughtUp(node))
            .map(Peer::id)
            .toList();
    if ((!demotedIds.isEmpty() || !restoredIds.isEmpty()) && liveness.hasMajority()) {
      roleChange.submit(
          new Command.ChangeRoles(epoch, roster.getSelf().id(), demotedIds, restoredIds));
    }
  }

  /** The probation is short while standbys or relays are scarce. */
  private long getProbationNanos(Roster roster, int demotedCount) {
    int voterCount = roster.getVoters().size();
    boolean isUrgent =
        roster.getCoordinators().size() < Math.min(Membership.COORDINATOR_COUNT, voterCount)
            || 2 * demotedCount > voterCount;
    TimingConfig timing = liveness.getTiming();
    return isUrgent ? timing.getStallTimeoutNanos() : timing.getProbationNanos();
  }

  private boolean hasCaughtUp(Peer node) {
    return findLag(node)
        .filter(
            it -> !it.isLowerBound() && it.nanos() < liveness.getTiming().getRecoveryTimeoutNanos())
        .isPresent();
  }

  /** Such a standby could not take the lead, so it is demoted even if no node can succeed it. */
  private boolean isFarBehind(Peer node) {
    return !hasCaughtUp(node)
        && findLag(node)
            .filter(it -> it.nanos() > liveness.getTiming().getMaxHealthySilenceNanos())
            .isPresent();
  }

  private Optional<Flow.Lag> findLag(Peer node) {
    return statuses
        .findLastStatus(node)
        .map(status -> flow.getLag(status.executedSlot(), clock.getNanos()));
  }
}
