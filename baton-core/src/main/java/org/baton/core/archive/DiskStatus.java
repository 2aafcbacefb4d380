package org.baton.core.archive;

import java.util.List;

/**
 * What a member tells the coordinators about its disk.
 *
 * @param recordedRevision the revision of the view record that it has synced in this generation, or
 *     0
 * @param formerIds in a provisional generation, the earlier identities of its data directory
 * @param archivedIndex the last message that its current archive can restore, or {@link
 *     #NO_ARCHIVE}
 * @param failed a write has lately failed, or has not returned
 * @param backlogged the archive is written more slowly than messages arrive
 */
public record DiskStatus(
    long recordedRevision,
    List<Long> formerIds,
    long archivedIndex,
    boolean failed,
    boolean backlogged) {
  public static final long NO_ARCHIVE = -1;

  static final DiskStatus UNUSED = new DiskStatus(0, List.of(), NO_ARCHIVE, false, false);
}
