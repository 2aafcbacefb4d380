package org.baton.simulator.platform;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.SeekableByteChannel;
import java.util.Arrays;

/** A spool file on the heap. */
final class MemoryFile implements SeekableByteChannel {
  private byte[] bytes = new byte[0];
  private int size;
  private int position;
  private boolean open = true;

  @Override
  public int read(ByteBuffer destination) throws IOException {
    requireOpen();
    if (position >= size) {
      return -1;
    }
    int count = Math.min(destination.remaining(), size - position);
    destination.put(bytes, position, count);
    position += count;
    return count;
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    requireOpen();
    int count = source.remaining();
    if (position + count > bytes.length) {
      bytes = Arrays.copyOf(bytes, Math.max(position + count, 2 * bytes.length));
    }
    source.get(bytes, position, count);
    position += count;
    size = Math.max(size, position);
    return count;
  }

  @Override
  public long position() throws IOException {
    requireOpen();
    return position;
  }

  @Override
  public SeekableByteChannel position(long newPosition) throws IOException {
    requireOpen();
    position = Math.toIntExact(newPosition);
    return this;
  }

  @Override
  public long size() throws IOException {
    requireOpen();
    return size;
  }

  @Override
  public SeekableByteChannel truncate(long newSize) throws IOException {
    requireOpen();
    size = (int) Math.min(size, newSize);
    position = (int) Math.min(position, newSize);
    bytes = Arrays.copyOf(bytes, size);
    return this;
  }

  @Override
  public boolean isOpen() {
    return open;
  }

  @Override
  public void close() {
    open = false;
    bytes = new byte[0];
  }

  private void requireOpen() throws ClosedChannelException {
    if (!open) {
      throw new ClosedChannelException();
    }
  }
}
