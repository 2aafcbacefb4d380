package org.baton.core.memory;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.Test;

class NodeCacheTest {
  private static final int CONTENT_BYTES = NodeCache.CAPACITY_BYTES / 7;

  private final NodeMemory memory = InProcessNode.attachPrivately(1);
  private final NodeCache writer = memory.openCache();
  private final NodeCache reader = memory.openCache();
  private final Random random = new Random(1);

  @Test
  void slotsSurviveTheEndOfTheRingUntilTheyAreOverwritten() {
    writer.tryWrite(0, List.of(createContent(10, createBytes(CONTENT_BYTES))));
    NodeCache.Batch oldest = reader.listBatchesAfter(0).getFirst();
    for (int count = 1; count < 8; count++) {
      boolean outlastsWrite = writer.outlastsWrite(oldest, 100 + CONTENT_BYTES);
      ByteBuffer small = createBytes(3);
      ByteBuffer large = createBytes(CONTENT_BYTES);
      long afterSlot = 10L * count;

      writer.tryWrite(
          afterSlot,
          List.of(createContent(afterSlot + 4, small), createContent(afterSlot + 10, large)));

      assertThat(readContent(afterSlot)).contains(small);
      assertThat(readContent(afterSlot + 4)).contains(large);
      assertThat(readContent(afterSlot + 3)).contains(small);
      assertThat(readContent(afterSlot + 10)).isEmpty();
      assertThat(readContent(0).isPresent()).isEqualTo(outlastsWrite).isEqualTo(count < 6);
    }
  }

  @Test
  void batchesAreListedInTheOrderOfTheirSlotsUpToTheFirstMissingOne() {
    for (long afterSlot : new long[] {20, 40, 10}) {
      writer.tryWrite(afterSlot, List.of(createContent(afterSlot + 10, createBytes(1))));
    }

    assertThat(reader.listBatchesAfter(15)).map(it -> it.lastSlot()).containsExactly(20L, 30L);
    assertThat(reader.listBatchesAfter(9)).isEmpty();
  }

  @Test
  void readerDetectsAWriterThatResumesAfterTheRingHasWrapped() {
    int byteCount = 1 << 20;
    int batchCount = 2 * NodeCache.CAPACITY_BYTES / byteCount;
    NodeCache successor = memory.openCache();
    var delayed =
        new NodeCache.Content(
            1,
            byteCount,
            output -> {
              for (int slot = 1; slot <= batchCount; slot++) {
                successor.tryWrite(slot, List.of(createContent(slot + 1, fillBytes(slot + 1))));
              }
              output.accept(createBytes(byteCount));
            });

    writer.tryWrite(0, List.of(delayed));

    int damagedCount = 0;
    for (int slot = batchCount - 50; slot <= batchCount; slot++) {
      Optional<ByteBuffer> content = readContent(slot);
      assertThat(content).isIn(Optional.empty(), Optional.of(fillBytes(slot + 1)));
      damagedCount += content.isEmpty() ? 1 : 0;
    }
    assertThat(damagedCount).isBetween(1, 2);
    assertThat(readContent(0)).isEmpty();
  }

  @Test
  void refusesMoreThanHalfOfItsCapacity() {
    var content = createContent(1, ByteBuffer.allocate(NodeCache.CAPACITY_BYTES / 2 + 1));

    assertThat(writer.tryWrite(0, List.of(content))).isFalse();
  }

  private static NodeCache.Content createContent(long slotIndex, ByteBuffer bytes) {
    return new NodeCache.Content(slotIndex, bytes.limit(), output -> output.accept(bytes));
  }

  private ByteBuffer createBytes(int byteCount) {
    byte[] bytes = new byte[byteCount];
    random.nextBytes(bytes);
    return ByteBuffer.wrap(bytes);
  }

  private static ByteBuffer fillBytes(int value) {
    byte[] bytes = new byte[1 << 20];
    Arrays.fill(bytes, (byte) value);
    return ByteBuffer.wrap(bytes);
  }

  private Optional<ByteBuffer> readContent(long afterSlot) {
    var copy = new AtomicReference<ByteBuffer>();
    long slotIndex =
        reader.tryRead(afterSlot, size -> copy.updateAndGet(_ -> ByteBuffer.allocate(size)));
    return slotIndex == 0 ? Optional.empty() : Optional.of(copy.get());
  }
}
