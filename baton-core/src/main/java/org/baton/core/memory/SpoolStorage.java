package org.baton.core.memory;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The temporary files of a {@link NodeSpool}. They end with the node, and any of them may be lost
 * or damaged. Every method blocks. Thread-safe.
 */
public interface SpoolStorage {
  /** Returns the size that the files may have together, given that they have {@code usedBytes}. */
  long readCapacityBytes(long usedBytes) throws IOException;

  /** Consumes {@code parts}. */
  void writeFile(long fileId, List<ByteBuffer> parts) throws IOException;

  /** Fills {@code target} from the start of the file. */
  void readFile(long fileId, ByteBuffer target) throws IOException;

  /** Does nothing if there is no such file. */
  void deleteFile(long fileId) throws IOException;

  /** Ends one member's use of the files, or of all members of an {@link InProcessNode}. */
  void close() throws IOException;
}
