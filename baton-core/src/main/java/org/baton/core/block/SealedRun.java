package org.baton.core.block;

import java.util.Optional;
import org.baton.api.Peer;
import org.baton.spi.service.Run;
import org.jspecify.annotations.Nullable;

/** A run of this member's messages. It is never split or merged, so a resend is identical. */
public final class SealedRun implements Run {
  /** Each message is a big-endian length of this size, followed by the payload. */
  public static final int LENGTH_BYTES = Integer.BYTES;

  private final long firstSequence;
  private final int messageCount;
  private final byte[] messages;

  private @Nullable Peer writer;
  private boolean overdue;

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

  @Override
  public Optional<Peer> getOverdueWriter() {
    return overdue ? Optional.ofNullable(writer) : Optional.empty();
  }

  /** Blames the last writer. That is right only for a run whose predecessors are all ordered. */
  public void markOverdue() {
    overdue = true;
  }

  void setWriter(Peer newWriter) {
    writer = newWriter;
    overdue = false;
  }

  byte[] getMessages() {
    return messages;
  }
}
