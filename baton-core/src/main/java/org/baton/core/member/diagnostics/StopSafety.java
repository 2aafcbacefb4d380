package org.baton.core.member.diagnostics;

import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.baton.api.ArchiveMember;
import org.baton.api.ArchiveStatus;
import org.baton.api.MemberStatus;
import org.baton.api.Peer;
import org.baton.core.node.health.MemberHealth;
import org.baton.core.state.Quorums;

/**
 * Restricts {@link ArchiveMember#safeToStop}, which follows from the log, by what only a
 * coordinator observes: silent members, and failed disks of voters that do not archive.
 */
public final class StopSafety {
  private StopSafety() {}

  /** {@code diagnostics} must cover the group. A member of unknown health does not count. */
  public static MemberStatus restrictStatus(MemberStatus status, Diagnostics diagnostics) {
    Set<Peer> workingMembers =
        diagnostics.members().stream()
            .filter(it -> it.health().filter(StopSafety::isWorking).isPresent())
            .map(Diagnostics.MemberSummary::member)
            .collect(Collectors.toSet());
    ArchiveStatus archive = status.archive();
    List<ArchiveMember> states =
        archive.memberStates().stream()
            .map(
                it ->
                    new ArchiveMember(
                        it.member(),
                        it.state(),
                        it.syncedIndex(),
                        it.safeToStop() && canContinueWithout(it.member(), status, workingMembers)))
            .toList();
    return new MemberStatus(
        status.view(),
        status.roles(),
        status.modules(),
        status.hasMajority(),
        status.orderedIndex(),
        status.swaps(),
        status.departures(),
        new ArchiveStatus(
            archive.generation(),
            archive.members(),
            archive.durableIndex(),
            archive.restart(),
            archive.pendingRestart(),
            states),
        status.counters());
  }

  private static boolean isWorking(MemberHealth health) {
    return health.state() != MemberHealth.State.UNRESPONSIVE && !health.hasDiskFailed();
  }

  /** The view without {@code stopped} needs the disks of a majority of the current voters. */
  private static boolean canContinueWithout(
      Peer stopped, MemberStatus status, Set<Peer> workingMembers) {
    List<Peer> voters = status.view().members();
    List<ArchiveMember> archives = status.archive().memberStates();
    List<Peer> remaining =
        voters.stream().filter(it -> !it.equals(stopped) && workingMembers.contains(it)).toList();
    long syncedCount =
        archives.stream()
            .filter(it -> it.state() == ArchiveMember.State.SYNCED)
            .filter(it -> remaining.contains(it.member()))
            .count();
    return Quorums.isMajority(remaining.size(), voters.size())
        && syncedCount >= Quorums.countArchivesRequiredAfterStop(archives.size(), voters.size());
  }
}
