package org.baton.core.state;

/** How far a shutdown of the whole group has come. {@code model/shutdown.pml} checks it. */
public enum ShutdownPhase {
  NONE,
  /** Members refuse new sends and complete the earlier ones. Views still change. */
  DRAINING,
  /** Every voter has every message. No view follows, so members can end without being evicted. */
  STOPPED
}
