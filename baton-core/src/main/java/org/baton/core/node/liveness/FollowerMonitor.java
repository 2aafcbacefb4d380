package org.baton.core.node.liveness;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.LongUnaryOperator;
import org.baton.core.node.liveness.Heartbeat.RunningMember;
import org.baton.core.service.NodeMembers;
import org.baton.core.state.Removal;
import org.baton.core.timing.TimingConfig;

/** The delegate's observation of the other members of its node, which nobody else observes. */
final class FollowerMonitor {
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  private final NodeMembers members;

  /** For each silent follower, the number of lease renewals that found it silent. */
  private Map<Long, Integer> silentRenewalCounts = Map.of();

  FollowerMonitor(NodeMembers members) {
    this.members = members;
  }

  List<RunningMember> listRunningMembers() {
    List<RunningMember> running = new ArrayList<>();
    for (long memberId : members.listMemberIds()) {
      long silenceNanos = members.getSilenceNanos(memberId);
      if (isRunning(memberId)) {
        long silenceMillis = Math.ceilDiv(silenceNanos, MILLISECONDS.toNanos(1));
        running.add(new RunningMember(memberId, Math.clamp(silenceMillis, 0, Integer.MAX_VALUE)));
      }
    }
    return running;
  }

  /** Called at most once per heartbeat interval, and only while a majority is reachable. */
  void recordLeaseRenewal() {
    Map<Long, Integer> counts = new LinkedHashMap<>();
    for (long memberId : members.listMemberIds()) {
      if (!isRunning(memberId)) {
        counts.put(memberId, silentRenewalCounts.getOrDefault(memberId, 0) + 1);
      }
    }
    silentRenewalCounts = counts;
  }

  /** {@code timeoutNanos} gives the silence that evicts a member id. */
  List<Removal> listFailedFollowers(LongUnaryOperator timeoutNanos) {
    List<Removal> removals = new ArrayList<>();
    for (long memberId : members.listMemberIds()) {
      long silenceNanos = members.getSilenceNanos(memberId);
      OptionalLong detachedNanos = members.findDetachedNanos(memberId);
      if (detachedNanos.isPresent()) {
        if (detachedNanos.getAsLong() >= TIMING.getProgressTimeoutNanos()) {
          String reason =
              "it has left its node's shared memory, and has not applied for another node";
          removals.add(new Removal(memberId, false, reason));
        }
      } else if (members.hasExited(memberId)) {
        removals.add(new Removal(memberId, false, "its process has exited"));
      } else if (silenceNanos >= timeoutNanos.applyAsLong(memberId) && hadTimeToRun(memberId)) {
        String reason = "silent to its node for " + NANOSECONDS.toMillis(silenceNanos) + " ms";
        removals.add(new Removal(memberId, false, reason));
      }
    }
    return removals;
  }

  /** See {@code PeerLiveness.collectFollowerSilences}. */
  Map<Long, Long> collectSilences() {
    Map<Long, Long> silences = new LinkedHashMap<>();
    silentRenewalCounts.forEach(
        (memberId, renewalCount) -> {
          long observedNanos =
              TIMING.getGracePeriodNanos() + renewalCount * TIMING.getHeartbeatIntervalNanos();
          if (members.listMemberIds().contains(memberId) && !isRunning(memberId)) {
            silences.put(memberId, Math.min(members.getSilenceNanos(memberId), observedNanos));
          }
        });
    return silences;
  }

  /** After a pause of the whole host, the delegate may be the first to resume. */
  private boolean hadTimeToRun(long memberId) {
    return silentRenewalCounts.getOrDefault(memberId, 0) * TIMING.getHeartbeatIntervalNanos()
        >= TIMING.getGracePeriodNanos();
  }

  boolean isRunning(long memberId) {
    return members.getSilenceNanos(memberId) < TIMING.getGracePeriodNanos()
        && !members.hasExited(memberId);
  }
}
