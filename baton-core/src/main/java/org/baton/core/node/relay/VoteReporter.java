package org.baton.core.node.relay;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.Arrays;
import java.util.List;
import org.baton.api.Peer;
import org.baton.core.service.SlotExchange;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Timer;

/**
 * Sends the votes of some voters upward: those of a relay's group, or a member's own.
 *
 * <p>It reports once three quarters have voted, because a majority does not need the slowest. Other
 * votes follow on a timer that doubles with each report, so a slot causes only a few messages.
 */
final class VoteReporter {
  private static final long INITIAL_DELAY_NANOS = MILLISECONDS.toNanos(3);
  private static final long MAX_DELAY_NANOS = MILLISECONDS.toNanos(48);

  private final Peer self;

  private final SlotExchange log;
  private final Timer timer;
  private List<Peer> voters;
  private List<Peer> collector = List.of();
  private boolean sendsDecidedVotes;
  private long expectedIndex;
  private long reportedQuorumIndex;
  private long reportedOwnIndex;
  private long delayNanos = INITIAL_DELAY_NANOS;

  VoteReporter(ModuleContext context, Peer self) {
    this.self = self;
    this.voters = List.of(self);
    this.log = context.require(SlotExchange.SERVICE);
    this.timer = new Timer(context, this::reportRemainingVotes);
  }

  /** The log of a small group sends each vote of this node at once, even for a decided slot. */
  void setSendsDecidedVotes(boolean value) {
    sendsDecidedVotes = value;
  }

  /**
   * Reports the votes of {@code newVoters} up to {@code slotIndex} to {@code destination}, now or
   * as they arrive.
   */
  void expectVotes(long slotIndex, List<Peer> newVoters, Peer destination) {
    if (slotIndex < expectedIndex) {
      return;
    }
    expectedIndex = slotIndex;
    voters = newVoters;
    collector = List.of(destination);
    reportedQuorumIndex = Math.min(reportedQuorumIndex, slotIndex - 1);
    delayNanos = INITIAL_DELAY_NANOS;
    if (isQuorumUnreported()) {
      reportVotes();
    }
  }

  void onVotes() {
    if (isQuorumUnreported()) {
      reportVotes();
    } else if (areVotesNeeded()) {
      timer.scheduleIfIdle(delayNanos);
    }
  }

  /** Returns the last vote of this member that was sent. */
  long getReportedOwnIndex() {
    return reportedOwnIndex;
  }

  /** Forgets the indexes of an earlier round. */
  void reset() {
    expectedIndex = 0;
    reportedQuorumIndex = 0;
    reportedOwnIndex = 0;
  }

  private boolean isQuorumUnreported() {
    return reportedQuorumIndex < expectedIndex && getQuorumIndex() > reportedQuorumIndex;
  }

  private boolean areVotesNeeded() {
    return log.getDecidedIndex() < expectedIndex;
  }

  private long getQuorumIndex() {
    if (voters.size() == 1) {
      return log.getVote(voters.getFirst());
    }
    long[] votes = new long[voters.size()];
    Arrays.setAll(votes, index -> log.getVote(voters.get(index)));
    Arrays.sort(votes);
    return votes[votes.length / 4];
  }

  private void reportRemainingVotes() {
    if (areVotesNeeded()) {
      reportVotes();
    }
  }

  private void reportVotes() {
    log.sendVotes(collector);
    reportedQuorumIndex = getQuorumIndex();
    if (sendsDecidedVotes || log.getVote(self) > log.getDecidedIndex()) {
      reportedOwnIndex = log.getVote(self);
    }
    delayNanos = Math.min(2 * delayNanos, MAX_DELAY_NANOS);
    timer.cancel();
  }
}
