package org.baton.core.node.failover;

import java.util.Comparator;
import java.util.List;
import org.baton.api.Peer;
import org.baton.core.state.Membership;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.Roster;

/**
 * The order in which nodes take the lead: the coordinators, the other eligible nodes, the demoted
 * ones, and last the learners, which never lead.
 */
final class CandidateOrder {
  /** The first nodes observe the demoted ones, so that each next leader knows their silences. */
  private static final int FIRST_WITNESS_COUNT = 12;

  /** So does a stable random sample, which outlasts a series of failed leaders. */
  private static final int SAMPLED_WITNESS_COUNT = 8;

  /**
   * In any majority of the nodes, one has a running neighbor after it and none before it, if each
   * has this many neighbors on either side.
   */
  private static final int NEIGHBOR_COUNT = 8;

  /** So many turns start early enough for a removal to meet its deadline. */
  private static final int EARLY_TURN_COUNT = 6;

  private final Roster roster;
  private final List<Peer> nodes;
  private final int ownIndex;

  /** Turns follow the random ids, because a fault often affects successive ranks. */
  private final long turnIndex;

  private final Comparator<Peer> order;

  CandidateOrder(Roster roster) {
    this.roster = roster;
    this.order = Comparator.comparingInt(node -> computeSortKey(node, roster));
    this.nodes = roster.getMembers().stream().sorted(order).toList();
    this.ownIndex = nodes.indexOf(roster.getSelf());
    this.turnIndex =
        nodes.stream()
            .skip(roster.getCoordinators().size())
            .filter(node -> node.id() < roster.getSelf().id())
            .count();
  }

  boolean isCoordinator() {
    return ownIndex < roster.getCoordinators().size();
  }

  boolean isPredecessor(Peer node) {
    return order.compare(node, roster.getSelf()) < 0;
  }

  List<Peer> listPredecessors() {
    return nodes.subList(0, ownIndex);
  }

  /** Omits the coordinators, which probe this node themselves. */
  List<Peer> listNeighbors() {
    int firstIndex = Math.max(ownIndex - NEIGHBOR_COUNT, roster.getCoordinators().size());
    return nodes.subList(firstIndex, Math.min(ownIndex + NEIGHBOR_COUNT + 1, nodes.size()));
  }

  List<Peer> listWitnessedNodes() {
    long lowerIdCount =
        roster.getVoters().stream()
            .filter(voter -> voter.id() < roster.getSelf().id() && roster.isEligible(voter))
            .count();
    return ownIndex < FIRST_WITNESS_COUNT || lowerIdCount < SAMPLED_WITNESS_COUNT
        ? roster.getVoters().stream().filter(voter -> !roster.isEligible(voter)).toList()
        : List.of();
  }

  /** Nodes start in tiers of doubling size, so an early candidate spares the rest their probes. */
  long getTierDelayNanos(TimingConfig timing) {

    int tierIndex = Integer.SIZE - Integer.numberOfLeadingZeros(getIndexAfterCoordinators());
    return tierIndex * timing.getHeartbeatIntervalNanos() / 2;
  }

  /**
   * In a long stall, each node in turn looks for a majority, because its responsive predecessors
   * may reach fewer nodes than it does.
   */
  boolean hasTurn(long stallNanos, TimingConfig timing) {
    long intervalNanos = timing.getGracePeriodNanos();
    long turnNanos = stallNanos - timing.getMaxHealthySilenceNanos() - turnIndex * intervalNanos;
    return turnNanos >= 0
        && turnNanos % (nodes.size() * intervalNanos) < timing.toleratedPauseNanos();
  }

  /**
   * The first turns come early if responsive predecessors have not ended the stall in {@code
   * waitNanos}.
   */
  boolean hasEarlyTurn(long waitNanos, TimingConfig timing) {
    long turnNanos =
        waitNanos - timing.toleratedPauseNanos() - turnIndex * timing.getHeartbeatIntervalNanos();
    return turnIndex < EARLY_TURN_COUNT
        && turnNanos >= 0
        && turnNanos < timing.toleratedPauseNanos();
  }

  private int getIndexAfterCoordinators() {
    return ownIndex - roster.getCoordinators().size();
  }

  private static int computeSortKey(Peer node, Roster roster) {
    int coordinatorIndex = roster.getCoordinators().indexOf(node);
    if (coordinatorIndex >= 0) {
      return coordinatorIndex - Membership.COORDINATOR_COUNT;
    }
    return roster.getRank(node.id()) + (roster.isEligible(node) ? 0 : Membership.MAX_MEMBERS);
  }
}
