package org.baton.core.restart;

import org.baton.core.archive.storage.ArchivePosition;
import org.baton.core.restart.Inventory.Extent;

/** A file that one data directory copies from another. */
sealed interface StoredFile {
  record Snapshot(Extent extent) implements StoredFile {}

  /** The segment of {@code extent} that has the first entry after {@code position}. */
  record Segment(Extent extent, ArchivePosition position) implements StoredFile {}

  record Jar(String hash) implements StoredFile {}
}
