package org.baton.simulator.disk;

import static java.util.Objects.requireNonNull;

import java.io.EOFException;
import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.baton.core.platform.Disk;

/** A {@link Disk} that keeps no more through a power loss than the contract promises. */
public final class SimulatedDisk implements Disk {
  /** Smaller than a real sector, so that small test files tear too. */
  private static final int SECTOR_BYTES = 64;

  private final NavigableMap<String, Content> files = new TreeMap<>();
  private final NavigableMap<String, Content> durableFiles = new TreeMap<>();
  private final List<Consumer<Map<String, Content>>> unsyncedOperations = new ArrayList<>();
  private long capacityBytes = Long.MAX_VALUE;
  private long maxFileCount = Long.MAX_VALUE;
  private long remainingOperations = Long.MAX_VALUE;
  private long operationCount;
  private long interruptedOperation = Long.MAX_VALUE;
  private Runnable interruptListener = () -> {};
  private boolean failsSyncs;
  private boolean failsReads;
  private int powerLossCount;
  private int openFileCount;
  private long lookupCount;
  private long writtenBytes;
  private long readBytes;

  private static final class Content {
    byte[] bytes = new byte[0];
    int size;
    int syncedSize;

    /** The offsets that were overwritten since the last sync. */
    final BitSet dirtyOffsets = new BitSet();

    /** The offsets that a failed sync has left readable, and that no later sync writes. */
    final BitSet unwrittenOffsets = new BitSet();
  }

  public long getCapacityBytes() {
    return capacityBytes;
  }

  /** Appends fail, after a partial write, once all files together have this size. */
  public void setCapacityBytes(long value) {
    capacityBytes = value;
  }

  /** Limits the inodes. */
  public void setMaxFileCount(long value) {
    maxFileCount = value;
  }

  /** Makes every change and sync fail after {@code count} more, until a power loss. */
  public void failAfter(long count) {
    remainingOperations = count;
  }

  /** Makes the syncs of files fail. As on Linux, their bytes stay readable until a power loss. */
  public void setFailsSyncs(boolean value) {
    failsSyncs = value;
  }

  /** Makes the reads of files fail. The directory can still be listed, as from a cache. */
  public void setFailsReads(boolean value) {
    failsReads = value;
  }

  /** Returns the number of changes and syncs so far. */
  public long getOperationCount() {
    return operationCount;
  }

  /**
   * Lets {@code count} more changes and syncs succeed. The next one calls {@code listener}, and
   * fails like all that follow it. Replaces the previous call.
   */
  public void interruptAfter(long count, Runnable listener) {
    interruptedOperation = operationCount + count;
    interruptListener = listener;
  }

  public void cancelInterrupt() {
    interruptedOperation = Long.MAX_VALUE;
  }

  /**
   * Closes all files. Each unsynced directory operation is kept or undone on its own. A file keeps
   * a random part of its unsynced bytes, in which any sector may hold zeros or garbage.
   */
  public void losePower(RandomGenerator random) {
    unsyncedOperations.removeIf(_ -> random.nextBoolean());
    applyUnsyncedOperations();
    files.clear();
    files.putAll(durableFiles);
    files.values().forEach(content -> tearUnsyncedBytes(content, random));
    remainingOperations = Long.MAX_VALUE;
    powerLossCount++;
    openFileCount = 0;
  }

  private static void tearUnsyncedBytes(Content content, RandomGenerator random) {
    content.unwrittenOffsets.stream().forEach(offset -> content.bytes[offset] = 0);
    content.unwrittenOffsets.clear();
    tearOverwrittenBytes(content, random);
    if (random.nextBoolean()) {
      content.size = random.nextInt(content.syncedSize, content.size + 1);
    }
    for (int count = random.nextInt(3); count > 0 && content.size > content.syncedSize; count--) {
      int sector = random.nextInt(content.syncedSize, content.size) / SECTOR_BYTES * SECTOR_BYTES;
      Arrays.fill(
          content.bytes,
          Math.max(sector, content.syncedSize),
          Math.min(sector + SECTOR_BYTES, content.size),
          (byte) (random.nextBoolean() ? 0 : random.nextInt()));
    }
    content.syncedSize = content.size;
  }

