package org.baton.transport.security;

import org.baton.api.Credentials;
import org.baton.transport.security.LoadedCredentials.PemFiles;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Credentials that follow changes to their files. Thread-safe. */
public final class ReloadingCredentials {
  private static final Logger LOGGER = LoggerFactory.getLogger(ReloadingCredentials.class);

  private final Credentials files;
  private PemFiles content;
  private LoadedCredentials current;
  private String lastError = "";

  /** Loads the files as {@link LoadedCredentials#load} does. */
  public ReloadingCredentials(Credentials files) {
    this.files = files;
    content = LoadedCredentials.readFiles(files);
    current = LoadedCredentials.parse(content);
  }

  /**
   * Reads the files and returns their credentials. While the files are invalid, as they are midway
   * through a rotation, returns the last valid credentials.
   */
  public synchronized LoadedCredentials get() {
    try {
      // Content, not modification time: a copy or a symbolic link change can preserve the time.
      PemFiles latest = LoadedCredentials.readFiles(files);
      if (!latest.equals(content)) {
        current = LoadedCredentials.parse(latest);
        content = latest;
        LOGGER.info("Reloaded the credentials of '{}' from {}", current, files.certificateChain());
      }
      lastError = "";
    } catch (IllegalArgumentException e) {
      String error = String.valueOf(e.getMessage());
      if (!error.equals(lastError)) {
        LOGGER.warn("Keeping the previous credentials: {}", error);
      }
      lastError = error;
    }
    return current;
  }
}
