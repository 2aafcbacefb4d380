package org.baton.core.memory;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The spool's files of an {@link InProcessNode}, on the heap. Their capacity starts as 0. */
public final class InProcessSpoolStorage implements SpoolStorage {
  private final Map<Long, byte[]> filesById = new HashMap<>();
  private long capacityBytes;

  public synchronized void setCapacityBytes(long byteCount) {
    capacityBytes = byteCount;
  }

  public synchronized long countStoredBytes() {
    return filesById.values().stream().mapToLong(it -> it.length).sum();
  }

  /** Changes the last byte of each file. */
  public synchronized void corruptFiles() {
    filesById.values().forEach(it -> it[it.length - 1]++);
  }

  @Override
  public synchronized void close() {
    filesById.clear();
  }

  @Override
  public synchronized long readCapacityBytes(long usedBytes) {
    return capacityBytes;
  }

  @Override
  public synchronized void writeFile(long fileId, List<ByteBuffer> parts) {
    ByteBuffer content = ByteBuffer.allocate(parts.stream().mapToInt(it -> it.remaining()).sum());
    parts.forEach(content::put);
    filesById.put(fileId, content.array());
  }

  @Override
  public synchronized void readFile(long fileId, ByteBuffer target) throws IOException {
    byte[] content = filesById.get(fileId);
    if (content == null) {
      throw new NoSuchFileException(Long.toString(fileId));
    }
    target.put(content);
  }

  @Override
  public synchronized void deleteFile(long fileId) {
    filesById.remove(fileId);
  }
}
