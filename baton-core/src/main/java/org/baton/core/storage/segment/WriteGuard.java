package org.baton.core.storage.segment;

import java.io.IOException;
import org.jspecify.annotations.Nullable;

/**
 * Makes the first failure of a writer permanent. After a failed write the file's end is unknown,
 * and after a failed sync the kernel may drop the data and report success for the next one.
 */
final class WriteGuard {
  private final String description;
  private @Nullable IOException failure;
  private boolean closed;

  interface Write {
    void run() throws IOException;
  }

  WriteGuard(String description) {
    this.description = description;
  }

  void checkUsable() throws IOException {
    if (failure != null) {
      throw new IOException("cannot write " + description + ": " + failure.getMessage(), failure);
    }
    if (closed) {
      throw new IOException(description + " is closed");
    }
  }

  void runWrite(Write write) throws IOException {
    checkUsable();
    try {
      write.run();
    } catch (IOException e) {
      failure = e;
      checkUsable();
    }
  }

  /** Returns true on the first call. */
  boolean markClosed() {
    boolean wasOpen = !closed;
    closed = true;
    return wasOpen;
  }
}
