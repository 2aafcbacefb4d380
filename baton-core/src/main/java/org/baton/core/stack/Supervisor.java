package org.baton.core.stack;

import org.baton.spi.Service;

/** Oversees one module that the stack does not trust. */
@FunctionalInterface
public interface Supervisor {
  /** Reports the module's fault, between handlers, after the module was removed. */
  void onFault(Throwable cause);

  /** Tells whether the module may declare {@code service}. */
  default boolean permits(Service<?, ?, ?> service) {
    return true;
  }

  /** Tells whether the module may intercept {@code service}. */
  default boolean permitsInterception(Service<?, ?, ?> service) {
    return false;
  }
}
