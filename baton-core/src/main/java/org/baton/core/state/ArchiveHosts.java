package org.baton.core.state;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.baton.api.Peer;

/**
 * Keeps a majority of the archives off any one host. The members of a host may share a disk, which
 * would then hold the only copy of a durable message.
 */
public final class ArchiveHosts {
  private ArchiveHosts() {}

  /**
   * Returns {@code size} members of {@code ranking} of which no host has a majority, and of which a
   * majority is among {@code working}. Earlier members are preferred.
   */
  public static Optional<List<Peer>> findSpreadSet(
      Collection<Peer> ranking, Set<Peer> working, int size) {
    return Optional.of(selectWithoutHostMajority(ranking, size))
        .filter(members -> members.size() == size)
        .filter(it -> Quorums.isMajority(it.stream().filter(working::contains).count(), size));
  }

  /** Returns up to {@code size} members of {@code ranking}, if {@link #findSpreadSet} has none. */
  public static List<Peer> selectFallbackSet(
      Collection<Peer> ranking, Set<Peer> working, int size) {
    List<Peer> workingRanking = ranking.stream().filter(working::contains).toList();
    Set<Peer> members = new LinkedHashSet<>(selectWithoutHostMajority(workingRanking, size));
    members.addAll(workingRanking);
    members.addAll(ranking);
    return members.stream().limit(size).toList();
  }

  /** Tells whether {@code members} can hold {@code size} archives without a host's majority. */
  static boolean canSpread(List<Peer> members, int size) {
    return size == 1 || selectWithoutHostMajority(members, size).size() == size;
  }

  /** A group with one archive, or on loopback, has chosen a single host. */
  public static Optional<String> findWarning(List<Peer> archiveMembers) {
    List<Peer> largestHost = Quorums.listLargestHost(archiveMembers);
    if (archiveMembers.size() < 2
        || !Quorums.isMajority(largestHost.size(), archiveMembers.size())
        || (largestHost.size() == archiveMembers.size()
            && ViewRecord.isOnLoopback(largestHost.getFirst()))) {
      return Optional.empty();
    }
    return Optional.of(
        "the host %s has %d of the %d archives, so recent messages may have no copy on another host; add members with working disks on other hosts"
            .formatted(largestHost.getFirst().host(), largestHost.size(), archiveMembers.size()));
  }

  private static List<Peer> selectWithoutHostMajority(Collection<Peer> ranking, int size) {
    Map<String, Integer> countsByHost = new HashMap<>();
    List<Peer> selected = new ArrayList<>();
    for (Peer member : ranking) {
      if (selected.size() < size
          && !Quorums.isMajority(countsByHost.merge(member.host(), 1, Integer::sum), size)) {
        selected.add(member);
      }
    }
    return selected;
  }
}
