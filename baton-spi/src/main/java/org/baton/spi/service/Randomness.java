package org.baton.spi.service;

import org.baton.spi.Service;

/** Random numbers that the simulator can replay. They differ between members. */
public interface Randomness {
  Service<Randomness, Service.None, Service.None> SERVICE =
      Service.of(Randomness.class, Service.None.class, Service.None.class);

  /** Returns a uniform value from 0, inclusive, to {@code bound}, exclusive. */
  long nextLong(long bound);
}
