package org.baton.spi.service;

import org.baton.api.Peer;
import org.baton.spi.Service;

/**
 * Swappable: decides when a stopped member is evicted. The stack verifies each suspicion with its
 * own probes. It evicts a suspect that has been silent for 1.5 s, and any other member after 4 s. A
 * suspicion also hastens a node's demotion, or the leader's replacement.
 *
 * <p>An instance need not monitor everyone. The contract is that some live member suspects each
 * stopped member, and that a responsive member is eventually trusted by all.
 *
 * <p>A module of another kind is notified of the suspicions of its own node's detector, and of the
 * nodes that the stack finds silent. Each voter therefore suspects a stopped node, and a new
 * instance is told of the current suspects. {@link Events#onSuspect} may repeat.
 */
public interface FailureDetector {
  Service<FailureDetector, Service.None, Events> SERVICE =
      Service.of(FailureDetector.class, Service.None.class, Events.class);

  /** Reports that a coordinator reached a member that this instance suspects. */
  void refute(Peer suspect);

  /**
   * Reports that a follower of this node, or a node that it probes, has been silent for {@code
   * silenceNanos}. The reports start at 500 ms, repeat every 20 ms, and end with 0 if the member
   * runs again. The time continues across instances and failovers. A follower runs no module, so
   * this is the only way to observe one.
   */
  default void reportSilence(Peer member, long silenceNanos) {}

  /** The notifications. An instance starts by trusting every member. */
  interface Events {
    void onSuspect(Peer member);

    void onTrust(Peer member);

    /**
     * Lets this instance's suspicions evict only after a silence of {@code timeoutNanos}, up to 4
     * s. They move roles as early as before.
     */
    default void onEvictionTimeoutDeclared(long timeoutNanos) {}
  }
}
