package org.baton.core.service;

import org.baton.spi.Service;

/** The state of this member's sending side. */
public interface Outbox {
  Service<Outbox, Service.None, Events> SERVICE =
      Service.of(Outbox.class, Service.None.class, Events.class);

  /** Tells whether the latest runs were ordered only after they bypassed the multicast module. */
  boolean dependsOnBypass();

  /** Returns how long the log has advanced since the oldest batch began to wait. */
  long getStallNanos();

  /** A fault of the network explains the bypasses so far. */
  void forgetBypasses();

  /** The notifications. */
  interface Events {
    /** A sampled run went to the multicast module at the platform time {@code sentNanos}. */
    void onSampledRunSent(long senderId, long firstSequence, long sentNanos);
  }
}
