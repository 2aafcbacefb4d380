package org.baton.core.platform;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A member's data directory: a flat set of files that are written in order. Every method blocks.
 * Threads may use different files at the same time.
 *
 * <p>A power loss keeps a file's bytes up to its last {@link File#sync}; later bytes may be missing
 * or wrong. Each creation, rename or deletion since the last {@link #syncDirectory} may be undone.
 */
public interface Disk {
  /** Reads the whole directory. Repeated work uses {@link #getIndex}. */
  List<String> listFiles() throws IOException;

  /** The result may lack the changes of other programs since the last {@link #listFiles}. */
  default FileIndex getIndex() throws IOException {
    return FileIndex.read(this, listFiles());
  }

  /** Returns the free space that this member may use. */
  long getUsableBytes() throws IOException;

  /** Returns how many more files the file system has inodes for. */
  default long getUsableFileCount() throws IOException {
    return Long.MAX_VALUE;
  }

  /** Tells whether the file exists, and has another hard link, as in a backup. */
  default boolean hasOtherLinks(String name) throws IOException {
    return false;
  }

  /**
   * Creates an empty file for appending, or throws {@link
   * java.nio.file.FileAlreadyExistsException}.
   */
  File createFile(String name) throws IOException;

  /** Opens a file for reading, or throws {@link java.nio.file.NoSuchFileException}. */
  File openFile(String name) throws IOException;

  /**
   * Opens a file whose {@link File#append} starts at offset 0. The caller must stay within the
   * file's size. A power loss may keep any of the old, new or wrong bytes where a write is not
   * synced.
   */
  File openForOverwriting(String name) throws IOException;

  /** Replaces {@code target} atomically. Open files stay usable. */
  void renameFile(String source, String target) throws IOException;

  /** Does nothing if there is no such file. Open files stay usable. */
  void deleteFile(String name) throws IOException;

  void syncDirectory() throws IOException;

  /** Asks that the next read of this range come from the device, and not from the page cache. */
  default void dropCache(String name, long offset, long byteCount) throws IOException {}

  /**
   * Tells other processes whether this directory receives the group's new messages. That ends with
   * the process. Does not block.
   */
  default void setArchiving(boolean isArchiving) {}

  /** An open file. */
  interface File extends Closeable {
    long getSize() throws IOException;

    /** Fills {@code destination} from {@code offset} on, or throws {@link java.io.EOFException}. */
    void read(long offset, ByteBuffer destination) throws IOException;

    /**
     * Consumes {@code sources}. After a failure, the file may end with any prefix of them. If
     * another program truncated the file before this call, zeros may replace the missing bytes.
     */
    void append(ByteBuffer... sources) throws IOException;

    void sync() throws IOException;
  }
}
