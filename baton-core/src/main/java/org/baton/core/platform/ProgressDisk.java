package org.baton.core.platform;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/** Runs {@code onProgress} before each operation, so that only a single one can time out. */
public final class ProgressDisk implements Disk {
  private final Disk disk;
  private final Runnable onProgress;

  public ProgressDisk(Disk disk, Runnable onProgress) {
    this.disk = disk;
    this.onProgress = onProgress;
  }

  private <T> T reportProgress(T target) {
    onProgress.run();
    return target;
  }

  @Override
  public List<String> listFiles() throws IOException {
    return reportProgress(disk).listFiles();
  }

  @Override
  public FileIndex getIndex() throws IOException {
    return reportProgress(disk).getIndex();
  }

  @Override
  public long getUsableBytes() throws IOException {
    return reportProgress(disk).getUsableBytes();
  }

  @Override
  public long getUsableFileCount() throws IOException {
    return reportProgress(disk).getUsableFileCount();
  }

  @Override
  public boolean hasOtherLinks(String name) throws IOException {
    return reportProgress(disk).hasOtherLinks(name);
  }

  @Override
  public File createFile(String name) throws IOException {
    return new ProgressFile(reportProgress(disk).createFile(name));
  }

  @Override
  public File openFile(String name) throws IOException {
    return new ProgressFile(reportProgress(disk).openFile(name));
  }

  @Override
  public File openForOverwriting(String name) throws IOException {
    return new ProgressFile(reportProgress(disk).openForOverwriting(name));
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    reportProgress(disk).renameFile(source, target);
  }

  @Override
  public void deleteFile(String name) throws IOException {
    reportProgress(disk).deleteFile(name);
  }

  @Override
  public void syncDirectory() throws IOException {
    reportProgress(disk).syncDirectory();
  }

  @Override
  public String toString() {
    return disk.toString();
  }

  private final class ProgressFile implements File {
    private final File file;

    ProgressFile(File file) {
      this.file = file;
    }

    @Override
    public long getSize() throws IOException {
      return reportProgress(file).getSize();
    }

    @Override
    public void read(long offset, ByteBuffer destination) throws IOException {
      reportProgress(file).read(offset, destination);
    }

    @Override
    public void append(ByteBuffer... sources) throws IOException {
      reportProgress(file).append(sources);
    }

    @Override
    public void sync() throws IOException {
      reportProgress(file).sync();
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
