package org.baton.core.storage.segment;

import java.io.IOException;
import java.io.InputStream;
import org.baton.core.state.ArchivePosition;

/** Receives the content that {@link Archive#inspect} reads, in order. */
public interface InspectionObserver {
  /** May read a prefix of {@code input}. If the snapshot is corrupt, an older one follows. */
  default void onSnapshot(ArchivePosition position, InputStream input) throws IOException {}

  default void onEntry(ArchiveReader.Entry entry) throws IOException {}
}
