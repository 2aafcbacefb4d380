package org.baton.simulator.cluster;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import org.baton.api.MemberStatus;
import org.baton.api.Peer;

/** No host keeps a majority of the archives, if the view's hosts allow a set without one. */
public final class ArchiveHostCheck {
  /** Covers the snapshots of the new archive members. */
  private static final Duration TIMEOUT = Duration.ofSeconds(60);

  private ArchiveHostCheck() {}

  /** Call it while enough disks work. */
  public static void demandSpread(Cluster cluster) {
    if (findViolation(cluster).isPresent()
        && !cluster.runUntil(() -> findViolation(cluster).isEmpty(), TIMEOUT)) {
      cluster.reportViolation("archive_hosts", findViolation(cluster).orElseThrow());
    }
  }

  private static Optional<String> findViolation(Cluster cluster) {
    return cluster.listActive().stream()
        .map(SimulatedMember::getStatus)
        .filter(ArchiveHostCheck::hasAvoidableHostMajority)
        .findFirst()
        .map(
            status ->
                "one host has a majority of the archives %s, in the view %s"
                    .formatted(status.archive().members(), status.view().members()));
  }

  private static boolean hasAvoidableHostMajority(MemberStatus status) {
    int size = status.archive().members().size();
    long capacity =
        countByHost(status.view().members()).stream().mapToLong(it -> Math.min(it, size / 2)).sum();
    return capacity >= size
        && countByHost(status.archive().members()).stream().anyMatch(it -> 2 * it > size);
  }

  private static Collection<Long> countByHost(List<Peer> members) {
    return members.stream().collect(groupingBy(Peer::host, counting())).values();
  }
}
