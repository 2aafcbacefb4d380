package org.baton.core.node.health;

import java.util.Optional;
import org.baton.spi.codec.Since;

/**
 * What a coordinator has observed of one member.
 *
 * @param lagMillis how far the member's application is behind the coordinator's log. The resolution
 *     is a checkpoint interval, and the maximum is 80 s.
 * @param silenceMillis the time since the coordinator's last frame from the member
 * @param throttleCause present if the member has made senders wait in the last few seconds
 * @param hasDiskFailed a write to its data directory has lately failed, or has not returned
 */
public record MemberHealth(
    State state,
    long lagMillis,
    long silenceMillis,
    long retainedBytes,
    long executedSlot,
    Optional<ThrottleCause> throttleCause,
    @Since(3) boolean hasDiskFailed) {
  /** In ascending order of severity. */
  public enum State {
    HEALTHY,
    LEAVING,
    /** A failure detector suspects the member, but it has not missed a ping. */
    SUSPECTED,
    /** The lag counts towards throttling and eviction. */
    LAGGING,
    UNRESPONSIVE
  }

  public enum ThrottleCause {
    LAG,

    DISK
  }
}
