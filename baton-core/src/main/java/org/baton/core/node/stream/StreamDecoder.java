package org.baton.core.node.stream;

import io.netty.buffer.ByteBufAllocator;
import io.netty.util.collection.LongObjectHashMap;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.baton.api.Peer;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.slot.PackedRuns;
import org.baton.core.state.GroupState;
import org.jspecify.annotations.Nullable;

/** Reverses {@link StreamEncoder}, without copying a message. One thread at a time uses it. */
public final class StreamDecoder {
  private static final int SIZE_OFFSET = 5 * Long.BYTES + 1;
  private static final int BLOCK_TABLE_OFFSET = SIZE_OFFSET + 2 * Long.BYTES;

  private final LongFunction<ByteBuffer> recordReader;
  private final ByteBufAllocator allocator;
  private LongObjectHashMap<Peer> sendersById = new LongObjectHashMap<>();
  private long senderEpoch;

  /** {@code recordReader} returns the record at a position. */
  public StreamDecoder(LongFunction<ByteBuffer> recordReader, ByteBufAllocator allocator) {
    this.recordReader = recordReader;
    this.allocator = allocator;
  }

  public static long peekFloorPosition(ByteBuffer executedSlot) {
    return executedSlot.getLong(0);
  }

  /** Returns the lowest position of the slot's blocks, or Long.MAX_VALUE if it has none. */
  public static long peekFirstBlockPosition(ByteBuffer executedSlot) {
    long position = Long.MAX_VALUE;
    for (int index = 0; index < executedSlot.getInt(BLOCK_TABLE_OFFSET); index++) {
      int offset = BLOCK_TABLE_OFFSET + Integer.BYTES + index * Long.BYTES;
      position = Math.min(position, executedSlot.getLong(offset));
    }
    return position;
  }

  public static StreamRecord decodeDurable(ByteBuffer body) {
    return new StreamRecord.Durable(body.getLong(), body.getLong());
  }

  public static StreamRecord decodeNotice(ByteBuffer body) {
    return StreamEncoder.NOTICE_CODEC.decode(readBytes(body, body.remaining()));
  }

  /**
   * Decodes an executed slot.
   *
   * @param state the state before the slot. It is null outside the group, and the result then has
   *     no runs, and no change other than a new epoch
   */
  public StreamRecord.Executed decodeSlot(ByteBuffer body, @Nullable GroupState state) {
    long slotIndex = body.position(Long.BYTES).getLong();
    long firstIndex = body.getLong();
    long lastIndex = body.getLong();
    long timeMicros = body.getLong();
    boolean archivesState = body.get() != 0;
    ByteBuffer blockTable = readTable(body.position(BLOCK_TABLE_OFFSET), Long.BYTES);
    ByteBuffer runTable = readTable(body, PackedRuns.BYTES_PER_RUN);
    byte[] effectBytes = readBytes(body, body.getInt());
    var effects =
        effectBytes.length == 0
            ? StreamEncoder.Effects.NONE
            : StreamEncoder.EFFECTS_CODEC.decode(effectBytes);
    Optional<StreamRecord.StateChange> change =
        effects.nextEpoch().map(StreamRecord.NextEpoch::new);
    if (state != null && effects.delta().isPresent()) {
      change = Optional.of(effects.delta().get().applyTo(state));
    }
    var slot =
        new ExecutedSlot(
            slotIndex,
            firstIndex,
            lastIndex,
            timeMicros,
            effects.eventsBefore(),
            List.of(),
            List.of(),
            effects.eventsAfter(),
            archivesState);
    if (state != null && runTable.hasRemaining()) {
      slot.setPackedRuns(decodeRuns(body, blockTable, runTable, state));
    }
    return new StreamRecord.Executed(slot, change);
  }

  /** Gives {@code slot} the runs of {@code body}, unless that is the record of another slot. */
  public boolean tryAttachRuns(ByteBuffer body, ExecutedSlot slot, GroupState state) {
    if (body.getLong(Long.BYTES) != slot.getSlotIndex()) {
      return false;
    }
    ByteBuffer blockTable = readTable(body.position(BLOCK_TABLE_OFFSET), Long.BYTES);
    slot.setPackedRuns(
        decodeRuns(body, blockTable, readTable(body, PackedRuns.BYTES_PER_RUN), state));
    return true;
  }

  private PackedRuns decodeRuns(
      ByteBuffer body, ByteBuffer blockTable, ByteBuffer runTable, GroupState state) {
    if (senderEpoch != state.getEpoch()) {
      senderEpoch = state.getEpoch();
      sendersById = new LongObjectHashMap<>();
      state.membership().voters().forEach(voter -> sendersById.put(voter.id(), voter));
    }
    ByteBuffer[] blockRecords = new ByteBuffer[blockTable.remaining() / Long.BYTES];
    for (int index = 0; index < blockRecords.length; index++) {
      blockRecords[index] = recordReader.apply(blockTable.getLong());
    }
    var size =
        new ExecutedSlot.Size(body.getLong(SIZE_OFFSET), body.getLong(SIZE_OFFSET + Long.BYTES));
    return new PackedRuns(runTable, size, blockRecords, sendersById, allocator);
  }

  private static ByteBuffer readTable(ByteBuffer body, int rowBytes) {
    int byteCount = body.getInt() * rowBytes;
    ByteBuffer table = body.slice(body.position(), byteCount);
    body.position(body.position() + byteCount);
    return table;
  }

  private static byte[] readBytes(ByteBuffer body, int byteCount) {
    byte[] bytes = new byte[byteCount];
    body.get(bytes);
    return bytes;
  }
}
