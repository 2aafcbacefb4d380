package org.baton.runtime.disk;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.SeekableByteChannel;

/** A file that copies itself to a fallback file when a write fails. It moves at most once. */
final class FallbackChannel implements SeekableByteChannel {
  @FunctionalInterface
  interface FileFactory {
    SeekableByteChannel createFile() throws IOException;
  }

  private final FileFactory fallbackFactory;
  private volatile SeekableByteChannel file;
  private volatile boolean closed;
  private boolean hasMoved;

  FallbackChannel(SeekableByteChannel file, FileFactory fallbackFactory) {
    this.file = file;
    this.fallbackFactory = fallbackFactory;
  }

  @Override
  public int write(ByteBuffer source) throws IOException {
    try {
      return file.write(source);
    } catch (IOException e) {
      if (hasMoved || !file.isOpen()) {
        throw e;
      }
      try {
        moveToFallback();
      } catch (IOException fallbackFailure) {
        e.addSuppressed(fallbackFailure);
        throw e;
      }
      return file.write(source);
    }
  }

  /** After a failure, the content stays readable in the original file. */
  private void moveToFallback() throws IOException {
    SeekableByteChannel original = file;
    long position = original.position();
    SeekableByteChannel fallback = fallbackFactory.createFile();
    try {
      Channels.newInputStream(original.position(0)).transferTo(Channels.newOutputStream(fallback));
      file = fallback;
      hasMoved = true;
    } finally {
      (hasMoved ? original : fallback).close();
      if (closed) {
        // Another thread has closed only the original.
        file.close();
      }
      file.position(position);
    }
  }

  @Override
  public int read(ByteBuffer destination) throws IOException {
    return file.read(destination);
  }

  @Override
  public long position() throws IOException {
    return file.position();
  }

  @Override
  public SeekableByteChannel position(long newPosition) throws IOException {
    file.position(newPosition);
    return this;
  }

  @Override
  public long size() throws IOException {
    return file.size();
  }

  @Override
  public SeekableByteChannel truncate(long size) throws IOException {
    file.truncate(size);
    return this;
  }

  @Override
  public boolean isOpen() {
    return file.isOpen();
  }

  @Override
  public void close() throws IOException {
    closed = true;
    file.close();
  }
}
