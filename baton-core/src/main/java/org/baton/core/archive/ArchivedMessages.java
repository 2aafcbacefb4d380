package org.baton.core.archive;

import java.io.IOException;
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
    Application filter =
        message -> {
          if (message.index() >= firstIndex && message.index() <= lastIndex) {
            consumer.accept(message);
          }
        };
    try (ArchiveReader reader = requireArchive(disk).readFromIndex(firstIndex)) {
      for (var entry = reader.readNext(); entry != null; entry = reader.readNext()) {
        ArchivedSlot.decode(entry).replayTo(filter, entry.previous().lastIndex());
        if (entry.position().lastIndex() >= lastIndex) {
          return;
        }
      }
    }
  }

  /** Returns the index of the oldest message that the archive retains. */
  public static long getFirstIndex(Disk disk) throws IOException {
    return requireArchive(disk).getStart().lastIndex() + 1;
  }

  /**
   * Tells whether the group has restarted since, and may have replaced the archive's last messages.
   */
  public static boolean isSuperseded(Disk disk) throws IOException {
    long generation = ArchiveCatalog.getGeneration(requireArchive(disk));
    return MemberRecord.read(disk)
        .filter(it -> it.view().version().generation() > generation)
        .isPresent();
  }

  private static Archive requireArchive(Disk disk) throws IOException {
    return new ArchiveCatalog(disk)
        .findLatest()
        .orElseThrow(
            () ->
                new IOException(
                    "data directory " + disk + " has no archive; only archive members have one"));
  }
}
