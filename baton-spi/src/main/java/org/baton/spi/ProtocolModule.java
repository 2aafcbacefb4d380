package org.baton.spi;

/**
 * A single-threaded state machine behind services. It has no locks, threads, sockets, wall clock or
 * mutable static state, so the same code runs in production and in the simulator.
 */
public interface ProtocolModule {
  /** The first handler. The module's services are bound, and its handles work. */
  default void start() {}

  /**
   * Reports that a swap has replaced the provider of {@code service}, while this module keeps
   * running. Each earlier notification came from the old provider, and each later one comes from
   * the new one, which starts empty. Repeat the requests whose outcome is still missing. The new
   * provider also gets those that were queued or waiting at the switch, so it may get one twice.
   */
  default void onProviderReplaced(Service<?, ?, ?> service) {}
}
