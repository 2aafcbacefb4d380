package org.baton.scenario.control;

import org.baton.api.Peer;

/** Converts between a member's index in the scenario and its name in the group. */
public final class MemberNames {
  private static final String PREFIX = "member-";

  private MemberNames() {}

  public static String formatName(int memberIndex) {
    return PREFIX + memberIndex;
  }

  public static int parseIndex(Peer member) {
    String name = member.name();
    return Integer.parseInt(name, name.lastIndexOf('-') + 1, name.length(), 10);
  }
}
