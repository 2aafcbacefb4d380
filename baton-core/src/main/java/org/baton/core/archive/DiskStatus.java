package org.baton.core.archive;

import java.util.List;

/**
 * What a member tells the coordinators about its disk.
 *
 * @param recordedRevision the revision of the view record that it has synced in this generation, or
 *     0
 * @param formerIds in a provisional generation, the earlier identities of its data directory
 * @param failed a write has lately failed, or has not returned
 */
public record DiskStatus(long recordedRevision, List<Long> formerIds, boolean failed) {

  public static final DiskStatus UNUSED = new DiskStatus(0, List.of(), false);
}
