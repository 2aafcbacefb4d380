package org.baton.core.node;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import io.netty.util.collection.LongObjectHashMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.LongFunction;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.delivery.ExecutedSlot;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.jspecify.annotations.Nullable;

/** Reverses {@link StreamEncoder}, without copying a message. One thread at a time uses it. */
public final class StreamDecoder {
  private final LongFunction<ByteBuffer> recordReader;
  private final ByteBufAllocator allocator;
  private final LongObjectHashMap<Peer> sendersById = new LongObjectHashMap<>();
  private long senderEpoch;

  /** {@code recordReader} returns the record at a position. */
  public StreamDecoder(LongFunction<ByteBuffer> recordReader, ByteBufAllocator allocator) {
    this.recordReader = recordReader;
    this.allocator = allocator;
  }

  public static long peekFloorPosition(ByteBuffer executedSlot) {
    return executedSlot.getLong(0);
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
   * @param includesSyncReports whether the slot's commands should include those
   */
  public StreamRecord.Executed decodeSlot(
      ByteBuffer body, @Nullable GroupState state, boolean includesSyncReports) {
    long slotIndex = body.position(Long.BYTES).getLong();
    long firstIndex = body.getLong();
    long lastIndex = body.getLong();
    boolean archivesState = body.get() != 0;
    ByteBuffer blockTable = readTable(body);
    ByteBuffer runTable = readTable(body);
    List<ExecutedSlot.DeliveredRun> runs =
        state == null ? List.of() : decodeRuns(blockTable, runTable, state);
    byte[] effectBytes = readBytes(body, body.getInt());
    var effects =
        effectBytes.length == 0
            ? StreamEncoder.Effects.NONE
            : StreamEncoder.EFFECTS_CODEC.decode(effectBytes);
    List<Command> commands = effects.credits();
    int reportByteCount = body.getInt();
    if (includesSyncReports && reportByteCount > 0) {
      commands = new ArrayList<>(commands);
      commands.addAll(
          StreamEncoder.REPORTS_CODEC.decode(readBytes(body, reportByteCount)).commands());
    }
    Optional<StreamRecord.StateChange> change =
        effects.nextEpoch().map(StreamRecord.NextEpoch::new);
    if (state != null && effects.delta().isPresent()) {
      change = Optional.of(effects.delta().get().applyTo(state));
    }
    return new StreamRecord.Executed(
        new ExecutedSlot(
            slotIndex,
            firstIndex,
            lastIndex,
            effects.eventsBefore(),
            runs,
            commands,
            effects.eventsAfter(),
            archivesState),
        change);
  }

  private List<ExecutedSlot.DeliveredRun> decodeRuns(
      ByteBuffer blockTable, ByteBuffer runTable, GroupState state) {
    if (senderEpoch != state.getEpoch()) {
      senderEpoch = state.getEpoch();
      sendersById.clear();
      state.membership().voters().forEach(voter -> sendersById.put(voter.id(), voter));
    }
    Block[] blocks = new Block[blockTable.remaining() / Long.BYTES];
    for (int index = 0; index < blocks.length; index++) {
      blocks[index] = Block.borrow(recordReader.apply(blockTable.getLong()), allocator);
    }
    List<ExecutedSlot.DeliveredRun> runs = new ArrayList<>(runTable.remaining() / Long.BYTES);
    while (runTable.hasRemaining()) {
      Block block = blocks[runTable.getInt()];
      int runIndex = runTable.getInt();
      runs.add(
          new ExecutedSlot.DeliveredRun(
              requireNonNull(sendersById.get(block.getSenderId(runIndex))), block, runIndex));
    }
    return runs;
  }

  private static ByteBuffer readTable(ByteBuffer body) {
    int byteCount = body.getInt() * Long.BYTES;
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
