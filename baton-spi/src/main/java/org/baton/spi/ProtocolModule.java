package org.baton.spi;

/**
 * A single-threaded state machine behind services. It has no locks, threads, sockets, wall clock or
 * mutable static state, so the same code runs in production and in the simulator.
 */
public interface ProtocolModule {
  /** The first handler. The module's services are bound, and its handles work. */
  default void start() {}
}
