package org.baton.core.platform;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.function.Consumer;
import org.baton.spi.service.BlockId;
import org.jspecify.annotations.Nullable;

/**
 * A cache of immutable byte strings for the members with one {@link
 * org.baton.api.Peer#sharedMemoryId}. Any entry may be lost, but a buffer that a member obtained
 * stays intact until that member releases it, whatever happens to the others. No call waits for
 * another member. Only the protocol thread calls it; any thread may release a buffer.
 */
public interface SharedMemory {
  /** The minimum time between a member's calls of {@link #evictUnchanged}. */
  Duration EVICTION_INTERVAL = Duration.ofSeconds(10);

  /** Equal keys must name equal bytes. */
  record Key(long namespace, BlockId block) {}

  /** Returns the bytes that {@code writer} put, or null if there is no space. */
  @Nullable ByteBuf publish(Key key, int byteCount, Consumer<ByteBuffer> writer);

  @Nullable ByteBuf find(Key key);

  /** Gives up what has not been written since the previous call, even if a dead member held it. */
  void evictUnchanged();
}
