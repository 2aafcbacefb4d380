package org.baton.core.member.diagnostics;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.baton.api.Application;
import org.baton.api.MessagePosition;
import org.baton.core.block.Block;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.slot.ExecutedSlot.DeliveredRun;
import org.baton.core.storage.record.ArchivedSlot;

/**
 * Copies ordered messages for one reader. Slots that arrive while the buffer is full are skipped,
 * so the member never waits for the reader, and copies no more than the reader takes.
 */
public final class MessageTap implements AutoCloseable {
  private static final long CAPACITY_BYTES = 1 << 20;

  /**
   * The messages after {@code previousIndex}, up to {@code lastIndex}.
   *
   * @param slot an encoded {@link ArchivedSlot}, or empty if the messages were skipped
   * @param blocks the blocks of {@code slot}
   */
  @SuppressWarnings("ArrayRecordComponent")
  public record Batch(long previousIndex, long lastIndex, byte[] slot, List<byte[]> blocks) {
    public boolean isSkipped() {
      return slot.length == 0;
    }

    public void replayTo(Application application) {
      if (!isSkipped()) {
        ArchivedSlot.decode(slot, blocks.stream().map(ByteBuffer::wrap).toList())
            .replayTo(application, MessagePosition.NONE.withIndex(previousIndex));
      }
    }
  }

  private final Consumer<MessageTap> closeListener;
  private List<Batch> batches = new ArrayList<>();
  private long bufferedBytes;

  public MessageTap(Consumer<MessageTap> closeListener) {
    this.closeListener = closeListener;
  }

  /** Called on the protocol thread, before the application has consumed {@code slot}. */
  public synchronized void offerSlot(ExecutedSlot slot) {
    long lastIndex = slot.getLastIndex();
    if (bufferedBytes < CAPACITY_BYTES) {
      if (!slot.getRuns().isEmpty()) {
        addBatch(slot.getRuns(), lastIndex, slot.getTimeMicros());
      }
    } else {
      skipMessages(batches.getLast().lastIndex(), lastIndex);
    }
  }

  /** Tells the reader that it misses the messages after {@code previousIndex}. */
  public synchronized void skipMessages(long previousIndex, long lastIndex) {
    if (lastIndex > previousIndex) {
      boolean extendsLast = !batches.isEmpty() && batches.getLast().isSkipped();
      long startIndex = extendsLast ? batches.removeLast().previousIndex() : previousIndex;
      batches.add(new Batch(startIndex, lastIndex, new byte[0], List.of()));
    }
  }

  private void addBatch(List<DeliveredRun> runs, long lastIndex, long timeMicros) {
    var slot = new ArchivedSlot(List.of(), runs, List.of(), Optional.empty(), timeMicros);
    List<Block> blocks = slot.listBlocks();
    List<byte[]> copies =
        blocks.stream()
            .map(block -> ByteBufUtil.getBytes(Unpooled.wrappedBuffer(block.sliceBytes())))
            .toList();
    batches.add(new Batch(lastIndex - slot.countMessages(), lastIndex, slot.encode(), copies));
    bufferedBytes += blocks.stream().mapToLong(Block::getUncompressedByteCount).sum();
  }

  /** Removes and returns the buffered batches. */
  public synchronized List<Batch> drainBatches() {
    List<Batch> drained = batches;
    batches = new ArrayList<>();
    bufferedBytes = 0;
    return drained;
  }

  @Override
  public void close() {
    closeListener.accept(this);
  }
}
