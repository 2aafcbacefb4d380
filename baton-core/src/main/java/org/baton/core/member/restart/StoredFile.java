package org.baton.core.member.restart;

import org.baton.core.member.restart.Inventory.Extent;
import org.baton.core.state.ArchivePosition;

/** A file that one data directory copies from another. */
sealed interface StoredFile {
  record Snapshot(Extent extent) implements StoredFile {}

  /** The segment of {@code extent} that has the first entry after {@code position}. */
  record Segment(Extent extent, ArchivePosition position) implements StoredFile {}
}
