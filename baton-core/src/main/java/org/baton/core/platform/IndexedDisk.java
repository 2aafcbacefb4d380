package org.baton.core.platform;

import java.io.IOException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps a {@link FileIndex} current with its own changes, so that the cost of {@link #getIndex}
 * does not grow with the directory. It finds the changes of other programs when it lists the
 * directory again: in {@link #listFiles}, after an indexed file was missing, and periodically.
 * Thread-safe. No lock is held during a call to the disk.
 */
public final class IndexedDisk implements Disk {
  /** The periodic listings read this many names for each call of {@link #getIndex}. */
  private static final int NAMES_PER_CALL = 16;

  @FunctionalInterface
  private interface Change<T> {
    T apply() throws IOException;
  }

  private record Listing(List<String> names, FileIndex index) {}

  private final Disk disk;

  /** Is null while the contents of the directory are unknown. */
  private @Nullable FileIndex index;

  private int remainingCallCount;
  private long startedChangeCount;
  private long finishedChangeCount;

  public IndexedDisk(Disk disk) {
    this.disk = disk;
  }

  @Override
  public FileIndex getIndex() throws IOException {
    synchronized (this) {
      if (index != null && remainingCallCount-- > 0) {
        return index;
      }
    }
    return readListing().index();
  }

  @Override
  public List<String> listFiles() throws IOException {
    return readListing().names();
  }

  private Listing readListing() throws IOException {
    long earlierChangeCount;
    FileIndex previous;
    synchronized (this) {
      earlierChangeCount = finishedChangeCount;
      previous = index;
    }
    List<String> names = disk.listFiles();
    // A new index makes its users read all names again, but bounds the list of changes.
    FileIndex listed =
        previous != null && previous.getChangeCount() <= names.size() && previous.hasExactly(names)
            ? previous
            : FileIndex.read(disk, names);
    synchronized (this) {
      remainingCallCount = names.size() / NAMES_PER_CALL;
      // A listing may miss a concurrent change, which the current index does get.
      if (startedChangeCount == earlierChangeCount) {
        index = listed;
      }
      return new Listing(names, index == null ? listed : index);
    }
  }

  @Override
  public File createFile(String name) throws IOException {
    return applyChange(() -> disk.createFile(name), names -> names.addName(name));
  }

  @Override
  public void renameFile(String source, String target) throws IOException {
    applyChange(
        () -> {
          disk.renameFile(source, target);
          return target;
        },
        names -> {
          // In this order, a concurrent reader finds at least one of the names.
          names.addName(target);
          names.removeName(source);
        });
  }

  @Override
  public void deleteFile(String name) throws IOException {
    applyChange(
        () -> {
          disk.deleteFile(name);
          return name;
        },
        names -> names.removeName(name));
  }

  /** A failed {@code change} may have taken effect, so it discards the index. */
  private <T> T applyChange(Change<T> change, Consumer<FileIndex> update) throws IOException {
    synchronized (this) {
      startedChangeCount++;
    }
    boolean isResultKnown = false;
    try {
      T result = change.apply();
      isResultKnown = true;
      return result;
    } catch (FileAlreadyExistsException e) {
      // The file exists, as it would after its creation.
      isResultKnown = true;
      throw e;
    } finally {
      synchronized (this) {
        finishedChangeCount++;
        index = isResultKnown ? index : null;
        if (index != null) {
          update.accept(index);
        }
      }
    }
  }

  @Override
  public File openFile(String name) throws IOException {
    try {
      return disk.openFile(name);
    } catch (NoSuchFileException e) {
      synchronized (this) {
        index = index == null || index.contains(name) ? null : index;
      }
      throw e;
    }
  }

  @Override
  public File openForOverwriting(String name) throws IOException {
    return disk.openForOverwriting(name);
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
  public void syncDirectory() throws IOException {
    disk.syncDirectory();
  }

  @Override
  public void dropCache(String name, long offset, long byteCount) throws IOException {
    disk.dropCache(name, offset, byteCount);
  }

  @Override
  public void setArchiving(boolean isArchiving) {
    disk.setArchiving(isArchiving);
  }

  @Override
  public String toString() {
    return disk.toString();
  }
}
