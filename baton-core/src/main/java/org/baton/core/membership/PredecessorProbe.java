package org.baton.core.membership;

import static org.baton.core.membership.CandidateOrder.TIER_INTERVAL_NANOS;

import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.baton.api.Peer;

/**
 * Lets a paced voter skip its delay when the voters before it in the {@link CandidateOrder} have
 * failed, so that no minority can postpone a recovery.
 *
 * <p>A voter skips if a successor answers a ping and no predecessor does. In any majority, the
 * first voter with a running successor qualifies. The successor's answer shows that new connections
 * work; without it, a slow network would make all voters candidates at once.
 */
final class PredecessorProbe {
  /** The number of pinged predecessors doubles in each step, from 1. */
  private static final int STEP_COUNT = 4;

  private static final int NEIGHBOR_COUNT = 1 << (STEP_COUNT - 1);
  private static final long PREDECESSOR_TIMEOUT_NANOS = STEP_COUNT * TIER_INTERVAL_NANOS;

  private final Peer self;
  private final Consumer<List<Peer>> pingSender;
  private final ToLongFunction<Peer> lastAnswerNanos;

  PredecessorProbe(
      Peer self, Consumer<List<Peer>> pingSender, ToLongFunction<Peer> lastAnswerNanos) {
    this.self = self;
    this.pingSender = pingSender;
    this.lastAnswerNanos = lastAnswerNanos;
  }

  /** Sends the pings that are due since {@code startNanos}. Returns true if this voter may skip. */
  boolean run(List<Peer> pacedVoters, long startNanos, long nowNanos) {
    int index = pacedVoters.indexOf(self);
    List<Peer> predecessors = takeFirst(NEIGHBOR_COUNT, pacedVoters.subList(0, index).reversed());
    long silentSinceNanos = Math.max(startNanos, getLastAnswerNanos(predecessors));
    long step = (nowNanos - silentSinceNanos) / TIER_INTERVAL_NANOS;
    pingSender.accept(takeFirst(1 << Math.min(step, STEP_COUNT), predecessors));
    if (step < STEP_COUNT) {
      return false;
    }
    List<Peer> successors =
        takeFirst(NEIGHBOR_COUNT, pacedVoters.subList(index + 1, pacedVoters.size()));
    long answerNanos = getLastAnswerNanos(successors);
    if (answerNanos < silentSinceNanos + PREDECESSOR_TIMEOUT_NANOS) {
      pingSender.accept(successors);
      return false;
    }
    // The predecessors get as long again, so the timeout grows with the network's delay.
    return nowNanos - answerNanos >= answerNanos - silentSinceNanos;
  }

  private long getLastAnswerNanos(List<Peer> voters) {
    return voters.stream().mapToLong(lastAnswerNanos).max().orElse(0);
  }

  private static List<Peer> takeFirst(int count, List<Peer> voters) {
    return voters.stream().limit(count).toList();
  }
}
