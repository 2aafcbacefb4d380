package org.baton.cli.operator;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.baton.api.ArchiveMember;
import org.baton.api.ArchiveStatus;

/** The part of {@code baton status} that shows each archive member. */
final class ArchiveTable {
  private ArchiveTable() {}

  static List<String> formatTable(ArchiveStatus archive) {
    if (archive.memberStates().isEmpty()) {
      return List.of();
    }
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("ARCHIVE", "STATE", "SYNCED INDEX", "SAFE TO STOP"));
    for (ArchiveMember member : archive.memberStates()) {
      rows.add(
          List.of(
              member.member(),
              Console.formatEnum(member.state()),
              member.syncedIndex(),
              member.safeToStop() ? "yes" : "no"));
    }
    List<String> lines = new ArrayList<>(List.of(""));
    lines.addAll(Console.formatTable(rows));
    return lines;
  }

  /** Returns the error for an archive member that does not sync. */
  static Optional<String> findFailure(ArchiveStatus archive) {
    return archive.memberStates().stream()
        .filter(member -> !member.state().isSyncing())
        .findFirst()
        .map(
            member ->
                "the archive of %s is %s. Stop no archive member that is not safe to stop."
                    .formatted(member.member(), Console.formatEnum(member.state())));
  }
}
