package org.baton.core.archive;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.core.archive.storage.Archive;
import org.baton.core.archive.storage.ArchiveReader;
import org.baton.core.platform.Disk;

/** Reads a range of messages from a data directory, which a member may be using. */
public final class ArchivedMessages {
  private final Disk disk;
  private final long generation;
  private final List<Archive> archives;

  private ArchivedMessages(Disk disk, long generation) throws IOException {
    this.disk = disk;
    this.generation = generation;
    this.archives = new ArchiveCatalog(disk).listWithHistory(generation);
  }

  /** Selects the messages of {@code generation}, or else of the newest one in the directory. */
  public static ArchivedMessages open(Disk disk, Optional<Long> generation) throws IOException {
    List<Long> generations =
        new ArchiveCatalog(disk)
            .listWithHistory().stream().map(ArchiveCatalog::getGeneration).distinct().toList();
    if (generations.isEmpty()) {
      throw new IOException(
          "data directory " + disk + " has no archive; only archive members have one");
    }
    long selected = generation.orElse(generations.getLast());
    if (!generations.contains(selected)) {
      throw new IOException(
          "data directory %s has the generations %s, not %d"
              .formatted(disk, generations, selected));
    }
    return new ArchivedMessages(disk, selected);
  }

  /**
   * Passes the archived messages from {@code firstIndex} to {@code lastIndex} to {@code consumer}.
   * Each is valid only during its call. The last of them may not be accepted yet.
   *
   * @throws IOException if the archive starts after {@code firstIndex}, or is corrupt
   */
  public void read(long firstIndex, long lastIndex, Consumer<Message> consumer) throws IOException {
    long nextIndex = firstIndex;
    for (Archive archive : archives) {
      if (nextIndex <= lastIndex) {
        nextIndex = readArchive(archive, nextIndex, lastIndex, consumer);
      }
    }
  }

  /** Returns the index of the first message that was not passed. */
  private static long readArchive(
      Archive archive, long firstIndex, long lastIndex, Consumer<Message> consumer)
      throws IOException {
    Application filter =
        message -> {
          if (message.index() >= firstIndex && message.index() <= lastIndex) {
            consumer.accept(message);
          }
        };
    try (ArchiveReader reader = archive.readFromIndex(firstIndex)) {
      for (var entry = reader.readNext(); entry != null; entry = reader.readNext()) {
        ArchivedSlot.decode(entry).replayTo(filter, entry.previous().lastIndex());
        if (entry.position().lastIndex() >= lastIndex) {
          break;
        }
      }
      return Math.max(firstIndex, reader.getPosition().lastIndex() + 1);
    }
  }

  /** Returns the index of the oldest message that the directory retains. */
  public long getFirstIndex() throws IOException {
    return archives.getFirst().getStart().lastIndex() + 1;
  }

  /** Returns the first index after the last gap. A member that rejoins fills a gap only later. */
  public long getFirstContiguousIndex() throws IOException {
    long firstIndex = archives.getLast().getStart().lastIndex() + 1;
    for (Archive archive : archives.reversed()) {
      long startIndex = archive.getStart().lastIndex() + 1;
      if (startIndex < firstIndex
          && readArchive(archive, firstIndex - 1, firstIndex - 1, _ -> {}) >= firstIndex) {
        firstIndex = startIndex;
      }
    }
    return firstIndex;
  }

  /**
   * Tells whether the group has restarted since, and may have replaced the archive's last messages.
   */
  public boolean isSuperseded() throws IOException {
    return MemberRecord.read(disk)
        .filter(it -> it.view().version().generation() > generation)
        .isPresent();
  }
}
