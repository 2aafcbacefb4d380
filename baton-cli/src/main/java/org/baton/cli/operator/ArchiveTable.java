package org.baton.cli.operator;

import java.util.ArrayList;
import java.util.List;
import org.baton.api.ArchiveMember;
import org.baton.api.ArchiveStatus;
import org.baton.api.MemberStatus;

/** The part of {@code baton status} that shows each archive member. */
final class ArchiveTable {
  private ArchiveTable() {}

  static List<String> formatTable(MemberStatus status) {
    ArchiveStatus archive = status.archive();
    if (archive.memberStates().isEmpty()) {
      return List.of();
    }
    List<List<?>> rows = new ArrayList<>();
    rows.add(List.of("ARCHIVE", "STATE", "SYNCED INDEX", "SAFE TO STOP"));
    for (ArchiveMember member : archive.memberStates()) {
      rows.add(
          List.of(
              member.member(),
              status.hasMajority() ? Console.formatEnum(member.state()) : "unknown",
              member.syncedIndex(),
              status.hasMajority() && member.safeToStop() ? "yes" : "no"));
    }
    List<String> lines = new ArrayList<>(List.of(""));
    lines.addAll(Console.formatTable(rows));
    return lines;
  }
}
