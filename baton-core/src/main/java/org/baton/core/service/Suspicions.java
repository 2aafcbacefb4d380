package org.baton.core.service;

import java.util.List;
import org.baton.spi.Service;

/** The failure detector as the fixed modules see it, whichever instance runs. */
public interface Suspicions {
  Service<Suspicions, Service.None, Events> SERVICE =
      Service.of(Suspicions.class, Service.None.class, Events.class);

  /** Returns the other nodes that this node's detector suspects, oldest suspicion first. */
  List<Long> listSuspectIds();

  /** Returns the silence from which the detector evicts a member, if {@code isSuspected}. */
  long getEvictionTimeoutNanos(boolean isSuspected);

  /** Another instance, or none, is the detector from now on. */
  void resetDetector();

  /** A module that may subscribe to the suspicions has started. */
  void repeatSuspicions();

  /** The notifications. */
  interface Events {
    /** {@link #listSuspectIds} has a new element. */
    void onNewSuspect();
  }
}
