package org.baton.core.storage.segment;

import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.baton.core.platform.FileIndex;
import org.baton.core.state.ArchivePosition;

/** Finds the start positions of an archive's segments, in a time that is logarithmic in history. */
final class SegmentIndex {
  private static final Comparator<ArchivePosition> BY_SLOT =
      Comparator.comparingLong(ArchivePosition::slotIndex);

  private final String archiveName;
  private final List<ArchivePosition> liveSegments;
  private final NavigableSet<String> historyNames;

  /**
   * @param liveSegments the segments that are not retired
   * @param historyNames a view that follows later retirements, so that no segment is missed
   */
  SegmentIndex(
      String archiveName, List<ArchivePosition> liveSegments, NavigableSet<String> historyNames) {
    this.archiveName = archiveName;
    this.liveSegments = liveSegments;
    this.historyNames = historyNames;
  }

  List<ArchivePosition> listAll() {
    return Stream.concat(parseNames(historyNames).map(HistoryFile::start), liveSegments.stream())
        .distinct()
        .sorted(BY_SLOT)
        .toList();
  }

  /** Returns the first segment that starts at {@code slotIndex} or later. */
  Optional<ArchivePosition> findFirstFrom(long slotIndex) {
    return Stream.concat(
            findHistoryFrom(slotIndex).map(HistoryFile::start).stream(),
            liveSegments.stream().filter(start -> start.slotIndex() >= slotIndex))
        .min(BY_SLOT);
  }

  /** Returns the last segment that meets {@code condition}, which must hold for a prefix. */
  Optional<ArchivePosition> findLast(Predicate<ArchivePosition> condition) {
    Optional<ArchivePosition> result = Optional.empty();
    long minSlot = 0;
    long maxSlot =
        Stream.concat(
                parseNames(historyNames.descendingSet()).limit(1).map(HistoryFile::start),
                liveSegments.stream())
            .mapToLong(ArchivePosition::slotIndex)
            .max()
            .orElse(-1);
    while (minSlot <= maxSlot) {
      long middleSlot = (minSlot + maxSlot) / 2;
      Optional<ArchivePosition> candidate = findFirstFrom(middleSlot).filter(condition);
      if (candidate.isPresent()) {
        result = candidate;
        minSlot = candidate.get().slotIndex() + 1;
      } else {
        maxSlot = middleSlot - 1;
      }
    }
    return result;
  }

  Optional<HistoryFile> findHistoryFile(ArchivePosition start) {
    String prefix = Archive.formatFileName(archiveName, start, "");
    return parseNames(FileIndex.selectPrefix(historyNames, prefix)).findFirst();
  }

  private Optional<HistoryFile> findHistoryFrom(long slotIndex) {
    String minName = Archive.formatFileName(archiveName, new ArchivePosition(slotIndex, 0), "");
    return parseNames(historyNames.tailSet(minName, true)).findFirst();
  }

  private static Stream<HistoryFile> parseNames(NavigableSet<String> names) {
    return names.stream().flatMap(name -> HistoryFile.parseName(name).stream());
  }
}
