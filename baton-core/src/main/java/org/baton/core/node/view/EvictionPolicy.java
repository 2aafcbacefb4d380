package org.baton.core.node.view;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.service.Flow;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.Status;
import org.baton.core.service.Statuses;
import org.baton.core.service.Suspicions;
import org.baton.core.state.Membership;
import org.baton.core.state.Quorums;
import org.baton.core.state.Removal;
import org.baton.core.timing.EvictionTiming;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;

/**
 * Decides which members have failed. A node's delegate decides for its followers. A node that is
 * silent to the leader has failed if most of its observers, on at least two hosts, find it silent.
 *
 * <p>The failure detector chooses the time between two fixed bounds, so no detector can evict a
 * node that paused for 1 s, or keep one that crashed for 5 s. A refused connection may come from a
 * firewall, so it too evicts only after a silence that no tolerated pause explains.
 */
final class EvictionPolicy {
  private static final int MIN_OBSERVER_COUNT = 2;

  /** The largest message needs this long on a link of 35 kB/s. */
  private static final long MAX_ORDERING_STALL_NANOS =
      3 * TimingConfig.DEFAULT.getProgressTimeoutNanos();

  /**
   * @param isLeaderFaulty the leader should resign, because most observers reach a node that is
   *     silent to it, or because it may be the one that loses a node's messages
   */
  record Assessment(List<Removal> removals, boolean isLeaderFaulty) {}

  /** The nodes that observe one silent node, which may include the leader. */
  private static final class Observers {
    final List<Peer> confirming = new ArrayList<>();
    long maxSilenceNanos;
    int refutingCount;

    void addConfirmation(Peer observer, long silenceNanos) {
      confirming.add(observer);
      maxSilenceNanos = Math.max(maxSilenceNanos, silenceNanos);
    }
  }

  private final Peer delegate;
  private final PeerLiveness liveness;
  private final Statuses statuses;
  private final Suspicions suspicions;
  private final Flow flow;
  private final Clock clock;

  EvictionPolicy(ModuleContext context, Peer delegate) {
    this.delegate = delegate;
    this.liveness = context.require(PeerLiveness.SERVICE);
    this.suspicions = context.require(Suspicions.SERVICE);
    this.flow = context.require(Flow.SERVICE);
    this.clock = context.require(Clock.SERVICE);
    this.statuses = context.require(Statuses.SERVICE);
  }

  /** {@code leadershipNanos} is the time for which this node has led. */
  Assessment assessMembers(Membership membership, Roster roster, long leadershipNanos) {
    TimingConfig timing = liveness.getTiming();
    Map<Peer, Status> reports = statuses.getFreshStatuses();
    List<Peer> responsiveVoters = roster.getVoters().stream().filter(reports::containsKey).toList();
    List<Peer> failedNodes = new ArrayList<>();
    List<Peer> confirmedNodes = new ArrayList<>();
    boolean isAnyDue = false;
    boolean isLeaderFaulty = false;
    for (Map.Entry<Long, Observers> entry : collectObservers(reports).entrySet()) {
      Peer node = requireNonNull(roster.findMember(entry.getKey()));
      Observers observers = entry.getValue();
      long silenceNanos = liveness.getSilenceNanos(node);
      long maxSilenceNanos = Math.max(silenceNanos, observers.maxSilenceNanos);
      if (isStartingJoiner(node, maxSilenceNanos, roster)) {
        continue;
      }
      // The second condition ends the resignations if no node reaches all others.
      if ((maxSilenceNanos >= getEvictionTiming().getConfirmingSilenceNanos()
              && !liveness.isReconnecting()
              && isConfirmed(observers, responsiveVoters))
          || silenceNanos >= timing.getProgressTimeoutNanos()) {
        confirmedNodes.add(node);
        // Each failover loses part of a silence, and more of them may follow.
        long maxTimeoutNanos =
            leadershipNanos + timing.getGracePeriodNanos() < maxSilenceNanos
                ? timing.removalDeadlineNanos() - timing.getMaxHealthySilenceNanos()
                : Long.MAX_VALUE;
        if (isDue(node, maxSilenceNanos + timing.getGracePeriodNanos(), maxTimeoutNanos, reports)) {
          failedNodes.add(node);
          isAnyDue = isAnyDue || isDue(node, maxSilenceNanos, maxTimeoutNanos, reports);
        }
      } else if (observers.refutingCount >= Math.max(observers.confirming.size(), 1)) {
        isLeaderFaulty |= silenceNanos >= timing.getPersistentFaultNanos();
      }
    }
    List<Removal> removals = new ArrayList<>();
    reports.values().forEach(status -> removals.addAll(status.failedMembers()));
    for (Peer node : roster.getVoters()) {
      if (!reports.containsKey(node)) {
        removals.addAll(listOverdueFollowers(node, confirmedNodes.contains(node)));
      }
    }
    // Nodes that fail together leave in one view.
    if (isAnyDue) {
      failedNodes.forEach(node -> removals.addAll(listRemovals(node, membership)));
    }
    removals.addAll(listUnorderedSenders(membership, reports));
    // Before a sender is blamed, a second leader must fail to order its messages too.
    isLeaderFaulty |=
        selectStalledSenders(reports, MAX_ORDERING_STALL_NANOS / 2)
            .anyMatch(it -> it.getValue().orderingStallNanos() < leadershipNanos);
    return new Assessment(removals, isLeaderFaulty);
  }

