package org.baton.api;

/** The swappable services. */
public enum ModuleKind {
  FAILURE_DETECTOR,
  RELIABLE_MULTICAST,
  TOTAL_ORDER
}
