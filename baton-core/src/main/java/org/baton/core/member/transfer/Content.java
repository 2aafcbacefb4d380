package org.baton.core.member.transfer;

import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.util.BitSet;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.baton.core.platform.Platform;
import org.baton.core.text.PlainTextLogger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * A snapshot or a jar, which may still be growing. This is the protocol thread's non-blocking view
 * of a {@link Spool}: it tracks which chunks are stored, and moves disk access to the background.
 */
final class Content {
  private static final Logger LOG = PlainTextLogger.getLogger(Content.class);

  /** Produces the bytes, on a background thread. */
  @FunctionalInterface
  interface Producer {
    void writeTo(OutputStream output) throws IOException;
  }

  @FunctionalInterface
  private interface ChunkOperation {
    byte[] run() throws IOException;
  }

  private final ContentKey key;
  private final Spool spool;
  private final Executor protocolExecutor;
  private final Executor backgroundExecutor;
  private final Consumer<Content> onChange;
  private final BitSet receivedChunks = new BitSet();
  private final BitSet storedChunks = new BitSet();
  private int chunkCount = Integer.MAX_VALUE;
  private long byteCount;
  private @Nullable String failure;

  /** {@code onChange} runs after each stored chunk, and after a failure. */
  Content(
      ContentKey key, Platform platform, Executor protocolExecutor, Consumer<Content> onChange) {
    this.key = key;
    this.spool = new Spool(platform);
    this.protocolExecutor = protocolExecutor;
    this.backgroundExecutor = platform.getBackgroundExecutor();
    this.onChange = onChange;
  }

  ContentKey getKey() {
    return key;
  }

  /** Returns the number of chunks, or {@link Integer#MAX_VALUE} until the last one is stored. */
  int getChunkCount() {
    return chunkCount;
  }

  /** Returns the index of the first chunk that is not stored. */
  int getStoredPrefix() {
    return storedChunks.nextClearBit(0);
  }

  /** Tells whether a chunk is stored, or on its way to the disk. */
  boolean isReceived(int chunkIndex) {
    return receivedChunks.get(chunkIndex);
  }

  boolean isStored(int chunkIndex) {
    return storedChunks.get(chunkIndex);
  }

  /** Tells whether a received chunk has yet to reach the disk. */
  boolean isWritePending() {
    return !receivedChunks.equals(storedChunks);
  }

  boolean isComplete() {
    return failure == null && getStoredPrefix() >= chunkCount;
  }

  /** Returns why the content cannot be read or completed, or null. */
  @Nullable String getFailure() {
    return failure;
  }

  void storeChunk(int chunkIndex, byte[] chunk) {
    receivedChunks.set(chunkIndex);
    accessChunk(
        chunkIndex,
        () -> {
          spool.writeChunk(chunkIndex, chunk);
          return chunk;
        },
        _ -> markStored(chunkIndex, chunk.length));
  }

  void readChunk(int chunkIndex, Consumer<byte[]> onRead) {
    accessChunk(chunkIndex, () -> spool.readChunk(chunkIndex), onRead);
  }

  private void accessChunk(int chunkIndex, ChunkOperation operation, Consumer<byte[]> onSuccess) {
    boolean inMemory = spool.isInMemory(chunkIndex);
    Executor operationExecutor = inMemory ? Runnable::run : backgroundExecutor;
    Executor resultExecutor = inMemory ? Runnable::run : protocolExecutor;
    operationExecutor.execute(
        () -> {
          try {
            byte[] chunk = operation.run();
            resultExecutor.execute(() -> onSuccess.accept(chunk));
          } catch (IOException e) {
            resultExecutor.execute(() -> fail("the spool file failed: " + e));
          }
        });
  }

  /** Fills the content in the background. Chunks become readable one by one. */
  void produce(Producer producer) {
    produce(backgroundExecutor, producer);
  }

  void produce(Executor executor, Producer producer) {
    executor.execute(
        () -> {
          ChunkOutputStream output = new ChunkOutputStream(this::writeProducedChunk);
          try {
            producer.writeTo(output);
            output.finish();
          } catch (Throwable cause) {
            protocolExecutor.execute(() -> failProduction(cause));
          }
        });
  }

  private void writeProducedChunk(int chunkIndex, byte[] chunk) throws IOException {
    try {
      spool.writeChunk(chunkIndex, chunk);
    } catch (IOException e) {
      // The producer may swallow the exception, but the content has a gap now.
      protocolExecutor.execute(() -> failProduction(e));
      throw e;
    }
    int chunkBytes = chunk.length;
    protocolExecutor.execute(() -> markStored(chunkIndex, chunkBytes));
  }

  void failProduction(Throwable cause) {
    if (failure == null) {
      LOG.warn("cannot write {}", key, cause);
      fail("cannot write it: " + cause);
    }
  }

  private void markStored(int chunkIndex, int chunkBytes) {
    if (failure == null) {
      receivedChunks.set(chunkIndex);
      storedChunks.set(chunkIndex);
      if (chunkBytes < Spool.CHUNK_BYTES) {
        byteCount = (long) chunkIndex * Spool.CHUNK_BYTES + chunkBytes;
        chunkCount = chunkIndex + 1;
      }
      onChange.accept(this);
    }
  }

  /** Deletes the bytes, unless an earlier failure has. Pending readers learn {@code reason}. */
  void fail(String reason) {
    if (failure == null) {
      failure = reason;
      backgroundExecutor.execute(spool::close);
      onChange.accept(this);
    }
  }

  /** Opens complete content, for any thread. Reads within the first chunk do not block. */
  InputStream openStream(Runnable onClose) {
    return new SpoolInputStream(spool, byteCount, onClose);
  }

  /** Tells whether the bytes are deleted, which after a failure happens in the background. */
  boolean isClosed() {
    return spool.isClosed();
  }

  /** Deletes the bytes on the calling thread, which may block. */
  void close() {
    spool.close();
  }

  /** See {@link Spool#enableMemoryFallback}. */
  void enableMemoryFallback() {
    spool.enableMemoryFallback();
  }
}
