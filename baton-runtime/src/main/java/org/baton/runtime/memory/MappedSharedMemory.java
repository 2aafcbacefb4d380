package org.baton.runtime.memory;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import io.netty.util.ReferenceCountUtil;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.Key;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.baton.core.platform.SharedMemory;
import org.baton.core.text.PlainTextLogger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** One member's access to the {@link Segment} files and the {@link HostIndex} of its host. */
public final class MappedSharedMemory implements SharedMemory, AutoCloseable {
  private static final Logger LOG = PlainTextLogger.getLogger(MappedSharedMemory.class);

  private final HostDirectory directory;
  private final HostIndex index;
  private final @Nullable Segment[] mappings = new Segment[HostIndex.SEGMENT_COUNT];
  private final long[] previousWriteCounts = new long[HostIndex.SEGMENT_COUNT];

  /** The segment to which this member appends. It is pinned and retained. */
  private @Nullable Segment output;

  private boolean creationFailed;

  private MappedSharedMemory(HostDirectory directory, HostIndex index) {
    this.directory = directory;
    this.index = index;
    Arrays.fill(previousWriteCounts, -1);
  }

  /** Joins the members of this user that pass equal arguments. */
  public static MappedSharedMemory open(Path parent, String group, String host) throws IOException {
    HostDirectory directory = HostDirectory.open(parent, group, host);
    try {
      return new MappedSharedMemory(directory, HostIndex.open(directory.getPath()));
    } catch (IOException e) {
      directory.close();
      throw e;
    }
  }

  /** Returns the value for {@link org.baton.api.Peer#sharedMemoryId}. */
  public long getId() {
    return index.getId();
  }

  @Override
  public @Nullable ByteBuf publish(Key key, int byteCount, Consumer<ByteBuffer> writer) {
    if (output == null || !output.hasSpace(byteCount) || isEvicted(output)) {
      closeOutput();
      output = claimSegment();
    }
    Segment segment = output;
    if (segment == null || !segment.hasSpace(byteCount)) {
      return null;
    }
    index.recordWrite(segment.getNumber());
    int location =
        segment.getNumber() * Segment.MAX_ENTRY_COUNT + segment.append(key, byteCount, writer);
    index.addLocation(computeHash(key), location);
    return read(location, key);
  }

  @Override
  public @Nullable ByteBuf find(Key key) {
    long hash = computeHash(key);
    for (int position = 0; position < HostIndex.BUCKET_SIZE; position++) {
      int location = index.getLocation(hash, position);
      ByteBuf bytes = location == HostIndex.NONE ? null : read(location, key);
      if (bytes != null) {
        return bytes;
      }
    }
    return null;
  }

  @Override
  public void evictUnchanged() {
    creationFailed = false;
    for (int number = 0; number < HostIndex.SEGMENT_COUNT; number++) {
      long writeCount = index.getWriteCount(number);
      if (writeCount == previousWriteCounts[number]) {
        evict(number);
      }
      previousWriteCounts[number] = writeCount;
      Segment mapping = mappings[number];
      if (mapping != null && isEvicted(mapping)) {
        unmap(number);
      }
    }
    if (output != null && isEvicted(output)) {
      closeOutput();
    }
  }

  /** Buffers that are not released yet stay valid. */
  @Override
  public void close() {
    closeOutput();
    IntStream.range(0, HostIndex.SEGMENT_COUNT).forEach(this::unmap);
    try {
      directory.close();
    } catch (IOException e) {
      LOG.warn("cannot delete {}: {}", directory.getPath(), e.toString());
    }
  }

  /** A location may be out of date, so the key is compared after the segment is pinned. */
  private @Nullable ByteBuf read(int location, Key key) {
    int number = location / Segment.MAX_ENTRY_COUNT;
    int entryIndex = location % Segment.MAX_ENTRY_COUNT;
    int version = index.pin(number);
    if (version == HostIndex.NONE) {
      return null;
    }
    try {
      Segment segment = map(number, version);
      if (segment.contains(entryIndex, key)) {
        segment.retain();
        return new PinnedBuffer(segment, segment.sliceEntry(entryIndex));
      }
    } catch (IOException e) {
      LOG.debug("cannot map segment {}, which may have been evicted", number, e);
    }
    index.unpin(number, version);
    return null;
  }

  /** Takes the lowest free number, so that members keep using the pages that they have mapped. */
  private @Nullable Segment claimSegment() {
    for (int number = 0; number < HostIndex.SEGMENT_COUNT; number++) {
      int version = index.claim(number, !creationFailed);
      if (version == HostIndex.NONE) {
        continue;
      }
      try {
        if (Files.notExists(getPath(number, version))) {
          Segment.createFile(getPath(number, version));
        }
        Segment segment = map(number, version);
        segment.clear();
        if (index.pinClaimed(number, version)) {
          segment.retain();
          return segment;
        }
      } catch (IOException e) {
        LOG.warn(
            "cannot extend the shared memory in {}, so blocks go over the network: {}",
            directory.getPath(),
            e.toString());
        creationFailed = true;
        evict(number);
      }
      deleteFile(number, version);
    }
    return null;
  }

  private void closeOutput() {
    if (output != null) {
      unpin(output);
      output = null;
    }
  }

  private void unpin(Segment segment) {
    index.unpin(segment.getNumber(), segment.getVersion());
    segment.release();
  }

  private Segment map(int number, int version) throws IOException {
    Segment segment = mappings[number];
    if (segment == null || segment.getVersion() != version) {
      unmap(number);
      segment = new Segment(getPath(number, version), number, version);
      mappings[number] = segment;
    }
    return segment;
  }

  private void unmap(int number) {
    ReferenceCountUtil.release(mappings[number]);
    mappings[number] = null;
  }

  private void evict(int number) {
    int version = index.evict(number);
    if (version != HostIndex.NONE) {
      deleteFile(number, version);
    }
  }

  private void deleteFile(int number, int version) {
    try {
      Files.deleteIfExists(getPath(number, version));
    } catch (IOException e) {
      LOG.warn("cannot delete {}: {}", getPath(number, version), e.toString());
    }
  }

  private boolean isEvicted(Segment segment) {
    return !index.isCurrent(segment.getNumber(), segment.getVersion());
  }

  /** The id keeps two indexes apart, should someone delete the directory under running members. */
  private Path getPath(int number, int version) {
    return directory
        .getPath()
        .resolve("segment-" + Long.toHexString(getId()) + "-" + number + "-" + version);
  }

  private static long computeHash(Key key) {
    long sum = key.block().writerId() + key.block().sequence() + (key.namespace() << Integer.SIZE);
    return new SplittableRandom(sum).nextLong();
  }

  /** An entry's bytes. It owns one pin and one reference of its segment. */
  private final class PinnedBuffer extends UnpooledDirectByteBuf {
    private final Segment segment;

    PinnedBuffer(Segment segment, ByteBuffer bytes) {
      super(UnpooledByteBufAllocator.DEFAULT, bytes, bytes.remaining());
      this.segment = segment;
    }

    @Override
    protected void deallocate() {
      super.deallocate();
      unpin(segment);
    }
  }
}
