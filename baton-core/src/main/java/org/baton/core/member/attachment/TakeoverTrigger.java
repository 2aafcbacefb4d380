package org.baton.core.member.attachment;

import java.util.function.LongConsumer;
import org.baton.core.memory.MemberSlot;
import org.baton.core.memory.NodeMemory;
import org.baton.core.memory.NodeState;
import org.baton.core.state.Node;
import org.baton.core.timing.TimingConfig;
import org.jspecify.annotations.Nullable;

/**
 * Decides, on the node thread, when a follower takes over. Any decision is safe, because the term
 * fences the delegate.
 *
 * <p>A delegate's silence counts only while this member is running itself. A host that is paused or
 * slow as a whole therefore keeps its delegate.
 */
public final class TakeoverTrigger {
  /** How often the standby, and any follower that suspects the delegate, looks at its heartbeat. */
  private static final long POLL_INTERVAL_NANOS = TimingConfig.DEFAULT.getTickIntervalNanos() / 2;

  private static final long DELEGATE_HEARTBEAT_NANOS = TimingConfig.DEFAULT.getTickIntervalNanos();
  private static final long SUSPICION_NANOS = 2 * DELEGATE_HEARTBEAT_NANOS;

  /** The silence that deposes a living delegate, and the time that each successor has to do so. */
  private static final long TAKEOVER_TIMEOUT_NANOS =
      TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  private static final long MAX_FOLLOWER_SILENCE_NANOS =
      TimingConfig.DEFAULT.getHeartbeatIntervalNanos() + SUSPICION_NANOS;

  private final NodeMemory memory;
  private final long selfId;
  private final LongConsumer takeoverHandler;
  private @Nullable Node node;
  private boolean isStandby;
  private long lastPollNanos;

  /** The term of the suspected delegate, or 0. */
  private long suspectedTerm;

  private long suspectedNanos;

  /** {@code takeoverHandler} receives the term to end, again and again until it has ended. */
  public TakeoverTrigger(NodeMemory memory, long selfId, LongConsumer takeoverHandler) {
    this.memory = memory;
    this.selfId = selfId;
    this.takeoverHandler = takeoverHandler;
  }

  /** Returns the longest time until the next call. */
  public long poll(Node latest, long nowNanos) {
    if (!latest.equals(node)) {
      isStandby = latest.isDelegateOrStandby(selfId);
    }
    node = latest;
    long elapsedNanos = nowNanos - lastPollNanos;
    lastPollNanos = nowNanos;
    NodeState state = memory.getState();
    if (state.delegateId() == selfId) {
      return memory.hasOtherMembers() ? DELEGATE_HEARTBEAT_NANOS : Long.MAX_VALUE;
    }
    long silenceNanos = getSilenceNanos(state.delegateId());
    if (silenceNanos < SUSPICION_NANOS) {
      suspectedTerm = 0;
      return isStandby ? POLL_INTERVAL_NANOS : Long.MAX_VALUE;
    }
    boolean isSameSilence = suspectedTerm == state.term() && silenceNanos > elapsedNanos;
    suspectedNanos =
        isSameSilence ? suspectedNanos + Math.min(elapsedNanos, DELEGATE_HEARTBEAT_NANOS) : 0;
    suspectedTerm = state.term();
    long timeoutNanos =
        silenceNanos == Long.MAX_VALUE ? 0 : TAKEOVER_TIMEOUT_NANOS - SUSPICION_NANOS;
    // A delegate that has resigned comes last, as a deposed one does.
    long delegateId = state.delegateId() == 0 ? latest.delegate().id() : state.delegateId();
    for (long memberId : latest.listSuccessorIds(delegateId)) {
      if (memberId == selfId) {
        break;
      }
      timeoutNanos +=
          getSilenceNanos(memberId) < MAX_FOLLOWER_SILENCE_NANOS ? TAKEOVER_TIMEOUT_NANOS : 0;
    }
    if (suspectedNanos >= timeoutNanos) {
      takeoverHandler.accept(state.term());
    }
    return POLL_INTERVAL_NANOS;
  }

  private long getSilenceNanos(long memberId) {
    MemberSlot slot = memory.findMember(memberId);
    return slot == null ? Long.MAX_VALUE : slot.getSilenceNanos();
  }
}
