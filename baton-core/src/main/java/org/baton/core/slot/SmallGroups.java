package org.baton.core.slot;

import org.baton.spi.Roster;

/**
 * In a small group, each node sends its votes and sync reports to all others, and derives decisions
 * and durable points itself. That saves two hops from the leader, for up to twice as many messages.
 */
public final class SmallGroups {
  private static final int MAX_NODE_COUNT = 5;

  private SmallGroups() {}

  public static boolean isSmall(Roster roster) {
    return roster.getMembers().size() <= MAX_NODE_COUNT;
  }
}
