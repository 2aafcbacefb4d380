package org.baton.core.membership;

import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.core.archive.DiskStatus;
import org.baton.spi.Roster;
import org.baton.spi.service.Round;

/** A coordinator's entries for voters with ids from 1, whose reports a test supplies. */
final class ReportingGroup {
  final Roster roster;
  final List<HealthTable.Entry> entries;

  ReportingGroup(int voterCount) {
    List<Peer> voters =
        IntStream.rangeClosed(1, voterCount)
            .mapToObj(id -> new Peer(id, "m", "h", "h:" + id))
            .toList();
    roster = new Roster(voters.getLast(), voters, List.of(), new Roles(voters, List.of()));
    entries = voters.stream().map(voter -> new HealthTable.Entry(voter, 0)).toList();
  }

  static void recordStatus(
      HealthTable.Entry entry,
      long executedSlot,
      long consumedSlot,
      long consumedIndex,
      boolean overloaded,
      long nowNanos) {
    entry.statusNanos = nowNanos;
    entry.receivingNanos = nowNanos;
    entry.status =
        new Status(
            1,
            1,
            Round.firstOf(1),
            executedSlot,
            consumedSlot,
            consumedIndex,
            0,
            0,
            0,
            0,
            true,
            false,
            false,
            overloaded,
            false,
            List.of(),
            List.of(),
            List.of(),
            Optional.empty(),
            new DiskStatus(0, List.of(), false));
  }
}
