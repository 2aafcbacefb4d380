package org.baton.core.archive;

import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.baton.core.archive.storage.ArchivePosition;
import org.baton.core.archive.storage.ArchiveWriter;
import org.baton.core.block.Block;
import org.baton.core.block.CompressionPolicy;

/** A slot that waits for the disk. It copies no message, but retains its blocks until closed. */
final class PendingEntry implements AutoCloseable {
  private final ArchivePosition position;
  private final ArchivedSlot slot;
  private final List<Block> blocks;

  /** Called on the protocol thread, before the application has consumed the slot. */
  PendingEntry(ArchivePosition position, ArchivedSlot slot) {
    this.position = position;
    this.slot = slot;
    blocks = new ArrayList<>(slot.listBlocks());
    blocks.replaceAll(Block::retainSmallestForm);
  }

  long sumBlocks(ToLongFunction<Block> measure) {
    return blocks.stream().mapToLong(measure).sum();
  }

  /** Also compresses the blocks that their writer left uncompressed, while that pays. */
  void writeTo(ArchiveWriter writer, CompressionPolicy compression) throws IOException {
    blocks.replaceAll(compression::compressIfSmaller);
    writer.append(position, slot.encode(blocks));
  }

  @Override
  public void close() {
    blocks.forEach(Block::release);
  }
}
