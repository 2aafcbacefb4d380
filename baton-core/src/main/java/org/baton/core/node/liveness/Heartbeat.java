package org.baton.core.node.liveness;

import java.util.List;
import java.util.Optional;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.codec.Since;

/**
 * A probe, or the reply to one. Times are those of each node's platform clock.
 *
 * @param isRelayed the answers to a probe take its path back
 * @param echoNanos the {@code sentNanos} of the receiver's last heartbeat, if there was one
 * @param majorityAgeNanos the time since the sender last knew a majority to be reachable
 * @param roundTripNanos see {@link TimingConfig#roundTripNanos}
 * @param members the running members of the sender
 * @param followsPause the sender has just resumed or taken over, which explains a late answer
 * @param epochMicros the sender's wall clock, or 0 from a release without group time
 */
record Heartbeat(
    boolean isProbe,
    boolean isRelayed,
    long epoch,
    long sentNanos,
    Optional<Long> echoNanos,
    long majorityAgeNanos,
    long roundTripNanos,
    List<RunningMember> members,
    boolean followsPause,
    @Since(2) long epochMicros) {
  /** {@code silenceMillis} is the time since the member last ran, rounded up. */
  record RunningMember(long id, int silenceMillis) {}

  List<Long> listMemberIds() {
    return members.stream().map(RunningMember::id).toList();
  }
}
