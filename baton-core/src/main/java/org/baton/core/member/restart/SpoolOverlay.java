package org.baton.core.member.restart;

import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import org.baton.core.platform.Disk;
import org.baton.core.platform.FileIndex;
import org.baton.core.platform.Platform;

/**
 * Shows a data directory with added files, which are spool files and not durable. A history that
 * several directories hold between them may not fit into one.
 */
final class SpoolOverlay implements Disk, Closeable {
  private final Disk base;
  private final Platform platform;
  private final Map<String, SeekableByteChannel> addedFiles = new ConcurrentHashMap<>();

  SpoolOverlay(Platform platform) {
    this.base = platform.getDisk().orElseThrow();
    this.platform = platform;
  }

  @Override
  public List<String> listFiles() throws IOException {
    return Stream.concat(base.listFiles().stream(), addedFiles.keySet().stream())
        .distinct()
        .toList();
  }

  /** Omits the history, which no restart reads. */
  @Override
  public FileIndex getIndex() throws IOException {
    return new FileIndex(
        Stream.concat(base.getIndex().getOtherNames().stream(), addedFiles.keySet().stream())
            .toList());
  }

  @Override
  public File openForOverwriting(String name) throws IOException {
    throw new IOException("the copied file " + name + " cannot be overwritten");
  }

  @Override
  public File createFile(String name) throws IOException {
    SeekableByteChannel channel = platform.createSpoolFile();
    addedFiles.put(name, channel);
    return new SpoolFile(channel);
  }

  @Override
  public File openFile(String name) throws IOException {
    SeekableByteChannel channel = addedFiles.get(name);
    return channel == null ? base.openFile(name) : new SpoolFile(channel);
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    SeekableByteChannel channel = addedFiles.remove(source);
    if (channel == null) {
      throw new NoSuchFileException(source);
    }
    addedFiles.put(target, channel);
  }

  /** Deletes only an added file. */
  @Override
  public void deleteFile(String name) throws IOException {
    SeekableByteChannel channel = addedFiles.remove(name);
    if (channel != null) {
      channel.close();
    }
  }

  @Override
  public void syncDirectory() {}

  @Override
  public long getUsableBytes() {
    return Long.MAX_VALUE;
  }

  @Override
  public void close() throws IOException {
    for (String name : addedFiles.keySet()) {
      deleteFile(name);
    }
  }

  /** One thread at a time uses it. */
  private record SpoolFile(SeekableByteChannel channel) implements File {
    @Override
    public long getSize() throws IOException {
      return channel.size();
    }

    @Override
    public void read(long offset, ByteBuffer destination) throws IOException {
      channel.position(offset);
      while (destination.hasRemaining()) {
        if (channel.read(destination) < 0) {
          throw new EOFException("the spool file ends at offset " + channel.size());
        }
      }
    }

    @Override
    public void append(ByteBuffer... sources) throws IOException {
      channel.position(channel.size());
      for (ByteBuffer source : sources) {
        while (source.hasRemaining()) {
          channel.write(source);
        }
      }
    }

    @Override
    public void sync() {}

    @Override
    public void close() {}
  }
}
