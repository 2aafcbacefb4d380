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
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.baton.api.Message;
import org.baton.api.MessagePosition;
import org.baton.core.platform.Disk;
import org.baton.core.platform.IndexedDisk;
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

  /** Those of {@link #archives} that are known to be of the record's history. */
  private final List<Archive> identifiedArchives;

  private final long durableIndex;

  private ArchivedMessages(
      Disk disk, Optional<ViewRecord> record, Generation generation, List<Archive> candidates)
      throws IOException {
    this.disk = disk;
    this.record = record;
    this.generation = generation;
    this.archives =
        candidates.stream()
            .filter(it -> ArchiveCatalog.getGeneration(it).equals(generation))
            .sorted(Comparator.comparing(Archive::getName))
            .toList();
    this.identifiedArchives = archives.stream().filter(this::isIdentified).toList();
    this.durableIndex = DurablePrefix.findLastIndex(record, generation, identifiedArchives);
  }

  /**
   * Selects the messages of the generation with {@code number}, or else of the newest one in the
   * directory. Ignores the files of any other history than that of the directory's view record.
   */
  public static ArchivedMessages open(Disk directory, Optional<Long> number) throws IOException {
    Disk disk = new IndexedDisk(directory);
    List<Archive> allArchives = new ArchiveCatalog(disk).listWithHistory();
    Optional<ViewRecord> record = readRecord(disk).map(MemberRecord::view);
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
    return new ArchivedMessages(disk, record, selected.getFirst(), archives);
  }

  private static List<Archive> selectOwnArchives(
      Disk disk, Optional<ViewRecord> record, List<Archive> archives) throws IOException {
    List<Archive> ownArchives = new ArrayList<>();
    for (Archive archive : archives) {
      if (record.isEmpty() || !isForeign(archive, record.get())) {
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

  private static boolean isForeign(Archive archive, ViewRecord record) {
    Generation generation = ArchiveCatalog.getGeneration(archive);
    return !record.lineage().contains(generation)
        || (!generation.hasFounder()
            && record.listsAllLegacyVoters()
            && sampleFirstSenders(archive).isDisjointFrom(record.listMemberIds()));
  }

  /** Only its senders identify an archive without a founder. */
  private boolean isIdentified(Archive archive) {
    List<Long> memberIds = record.map(ViewRecord::listMemberIds).orElse(List.of());
    return generation.hasFounder()
        || sampleFirstSenders(archive).ids().stream().anyMatch(memberIds::contains);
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
   * Passes the messages from {@code firstIndex} to {@code lastIndex} to {@code consumer}, as far as
   * they were {@linkplain DurablePrefix known to be durable} when this object was opened. Each is
   * valid only during its call.
   *
   * @throws IOException if no archive has an intact copy of the next message, although it is not
   *     beyond their end
   */
  public void read(long firstIndex, long lastIndex, Consumer<Message> consumer) throws IOException {
    readRange(
        identifiedArchives,
        firstIndex,
        Math.min(lastIndex, durableIndex),
        (message, _) -> consumer.accept(message));
  }

  /**
   * Like {@link #read}, but includes the unconfirmed messages, which the group may never have
   * delivered. {@code consumer} also gets whether the message is confirmed.
   */
  public void readWithUnconfirmed(
      long firstIndex, long lastIndex, BiConsumer<Message, Boolean> consumer) throws IOException {
    readRange(
        Stream.concat(identifiedArchives.stream(), archives.stream()).distinct().toList(),
        firstIndex,
        lastIndex,
        (message, source) ->
            consumer.accept(
                message, message.index() <= durableIndex && identifiedArchives.contains(source)));
  }

  /** The range ends at {@link #findRecoveredIndex} at the latest. */
  private void readRange(
      List<Archive> sources, long firstIndex, long lastIndex, BiConsumer<Message, Archive> consumer)
      throws IOException {
    long endIndex = Math.min(lastIndex, findRecoveredIndex().orElse(Long.MAX_VALUE));
    RangeReader range =
        new RangeReader(
            record
                .map(it -> generation.createPosition(it.groupId(), 0))
                .orElse(MessagePosition.NONE),
            firstIndex,
            endIndex,
            consumer);
    // Listed first, so that neither a new segment looks like a gap, nor a writer prolongs the read.
    long lastSegmentIndex = listFirstIndexes().last();
    Map<Archive, Long> endIndexes = new HashMap<>();
    IOException failure;
    long startIndex;
    do {
      failure = null;
      startIndex = range.nextIndex;
      for (Archive archive : sources) {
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
    if (range.nextIndex < lastSegmentIndex && range.nextIndex <= endIndex) {
      throw new IOException(
          "data directory "
              + disk
              + " does not contain index "
              + range.nextIndex
              + (sources.size() < archives.size()
                  ? " in a file that is known to be of its group's history"
                  : ""));
    }
  }

  private static boolean startsBefore(Archive archive, long index) throws IOException {
    return archive.findSegmentFrom(0).filter(it -> it.lastIndex() < index).isPresent();
  }

  /** Returns the index of the oldest message that the directory retains. */
  public long getFirstIndex() throws IOException {
    return listFirstIndexes().first();
  }

  /** Returns the first index of each segment. After a gap, a read can resume only there. */
  public NavigableSet<Long> listFirstIndexes() throws IOException {
    NavigableSet<Long> indexes = new TreeSet<>();
    // Updates the index with the changes of a running member.
    disk.listFiles();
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
  private static final class RangeReader {
    private final MessagePosition origin;
    private final long lastIndex;
    private final BiConsumer<Message, Archive> consumer;
    private long nextIndex;

    RangeReader(
        MessagePosition origin,
        long firstIndex,
        long lastIndex,
        BiConsumer<Message, Archive> consumer) {
      this.origin = origin;
      this.nextIndex = firstIndex;
      this.lastIndex = lastIndex;
      this.consumer = consumer;
    }

    /** Returns the last index that it has found in {@code archive}. */
    long readArchive(Archive archive) throws IOException {
      try (ArchiveReader reader = archive.readFromIndex(nextIndex)) {
        for (var entry = reader.readNext(); entry != null; entry = reader.readNext()) {
          ArchivedSlot.decode(entry)
              .replayMessages(
                  message -> passMessage(message, archive),
                  origin.withIndex(entry.previous().lastIndex()));
          if (nextIndex > lastIndex) {
            break;
          }
        }
        return reader.getPosition().lastIndex();
      }
    }

    private void passMessage(Message message, Archive source) {
      if (message.index() == nextIndex && nextIndex <= lastIndex) {
        consumer.accept(message, source);
        nextIndex++;
      }
    }
  }
}
