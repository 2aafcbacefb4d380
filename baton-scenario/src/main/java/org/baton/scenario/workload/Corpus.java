package org.baton.scenario.workload;

/** An endless source of message contents. Implementations do not allocate and are not shared. */
interface Corpus {
  /**
   * Writes the next message at {@code offset}, and returns the offset after it. {@code target} has
   * at least {@link #getMaxMessageBytes()} bytes after {@code offset}.
   */
  int writeMessage(byte[] target, int offset);

  int getMaxMessageBytes();
}
