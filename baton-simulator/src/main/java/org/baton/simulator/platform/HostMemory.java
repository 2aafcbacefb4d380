package org.baton.simulator.platform;

import io.netty.buffer.ByteBuf;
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
  private final @Nullable ByteInterner interner;
  private long writeCount;

  HostMemory(SeededRandom random, DoubleSupplier lossRate, @Nullable ByteInterner interner) {
    this.interner = interner;
    this.lossRate = lossRate;
    this.random = random;
  }

  /** A process gets buffers from its own {@code allocator}, which detects leaks and late reads. */
  SharedMemory attach(TrackingAllocator allocator, LongSupplier clock) {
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
        if (interner != null) {
          bytes = interner.internBytes(ByteBuffer.wrap(bytes));
        }
        if (!random.nextBoolean(lossRate.getAsDouble())) {
          entries.put(key, new Entry(bytes, ++writeCount));
        }
        return toBuffer(bytes);
      }

      @Override
      public @Nullable ByteBuf find(Key key) {
        Entry entry = entries.get(key);
        return entry == null ? null : toBuffer(entry.bytes());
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

      private ByteBuf toBuffer(byte[] bytes) {
        return interner != null
            ? allocator.wrapShared(bytes)
            : allocator.buffer(bytes.length, bytes.length).writeBytes(bytes);
      }
    };
  }
}
