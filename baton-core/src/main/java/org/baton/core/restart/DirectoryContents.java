package org.baton.core.restart;

import java.io.IOException;
import java.util.Optional;
import org.baton.core.archive.ArchiveCatalog;
import org.baton.core.archive.MemberRecord;
import org.baton.core.platform.Disk;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.slf4j.Logger;

/** What a member finds in its data directory when it starts. */
record DirectoryContents(
    Optional<MemberRecord> record, Optional<ArchiveCatalog.Restorable> archive) {
  private static final Logger LOG = PlainTextLogger.getLogger(DirectoryContents.class);

  /** Verifies the archive, and blocks. The message of an exception tells an operator what to do. */
  static DirectoryContents read(Disk disk, LocalMember local) throws IOException {
    // A process that crashed may have left a record that is visible, but not durable.
    disk.syncDirectory();
    Optional<MemberRecord> record = MemberRecord.read(disk);
    String group = local.config().group();
    if (record.isPresent() && !record.get().group().equals(group)) {
      throw new IOException(
          "it belongs to the group '" + record.get().group() + "', not '" + group + "'");
    }
    if (record.isPresent() && record.get().hasState() != local.hasState()) {
      throw new IOException(LocalMember.describeStateMismatch(record.get().hasState()));
    }
    Optional<ArchiveCatalog.Restorable> archive =
        new ArchiveCatalog(disk)
            .findRestorable(warning -> LOG.warn("{}: {}", local.self(), warning));
    // An interrupted founding leaves an archive without messages, and no record.
    if (record.isEmpty() && archive.filter(it -> it.state().end().lastIndex() > 0).isPresent()) {
      throw new IOException("it has an archive, but its view record is missing");
    }
    return new DirectoryContents(record, archive);
  }

  Optional<Standing.ArchiveEnd> getArchiveEnd() {
    return archive.map(
        it ->
            new Standing.ArchiveEnd(
                it.generation(),
                it.state().end().lastIndex(),
                it.state().end().slotIndex(),
                it.state().damage().isEmpty()));
  }
}
