package org.baton.core.member.send;

import java.util.LinkedHashMap;
import org.baton.api.Departure;
import org.baton.api.Member;
import org.baton.api.MessageId;
import org.baton.api.Resolution;
import org.baton.core.state.Command;
import org.baton.core.state.Membership;
import org.jspecify.annotations.Nullable;

/**
 * Implements {@link Member#resolve}. Thread-safe.
 *
 * <p>A sender may be missing from this member's state because that state is old. It counts as
 * unknown only once this member has executed a {@link Command.Barrier} that follows the first
 * query.
 */
public final class SendResolver {
  private static final int MAX_UNKNOWN_SENDERS = 1 << 16;

  private final LinkedHashMap<Long, Long> barriersBySenderId = new LinkedHashMap<>();
  private @Nullable Membership executedMembership;
  private @Nullable Membership finalMembership;
  private final BarrierSequence barriers;

  public SendResolver(BarrierSequence barriers) {
    this.barriers = barriers;
  }

  public synchronized void setExecutedMembership(Membership membership) {
    executedMembership = membership;
  }

  /** No crash can change the departures of {@code membership}. */
  public synchronized void setFinalMembership(Membership membership) {
    finalMembership = membership;
  }

  public synchronized Resolution resolve(MessageId id) {
    if (finalMembership == null || executedMembership == null) {
      return Resolution.PENDING;
    }
    Departure departure = finalMembership.findDeparture(id.senderId()).orElse(null);
    if (departure != null) {
      return id.sequence() <= departure.lastSequence()
          ? Resolution.DELIVERED
          : Resolution.NEVER_DELIVERED;
    }
    if (executedMembership.findNodeOf(id.senderId()).isPresent()
        || executedMembership.findDeparture(id.senderId()).isPresent()) {
      return Resolution.PENDING;
    }
    long barrier =
        barriersBySenderId.computeIfAbsent(id.senderId(), _ -> barriers.requestBarrier());
    if (barriersBySenderId.size() > MAX_UNKNOWN_SENDERS) {
      barriersBySenderId.pollFirstEntry();
    }
    return barriers.isConfirmed(barrier) ? Resolution.SENDER_UNKNOWN : Resolution.PENDING;
  }
}
