package org.baton.spi.service;

import org.baton.api.Peer;
import org.baton.spi.Service;

/**
 * Swappable: suspects members that have stopped. Suspicion is advice. A member that the stack finds
 * silent is evicted after 2 s if some detector suspects it, and otherwise after 2.5 s.
 *
 * <p>An instance need not monitor everyone. The contract is that some live member suspects each
 * stopped member, and that a responsive member is eventually trusted by all.
 */
public interface FailureDetector {
  Service<FailureDetector, Service.None, Events> SERVICE =
      Service.of(FailureDetector.class, Service.None.class, Events.class);

  /** Reports that a coordinator reached a member that this instance suspects. */
  void refute(Peer suspect);

  /** The notifications. An instance starts by trusting every member. */
  interface Events {
    void onSuspect(Peer member);

    void onTrust(Peer member);
  }
}
