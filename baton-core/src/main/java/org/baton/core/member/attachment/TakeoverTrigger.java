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
 * <p>A delegate's silence counts in {@link RunningTime}. A host that is paused or starved as a
 * whole therefore keeps its delegate, whose successor would be as slow. If terms are short
 * nevertheless, each one doubles the timeout, until a term lasts. A delegate whose heartbeats are
 * late gets twice their longest recent gap.
 */
public final class TakeoverTrigger {
  /** How often the standby looks at the delegate's heartbeat. */
  private static final long POLL_INTERVAL_NANOS = TimingConfig.DEFAULT.getTickIntervalNanos() / 2;

  private static final long DELEGATE_HEARTBEAT_NANOS = TimingConfig.DEFAULT.getTickIntervalNanos();
  private static final long SUSPICION_NANOS = DELEGATE_HEARTBEAT_NANOS * 5 / 4;

  /** The time that each successor has to take over. */
  private static final long TAKEOVER_DURATION_NANOS =
      TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  private static final long MAX_FOLLOWER_SILENCE_NANOS =
      TimingConfig.DEFAULT.getHeartbeatIntervalNanos()
          + TimingConfig.DEFAULT.getResponseTimeoutNanos();

  /** A term that ends sooner is short, and one that lasts this long ends the backoff. */
  private static final long MIN_TERM_NANOS = TimingConfig.DEFAULT.getPersistentFaultNanos();

  /** Leaves a successor a second to answer, before its node is evicted. */
  private static final long MAX_BACKOFF_NANOS = 8 * TAKEOVER_DURATION_NANOS;

  /** Two such delays of this thread in succession show a host that keeps stopping. */
  private static final long MIN_STOP_NANOS = TimingConfig.DEFAULT.getGracePeriodNanos();

  private final RunningTime runningTime = new RunningTime();
  private final NodeMemory memory;
  private final long selfId;

  /**
   * The running time after a suspicion that deposes a living delegate. It is about the stall that a
   * takeover adds. See journal/decisions/takeover-stalls.md.
   */
  private final long takeoverTimeoutNanos;

  private final LongConsumer takeoverHandler;
  private @Nullable Node node;
  private boolean isStandby;
  private long lastPollNanos;

  private long term;

  /** The holder of {@link #term}, which may have resigned since, or 0 if it was not seen. */
  private long holderId;

  /** The least silence that deposes a living delegate. */
  private long backoffNanos;

  private long backoffEndNanos;
  private long lastSilenceNanos;
  private boolean isSuspecting;

  /** A takeover would span several stops, and so leave the node silent for too long. */
  private boolean keepsStopping;

  private long resumeNanos;

  /** {@code takeoverHandler} receives the term to end, again and again until it has ended. */
  public TakeoverTrigger(
      NodeMemory memory, long selfId, boolean isWarmedUp, LongConsumer takeoverHandler) {
    this.memory = memory;
    this.selfId = selfId;
    this.takeoverTimeoutNanos =
        (isWarmedUp ? 1 : 2) * TimingConfig.DEFAULT.getResponseTimeoutNanos();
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
    if (state.delegateId() != 0 || state.term() != term) {
      holderId = state.delegateId();
    }
    updateBackoff(state.term(), nowNanos);
    if (elapsedNanos >= MIN_STOP_NANOS) {
      keepsStopping = nowNanos - elapsedNanos - resumeNanos < TAKEOVER_DURATION_NANOS;
      resumeNanos = nowNanos;
    }
    keepsStopping &= nowNanos - resumeNanos < TAKEOVER_DURATION_NANOS;
    if (state.delegateId() == selfId) {
      return memory.hasOtherMembers() ? DELEGATE_HEARTBEAT_NANOS : Long.MAX_VALUE;
    }
    long silenceNanos = getSilenceNanos(state.delegateId());
    if (!isSuspecting || silenceNanos <= elapsedNanos) {
      runningTime.restart(nowNanos);
    }
    if (isSuspecting && silenceNanos < lastSilenceNanos) {
      recordLateHeartbeat(nowNanos);
    }
    lastSilenceNanos = silenceNanos;
    isSuspecting = silenceNanos >= SUSPICION_NANOS;
    if (!isSuspecting) {
      return isStandby ? POLL_INTERVAL_NANOS : Long.MAX_VALUE;
    }
    // A delegate that has resigned comes last, as a deposed one does.
    long delegateId = holderId == 0 ? latest.delegate().id() : holderId;
    long rank =
        latest.listSuccessorIds(delegateId).stream()
            .takeWhile(memberId -> memberId != selfId)
            .filter(memberId -> getSilenceNanos(memberId) < MAX_FOLLOWER_SILENCE_NANOS)
            .count();
    // Hundreds of followers must not all wake as often as the first.
    long intervalNanos =
        Math.min((rank + 1) * RunningTime.SAMPLE_INTERVAL_NANOS, POLL_INTERVAL_NANOS);
    long delayNanos = rank * TAKEOVER_DURATION_NANOS;
    long timeoutNanos = silenceNanos == Long.MAX_VALUE ? 0 : takeoverTimeoutNanos;
    if (runningTime.takeSample(nowNanos, intervalNanos) >= timeoutNanos + delayNanos
        && silenceNanos >= getMinSilenceNanos() + delayNanos) {
      takeoverHandler.accept(state.term());
      return POLL_INTERVAL_NANOS;
    }
    return intervalNanos;
  }

  /** A lagging node would lose the blocks that its delegate has queued, and gain no latency. */
  private long getMinSilenceNanos() {
    if (keepsStopping) {
      return MIN_TERM_NANOS;
    }
    return memory.isLagging() ? MAX_BACKOFF_NANOS : backoffNanos;
  }

  private void updateBackoff(long latestTerm, long nowNanos) {
    if (latestTerm != term) {
      backoffNanos =
          term == 0 ? 0 : Math.clamp(2 * backoffNanos, TAKEOVER_DURATION_NANOS, MAX_BACKOFF_NANOS);
      term = latestTerm;
      backoffEndNanos = nowNanos + MIN_TERM_NANOS;
      isSuspecting = false;
    } else if (!isSuspecting && nowNanos - backoffEndNanos >= 0) {
      backoffNanos = 0;
    }
  }

  /** A longer gap was a pause, and says nothing about the load of the host. */
  private void recordLateHeartbeat(long nowNanos) {
    if (lastSilenceNanos < TAKEOVER_DURATION_NANOS && 2 * lastSilenceNanos > backoffNanos) {
      backoffNanos = 2 * lastSilenceNanos;
      backoffEndNanos = nowNanos + TimingConfig.DEFAULT.getProgressTimeoutNanos();
    }
  }

  private long getSilenceNanos(long memberId) {
    MemberSlot slot = memory.findMember(memberId);
    return slot == null ? Long.MAX_VALUE : slot.getSilenceNanos();
  }
}
