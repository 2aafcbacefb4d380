package org.baton.core.member.restart;

import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;

/** Runs {@code onProgress} before each read. */
final class ProgressInputStream extends FilterInputStream {
  private final Runnable onProgress;

  ProgressInputStream(InputStream input, Runnable onProgress) {
    super(input);
    this.onProgress = onProgress;
  }

  @Override
  public int read() throws IOException {
    onProgress.run();
    return super.read();
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    onProgress.run();
    return super.read(bytes, offset, length);
  }
}
