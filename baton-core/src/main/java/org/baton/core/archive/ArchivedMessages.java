package org.baton.core.archive;

import java.io.IOException;
import java.util.List;
import java.util.function.Consumer;
import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.core.archive.storage.Archive;
import org.baton.core.archive.storage.ArchiveReader;
import org.baton.core.platform.Disk;

/** Reads a range of messages from a data directory, which a member may be using. */
public final class ArchivedMessages {
  private ArchivedMessages() {}

  /**
   * Passes the archived messages from {@code firstIndex} to {@code lastIndex} to {@code consumer}.
   * Each is valid only during its call. The last of them may not be accepted yet.
   *
   * @throws IOException if there is no archive, it starts after {@code firstIndex}, or it is
   *     corrupt
   */
  public static void read(Disk disk, long firstIndex, long lastIndex, Consumer<Message> consumer)
      throws IOException {
    long nextIndex = firstIndex;
    for (Archive archive : requireArchives(disk)) {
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
  public static long getFirstIndex(Disk disk) throws IOException {
    return requireArchives(disk).getFirst().getStart().lastIndex() + 1;
  }

  /**
   * Tells whether the group has restarted since, and may have replaced the archive's last messages.
   */
  public static boolean isSuperseded(Disk disk) throws IOException {
    long generation = ArchiveCatalog.getGeneration(requireArchives(disk).getFirst());
    return MemberRecord.read(disk)
        .filter(it -> it.view().version().generation() > generation)
        .isPresent();
  }

  private static List<Archive> requireArchives(Disk disk) throws IOException {
    List<Archive> archives = new ArchiveCatalog(disk).listLatestGeneration();
    if (archives.isEmpty()) {
      throw new IOException(
          "data directory " + disk + " has no archive; only archive members have one");
    }
    return archives;
  }
}