  /** Only zeros are ever overwritten, so a lost sector has zeros again, or garbage. */
  private static void tearOverwrittenBytes(Content content, RandomGenerator random) {
    BitSet dirty = content.dirtyOffsets;
    double lossRate = dirty.isEmpty() || random.nextBoolean() ? 0 : random.nextDouble();
    for (int start = dirty.nextSetBit(0), end; start >= 0; start = dirty.nextSetBit(end)) {
      end = Math.min(dirty.nextClearBit(start), (start / SECTOR_BYTES + 1) * SECTOR_BYTES);
      if (random.nextDouble() < lossRate) {
        Arrays.fill(
            content.bytes, start, end, (byte) (random.nextBoolean() ? 0 : random.nextInt()));
      }
    }
    dirty.clear();
  }

  /** Returns a disk with the files' current content, all of it durable, like a backup. */
  public SimulatedDisk copy() {
    var copy = new SimulatedDisk();
    copy.restore(this);
    return copy;
  }

  /** Replaces all files durably with those of {@code backup}. Open files stay usable. */
  public void restore(SimulatedDisk backup) {
    listFiles().forEach(this::removeFile);
    backup.files.keySet().forEach(name -> setContent(name, backup.getContent(name)));
  }

  /** Deletes a file durably, like another program. Open files stay usable. */
  public void removeFile(String name) {
    applyUnsyncedOperations();
    files.remove(name);
    durableFiles.remove(name);
  }

  /**
   * Shortens an existing file to at most {@code size} bytes. Open files see the change, and the
   * next append leaves a hole of zeros.
   */
  public void truncateFile(String name, int size) {
    Content content = requireNonNull(files.get(name), name);
    content.size = Math.min(content.size, size);
    content.syncedSize = Math.min(content.syncedSize, size);
  }

  /** Flips the lowest bit at {@code offset} of an existing file. Open files see the change. */
  public void flipBit(String name, int offset) {
    Content content = requireNonNull(files.get(name), name);
    content.bytes[Objects.checkIndex(offset, content.size)] ^= 1;
  }

  /** Returns 0 if there is no such file. */
  public int getSize(String name) {
    return files.getOrDefault(name, new Content()).size;
  }

  public byte[] getContent(String name) {
    Content content = files.getOrDefault(name, new Content());
    return Arrays.copyOf(content.bytes, content.size);
  }

  /** Replaces a file durably, for example with a corrupted version. */
  public void setContent(String name, byte[] bytes) {
    var content = new Content();
    content.bytes = bytes.clone();
    content.size = bytes.length;
    content.syncedSize = bytes.length;
    applyUnsyncedOperations();
    files.put(name, content);
    durableFiles.put(name, content);
  }

  public long getUsedBytes() {
    return files.values().stream().mapToLong(content -> content.size).sum();
  }

  public long getWrittenBytes() {
    return writtenBytes;
  }

  public long getReadBytes() {
    return readBytes;
  }

  public int getOpenFileCount() {
    return openFileCount;
  }

  /** Returns the number of names that were listed, plus that of the files opened for reading. */
  public long getLookupCount() {
    return lookupCount;
  }

  @Override
  public List<String> listFiles() {
    lookupCount += files.size();
    return List.copyOf(files.keySet());
  }

  @Override
  public long getUsableBytes() {
    return capacityBytes == Long.MAX_VALUE ? capacityBytes : capacityBytes - getUsedBytes();
  }

  @Override
  public long getUsableFileCount() {
    return maxFileCount - files.size();
  }

  @Override
  public File createFile(String name) throws IOException {
    if (files.containsKey(name)) {
      throw new FileAlreadyExistsException(name);
    }
    if (getUsableFileCount() <= 0) {
      throw new IOException("No space left on device");
    }
    var content = new Content();
    changeDirectory(directory -> directory.put(name, content));
    return new OpenFile(content, false);
  }

  @Override
  public File openFile(String name) throws IOException {
    lookupCount++;
    return new OpenFile(requireFile(name), false);
  }

