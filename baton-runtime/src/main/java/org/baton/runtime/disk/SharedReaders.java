package org.baton.runtime.disk;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The files that this process reads in directories of other processes. Closing any descriptor of a
 * file releases all of the process's POSIX locks on it, after which {@link GradualDeletion} would
 * truncate it. So a file's descriptors are closed together, with its last reader.
 */
final class SharedReaders {
  private static final Map<FileChannel, Object> FILE_KEYS_BY_READER = new HashMap<>();
  private static final Map<Object, List<FileChannel>> FINISHED_READERS_BY_FILE_KEY =
      new HashMap<>();

  private SharedReaders() {}

  static synchronized FileChannel openFile(Path path) throws IOException {
    Object fileKey = FileDisk.readFileKey(path);
    FileChannel reader = GradualDeletion.openForReading(path);
    FILE_KEYS_BY_READER.put(reader, fileKey);
    return reader;
  }

  /** Does nothing the second time. */
  static synchronized void closeFile(FileChannel reader) throws IOException {
    Object fileKey = FILE_KEYS_BY_READER.remove(reader);
    if (fileKey == null) {
      return;
    }
    List<FileChannel> finished =
        FINISHED_READERS_BY_FILE_KEY.computeIfAbsent(fileKey, _ -> new ArrayList<>());
    finished.add(reader);
    if (!FILE_KEYS_BY_READER.containsValue(fileKey)) {
      FINISHED_READERS_BY_FILE_KEY.remove(fileKey);
      for (FileChannel channel : finished) {
        channel.close();
      }
    }
  }
}
