package org.baton.simulator.platform;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.security.Key;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.DoubleSupplier;
import java.util.function.LongSupplier;
import org.baton.core.platform.SharedMemory;
import org.jspecify.annotations.Nullable;

/**
 * The shared memory of one simulated host. Sometimes it is full, and sometimes it loses entries.
 */
final class HostMemory {
  private static final double FULL_RATE = 0.005;

  private record Entry(byte[] bytes, long writeIndex) {}

  private final SeededRandom random;
  private final DoubleSupplier lossRate;
  private final Map<SharedMemory.Key, Entry> entries = new HashMap<>();
  private long writeCount;

  HostMemory(SeededRandom random, DoubleSupplier lossRate) {
    this.lossRate = lossRate;
    this.random = random;
  }

  /** A process gets copies from its own {@code allocator}, which detects leaks and late reads. */
  SharedMemory attach(ByteBufAllocator allocator, LongSupplier clock) {
    return new SharedMemory() {
      private long previousWriteCount;
      private long nextEvictionNanos = Long.MIN_VALUE;

      @Override
      public @Nullable ByteBuf publish(Key key, int byteCount, Consumer<ByteBuffer> writer) {
        if (random.nextBoolean(FULL_RATE)) {
          return null;
        }
        byte[] bytes = new byte[byteCount];
        writer.accept(ByteBuffer.wrap(bytes));
        if (!random.nextBoolean(lossRate.getAsDouble())) {
          entries.put(key, new Entry(bytes, ++writeCount));
        }
        return copy(bytes);
      }

      @Override
      public @Nullable ByteBuf find(Key key) {
        Entry entry = entries.get(key);
        return entry == null ? null : copy(entry.bytes());
      }

      @Override
      public void evictUnchanged() {
        if (clock.getAsLong() < nextEvictionNanos) {
          throw new IllegalStateException("evictUnchanged was called twice in EVICTION_INTERVAL");
        }
        nextEvictionNanos = clock.getAsLong() + EVICTION_INTERVAL.toNanos();
        entries.values().removeIf(entry -> entry.writeIndex() <= previousWriteCount);
        previousWriteCount = writeCount;
      }

      private ByteBuf copy(byte[] bytes) {
        return allocator.buffer(bytes.length, bytes.length).writeBytes(bytes);
      }
    };
  }
}
