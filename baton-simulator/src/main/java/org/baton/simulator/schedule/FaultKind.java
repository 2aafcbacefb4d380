package org.baton.simulator.schedule;

/** The faults that a random schedule draws from. */
public enum FaultKind {
  CRASH,
  SILENT_CRASH,
  RESTART,
  JOIN,
  LEAVE,
  PAUSE,
  GROUP_PAUSE,
  STARVE,
  DELAY,
  ISOLATE,
  PARTITION,
  ONE_WAY_PARTITION,
  BROKEN_LINK,
  BROKEN_LINKS,
  MUTE,
  DEGRADED_NETWORK,
  SLOW_CONSUMER,
  BLOCKED_CONSUMER
}
