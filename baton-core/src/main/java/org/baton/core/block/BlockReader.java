package org.baton.core.block;

import io.netty.buffer.ByteBuf;
import io.netty.util.ReferenceCountUtil;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Gives one thread the messages of runs. Blocks are retained in compressed form, and decompressed
 * here just before they are read, so the large form stays in the CPU cache.
 */
public final class BlockReader implements AutoCloseable {
  /** The runs of a hot sender alternate between the blocks of this many lanes. */
  private static final int MAX_OPEN_BLOCKS = 16;

  /** A block with unread runs. */
  private static final class OpenBlock {
    final Block block;
    final @Nullable ByteBuf decompressed;
    final ByteBuffer messages;
    int unreadRunCount;

    OpenBlock(Block block) {
      this.block = block;
      this.decompressed = block.isCompressed() ? block.decompressMessages() : null;
      this.messages =
          (decompressed == null ? block.sliceMessages() : decompressed.nioBuffer().slice())
              .asReadOnlyBuffer();
      this.unreadRunCount = block.getRunCount();
    }

    void close() {
      ReferenceCountUtil.release(decompressed);
    }
  }

  /** In order of use. */
  private final List<OpenBlock> openBlocks = new ArrayList<>();

  private @Nullable PayloadViews payloads;

  /**
   * Returns a read-only buffer whose remaining bytes are the messages of a run. It is valid until
   * the next call.
   */
  public ByteBuffer readRun(Block block, int runIndex) {
    OpenBlock open = openBlocks.isEmpty() ? null : openBlocks.getLast();
    if (open == null || open.block != block) {
      open = switchTo(block);
    }
    open.unreadRunCount--;
    return open.messages
        .order(ByteOrder.BIG_ENDIAN)
        .limit(block.getRunOffset(runIndex + 1))
        .position(block.getRunOffset(runIndex));
  }

  /**
   * Returns a read-only buffer of exactly {@code length} bytes, from {@code offset} in a result of
   * {@link #readRun}. It is valid until the next call of either method.
   */
  public ByteBuffer readPayload(ByteBuffer messages, int offset, int length) {
    if (payloads == null) {
      payloads = new PayloadViews();
    }
    return payloads.getView(messages, offset, length);
  }

  /** Returns where the messages of a run start in the bytes of {@link Block#writeShared}. */
  public static int getSharedRunOffset(Block block, int runIndex) {
    int remainingBytes = block.getRunOffset(block.getRunCount()) - block.getRunOffset(runIndex);
    return block.getUncompressedByteCount() - remainingBytes;
  }

  @Override
  public void close() {
    openBlocks.forEach(OpenBlock::close);
    openBlocks.clear();
  }

  private OpenBlock switchTo(Block block) {
    if (!openBlocks.isEmpty() && openBlocks.getLast().unreadRunCount == 0) {
      openBlocks.removeLast().close();
    }
    int index = openBlocks.size() - 1;
    while (index >= 0 && openBlocks.get(index).block != block) {
      index--;
    }
    if (index < 0 && openBlocks.size() == MAX_OPEN_BLOCKS) {
      openBlocks.removeFirst().close();
    }
    OpenBlock open = index < 0 ? new OpenBlock(block) : openBlocks.remove(index);
    openBlocks.add(open);
    return open;
  }
}
