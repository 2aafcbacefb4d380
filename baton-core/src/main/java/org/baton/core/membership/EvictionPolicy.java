package org.baton.core.membership;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.baton.api.Peer;
import org.baton.core.state.Removal;

/**
 * Decides which members have failed. The policy is fixed, so no detector and no detector setting
 * can evict a member that paused for 1 s, or keep one that crashed for 5 s.
 */
final class EvictionPolicy {
  /** Evicts if a second observer agrees. */
  private static final long CONFIRMED_SILENCE_NANOS = MILLISECONDS.toNanos(2300);

  /** Evicts even if the other observers are gone, or disagree. */
  private static final long UNCONFIRMED_SILENCE_NANOS = MILLISECONDS.toNanos(3200);

  /** Evicts along with another member, so that simultaneous failures share one view. */
  private static final long COMPANION_SILENCE_NANOS = MILLISECONDS.toNanos(2000);

  private final HealthTable health;
  private final Peer self;

  EvictionPolicy(HealthTable health, Peer self) {
    this.health = health;
    this.self = self;
  }

  List<Removal> listFailedMembers(long nowNanos) {
    List<Removal> removals = new ArrayList<>();
    boolean anyIsDue = false;
    for (HealthTable.Entry entry : health.getEntries()) {
      long memberId = entry.peer.id();
      long silenceNanos = entry.getSilenceNanos(nowNanos);
      if (entry.down && isConfirmed(nowNanos, status -> status.downIds().contains(memberId))) {
        removals.add(new Removal(memberId, false, "its address refuses connections"));
        anyIsDue = true;
      } else if (silenceNanos >= COMPANION_SILENCE_NANOS && health.hasObservedLongEnough()) {
        String reason = "silent to " + self + " for " + NANOSECONDS.toMillis(silenceNanos) + " ms";
        removals.add(new Removal(memberId, false, reason));
        anyIsDue |=
            silenceNanos >= UNCONFIRMED_SILENCE_NANOS
                || (silenceNanos >= CONFIRMED_SILENCE_NANOS
                    && isConfirmed(nowNanos, status -> reportsSilence(status, memberId)));
      }
    }
    return anyIsDue ? removals : List.of();
  }

  /**
   * Tells whether a standby hears several members that are silent here. The fault is then more
   * likely this member's, and it should give up the lead rather than evict them.
   */
  boolean isOwnLinkFaulty(long nowNanos) {
    List<Long> silentIds =
        health.listIds(entry -> entry.getSilenceNanos(nowNanos) >= CONFIRMED_SILENCE_NANOS);
    return silentIds.size() > 1
        && health.hasObservedLongEnough()
        && isConfirmed(
            nowNanos,
            status ->
                status.silentIds().isPresent()
                    && silentIds.stream().filter(id -> !reportsSilence(status, id)).count() > 1);
  }

  /** Looks for a second observer, on another host if one is responsive. */
  private boolean isConfirmed(long nowNanos, Predicate<Status> evidence) {
    boolean confirmedOnOwnHost = false;
    boolean otherHostResponds = false;
    for (HealthTable.Entry observer : health.getEntries()) {
      Status status = observer.getFreshStatus(nowNanos);
      if (status == null || observer.peer.equals(self)) {
        continue;
      }
      boolean onOtherHost = !observer.peer.host().equals(self.host());
      if (evidence.test(status)) {
        if (onOtherHost) {
          return true;
        }
        confirmedOnOwnHost = true;
      }
      otherHostResponds |= onOtherHost;
    }
    return confirmedOnOwnHost && !otherHostResponds;
  }

  private static boolean reportsSilence(Status status, long memberId) {
    return status.silentIds().isPresent() && status.silentIds().get().contains(memberId);
  }
}
