package org.baton.core.node;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Consumer;
import org.baton.core.archive.storage.ArchivePosition;

/** The group's archives, as a source of blocks for the node side. */
@FunctionalInterface
public interface ArchivedBlocks {
  /** The blocks of the entries up to {@code end}. There are none if no archive has answered. */
  record Batch(ArchivePosition end, List<ByteBuffer> blocks) {}

  /** {@code onFetched} runs on the protocol thread, outside the node side's handlers. */
  void fetchBlocksAfter(ArchivePosition position, Consumer<Batch> onFetched);
}
