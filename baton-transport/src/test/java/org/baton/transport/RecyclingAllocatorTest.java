package org.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecyclingAllocatorTest {
  private final UnpooledByteBufAllocator source = new UnpooledByteBufAllocator(true);
  @AutoClose private final RecyclingAllocator allocator = new RecyclingAllocator(source);

  @ParameterizedTest
  @CsvSource({"1, 256", "256, 256", "257, 320", "131073, 163840", "1048576, 1048576"})
  void reusesMemoryOfSizeClass(int capacity, int expectedBytes) {
    allocator.directBuffer(capacity, capacity).writeZero(capacity).release();
    assertThat(getUsedBytes()).isEqualTo(expectedBytes);

    allocator.directBuffer(expectedBytes, expectedBytes).writeZero(expectedBytes).release();
    assertThat(getUsedBytes()).isEqualTo(expectedBytes);
  }

  @Test
  void releasesOnlyMemoryThatStayedFreeForWholeInterval() {
    ByteBuf first = allocator.directBuffer(1024, 1024);
    allocator.directBuffer(1024, 1024).release();
    first.release();
    allocator.releaseIdleMemory();
    assertThat(getUsedBytes()).isEqualTo(2048);

    allocator.directBuffer(1024, 1024).release();
    allocator.releaseIdleMemory();
    assertThat(getUsedBytes()).isEqualTo(1024);
  }

  @Test
  void bufferOutlivesClose() {
    ByteBuf buffer = allocator.directBuffer(8, 8).writeLong(42);
    allocator.close();
    assertThat(getUsedBytes()).isPositive();
    assertThat(buffer.readLong()).isEqualTo(42);

    buffer.release();
    assertThat(getUsedBytes()).isZero();
  }

  private long getUsedBytes() {
    return source.metric().usedDirectMemory();
  }
}
