package org.baton.core.view;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.flow.Flow;
import org.baton.core.health.ObservedMember;
import org.baton.core.health.Status;
import org.baton.core.health.Statuses;
import org.baton.core.node.MemberReport;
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

  private record Progress(long consumedIndex, long sinceNanos) {}

  private final Clock clock;

  private final Flow flow;
  private final Statuses statuses;
  private final Map<Peer, Long> readySinceNanos = new HashMap<>();
  private final Map<Long, Progress> progressById = new HashMap<>();

  LearnerPolicy(ModuleContext context) {
    this.clock = context.require(Clock.SERVICE);

    this.flow = context.require(Flow.SERVICE);
    this.statuses = context.require(Statuses.SERVICE);
  }

  List<Removal> listRemovals(Membership membership) {
    progressById.keySet().retainAll(Set.copyOf(DurableView.listIds(membership.learners())));
    return membership.learners().stream()
        .flatMap(learner -> statuses.findFreshReport(learner.id()).stream())
        .flatMap(learner -> findRemoval(learner).stream())
        .toList();
  }

  /**
   * Keeps every voter able to catch up from any other: all have reached the epoch that admitted the
   * newest. Otherwise a majority could survive in which nobody holds the slots that one of them
   * lacks.
   */
  List<Long> selectPromotions(Membership membership, Set<Long> removedIds) {
    List<ObservedMember> learners = listReadyLearners(membership, removedIds);
    if (learners.isEmpty()) {
      return List.of();
    }
    long minEpoch = Long.MAX_VALUE;
    long maxEntryEpoch = 0;
    for (Node node : membership.nodes()) {
      if (!removedIds.containsAll(node.voterIds())) {
        Status status = statuses.findLastStatus(node.toPeer()).orElse(null);
        if (status == null) {
          return List.of();
        }
        minEpoch = Math.min(minEpoch, status.epoch());
        maxEntryEpoch = Math.max(maxEntryEpoch, status.entryEpoch());
      }
    }
    List<Long> promotedIds = new ArrayList<>();
    for (ObservedMember learner : learners) {
      Status status = learner.nodeStatus();
      if (status.entryEpoch() <= minEpoch && status.epoch() >= maxEntryEpoch) {
        promotedIds.add(learner.report().memberId());
        minEpoch = Math.min(minEpoch, status.epoch());
        maxEntryEpoch = Math.max(maxEntryEpoch, status.entryEpoch());
      }
    }
    return promotedIds;
  }

  /** Only fresh reports count, because promoting a crashed learner can cost the majority. */
  private List<ObservedMember> listReadyLearners(Membership membership, Set<Long> removedIds) {
    readySinceNanos.keySet().retainAll(new HashSet<>(membership.learners()));
    List<ObservedMember> learners = new ArrayList<>();
    for (Peer learner : membership.learners()) {
      statuses
          .findFreshReport(learner.id())
          .filter(it -> it.isReady() && !removedIds.contains(learner.id()))
          .filter(it -> hasCaughtUp(learner, it))
          .ifPresent(learners::add);
    }
    return learners;
  }

  /** A learner cannot catch up with a group that runs at its capacity, so it waits only briefly. */
  private boolean hasCaughtUp(Peer learner, ObservedMember member) {
    long lagNanos = flow.getLag(member.getConsumedSlot(), member.receivedNanos()).nanos();
    long readyNanos =
        clock.getNanos() - readySinceNanos.computeIfAbsent(learner, _ -> clock.getNanos());
    return lagNanos < TIMING.getGracePeriodNanos() || readyNanos > TIMING.getProbationNanos();
  }

  /** A learner consumes nothing until its snapshot arrives, so that wait is limited by size. */
  private Optional<Removal> findRemoval(ObservedMember learner) {
    long memberId = learner.report().memberId();
    Status status = learner.nodeStatus();
    if (learner.isLeaving()) {
      return Optional.of(new Removal(memberId, true, "it left"));
    }
    Optional<String> excess =
        flow.findExcessRetention(
            learner.report().backlog(), status.executedSlot(), learner.receivedNanos());
    if (excess.isPresent()) {
      return Optional.of(new Removal(memberId, false, excess.get()));
    }
    if (isCatchUpStalled(learner)) {
      return Optional.of(new Removal(memberId, false, "it receives nothing from the archives"));
    }
    long lagNanos = flow.getLag(status.executedSlot(), learner.receivedNanos()).nanos();
    return lagNanos > TIMING.getProgressTimeoutNanos()
        ? Optional.of(
            new Removal(memberId, false, "it lags by " + NANOSECONDS.toMillis(lagNanos) + " ms"))
        : Optional.empty();
  }

  private boolean isCatchUpStalled(ObservedMember learner) {
    MemberReport report = learner.report();
    Progress last = progressById.get(report.memberId());
    boolean readsArchives = report.restored() && report.hasDroppedSlots();
    if (last == null || !readsArchives || report.consumedIndex() > last.consumedIndex()) {
      last = new Progress(report.consumedIndex(), learner.receivedNanos());
      progressById.put(report.memberId(), last);
    }
    return learner.receivedNanos() - last.sinceNanos() > TIMING.getProgressTimeoutNanos();
  }
}
