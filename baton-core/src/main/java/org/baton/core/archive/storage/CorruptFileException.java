package org.baton.core.archive.storage;

import java.io.IOException;

/** A file has lost or changed bytes that were synced. The message names the file and the cause. */
public final class CorruptFileException extends IOException {
  private static final long serialVersionUID = 1;

  public CorruptFileException(String message) {
    super(message);
  }
}
