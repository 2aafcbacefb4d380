package org.baton.core.archive.storage;

import java.util.List;
import java.util.Optional;

/**
 * What an archive can restore: a snapshot, and then every entry up to {@code end}.
 *
 * @param snapshot the newest intact snapshot; empty if the archive can restore nothing
 * @param damage why synced data may be missing after {@code end}. A damaged archive is still a
 *     valid prefix, but is no evidence that later messages were not accepted
 * @param warnings faults that lost no synced data
 */
public record ArchiveState(
    Optional<ArchivePosition> snapshot,
    ArchivePosition end,
    Optional<String> damage,
    List<String> warnings) {}
