package org.baton.spi.service;

/** The immutable run headers of a block, equal on all members. {@code runIndex} counts from 0. */
public interface BlockHeader {
  BlockId getId();

  int getRunCount();

  /** Returns the id of the run's sender, which may have left the group. */
  long getSenderId(int runIndex);

  /** Returns the sender's {@link WallClock} time when it first sent the run. */
  long getTimestampMicros(int runIndex);

  /** Returns the uncompressed size of the run's messages. */
  int getByteCount(int runIndex);
}
