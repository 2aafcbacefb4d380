package org.baton.core.node.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.List;
import org.baton.core.memory.MemberSlot;
import org.baton.core.service.GroupLog;
import org.baton.core.service.NodeMembers;
import org.baton.core.slot.Position;
import org.baton.core.state.Membership;
import org.baton.core.state.Quorums;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;

/**
 * Counts this node's voters that have run since the node published a slot. Only they vote for it,
 * so a decision shows that a majority of the members is alive (model/node-vote.pml).
 */
final class AcknowledgementCounter {
  /** A first count waits this long for most of the voters, so that one message usually has it. */
  private static final long BATCH_TIMEOUT_NANOS = MILLISECONDS.toNanos(2);

  private static final class Request {
    final Position slot;
    final long logPosition;
    final long deadlineNanos;
    int reportedCount;

    Request(Position slot, long logPosition, long deadlineNanos) {
      this.slot = slot;
      this.logPosition = logPosition;
      this.deadlineNanos = deadlineNanos;
    }
  }

  private final NodeLog nodeLog;
  private final NodeMembers.Events events;
  private final GroupLog groupLog;
  private final Clock clock;
  private final Timer timer;
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private List<MemberSlot> votingFollowers = List.of();
  private int delegateVoteCount;
  private int batchCount;
  private long epoch;

  AcknowledgementCounter(ModuleContext context, NodeLog nodeLog, NodeMembers.Events events) {
    this.nodeLog = nodeLog;
    this.events = events;
    this.groupLog = context.require(GroupLog.SERVICE);
    this.clock = context.require(Clock.SERVICE);
    this.timer = new Timer(context, this::countAcknowledgements);
  }

  void enterEpoch(Membership membership, List<MemberSlot> followers, boolean isDelegateVoter) {
    epoch = membership.epoch();
    votingFollowers = followers;
    delegateVoteCount = isDelegateVoter ? 1 : 0;
    int voterCount = followers.size() + delegateVoteCount;
    batchCount =
        Math.min(voterCount - voterCount / 4, Quorums.getMajoritySize(membership.voters().size()));
  }

  void addRequest(Position slot) {
    long logPosition = Long.MAX_VALUE;
    if (nodeLog.isEnabled()) {
      logPosition = nodeLog.getWriter().append(RecordTypes.ACKNOWLEDGEMENT_REQUEST, 0, _ -> {});
      nodeLog.wakeFollowersAfterCommit();
    }
    requests.add(new Request(slot, logPosition, clock.getNanos() + BATCH_TIMEOUT_NANOS));
    timer.scheduleIfIdle(BATCH_TIMEOUT_NANOS);
  }

  void countAcknowledgements() {
    requests.removeIf(
        it -> it.slot.round().epoch() != epoch || it.slot.index() <= groupLog.getDecidedIndex());
    if (requests.isEmpty()) {
      return;
    }
    long[] positions =
        votingFollowers.stream().mapToLong(MemberSlot::getAcknowledgedPosition).toArray();
    for (Request request : requests) {
      int count = delegateVoteCount;
      for (long position : positions) {
        count += position > request.logPosition ? 1 : 0;
      }
      long remainingNanos = request.deadlineNanos - clock.getNanos();
      if (count < batchCount && remainingNanos > 0) {
        timer.scheduleIfIdle(remainingNanos);
      } else if (count > request.reportedCount) {
        request.reportedCount = count;
        events.onAcknowledged(request.slot, count);
      }
    }
  }
}
