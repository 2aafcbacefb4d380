package org.baton.core.service;

import org.baton.spi.Service;

/** The state of this member's sending side. */
public interface Outbox {
  Service<Outbox, Service.None, Service.None> SERVICE =
      Service.of(Outbox.class, Service.None.class, Service.None.class);

  /** Tells whether the latest runs were ordered only after they bypassed the multicast module. */
  boolean dependsOnBypass();

  /** Returns how long the log has advanced since the oldest batch began to wait. */
  long getStallNanos();

  /** A fault of the network explains the bypasses so far. */
  void forgetBypasses();
}
