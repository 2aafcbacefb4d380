package org.baton.core.block;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.List;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.spi.service.BlockId;
import org.junit.jupiter.api.Test;

class BlockTest {
  private static final ByteBufAllocator ALLOCATOR = new UnpooledByteBufAllocator(false);

  private final Block block =
      Block.merge(new BlockId(9, 3), List.of(wrap(1, 5, "first"), wrap(2, 8, "second")), ALLOCATOR);

  @Test
  void receivedBlockHasTheRunsOfItsParts() {
    Block received =
        Block.parse(Unpooled.buffer().writeInt(0).writeBytes(block.getBytes().copy()).skipBytes(4));

    assertThat(received.getId()).isEqualTo(new BlockId(9, 3));
    assertThat(received.getRunCount()).isEqualTo(2);
    assertThat(received.getSenderId(1)).isEqualTo(2);
    assertThat(received.getFirstSequence(1)).isEqualTo(8);
    ByteBuffer payload = received.getDeliveryBuffer().position(received.getRunOffset(1) + 4);
    assertThat(StandardCharsets.UTF_8.decode(payload).toString()).isEqualTo("second");
  }

  @Test
  void everyFlippedBitAndEveryTruncationIsDetected() {
    for (int bit = 0; bit < 8 * block.getByteCount(); bit++) {
      ByteBuf flipped = block.getBytes().copy();
      flipped.setByte(bit / 8, flipped.getByte(bit / 8) ^ (1 << (bit % 8)));
      ByteBuf truncated = block.getBytes().copy(0, bit / 8);

      assertThatThrownBy(() -> Block.parse(flipped)).isInstanceOf(MalformedMessageException.class);
      assertThatThrownBy(() -> Block.parse(truncated))
          .isInstanceOf(MalformedMessageException.class);
    }
  }

  private static Block wrap(long senderId, long sequence, String text) {
    byte[] payload = text.getBytes(StandardCharsets.UTF_8);
    byte[] message =
        ByteBuffer.allocate(4 + payload.length).putInt(payload.length).put(payload).array();
    return Block.wrap(senderId, new SealedRun(sequence, 1, message), ALLOCATOR);
  }
}
