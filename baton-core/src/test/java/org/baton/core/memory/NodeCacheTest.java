package org.baton.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

class NodeCacheTest {
  private static final int PART_BYTES = NodeCache.CAPACITY_BYTES / 7;

  private final NodeMemory memory = InProcessNode.attachPrivately(1);
  private final NodeCache writer = memory.openCache();
  private final Random random = new Random(1);

  @Test
  void partsSurviveTheEndOfTheRingUntilTheyAreOverwritten() {
    NodeCache.Range oldest = writer.tryWrite(List.of(createPart(PART_BYTES))).getFirst();
    for (int count = 1; count < 8; count++) {
      boolean outlastsWrite = writer.outlastsWrite(oldest, 3 + PART_BYTES);
      List<ByteBuffer> parts = List.of(createPart(3), createPart(PART_BYTES));

      List<NodeCache.Range> ranges = writer.tryWrite(parts);

      assertThat(ranges).map(it -> readRange(it).orElseThrow()).isEqualTo(parts);
      assertThat(readRange(oldest).isPresent()).isEqualTo(outlastsWrite).isEqualTo(count < 6);
    }
  }

  @Test
  void readerDetectsASecondWriter() {
    NodeCache.Range range = writer.tryWrite(List.of(createPart(100))).getFirst();

    memory.openCache().tryWrite(List.of(createPart(100)));

    assertThat(readRange(range)).isEmpty();
  }

  @Test
  void refusesMoreThanHalfOfItsCapacity() {
    assertThat(writer.tryWrite(List.of(ByteBuffer.allocate(NodeCache.CAPACITY_BYTES / 2 + 1))))
        .isNull();
  }

  private ByteBuffer createPart(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }

  private Optional<ByteBuffer> readRange(NodeCache.Range range) {
    ByteBuf copy = Unpooled.buffer(range.byteCount());
    return memory.openCache().tryRead(range, copy)
        ? Optional.of(copy.nioBuffer())
        : Optional.empty();
  }
}
