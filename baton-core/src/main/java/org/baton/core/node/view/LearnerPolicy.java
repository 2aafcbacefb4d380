package org.baton.core.node.view;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.service.Archives;
import org.baton.core.service.Flow;
import org.baton.core.service.ObservedMember;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.Statuses;
import org.baton.core.state.DurableView;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.core.state.Removal;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;

/** Decides which learners become voters, and which are too far behind to stay. */
final class LearnerPolicy {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  private final Clock clock;
  private final Archives archives;
  private final Flow flow;
  private final Statuses statuses;
  private final PeerLiveness liveness;
  private final StableSlots stableSlots;
  private final Map<Long, Long> readySinceNanos = new HashMap<>();
  private final Map<Long, LearnerProgress> progressById = new HashMap<>();

  LearnerPolicy(ModuleContext context, StableSlots stableSlots) {
    this.stableSlots = stableSlots;
    this.clock = context.require(Clock.SERVICE);
    this.archives = context.require(Archives.SERVICE);
    this.flow = context.require(Flow.SERVICE);
    this.statuses = context.require(Statuses.SERVICE);
    this.liveness = context.require(PeerLiveness.SERVICE);
  }

  List<Removal> listRemovals(Membership membership) {
    progressById.keySet().retainAll(Set.copyOf(DurableView.listIds(membership.learners())));
    return membership.learners().stream()
        .flatMap(learner -> statuses.findFreshReport(learner.id()).stream())
        .flatMap(learner -> findRemoval(learner).stream())
        .toList();
  }

  /**
   * Each voter must have a snapshot to which a lagging node may skip. A new node has no earlier
   * slot, so it first gives the voters the time of a tolerated pause to reach its admission.
   */
  List<Long> selectPromotions(Membership membership, Set<Long> removedIds) {
    List<Node> votingNodes =
        membership.nodes().stream()
            .filter(node -> !removedIds.containsAll(node.voterIds()))
            .toList();
    return listReadyLearners(membership, removedIds).stream()
        .filter(
            learner ->
                learner.nodeStatus().stableSlot()
                    <= (getReadyNanos(learner) > TIMING.getProbationNanos()
                        ? stableSlots.computeStableSlot(membership)
                        : stableSlots.findMinExecutedSlot(votingNodes)))
        .map(learner -> learner.report().memberId())
        .toList();
  }

  /** Returns the time since the first call for this learner. */
  private long getReadyNanos(ObservedMember learner) {
    return clock.getNanos()
        - readySinceNanos.computeIfAbsent(learner.report().memberId(), _ -> clock.getNanos());
  }

  /** Only fresh reports count, because promoting a crashed learner can cost the majority. */
  private List<ObservedMember> listReadyLearners(Membership membership, Set<Long> removedIds) {
    readySinceNanos.keySet().retainAll(DurableView.collectIds(membership.learners()));
    List<ObservedMember> learners = new ArrayList<>();
    for (Peer learner : membership.learners()) {
      statuses
          .findFreshReport(learner.id())
          .filter(it -> it.isReady() && !removedIds.contains(learner.id()))
          .filter(this::isPromotable)
          .filter(it -> liveness.hasRecentAnswer(it.node()))
          .ifPresent(learners::add);
    }
    return learners;
  }

  /**
   * A learner cannot catch up with a group that runs at its capacity, so it waits only briefly. One
   * with a backlog must be consuming it, because a majority of hung voters stops all senders.
   */
  private boolean isPromotable(ObservedMember learner) {
    long readyNanos = getReadyNanos(learner);
    long idleNanos = updateProgress(learner).getIdleNanos();
    boolean isConsuming = idleNanos < TIMING.getProbationNanos();
    boolean hasConsumedAllSlots =
        updateProgress(learner).getConsumedSlot() >= learner.nodeStatus().executedSlot();
    if (getLagNanos(learner) < TIMING.getGracePeriodNanos()) {
      return hasConsumedAllSlots
          || isConsuming
          || learner.report().consumedIndex() >= archives.getDurablePoint().position().lastIndex();
    }
    return hasConsumedAllSlots
        ? readyNanos > TIMING.getProbationNanos()
        : isConsuming && readyNanos - idleNanos > TIMING.getProbationNanos();
  }

  /** A learner consumes nothing until its snapshot arrives, so that wait is limited by size. */
  private Optional<Removal> findRemoval(ObservedMember learner) {
    long memberId = learner.report().memberId();
    if (learner.isLeaving()) {
      return Optional.of(new Removal(memberId, true, "it left"));
    }
    if (Math.min(updateProgress(learner).getStallNanos(), getLagNanos(learner))
        > TIMING.getProgressTimeoutNanos()) {
      String reason =
          learner.report().hasDroppedSlots()
              ? "its application hangs, or it receives nothing from the history"
              : "its application consumes nothing";
      return Optional.of(new Removal(memberId, false, reason));
    }
    long lagNanos = getNodeLagNanos(learner);
    return lagNanos > TIMING.getProgressTimeoutNanos()
        ? Optional.of(
            new Removal(memberId, false, "it lags by " + NANOSECONDS.toMillis(lagNanos) + " ms"))
        : Optional.empty();
  }

  private long getNodeLagNanos(ObservedMember member) {
    return flow.getLag(member.nodeStatus().executedSlot(), member.receivedNanos()).nanos();
  }

  private long getLagNanos(ObservedMember member) {
    return flow.getLag(updateProgress(member).getConsumedSlot(), member.receivedNanos()).nanos();
  }

  private LearnerProgress updateProgress(ObservedMember learner) {
    LearnerProgress progress =
        progressById.computeIfAbsent(
            learner.report().memberId(), _ -> new LearnerProgress(learner));
    progress.recordReport(learner);
    return progress;
  }
}
