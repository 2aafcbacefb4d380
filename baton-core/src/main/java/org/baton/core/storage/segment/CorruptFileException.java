package org.baton.core.storage.segment;

import java.io.IOException;

/** Data that had been synced is wrong or missing, or has a format that this version cannot read. */
public final class CorruptFileException extends IOException {
  private boolean unknownVersion;

  CorruptFileException(String fileName, String problem) {
    super(fileName + ": " + problem);
  }

  static CorruptFileException ofUnknownVersion(String fileName, String problem) {
    CorruptFileException error = new CorruptFileException(fileName, problem);
    error.unknownVersion = true;
    return error;
  }

  /** Tells whether another release may be able to read the file. */
  public boolean hasUnknownVersion() {
    return unknownVersion;
  }
}
