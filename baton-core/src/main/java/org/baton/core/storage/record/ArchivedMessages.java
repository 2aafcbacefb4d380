package org.baton.core.storage.record;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Consumer;
import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.core.platform.Disk;
import org.baton.core.state.Generation;
import org.baton.core.state.Lineage;
import org.baton.core.state.MemberSample;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.segment.Archive;
import org.baton.core.storage.segment.ArchiveReader;
import org.baton.core.storage.segment.CorruptFileException;

/** Reads a range of messages from a data directory, which a member may be using. */
public final class ArchivedMessages {
  private final Disk disk;
  private final Optional<ViewRecord> record;
  private final Generation generation;

  /** In the order of their creation. Their ranges may overlap, and leave gaps. */
  private final List<Archive> archives;

  private ArchivedMessages(
      Disk disk, Optional<ViewRecord> record, Generation generation, List<Archive> candidates) {
    this.disk = disk;
    this.record = record;
    this.generation = generation;
    this.archives =
        candidates.stream()
            .filter(it -> ArchiveCatalog.getGeneration(it).equals(generation))
            .sorted(Comparator.comparing(Archive::getName))
            .toList();
  }

  /**
   * Selects the messages of the generation with {@code number}, or else of the newest one in the
   * directory. Ignores the files of any other history than that of the directory's view record.
   */
  public static ArchivedMessages open(Disk disk, Optional<Long> number) throws IOException {
    List<Archive> allArchives = new ArchiveCatalog(disk).listWithHistory();
    Optional<MemberRecord> record = readRecord(disk);
    List<Archive> archives = selectOwnArchives(disk, record, allArchives);
    List<Generation> generations =
        archives.stream().map(ArchiveCatalog::getGeneration).distinct().toList();
    List<Long> numbers = generations.stream().map(Generation::number).distinct().toList();
    long selectedNumber = number.orElse(numbers.getLast());
    List<Generation> selected =
        generations.stream().filter(it -> it.number() == selectedNumber).toList();
    if (selected.isEmpty()) {
      throw new IOException(
          "data directory %s has the generations %s, not %d"
              .formatted(disk, numbers, selectedNumber));
    }
    if (selected.size() > 1) {
      throw new IOException(
          "data directory %s has %d different histories as generation %d, and no view record that selects one"
              .formatted(disk, selected.size(), selectedNumber));
    }
    return new ArchivedMessages(
        disk, record.map(MemberRecord::view), selected.getFirst(), archives);
  }

  private static List<Archive> selectOwnArchives(
      Disk disk, Optional<MemberRecord> record, List<Archive> archives) throws IOException {
    List<Archive> ownArchives = new ArrayList<>();
    for (Archive archive : archives) {
      if (record.isEmpty() || mayBelongTo(record.get(), archive)) {
        ownArchives.add(archive);
      }
    }
    if (ownArchives.isEmpty()) {
      throw new IOException(
          "data directory %s has no archive%s; only archive members have one"
              .formatted(disk, archives.isEmpty() ? "" : " of its group's history"));
    }
    return ownArchives;
  }

  /** Identifies an archive without a founder by its first senders. */
  private static boolean mayBelongTo(MemberRecord record, Archive archive) {
    Generation generation = ArchiveCatalog.getGeneration(archive);
    ViewRecord view = record.view();
    boolean mayHaveExpiredSenders = !view.listsAllLegacyVoters() && !record.hasUnverifiedFiles();
    return view.lineage().contains(generation)
        && (generation.hasFounder()
            || mayHaveExpiredSenders
            || !sampleFirstSenders(archive).isDisjointFrom(view.listMemberIds()));
  }

  private static MemberSample sampleFirstSenders(Archive archive) {
    try (ArchiveReader reader = archive.readFromIndex(archive.getStart().lastIndex() + 1)) {
      ArchiveReader.Entry entry = reader.readNext();
      return entry == null ? MemberSample.EMPTY : ArchivedSlot.decode(entry).sampleSenders();
    } catch (IOException _) {
      // A read that needs the damaged entry reports it.
      return MemberSample.EMPTY;
    }
  }

