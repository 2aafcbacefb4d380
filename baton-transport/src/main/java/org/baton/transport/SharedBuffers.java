package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The scratch buffers of all connections on one event loop. No content outlives the read or the
 * write that uses them, so they stay in the CPU cache.
 */
final class SharedBuffers implements AutoCloseable {
  /** Bytes from a socket. */
  final ByteBuf socketInput;

  /** Bytes from a TLS engine that belong to no large frame. */
  final ByteBuf decryptedInput;

  final ByteBuffer frameOutput;
  final ByteBuffer encryptedOutput;

  private final List<ByteBuf> buffers = new ArrayList<>();

  SharedBuffers(ByteBufAllocator allocator) {
    socketInput = allocateBuffer(allocator, 128 << 10);
    decryptedInput = allocateBuffer(allocator, TlsStream.MAX_RECORD_BYTES);
    frameOutput = allocateView(allocator, 64 << 10);
    encryptedOutput = allocateView(allocator, 160 << 10);
  }

  private ByteBuf allocateBuffer(ByteBufAllocator allocator, int capacity) {
    buffers.add(allocator.directBuffer(capacity, capacity));
    return buffers.getLast();
  }

  private ByteBuffer allocateView(ByteBufAllocator allocator, int capacity) {
    return allocateBuffer(allocator, capacity).nioBuffer(0, capacity);
  }

  @Override
  public void close() {
    buffers.forEach(ByteBuf::release);
  }
}