  /**
   * A silent node no longer reports a follower that had stopped before. The two silences count
   * together against the longest timeout, which would otherwise start again. Unless the observers
   * confirm the node's silence, the follower's own must be one that could not wait for them.
   */
  private List<Removal> listOverdueFollowers(Peer node, boolean isConfirmed) {
    long nodeSilenceNanos = liveness.getSilenceNanos(node);
    if (nodeSilenceNanos < liveness.getTiming().getGracePeriodNanos()) {
      return List.of();
    }
    long timeoutNanos = getEvictionTiming().getEvictionSilenceNanos(Long.MAX_VALUE);
    long healthyNanos = liveness.getTiming().getMaxHealthySilenceNanos();
    long minNanos = isConfirmed ? 0 : Math.max(timeoutNanos - healthyNanos, healthyNanos);
    List<Removal> removals = new ArrayList<>();
    statuses
        .findLastStatus(node)
        .map(Status::followerSilenceNanos)
        .orElse(Map.of())
        .forEach(
            (memberId, followerNanos) -> {
              long totalNanos = followerNanos + nodeSilenceNanos;
              if (followerNanos >= minNanos && totalNanos >= timeoutNanos) {
                String reason =
                    "silent to its node, and then with it, for %d ms"
                        .formatted(NANOSECONDS.toMillis(totalNanos));
                removals.add(new Removal(memberId, false, reason));
              }
            });
    return removals;
  }

  /**
   * Evicts the nodes that follow the log, but whose own messages never reach it. Their sends would
   * otherwise get no result. If most voters are affected, the fault is not theirs.
   */
  private List<Removal> listUnorderedSenders(Membership membership, Map<Peer, Status> reports) {
    String reason =
        "its host's messages do not reach the group, although its heartbeats do; check the MTU";
    List<Removal> removals =
        selectStalledSenders(reports, MAX_ORDERING_STALL_NANOS)
            .flatMap(
                it -> membership.findNode(it.getKey().id()).orElseThrow().listMemberIds().stream())
            .map(memberId -> new Removal(memberId, false, reason))
            .toList();
    return Quorums.intersectsEveryMajority(removals.size(), membership.voters().size())
        ? List.of()
        : removals;
  }

  private Stream<Map.Entry<Peer, Status>> selectStalledSenders(
      Map<Peer, Status> reports, long minStallNanos) {
    return reports.entrySet().stream()
        .filter(it -> it.getValue().orderingStallNanos() >= minStallNanos)
        .filter(
            it ->
                flow.getLag(it.getValue().executedSlot(), clock.getNanos()).nanos()
                    < liveness.getTiming().getRecoveryTimeoutNanos());
  }

