package org.baton.core.member.restart;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import org.baton.core.member.restart.Inventory.Extent;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Generation;

/** Extents of one generation, of which the first has a snapshot and each continues the previous. */
record StoredHistory(List<Extent> extents) {
  /** Returns the longest history in {@code extents}, which starts at their newest snapshot. */
  static Optional<StoredHistory> assemble(List<Extent> extents) {
    Optional<Extent> next =
        extents.stream()
            .filter(Extent::hasSnapshot)
            .max(Comparator.comparingLong(it -> it.start().slotIndex()));
    List<Extent> chain = new ArrayList<>();
    while (next.isPresent()) {
      chain.add(next.get());
      next =
          extents.stream()
              .filter(it -> it.continuesFrom(chain.getLast().end()))
              .max(Comparator.comparingLong(it -> it.end().slotIndex()));
    }
    return chain.isEmpty() ? Optional.empty() : Optional.of(new StoredHistory(chain));
  }

  Generation getGeneration() {
    return extents.getFirst().generation();
  }

  ArchivePosition getEnd() {
    return extents.getLast().end();
  }
}
