package org.baton.core.member.restart;

import java.io.IOException;

/** A file was lost or damaged after it was verified, so the directory must be read again. */
final class StaleInventoryException extends IOException {
  private static final long serialVersionUID = 1;

  StaleInventoryException(IOException cause) {
    super("the data directory has changed since this member started: " + cause, cause);
  }
}
