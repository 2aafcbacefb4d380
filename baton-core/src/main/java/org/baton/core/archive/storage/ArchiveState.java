package org.baton.core.archive.storage;

import java.util.List;
import java.util.Optional;

/**
 * What is intact in an archive: every entry after {@code start}, up to {@code end}.
 *
 * @param snapshot the newest intact snapshot, which is at {@code start}
 * @param damage why synced data may be missing after {@code end}. A damaged archive is still a
 *     valid range, but is no evidence that later messages were not delivered
 * @param warnings faults that lost no synced entry
 */
public record ArchiveState(
    Optional<ArchivePosition> snapshot,
    ArchivePosition start,
    ArchivePosition end,
    Optional<String> damage,
    List<String> warnings) {}
