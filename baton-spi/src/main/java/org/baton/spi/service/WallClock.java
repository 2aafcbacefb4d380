package org.baton.spi.service;

import org.baton.spi.Service;

/**
 * The clock of the run timestamps. It can jump and differs between hosts, so it suits no timeout.
 */
public interface WallClock {
  Service<WallClock, Service.None, Service.None> SERVICE =
      Service.of(WallClock.class, Service.None.class, Service.None.class);

  long getEpochMicros();
}
