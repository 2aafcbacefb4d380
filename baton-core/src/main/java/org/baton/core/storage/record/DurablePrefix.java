package org.baton.core.storage.record;

import java.io.IOException;
import java.util.List;
import java.util.Optional;
import org.baton.core.state.DurableView;
import org.baton.core.state.Generation;
import org.baton.core.state.ViewRecord;
import org.baton.core.storage.segment.Archive;

/** Derives from a data directory alone how far a generation is durable. */
public final class DurablePrefix {
  private DurablePrefix() {}

  /**
   * Returns the last index of {@code generation} that is known to be durable, or 0. Blocks.
   *
   * @param archives archives that are known to be of {@code generation}, with their history
   */
  public static long findLastIndex(
      Optional<ViewRecord> record, Generation generation, List<Archive> archives)
      throws IOException {
    List<DurableView> views = record.map(ViewRecord::views).orElse(List.of());
    if (record.filter(it -> getCommittedNumber(it) > generation.number()).isPresent()) {
      // After a force or a return to a backup, the group has reused even durable indexes.
      return record.orElseThrow().lineage().findEndIndex(generation).orElse(0L);
    }
    long lastIndex =
        views.stream()
            .filter(it -> it.generation() == generation.number())
            .mapToLong(DurableView::minIndex)
            .max()
            .orElse(0);
    for (Archive archive : archives) {
      lastIndex = Math.max(lastIndex, archive.findDurablePosition().lastIndex());
    }
    return lastIndex;
  }

  /** Release 0.1.0 did not store the generation of a view. */
  private static long getCommittedNumber(ViewRecord record) {
    return record.views().stream()
        .findFirst()
        .map(DurableView::generation)
        .filter(it -> it > 0)
        .orElse(record.version().generation());
  }
}
