package org.baton.api;

import java.util.List;

/**
 * How the view and the archive are spread over {@linkplain MemberConfig.Builder#zone zones}.
 *
 * @param zones ordered by name; empty if no member names a zone
 * @param warnings one for each zone whose loss would stop the group, or prevent its restart
 */
public record ZoneStatus(List<Zone> zones, List<String> warnings) {
  public static final ZoneStatus NONE = new ZoneStatus(List.of(), List.of());

  /** The members that name no zone have the empty {@code name}. */
  public record Zone(
      String name, List<Peer> members, List<Peer> archiveMembers, List<Peer> coordinators) {}
}
