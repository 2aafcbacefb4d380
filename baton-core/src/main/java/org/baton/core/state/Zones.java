package org.baton.core.state;

import static java.util.Comparator.comparing;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.partitioningBy;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.baton.api.ZoneStatus;

/** The zone of each member, which is that of its node. See docs/zones.md. */
public final class Zones {
  /** What remains possible without one zone, from worst to best. */
  private enum Tolerance {
    NONE,
    CONTINUES,
    RESTARTS
  }

  private final Map<Long, String> zonesByMemberId = new HashMap<>();

  public Zones(Membership membership) {
    for (Node node : membership.nodes()) {
      if (!node.zone().isEmpty()) {
        node.listMemberIds().forEach(memberId -> zonesByMemberId.put(memberId, node.zone()));
      }
    }
  }

  public static ZoneStatus describeZones(GroupState state) {
    Membership membership = state.membership();
    Zones zones = new Zones(membership);
    if (zones.zonesByMemberId.isEmpty()) {
      return ZoneStatus.NONE;
    }
    List<Peer> voters = membership.voters();
    List<Peer> archiveMembers = state.getArchiveMembers();
    List<Peer> currentArchiveMembers = archiveMembers.stream().filter(voters::contains).toList();
    List<ZoneStatus.Zone> entries =
        voters.stream()
            .map(zones::getZone)
            .distinct()
            .sorted()
            .map(
                name ->
                    new ZoneStatus.Zone(
                        name,
                        zones.filterByZone(voters, name),
                        zones.filterByZone(currentArchiveMembers, name),
                        zones.filterByZone(membership.roles().coordinators(), name)))
            .toList();
    return new ZoneStatus(
        entries,
        entries.stream().flatMap(it -> findWarning(it, voters, archiveMembers).stream()).toList());
  }

  /**
   * Reorders {@code candidates} so that every prefix has as many hosts as possible, and takes them
   * from the zones in turn. The candidates of one zone and turn keep their order.
   */
  public List<Peer> spreadMembers(Collection<Peer> candidates) {
    Set<String> hosts = new HashSet<>();
    Map<Boolean, List<Peer>> byFirstOnHost =
        candidates.stream().collect(partitioningBy(it -> hosts.add(it.host())));
    Map<String, Integer> countsByZone = new HashMap<>();
    Map<Peer, Integer> turns = new HashMap<>();
    List<Peer> spread = new ArrayList<>();
    for (boolean isFirstOnHost : List.of(true, false)) {
      List<Peer> tier = byFirstOnHost.getOrDefault(isFirstOnHost, List.of());
      tier.forEach(it -> turns.put(it, countsByZone.merge(getZone(it), 1, Integer::sum)));
      tier.stream().sorted(comparing(turns::get)).forEach(spread::add);
    }
    return spread;
  }

  /**
   * Returns the largest size from {@code minSize} to {@code maxSize} at which archives that are
   * spread over {@code members} tolerate the loss of a zone best.
   */
  int selectArchiveSize(List<Peer> members, int minSize, int maxSize) {
    if (members.size() <= minSize) {
      return minSize;
    }
    List<Peer> spread = spreadMembers(members);
    return IntStream.rangeClosed(minSize, maxSize)
        .boxed()
        .max(
            comparing((Integer size) -> rateArchives(spread.subList(0, size)))
                .thenComparing(it -> it))
        .orElseThrow();
  }

  private Tolerance rateArchives(List<Peer> members) {
    long largestCount =
        Collections.max(members.stream().collect(groupingBy(this::getZone, counting())).values());
    return rateArchives((int) largestCount, members.size());
  }

  private static Tolerance rateArchives(int lostCount, int totalCount) {
    if (Quorums.intersectsEveryMajority(lostCount, totalCount)) {
      return Tolerance.NONE;
    }
    return Quorums.hasArchiveMargin(lostCount, 0, totalCount)
        ? Tolerance.RESTARTS
        : Tolerance.CONTINUES;
  }

  private static Optional<String> findWarning(
      ZoneStatus.Zone zone, List<Peer> voters, List<Peer> archiveMembers) {
    String subject = zone.name().isEmpty() ? "the hosts without a zone" : "zone " + zone.name();
    String memberShare = "%d of the %d members".formatted(zone.members().size(), voters.size());
    String archiveShare =
        "%d of the %d archives".formatted(zone.archiveMembers().size(), archiveMembers.size());
    Tolerance archiveTolerance =
        archiveMembers.isEmpty()
            ? Tolerance.RESTARTS
            : rateArchives(zone.archiveMembers().size(), archiveMembers.size());
    if (Quorums.intersectsEveryMajority(zone.members().size(), voters.size())) {
      return Optional.of(
          "the loss of %s, with %s, stops the group".formatted(subject, memberShare));
    }
    if (archiveTolerance == Tolerance.NONE) {
      return Optional.of(
          "the loss of %s, with %s, stalls the group, and may leave recent messages without a copy"
              .formatted(subject, archiveShare));
    }
    List<Peer> others = voters.stream().filter(it -> !zone.members().contains(it)).toList();
    if (!archiveMembers.isEmpty()
        && (archiveTolerance != Tolerance.RESTARTS
            || !Quorums.hasHostMargin(zone.members().size(), others))) {
      return Optional.of(
          "a restart from disk needs %s, with %s and %s"
              .formatted(subject, memberShare, archiveShare));
    }
    return Optional.empty();
  }

  private List<Peer> filterByZone(List<Peer> members, String zone) {
    return members.stream().filter(it -> getZone(it).equals(zone)).toList();
  }

  private String getZone(Peer member) {
    return zonesByMemberId.getOrDefault(member.id(), "");
  }
}
