package org.baton.core.node.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.List;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.core.node.liveness.Heartbeat.RunningMember;
import org.baton.core.timing.TimingConfig;

/**
 * The round trips with one node. Probes are identified by their platform time. Timeouts use running
 * time, which omits this node's own pauses.
 */
final class PeerState {
  static final long NEVER = Long.MIN_VALUE / 2;

  private final Peer peer;
  private Optional<Long> echoNanos = Optional.empty();
  private List<RunningMember> members = List.of();
  private long roundTripNanos;
  private long silenceNanos;
  private boolean isDown;

  // The last round trip that no pause of this node has lengthened, and the shorter of the last two.
  private long unpausedRoundTripNanos;
  private long linkNanos;

  // Platform times.
  private long answeredProbeNanos = NEVER;
  private long unansweredProbeNanos = NEVER;
  private long firstRefusalNanos = NEVER;
  private long downNanos = NEVER;

  // Running times.
  private long lastAnswerNanos = NEVER;
  private long responsiveSinceNanos;
  private long waitingSinceNanos;
  private long suspicionNanos = NEVER;

  PeerState(Peer peer) {
    this.peer = peer;
  }

  Peer getPeer() {
    return peer;
  }

  Optional<Long> getEchoNanos() {
    return echoNanos;
  }

  List<RunningMember> getMembers() {
    return members;
  }

  /**
   * Returns a platform time at or after which {@code member} has run. An answer follows its probe.
   */
  long getLastRunNanos(RunningMember member) {
    return answeredProbeNanos - MILLISECONDS.toNanos(member.silenceMillis());
  }

  long getRoundTripNanos() {
    return roundTripNanos;
  }

  long getAnsweredProbeNanos() {
    return answeredProbeNanos;
  }

  long getSilenceNanos() {
    return silenceNanos;
  }

  long getResponsiveSinceNanos() {
    return responsiveSinceNanos;
  }

  long getSuspicionNanos() {
    return suspicionNanos;
  }

  /** Tells whether the probe that verifies the last suspicion has had no answer. */
  boolean isSuspicionOpen() {
    return unansweredProbeNanos != NEVER && suspicionNanos > lastAnswerNanos;
  }

  void recordSuspicion(long runningNanos) {
    suspicionNanos = runningNanos;
  }

  boolean isDown() {
    return isDown;
  }

  long getDownNanos() {
    return isDown ? downNanos - firstRefusalNanos : 0;
  }

  boolean isResponsive(long runningNanos, TimingConfig timing) {
    return !isDown && runningNanos - lastAnswerNanos <= timing.getStallTimeoutNanos();
  }

  boolean hasRecentAnswer(long platformNanos, TimingConfig timing) {
    return answeredProbeNanos >= platformNanos - linkNanos - timing.getStallTimeoutNanos();
  }

  long getUnansweredNanos(long runningNanos) {
    return unansweredProbeNanos == NEVER ? 0 : runningNanos - waitingSinceNanos;
  }

  void recordHeartbeat(long sentNanos) {
    echoNanos = Optional.of(sentNanos);
  }

  void recordProbe(long platformNanos, long runningNanos) {
    if (unansweredProbeNanos == NEVER) {
      unansweredProbeNanos = platformNanos;
      waitingSinceNanos = runningNanos;
    }
  }

  /** Any new answer ends a silence, however late it is, so a slow node is never a silent one. */
  void recordAnswer(
      long probeNanos,
      List<RunningMember> runningMembers,
      long platformNanos,
      long runningNanos,
      long pauseEndNanos,
      TimingConfig timing) {
    if (probeNanos <= Math.max(answeredProbeNanos, downNanos)) {
      return;
    }
    if (!isResponsive(runningNanos, timing)) {
      responsiveSinceNanos = runningNanos;
    }
    answeredProbeNanos = probeNanos;
    roundTripNanos = platformNanos - probeNanos;
    if (probeNanos >= pauseEndNanos) {
      linkNanos = Math.min(roundTripNanos, unpausedRoundTripNanos);
      unpausedRoundTripNanos = roundTripNanos;
    }
    members = runningMembers;
    lastAnswerNanos = runningNanos;
    isDown = false;
    endSilence();
  }

  void clearDown() {
    isDown = false;
  }

  void recordDown(long platformNanos) {
    if (!isDown) {
      firstRefusalNanos = platformNanos;
    }
    isDown = true;
    downNanos = platformNanos;
  }

  /** A majority has answered the probes from {@code startNanos} to {@code endNanos}. */
  void extendSilence(long startNanos, long endNanos) {
    if (unansweredProbeNanos != NEVER) {
      silenceNanos += Math.max(endNanos - Math.max(startNanos, unansweredProbeNanos), 0);
    }
  }

  void setSilenceNanos(long nanos) {
    silenceNanos = nanos;
  }

  void endSilence() {
    unansweredProbeNanos = NEVER;
    silenceNanos = 0;
  }
}
