package org.baton.core.block;

import org.baton.spi.service.Run;

/** A run of this member's messages. It is never split or merged, so a resend is identical. */
public final class SealedRun implements Run {
  /** Each message is a big-endian length of this size, followed by the payload. */
  public static final int LENGTH_BYTES = Integer.BYTES;

  private final long firstSequence;
  private final int messageCount;
  private final byte[] messages;

  /** Takes ownership of {@code messages}. */
  public SealedRun(long firstSequence, int messageCount, byte[] messages) {
    this.firstSequence = firstSequence;
    this.messageCount = messageCount;
    this.messages = messages;
  }

  public long getFirstSequence() {
    return firstSequence;
  }

  public long getLastSequence() {
    return firstSequence + messageCount - 1;
  }

  @Override
  public int getMessageCount() {
    return messageCount;
  }

  @Override
  public int getByteCount() {
    return messages.length;
  }

  byte[] getMessages() {
    return messages;
  }
}
