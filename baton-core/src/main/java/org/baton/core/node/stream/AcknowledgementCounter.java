package org.baton.core.node.stream;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.baton.core.memory.MemberSlot;
import org.baton.core.service.GroupLog;
import org.baton.core.service.NodeMembers;
import org.baton.core.slot.Position;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Counts this node's voters that are seen running after the node holds a slot. Only they vote for
 * it, so a decision shows that a majority of the members is alive (model/node-vote.pml).
 *
 * <p>A follower's node thread is nearly always waiting, which the kernel confirms without a
 * wake-up. Any other follower counts with its next heartbeat. See journal/decisions/one-wake-up.md.
 */
final class AcknowledgementCounter {
  private static final long MIN_RECOUNT_DELAY_NANOS = MILLISECONDS.toNanos(1);

  /** {@code hostNanos} is a value of the clock of the heartbeats. */
  private record Request(Position slot, long hostNanos, List<MemberSlot> missingFollowers) {}

  private final NodeLog nodeLog;
  private final NodeMembers.Events events;
  private final GroupLog groupLog;
  private final Timer timer;
  private final Backoff backoff = new Backoff(TimingConfig.DEFAULT.getTickIntervalNanos());
  private final ArrayDeque<Request> requests = new ArrayDeque<>();
  private List<MemberSlot> votingFollowers = List.of();
  private int delegateVoteCount;
  private long epoch;

  /** The log enters an epoch before this module does. */
  private @Nullable Position earlySlot;

  AcknowledgementCounter(ModuleContext context, NodeLog nodeLog, NodeMembers.Events events) {
    this.nodeLog = nodeLog;
    this.events = events;
    this.groupLog = context.require(GroupLog.SERVICE);
    this.timer = new Timer(context, this::recountVoters);
  }

  void enterEpoch(long newEpoch, List<MemberSlot> followers, boolean isDelegateVoter) {
    epoch = newEpoch;
    votingFollowers = followers;
    delegateVoteCount = isDelegateVoter ? 1 : 0;
    Position slot = earlySlot;
    if (slot != null && slot.round().epoch() == epoch) {
      events.onAcknowledged(slot, countVoters(slot));
    }
  }

  /** See {@link NodeMembers#countAcknowledgements}. */
  int countVoters(Position slot) {
    earlySlot = slot.round().epoch() == epoch ? null : slot;
    if (earlySlot != null) {
      return 0;
    }
    List<MemberSlot> missingFollowers = new ArrayList<>(0);
    for (MemberSlot follower : votingFollowers) {
      if (!nodeLog.isEnabled() || !follower.isWaitingWithHeartbeat()) {
        missingFollowers.add(follower);
      }
    }
    if (!missingFollowers.isEmpty()) {
      requests.add(new Request(slot, nodeLog.getMemory().getHostNanos(), missingFollowers));
      backoff.reset();
      timer.scheduleIfIdle(MIN_RECOUNT_DELAY_NANOS);
    }
    return countAllExcept(missingFollowers);
  }

  private void recountVoters() {
    requests.removeIf(
        it ->
            it.slot().round().epoch() != epoch
                || it.slot().index() <= groupLog.getDecidedIndex()
                || it.missingFollowers().isEmpty());
    for (Request request : requests) {
      if (nodeLog.isEnabled()
          && request
              .missingFollowers()
              .removeIf(it -> it.hasRunSince(request.hostNanos()) || it.isWaitingWithHeartbeat())) {
        events.onAcknowledged(request.slot(), countAllExcept(request.missingFollowers()));
      }
    }
    if (!requests.isEmpty()) {
      requests.getLast().missingFollowers().forEach(MemberSlot::wakeNodeThread);
      timer.schedule(backoff.recordAttempt(MIN_RECOUNT_DELAY_NANOS));
    }
  }

  private int countAllExcept(List<MemberSlot> missingFollowers) {
    return delegateVoteCount + votingFollowers.size() - missingFollowers.size();
  }
}
