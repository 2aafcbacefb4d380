package org.baton.transport.security;

import java.security.cert.CertificateException;
import java.util.function.Consumer;
import org.baton.api.Credentials;
import org.baton.core.text.PlainTextLogger;
import org.baton.transport.security.LoadedCredentials.PemFiles;
import org.slf4j.Logger;

/** Credentials that follow changes to their files. Thread-safe. */
public final class ReloadingCredentials {
  private static final Logger LOGGER = PlainTextLogger.getLogger(ReloadingCredentials.class);

  private final Credentials files;
  private final Consumer<LoadedCredentials> validator;
  private PemFiles content;
  private LoadedCredentials current;
  private String lastError = "";

  /** Loads the files as {@link LoadedCredentials#load} does. */
  public ReloadingCredentials(Credentials files) {
    this(files, _ -> {});
  }

  /**
   * Also requires that the files' own authorities grant their holder {@code role}, and that {@code
   * validator} throws no {@link IllegalArgumentException}.
   */
  public ReloadingCredentials(
      Credentials files, Role role, String group, Consumer<LoadedCredentials> validator) {
    this(
        files,
        loaded -> {
          try {
            loaded.verifyChain(loaded.certificateChain(), role, group);
          } catch (CertificateException e) {
            throw new IllegalArgumentException(files.certificateChain() + ": " + e.getMessage(), e);
          }
          validator.accept(loaded);
        });
  }

  private ReloadingCredentials(Credentials files, Consumer<LoadedCredentials> validator) {
    this.files = files;
    this.validator = validator;
    content = LoadedCredentials.readFiles(files);
    current = parseAndValidate(content);
  }

  private LoadedCredentials parseAndValidate(PemFiles pemFiles) {
    LoadedCredentials loaded = LoadedCredentials.parse(pemFiles);
    validator.accept(loaded);
    return loaded;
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
        current = parseAndValidate(latest);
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
