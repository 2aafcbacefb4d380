package org.baton.core.member.archive;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicLong;
import org.baton.core.platform.Disk;
import org.baton.core.platform.FileIndex;

/**
 * Remembers the files that were published through it, and notices when another program deletes or
 * truncates one. Writes and syncs do not: they succeed on a deleted file.
 */
final class AuditedDisk implements Disk {
  static final long INTERVAL_NANOS = SECONDS.toNanos(1);

  private final Disk disk;
  private final Map<String, CountingFile> temporaryFiles = new ConcurrentSkipListMap<>();
  private final Map<String, CountingFile> publishedFiles = new ConcurrentSkipListMap<>();
  private final AtomicLong segmentBytes = new AtomicLong();

  AuditedDisk(Disk disk) {
    this.disk = disk;
  }

  /**
   * Returns the bytes that were appended to files after their publication, as only segments are.
   */
  long getSegmentBytes() {
    return segmentBytes.get();
  }

  /** Includes the existing file {@code name}, at its current size, in {@link #verifyFiles}. */
  void trackFile(String name) throws IOException {
    try (var file = new CountingFile(disk.openFile(name))) {
      file.byteCount = file.getSize();
      publishedFiles.put(name, file);
    }
  }

  boolean isTracking(String name) {
    return publishedFiles.containsKey(name);
  }

  /** Throws unless each published file still has the bytes that were appended to it. */
  AuditedDisk verifyFiles() throws IOException {
    for (Map.Entry<String, CountingFile> entry : publishedFiles.entrySet()) {
      String name = entry.getKey();
      long expectedSize = entry.getValue().byteCount;
      String damage;
      try (File file = disk.openFile(name)) {
        long size = file.getSize();
        damage = size < expectedSize ? "has " + size + " of its " + expectedSize + " bytes" : null;
      } catch (NoSuchFileException _) {
        damage = "was deleted";
      }
      // Another thread may have deleted or replaced the file through this object meanwhile.
      if (damage != null && entry.getValue().equals(publishedFiles.get(name))) {
        throw new IOException("the file " + name + " in " + disk + " " + damage);
      }
    }
    return this;
  }

  @Override
  public List<String> listFiles() throws IOException {
    return disk.listFiles();
  }

  @Override
  public FileIndex getIndex() throws IOException {
    return disk.getIndex();
  }

  @Override
  public long getUsableBytes() throws IOException {
    return disk.getUsableBytes();
  }

  @Override
  public long getUsableFileCount() throws IOException {
    return disk.getUsableFileCount();
  }

  @Override
  public boolean hasOtherLinks(String name) throws IOException {
    return disk.hasOtherLinks(name);
  }

  @Override
  public File createFile(String name) throws IOException {
    return trackTemporaryFile(name, disk.createFile(name));
  }

  @Override
  public File openForOverwriting(String name) throws IOException {
    return trackTemporaryFile(name, disk.openForOverwriting(name));
  }

  private File trackTemporaryFile(String name, File opened) {
    CountingFile file = new CountingFile(opened);
    temporaryFiles.put(name, file);
    return file;
  }

  @Override
  public File openFile(String name) throws IOException {
    return disk.openFile(name);
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    publishedFiles.remove(source);
    publishedFiles.remove(target);
    disk.renameFile(source, target);
    CountingFile file = temporaryFiles.remove(source);
    if (file != null) {
      file.published = true;
      publishedFiles.put(target, file);
    }
  }

  @Override
  public void deleteFile(String name) throws IOException {
    temporaryFiles.remove(name);
    publishedFiles.remove(name);
    disk.deleteFile(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    disk.syncDirectory();
  }

  private final class CountingFile implements File {
    private final File file;
    private volatile long byteCount;
    private boolean published;

    CountingFile(File file) {
      this.file = file;
    }

    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public void read(long offset, ByteBuffer destination) throws IOException {
      file.read(offset, destination);
    }

    @Override
    public void append(ByteBuffer... sources) throws IOException {
      long endOffset = byteCount;
      for (ByteBuffer source : sources) {
        endOffset += source.remaining();
      }
      file.append(sources);
      segmentBytes.addAndGet(published ? endOffset - byteCount : 0);
      byteCount = endOffset;
    }

    @Override
    public void sync() throws IOException {
      file.sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
