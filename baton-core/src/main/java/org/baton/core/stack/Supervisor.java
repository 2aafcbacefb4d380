package org.baton.core.stack;

/** Learns of a supervised module's fault, between handlers, after the module was removed. */
@FunctionalInterface
public interface Supervisor {
  void onFault(Throwable cause);
}
