package org.baton.core.member.history;

import java.io.IOException;
import java.util.List;
import org.baton.api.Peer;
import org.baton.core.platform.Disk;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.GroupState;
import org.baton.core.state.Lineage;
import org.baton.core.storage.record.ArchiveCatalog;
import org.baton.core.storage.record.TrimMark;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.ArchiveReader;
import org.baton.core.storage.segment.CorruptFileException;

/** Finds the indexes at which the history in one data directory starts. Its methods block. */
public final class RetainedHistory {
  private final ArchiveCatalog catalog;
  private final GroupState state;
  private final Lineage lineage;

  RetainedHistory(Disk disk, GroupState state) {
    this.state = state;
    catalog = new ArchiveCatalog(disk);
    lineage = state.durability().orElseThrow().record().lineage();
  }

  /** Returns the first index after {@code index} at which a segment starts, or 0. */
  public long findSegmentAfter(long index) throws IOException {
    long firstIndex = Long.MAX_VALUE;
    for (Archive archive : catalog.listWithHistory()) {
      var generation = ArchiveCatalog.getGeneration(archive);
      long endIndex = lineage.findEndIndex(generation).orElse(Long.MAX_VALUE);
      long minSlot =
          archive
              .findLastSegment(it -> it.lastIndex() < index)
              .map(it -> it.slotIndex() + 1)
              .orElse(0L);
      ArchivePosition start = archive.findSegmentFrom(minSlot).orElse(null);
      if (lineage.contains(generation)
          && start != null
          && start.lastIndex() >= index
          && start.lastIndex() < endIndex) {
        firstIndex = Math.min(firstIndex, start.lastIndex() + 1);
      }
    }
    return firstIndex == Long.MAX_VALUE ? 0 : firstIndex;
  }

  /**
   * Returns the lowest index from which this directory has every message before {@code nextIndex}.
   * That is {@code nextIndex} if it lacks the preceding message.
   */
  public long findContiguousStart(long nextIndex) throws IOException {
    long firstIndex = nextIndex;
    for (Archive archive : catalog.listWithHistory().reversed()) {
      var generation = ArchiveCatalog.getGeneration(archive);
      long startIndex = archive.findSegmentFrom(0).map(it -> it.lastIndex() + 1).orElse(firstIndex);
      if (startIndex < firstIndex
          && lineage.contains(generation)
          && firstIndex - 1 <= lineage.findEndIndex(generation).orElse(Long.MAX_VALUE)
          && hasMessage(archive, firstIndex - 1)) {
        firstIndex = startIndex;
      }
    }
    return firstIndex;
  }

  private static boolean hasMessage(Archive archive, long index) throws IOException {
    try (ArchiveReader reader = archive.readFromIndex(index)) {
      return reader.readNext() != null;
    } catch (CorruptFileException _) {
      return false;
    }
  }

  /** Returns what this member knows about the messages that it lacks. */
  public GapReport createGapReport() throws IOException {
    TrimMark mark =
        TrimMark.read(catalog.disk()).filter(it -> lineage.contains(it.generation())).orElse(null);
    return new GapReport(
        describeUnavailability(),
        state.membership().listMembers().stream().map(Peer::address).toList(),
        mark == null ? 0 : mark.firstIndex(),
        mark == null
            ? 0
            : Math.min(
                mark.lastIndex(), lineage.findEndIndex(mark.generation()).orElse(Long.MAX_VALUE)));
  }

  private String describeUnavailability() throws IOException {
    List<String> absentAddresses = HistorySources.listAbsentHolders(state);
    if (!absentAddresses.isEmpty()) {
      return "no member runs at the former archives " + String.join(", ", absentAddresses);
    }
    if (catalog.listWithHistory().stream()
        .map(ArchiveCatalog::getGeneration)
        .anyMatch(lineage::mayHaveExpired)) {
      return "an archive has generations that the group no longer lists";
    }
    return state.durability().orElseThrow().record().mayOmitHolders()
        ? "the group no longer lists all of its former archives"
        : "";
  }
}
