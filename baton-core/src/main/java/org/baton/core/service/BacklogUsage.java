package org.baton.core.service;

/**
 * The slots that a member retains in memory for its application. The member measures them itself,
 * so the values survive a takeover and a change of the leader.
 *
 * @param usage see {@link Footprint#computeUsage}
 * @param ageNanos how long the oldest of the slots has waited
 */
public record BacklogUsage(double usage, long ageNanos) {
  public static final BacklogUsage NONE = new BacklogUsage(0, 0);
}
