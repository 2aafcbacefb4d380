package org.baton.core.block;

/** Exposes the bytes of a run to tests outside this package. */
public final class RunBytes {
  private RunBytes() {}

  public static byte[] getMessages(SealedRun run) {
    byte[] bytes = new byte[run.getByteCount()];
    run.getMessages().get(bytes);
    return bytes;
  }
}
