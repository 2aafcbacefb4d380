package org.baton.core.service;

import java.util.List;

/**
 * What a member tells the coordinators about its disk.
 *
 * @param recordedRevision the revision of the view record that it has synced in this generation, or
 *     0
 * @param formerIds the earlier identities of its data directory that are voters in the view record
 *     or in the membership, oldest first
 * @param failed a write has lately failed, or has not returned
 * @param markedRevision the revision of its {@code RecordMarker} in this generation, or 0
 * @param unwritable it can store neither the record nor a marker
 * @param directoryId the oldest identity of its data directory, or 0
 * @param isDrainingSends it refuses new sends for lack of a second copy, and earlier ones are not
 *     durable yet
 * @param firstSnapshotFailed its archive has lately failed to get its first snapshot
 * @param maxSlotBytes the slot size for which its archive has room, or 0 if it has never archived
 */
public record DiskStatus(
    long recordedRevision,
    List<Long> formerIds,
    boolean failed,
    long markedRevision,
    boolean unwritable,
    long directoryId,
    boolean isDrainingSends,
    boolean firstSnapshotFailed,
    long maxSlotBytes) {

  public static final DiskStatus UNUSED =
      new DiskStatus(0, List.of(), false, 0, false, 0, false, false, 0);
}