  @Override
  public File openForOverwriting(String name) throws IOException {
    return new OpenFile(requireFile(name), true);
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    Content content = requireFile(source);
    changeDirectory(
        directory -> {
          directory.remove(source);
          directory.put(target, content);
        });
  }

  @Override
  public void deleteFile(String name) throws IOException {
    changeDirectory(directory -> directory.remove(name));
  }

  @Override
  public void syncDirectory() throws IOException {
    countOperation();
    applyUnsyncedOperations();
  }

  private void applyUnsyncedOperations() {
    unsyncedOperations.forEach(operation -> operation.accept(durableFiles));
    unsyncedOperations.clear();
  }

  private void changeDirectory(Consumer<Map<String, Content>> operation) throws IOException {
    countOperation();
    operation.accept(files);
    unsyncedOperations.add(operation);
  }

  private Content requireFile(String name) throws NoSuchFileException {
    Content content = files.get(name);
    if (content == null) {
      throw new NoSuchFileException(name);
    }
    return content;
  }

  private void countOperation() throws IOException {
    if (operationCount == interruptedOperation) {
      cancelInterrupt();
      remainingOperations = 0;
      interruptListener.run();
    }
    if (remainingOperations == 0) {
      throw new IOException("Input/output error");
    }
    remainingOperations--;
    operationCount++;
  }

  private final class OpenFile implements File {
    private final Content content;
    private final boolean overwrites;
    private final int powerLossCountAtOpen = powerLossCount;
    private boolean closed;
    private int appendOffset;

    OpenFile(Content content, boolean overwrites) {
      this.overwrites = overwrites;
      this.content = content;
      openFileCount++;
    }

    @Override
    public long getSize() throws IOException {
      checkOpen();
      return content.size;
    }

    @Override
    public void read(long offset, ByteBuffer destination) throws IOException {
      if (failsReads) {
        throw new IOException("Input/output error");
      }
      if (offset + destination.remaining() > getSize()) {
        throw new EOFException("the file ends at offset " + content.size);
      }
      readBytes += destination.remaining();
      destination.put(content.bytes, (int) offset, destination.remaining());
    }

    @Override
    public void append(ByteBuffer... sources) throws IOException {
      checkOpen();
      countOperation();
      if (content.size < appendOffset) {
        Arrays.fill(content.bytes, content.size, appendOffset, (byte) 0);
        content.size = appendOffset;
      }
      for (ByteBuffer source : sources) {
        if (overwrites) {
          overwrite(source);
          continue;
        }
        long freeBytes = getUsableBytes();
        int length = Math.clamp(freeBytes, 0, source.remaining());
        if (content.size + length > content.bytes.length) {
          content.bytes = Arrays.copyOf(content.bytes, 2 * content.size + length);
        }
        source.get(content.bytes, content.size, length);
        content.size += length;
        appendOffset = content.size;
        writtenBytes += length;
        if (source.hasRemaining()) {
          throw new IOException("No space left on device");
        }
      }
    }

    private void overwrite(ByteBuffer source) {
      int end = appendOffset + source.remaining();
      source.get(content.bytes, appendOffset, end - appendOffset);
      content.dirtyOffsets.set(appendOffset, end);
      content.size = Math.max(content.size, end);
      writtenBytes += end - appendOffset;
      appendOffset = end;
    }

    @Override
    public void sync() throws IOException {
      checkOpen();
      countOperation();
      int firstDirtyOffset = content.syncedSize;
      content.syncedSize = content.size;
      if (failsSyncs) {
        content.unwrittenOffsets.set(firstDirtyOffset, content.size);
        content.unwrittenOffsets.or(content.dirtyOffsets);
        content.dirtyOffsets.clear();
        throw new IOException("Input/output error");
      }
      content.dirtyOffsets.clear();
    }

    @Override
    public void close() {
      if (isOpen()) {
        closed = true;
        openFileCount--;
      }
    }

    private boolean isOpen() {
      return !closed && powerLossCountAtOpen == powerLossCount;
    }

    private void checkOpen() throws ClosedChannelException {
      if (!isOpen()) {
        throw new ClosedChannelException();
      }
    }
  }
}
