package org.baton.core.archive;

import java.util.List;
import org.baton.core.state.SyncPoint;

/**
 * What a member tells the coordinators about its disk.
 *
 * @param recordedRevision the revision of the view record that it has synced in this generation, or
 *     0
 * @param formerIds in a provisional generation, the earlier identities of its data directory
 * @param archivedPoint what its current archive can restore
 * @param failed a write has lately failed, or has not returned
 * @param backlogged the archive is written more slowly than messages arrive
 */
public record DiskStatus(
    long recordedRevision,
    List<Long> formerIds,
    SyncPoint archivedPoint,
    boolean failed,
    boolean backlogged) {

  static final DiskStatus UNUSED = new DiskStatus(0, List.of(), SyncPoint.NONE, false, false);
}
