package org.baton.core.archive.storage;

import java.io.IOException;

/** Data that had been synced is wrong or missing, or has a format that this version cannot read. */
public final class CorruptFileException extends IOException {
  CorruptFileException(String fileName, String problem) {
    super(fileName + ": " + problem);
  }
}
