package org.baton.core.node.liveness;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.baton.api.Peer;
import org.baton.core.node.liveness.Heartbeat.RunningMember;
import org.baton.core.state.Quorums;
import org.baton.core.timing.TimingConfig;

/** Derives responsiveness, silences and the reachable majority from heartbeats. */
final class LivenessTable {
  private static final Comparator<PeerState> LATEST_ANSWER_FIRST =
      Comparator.comparingLong(PeerState::getAnsweredProbeNanos)
          .reversed()
          .thenComparingLong(PeerState::getRoundTripNanos);

  private final LongSupplier platformClock;
  private final LongSupplier runningClock;
  private final long startNanos;
  private final PeerState own;
  private final Map<Peer, PeerState> states = new LinkedHashMap<>();
  private final RoundTripEstimator roundTrips = new RoundTripEstimator();
  private TimingConfig timing = TimingConfig.DEFAULT;
  private Set<Long> voterIds = Set.of();
  private long majorityNanos = PeerState.NEVER;
  private long partitionEndNanos = PeerState.NEVER;

  /** The platform time minus the running time, and when a pause last increased that. */
  private long pausedNanos;

  private long pauseEndNanos;

  LivenessTable(Peer self, LongSupplier platformClock, LongSupplier runningClock) {
    this.platformClock = platformClock;
    this.runningClock = runningClock;
    this.startNanos = platformClock.getAsLong();
    this.pausedNanos = startNanos;
    this.pauseEndNanos = startNanos;
    this.own = new PeerState(self);
    states.put(self, own);
  }

  /** {@code voters} are members, and {@code isInRoster} tests nodes. */
  void updateMembers(List<Peer> voters, Predicate<Peer> isInRoster) {
    voterIds = voters.stream().map(Peer::id).collect(Collectors.toSet());
    states.keySet().removeIf(isInRoster.negate());
  }

  TimingConfig getTiming() {
    return timing;
  }

  long getMinRoundTripNanos() {
    return roundTrips.getMinNanos();
  }

  long getMajorityRoundTripNanos() {
    return roundTrips.getEstimateNanos();
  }

  /** Returns the last platform time at which a majority is known to have been reachable. */
  long getMajorityNanos() {
    return majorityNanos;
  }

  /** See {@link Heartbeat#followsPause}. */
  boolean hasJustResumed() {
    long lastPauseEndNanos = updatePauseEnd();
    return platformClock.getAsLong() - lastPauseEndNanos < timing.getGracePeriodNanos();
  }

  /** See {@code PeerLiveness.isReconnecting}. */
  boolean isReconnecting() {
    return platformClock.getAsLong() - partitionEndNanos < timing.getMaxHealthySilenceNanos();
  }

  /** Returns the state of {@code node}, which is blank if no heartbeat was exchanged with it. */
  PeerState getState(Peer node) {
    PeerState state = states.get(node);
    return state != null ? state : new PeerState(node);
  }

  List<Peer> listNodes(Predicate<PeerState> condition) {
    return states.values().stream().filter(condition).map(PeerState::getPeer).toList();
  }

  boolean isResponsive(PeerState state) {
    return state == own || state.isResponsive(runningClock.getAsLong(), timing);
  }

  boolean hasRecentAnswer(Peer node) {
    PeerState state = getState(node);
    return state == own || state.hasRecentAnswer(platformClock.getAsLong(), timing);
  }

  boolean isOverdue(Peer node) {
    PeerState state = getState(node);
    return state.isDown()
        || state.getUnansweredNanos(runningClock.getAsLong())
            > timing.getGapTimeoutNanos(getMinRoundTripNanos());
  }

  boolean hasMajorityWithout(Set<Long> excludedIds) {
    return hasMajorityWithoutSince(excludedIds, Long.MIN_VALUE);
  }

  boolean hasMajorityWithoutSince(Set<Long> excludedIds, long sinceNanos) {
    return hasMajority(this::isResponsive, excludedIds, sinceNanos);
  }

  private boolean isCutOff(PeerState state) {
    return state.getUnansweredNanos(runningClock.getAsLong())
        > timing.getGracePeriodNanos() + getMinRoundTripNanos();
  }

  private boolean hasMajority(
      Predicate<PeerState> isCounted, Set<Long> excludedIds, long sinceNanos) {
    int reachedCount = 0;
    for (PeerState state : states.values()) {
      if (isCounted.test(state)) {
        reachedCount += countVoters(state, excludedIds, sinceNanos);
      }
    }
    return isMajority(reachedCount, excludedIds);
  }

  Map<Long, Long> collectSilences() {
    Map<Long, Long> nanosByNodeId = new LinkedHashMap<>();
    for (PeerState state : states.values()) {
      if (state.getSilenceNanos() > 0) {
        nanosByNodeId.put(state.getPeer().id(), state.getSilenceNanos());
      }
    }
    return nanosByNodeId;
  }

