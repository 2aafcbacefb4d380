package org.baton.core.member.transfer;

import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.baton.core.platform.Platform;
import org.baton.core.text.PlainTextLogger;
import org.jspecify.annotations.Nullable;

/**
 * Stores a byte string as chunks: the first few in memory, and the others in a temporary file.
 * Every chunk has {@link #CHUNK_BYTES}, except the last, which is shorter and may be empty.
 * Thread-safe. Access to a chunk in memory never blocks.
 */
final class Spool {
  static final int CHUNK_BYTES = 256 << 10;
  static final int MEMORY_CHUNK_COUNT = 4;

  /** These chunks cover an ordinary batch of history, which a file would slow down. */
  private static final int FILE_MEMORY_CHUNK_COUNT = 20;

  /** These chunks cover a batch of history with a large slot. */
  private static final int FALLBACK_CHUNK_COUNT = 64;

  private final Platform platform;
  private final Map<Integer, byte[]> memoryChunks = new ConcurrentHashMap<>();
  private @Nullable SeekableByteChannel file;
  private volatile boolean hasMemoryFallback;
  private volatile boolean closed;

  Spool(Platform platform) {
    this.platform = platform;
  }

  /**
   * Keeps the first 5 MiB in memory, and 16 MiB if the file cannot be written. Precedes any write.
   */
  void enableMemoryFallback() {
    hasMemoryFallback = true;
  }

  boolean isInMemory(int chunkIndex) {
    return chunkIndex < (hasMemoryFallback ? FILE_MEMORY_CHUNK_COUNT : MEMORY_CHUNK_COUNT);
  }

  static boolean isLast(byte[] chunk) {
    return chunk.length < CHUNK_BYTES;
  }

  /** Takes ownership of {@code chunk}. */
  void writeChunk(int chunkIndex, byte[] chunk) throws IOException {
    if (isInMemory(chunkIndex)) {
      requireOpen();
      memoryChunks.put(chunkIndex, chunk);
      return;
    }
    synchronized (this) {
      try {
        SeekableByteChannel channel = seekChunk(chunkIndex);
        for (ByteBuffer source = ByteBuffer.wrap(chunk); source.hasRemaining(); ) {
          channel.write(source);
        }
      } catch (IOException e) {
        if (closed || !hasMemoryFallback || chunkIndex >= FALLBACK_CHUNK_COUNT) {
          throw e;
        }
        memoryChunks.put(chunkIndex, chunk);
      }
    }
  }

  /** Returns a chunk that was written. The caller must not modify it. */
  byte[] readChunk(int chunkIndex) throws IOException {
    if (isInMemory(chunkIndex) || memoryChunks.containsKey(chunkIndex)) {
      byte[] chunk = memoryChunks.get(chunkIndex);
      requireOpen();
      return requireNonNull(chunk);
    }
    synchronized (this) {
      SeekableByteChannel channel = seekChunk(chunkIndex);
      byte[] chunk = new byte[Math.clamp(channel.size() - channel.position(), 0, CHUNK_BYTES)];
      for (ByteBuffer target = ByteBuffer.wrap(chunk); target.hasRemaining(); ) {
        if (channel.read(target) < 0) {
          throw new EOFException("the spool file ends inside chunk " + chunkIndex);
        }
      }
      return chunk;
    }
  }

  private SeekableByteChannel seekChunk(int chunkIndex) throws IOException {
    requireOpen();
    if (file == null) {
      file = platform.createSpoolFile();
    }
    return file.position((long) (chunkIndex - MEMORY_CHUNK_COUNT) * CHUNK_BYTES);
  }

  private void requireOpen() throws IOException {
    if (closed) {
      throw new IOException("the spool is closed");
    }
  }

  boolean isClosed() {
    return closed;
  }

  /** Deletes the content. Blocks if it has a file. */
  synchronized void close() {
    closed = true;
    memoryChunks.clear();
    if (file != null) {
      try {
        file.close();
      } catch (IOException e) {
        PlainTextLogger.getLogger(Spool.class).warn("cannot close a spool file", e);
      }
    }
  }
}
