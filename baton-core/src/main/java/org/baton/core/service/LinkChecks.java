package org.baton.core.service;

import org.baton.spi.Service;

/** Tells the leader whether the network would have carried what the multicast module has sent. */
public interface LinkChecks {
  Service<LinkChecks, Service.None, Service.None> SERVICE =
      Service.of(LinkChecks.class, Service.None.class, Service.None.class);

  /** Has every voter probe the links of its routes, unless a check is running. */
  void startCheck();

  /** Tells whether a check has recently passed, and none has failed since. */
  boolean areLinksWorking();
}