  void restoreSilences(Map<Long, Long> nanosByNodeId, List<Peer> nodes) {

    for (Peer node : nodes) {
      Long nanos = nanosByNodeId.get(node.id());
      if (nanos != null) {
        states.computeIfAbsent(node, PeerState::new).setSilenceNanos(nanos);
      }
    }
  }

  /** Only a node that is probed can be silent. */
  void retainSilences(Set<Peer> subjects) {
    states.values().stream()
        .filter(state -> !subjects.contains(state.getPeer()))
        .forEach(PeerState::endSilence);
  }

  void recordProbe(Peer node, long probeNanos) {
    states.computeIfAbsent(node, PeerState::new).recordProbe(probeNanos, runningClock.getAsLong());
  }

  /** This node answers its own probes at once. */
  void recordOwnAnswer(long probeNanos, List<RunningMember> runningMembers) {
    own.recordAnswer(
        probeNanos, runningMembers, probeNanos, runningClock.getAsLong(), updatePauseEnd(), timing);
  }

  void recordDown(Peer node) {
    states.computeIfAbsent(node, PeerState::new).recordDown(platformClock.getAsLong());
  }

  void recordHeartbeat(Peer source, Heartbeat heartbeat) {
    PeerState state = states.computeIfAbsent(source, PeerState::new);
    state.recordHeartbeat(heartbeat.sentNanos());
    long nowNanos = platformClock.getAsLong();
    long echoNanos = heartbeat.echoNanos().orElse(PeerState.NEVER);
    if (hasOwnEcho(heartbeat)) {
      if (echoNanos > state.getAnsweredProbeNanos()
          && !heartbeat.followsPause()
          && isCutOff(state)
          && !hasMajority(it -> !isCutOff(it), Set.of(), Long.MIN_VALUE)) {
        partitionEndNanos = nowNanos;
      }
      state.recordAnswer(
          echoNanos,
          heartbeat.members(),
          nowNanos,
          runningClock.getAsLong(),
          updatePauseEnd(),
          timing);
      // The heartbeat was sent after echoNanos, however long it has waited in a socket since.
      if (heartbeat.majorityAgeNanos() < timing.getMajorityLeaseNanos()) {
        advanceMajority(echoNanos - Math.max(heartbeat.majorityAgeNanos(), 0));
      }
    }
  }

  /** Any other echo is that of an earlier delegate's heartbeat. */
  boolean hasOwnEcho(Heartbeat heartbeat) {
    long echoNanos = heartbeat.echoNanos().orElse(PeerState.NEVER);
    return echoNanos >= startNanos && echoNanos <= platformClock.getAsLong();
  }

  /** A node that probes no majority uses another node's measurement. */
  void adoptRoundTrip(long roundTripNanos) {
    timing = timing.withRoundTrip(Math.clamp(roundTripNanos, 0, timing.toleratedPauseNanos()));
  }

  /** Finds the last probe that a majority has answered. */
  void countAnswers() {
    int answerCount = 0;
    for (PeerState state : states.values().stream().sorted(LATEST_ANSWER_FIRST).toList()) {
      answerCount += countVoters(state, Set.of(), Long.MIN_VALUE);
      if (isMajority(answerCount, Set.of())) {
        if (advanceMajority(state.getAnsweredProbeNanos())) {
          // The limit keeps one pause from raising the timeouts for long.
          roundTrips.recordSample(
              Math.min(state.getRoundTripNanos(), timing.getResponseTimeoutNanos()));
          adoptRoundTrip(roundTrips.getEstimateNanos());
        }
        return;
      }
    }
  }

  /** After an outage, every node gets the full timeout to connect again. */
  private boolean advanceMajority(long newMajorityNanos) {
    if (newMajorityNanos <= majorityNanos) {
      return false;
    }
    boolean followsOutage =
        newMajorityNanos - Math.max(majorityNanos, startNanos) > timing.getMaxHealthySilenceNanos();
    for (PeerState state : states.values()) {
      if (followsOutage) {
        state.setSilenceNanos(0);
      } else {
        state.extendSilence(majorityNanos, newMajorityNanos);
      }
    }
    majorityNanos = newMajorityNanos;
    return true;
  }

  private long updatePauseEnd() {
    long nowNanos = platformClock.getAsLong();
    long previousNanos = pausedNanos;
    pausedNanos = nowNanos - runningClock.getAsLong();
    if (pausedNanos - previousNanos > timing.getHeartbeatIntervalNanos()) {
      pauseEndNanos = nowNanos;
    }
    return pauseEndNanos;
  }

  private boolean isMajority(int voterCount, Set<Long> excludedIds) {
    long excludedCount = excludedIds.stream().filter(voterIds::contains).count();
    return Quorums.isMajority(voterCount, voterIds.size() - (int) excludedCount);
  }

  private int countVoters(PeerState state, Set<Long> excludedIds, long sinceNanos) {
    int voterCount = 0;
    for (RunningMember member : state.getMembers()) {
      if (voterIds.contains(member.id())
          && !excludedIds.contains(member.id())
          && state.getLastRunNanos(member) >= sinceNanos) {
        voterCount++;
      }
    }
    return voterCount;
  }
}
