package org.baton.core.storage.segment;

import java.util.List;
import java.util.Optional;
import org.baton.core.state.ArchivePosition;

/**
 * What is intact in an archive: every entry after {@code start}, up to {@code end}.
 *
 * @param snapshot the newest intact snapshot, which is at {@code start}
 * @param damage why synced data may be missing after {@code end}. A damaged archive is still a
 *     valid range, but is no evidence that later messages were not delivered
 * @param warnings faults that lost no synced entry
 * @param syncedEnd the last position that the writer is known to have synced. Only a copy makes the
 *     later entries durable: after a failed sync, Linux keeps them readable, and a new sync
 *     succeeds without writing them
 */
public record ArchiveState(
    Optional<ArchivePosition> snapshot,
    ArchivePosition start,
    ArchivePosition end,
    Optional<String> damage,
    List<String> warnings,
    ArchivePosition syncedEnd) {}