  /**
   * Returns the removals that are not due, but would miss their deadline unless they were prepared
   * now. There are none on a network with a short round trip.
   */
  List<Removal> listImpendingRemovals(Membership membership, Roster roster) {
    long minNanos = getEvictionTiming().getPreparationGapNanos();
    // The observers' reports may arrive well after the latest time for the eviction.
    long maxNanos =
        Math.max(
                getEvictionTiming().getEvictionGapNanos(Long.MAX_VALUE),
                liveness.getTiming().removalDeadlineNanos() / 2)
            + liveness.getMinRoundTripNanos();
    return liveness.getMinRoundTripNanos() < liveness.getTiming().getHeartbeatIntervalNanos()
        ? List.of()
        : roster.getVoters().stream()
            .filter(node -> liveness.getUnansweredNanos(node) >= minNanos)
            .filter(node -> liveness.getUnansweredNanos(node) < maxNanos)
            .flatMap(node -> listRemovals(node, membership).stream())
            .toList();
  }

  /**
   * Tells whether the silence of {@code node} needs a prepared view, and could not yet be
   * confirmed.
   */
  boolean isEvictionImminent(Peer node) {
    long gapNanos = liveness.getUnansweredNanos(node);
    return gapNanos >= getEvictionTiming().getPreparationGapNanos()
        && gapNanos
            < liveness.getTiming().getMaxHealthySilenceNanos() + liveness.getMinRoundTripNanos();
  }

  /**
   * A cold JVM can be silent for seconds. A node without voters is in no view, so no deadline
   * applies to it.
   */
  private boolean isStartingJoiner(Peer node, long silenceNanos, Roster roster) {
    return !roster.isVoter(node.id())
        && !liveness.isDown(node)
        && silenceNanos < liveness.getTiming().getProgressTimeoutNanos();
  }

  private EvictionTiming getEvictionTiming() {
    return new EvictionTiming(liveness.getMinRoundTripNanos());
  }

  /** Returns the observers of each node that is silent to the leader, by its id. */
  private Map<Long, Observers> collectObservers(Map<Peer, Status> reports) {
    Map<Long, Observers> observersById = new LinkedHashMap<>();
    liveness.listSilentNodes().forEach(node -> observersById.put(node.id(), new Observers()));
    Function<Long, Optional<Observers>> lookup = id -> Optional.ofNullable(observersById.get(id));
    for (Map.Entry<Peer, Status> report : reports.entrySet()) {
      Status status = report.getValue();
      status
          .silenceNanos()
          .forEach(
              (id, nanos) ->
                  lookup.apply(id).ifPresent(it -> it.addConfirmation(report.getKey(), nanos)));
      status.reachedIds().forEach(id -> lookup.apply(id).ifPresent(it -> it.refutingCount++));
    }
    return observersById;
  }

  /** Two nodes on two hosts must agree, as far as that many respond. */
  private static boolean isConfirmed(Observers observers, List<Peer> responsiveVoters) {
    return observers.confirming.size() > observers.refutingCount
        && observers.confirming.size() >= Math.min(responsiveVoters.size(), MIN_OBSERVER_COUNT)
        && countHosts(observers.confirming) >= countHosts(responsiveVoters);
  }

  private static long countHosts(List<Peer> nodes) {
    return nodes.stream().map(Peer::host).distinct().limit(MIN_OBSERVER_COUNT).count();
  }

  private boolean isDue(
      Peer node, long silenceNanos, long maxTimeoutNanos, Map<Peer, Status> reports) {
    boolean isSuspected =
        reports.values().stream().anyMatch(status -> status.suspectIds().contains(node.id()));
    long timeoutNanos = Math.min(suspicions.getEvictionTimeoutNanos(isSuspected), maxTimeoutNanos);
    return liveness.isDown(node)
        || silenceNanos >= getEvictionTiming().getEvictionSilenceNanos(timeoutNanos);
  }

  private List<Removal> listRemovals(Peer node, Membership membership) {
    long silenceMillis =
        NANOSECONDS.toMillis(liveness.getSilenceNanos(node) + liveness.getMinRoundTripNanos());
    String reason =
        liveness.isDown(node)
            ? "its address refuses connections"
            : "silent to " + delegate + " for " + silenceMillis + " ms";
    return membership.findNode(node.id()).orElseThrow().listMemberIds().stream()
        .map(memberId -> new Removal(memberId, false, reason))
        .toList();
  }
}
