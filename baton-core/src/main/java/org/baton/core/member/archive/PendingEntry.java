package org.baton.core.member.archive;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToLongFunction;
import org.baton.core.block.Block;
import org.baton.core.block.CompressionPolicy;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.core.storage.segment.ArchiveWriter;
import org.baton.core.storage.segment.EntryBlock;

/** A slot that waits for the disk. It copies no message, but retains its blocks until closed. */
final class PendingEntry implements AutoCloseable {
  private final ArchivePosition position;
  private final ArchivedSlot slot;
  private final List<RetainedBlock> blocks = new ArrayList<>();

  private static final class RetainedBlock {
    final int usedRunCount;
    Block block;

    RetainedBlock(Block original, int usedRunCount) {
      this.block = original.retainSmallestForm();
      this.usedRunCount = usedRunCount;
    }

    EntryBlock toEntryBlock(CompressionPolicy compression) {
      return new EntryBlock(
          block.getId(),
          block.getRunCount(),
          usedRunCount,
          () -> {
            block = compression.compressIfSmaller(block);
            return block.sliceBytes();
          });
    }
  }

  /** Called on the protocol thread, before the application has consumed the slot. */
  PendingEntry(ArchivePosition position, ArchivedSlot slot) {
    this.position = position;
    this.slot = slot;
    slot.countRunsByBlock().forEach((block, count) -> blocks.add(new RetainedBlock(block, count)));
  }

  /** A block that spans several slots counts in each by its share of the runs. */
  long sumBlocks(ToLongFunction<Block> measure) {
    return blocks.stream()
        .mapToLong(it -> measure.applyAsLong(it.block) * it.usedRunCount / it.block.getRunCount())
        .sum();
  }

  /** Also compresses the blocks that their writer left uncompressed, while that pays. */
  void writeTo(ArchiveWriter writer, CompressionPolicy compression) throws IOException {
    var entryBlocks = blocks.stream().map(it -> it.toEntryBlock(compression)).toList();
    writer.append(position, entryBlocks, ByteBuffer.wrap(slot.encode()));
  }

  @Override
  public void close() {
    blocks.forEach(it -> it.block.release());
  }
}