  private static Optional<MemberRecord> readRecord(Disk disk) throws IOException {
    try {
      return MemberRecord.read(disk);
    } catch (CorruptFileException e) {
      if (e.hasUnknownVersion()) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /**
   * Passes the archived messages from {@code firstIndex} to {@code lastIndex} to {@code consumer}.
   * Each is valid only during its call. The last of them may not be accepted yet. The range ends at
   * {@link #findRecoveredIndex} at the latest.
   *
   * @throws IOException if no archive has an intact copy of the next message, although it is not
   *     beyond their end
   */
  public void read(long firstIndex, long lastIndex, Consumer<Message> consumer) throws IOException {
    long endIndex = Math.min(lastIndex, findRecoveredIndex().orElse(Long.MAX_VALUE));
    RangeReader range = new RangeReader(firstIndex, endIndex, consumer);
    // Listed first, so that neither a new segment looks like a gap, nor a writer prolongs the read.
    long lastSegmentIndex = listFirstIndexes().last();
    Map<Archive, Long> endIndexes = new HashMap<>();
    IOException failure;
    long startIndex;
    do {
      failure = null;
      startIndex = range.nextIndex;
      for (Archive archive : archives) {
        if (range.nextIndex > endIndex) {
          return;
        }
        try {
          if (!endIndexes.containsKey(archive) && startsBefore(archive, range.nextIndex)) {
            endIndexes.put(archive, range.readArchive(archive));
          }
          if (endIndexes.getOrDefault(archive, -1L) == range.nextIndex - 1) {
            // A member replaces a damaged archive, so the end of a later one is the true end.
            failure = null;
          }
        } catch (IOException e) {
          failure = e;
        }
      }
    } while (range.nextIndex > startIndex);
    if (failure != null) {
      throw failure;
    }
    if (range.nextIndex < lastSegmentIndex) {
      throw new IOException(
          "data directory " + disk + " does not contain index " + range.nextIndex);
    }
  }

  private static boolean startsBefore(Archive archive, long index) throws IOException {
    return archive.listSegments().stream().anyMatch(it -> it.lastIndex() < index);
  }

  /** Returns the index of the oldest message that the directory retains. */
  public long getFirstIndex() throws IOException {
    return listFirstIndexes().first();
  }

  /** Returns the first index of each segment. After a gap, a read can resume only there. */
  public NavigableSet<Long> listFirstIndexes() throws IOException {
    NavigableSet<Long> indexes = new TreeSet<>();
    for (Archive archive : archives) {
      archive.listSegments().forEach(start -> indexes.add(start.lastIndex() + 1));
    }
    return indexes;
  }

  /**
   * Tells whether the group has restarted since, and may have replaced the archive's last messages.
   */
  public boolean isSuperseded() {
    return record.filter(it -> it.version().generation() > generation.number()).isPresent();
  }

  /** See {@link Lineage#findRecoveredIndex}. */
  public Optional<Long> findRecoveredIndex() {
    return record.flatMap(it -> it.lineage().findRecoveredIndex(generation));
  }

  /** See {@link Lineage#findEndIndex}. */
  public Optional<Long> findEndIndex() {
    return record.flatMap(it -> it.lineage().findEndIndex(generation));
  }

  /** Passes each message of a range once, in order. */
  private static final class RangeReader implements Application {
    private final long lastIndex;
    private final Consumer<Message> consumer;
    private long nextIndex;

    RangeReader(long firstIndex, long lastIndex, Consumer<Message> consumer) {
      this.nextIndex = firstIndex;
      this.lastIndex = lastIndex;
      this.consumer = consumer;
    }

    /** Returns the last index that it has found in {@code archive}. */
    long readArchive(Archive archive) throws IOException {
      try (ArchiveReader reader = archive.readFromIndex(nextIndex)) {
        for (var entry = reader.readNext(); entry != null; entry = reader.readNext()) {
          ArchivedSlot.decode(entry).replayTo(this, entry.previous().lastIndex());
          if (nextIndex > lastIndex) {
            break;
          }
        }
        return reader.getPosition().lastIndex();
      }
    }

    @Override
    public void onMessage(Message message) {
      if (message.index() == nextIndex && nextIndex <= lastIndex) {
        consumer.accept(message);
        nextIndex++;
      }
    }
  }
}
