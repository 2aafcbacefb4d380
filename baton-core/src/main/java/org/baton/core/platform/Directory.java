package org.baton.core.platform;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * A flat directory that one member has locked. Every method blocks, and runs on the disk executor.
 * Different files may be used at the same time.
 *
 * <p>Power loss keeps the bytes that a file has synced, and the names that the directory has
 * synced. Any part of the rest may be lost.
 */
public interface Directory {
  /** Returns the directory's name for error messages. Does not block. */
  String getName();

  List<String> listFiles() throws IOException;

  /** Creates an empty file, and replaces any file with that name. */
  OutputFile createFile(String name) throws IOException;

  InputStream openFile(String name) throws IOException;

  /** Replaces any file named {@code newName} atomically. */
  void renameFile(String name, String newName) throws IOException;

  /** Does nothing if the file does not exist. */
  void deleteFile(String name) throws IOException;

  /** Makes the earlier creations, renames and deletions durable. */
  void sync() throws IOException;

  /** A file that only grows. */
  interface OutputFile extends Closeable {
    /** Appends all remaining bytes. */
    void write(ByteBuffer bytes) throws IOException;

    /** Makes the written bytes durable. */
    void sync() throws IOException;
  }
}
