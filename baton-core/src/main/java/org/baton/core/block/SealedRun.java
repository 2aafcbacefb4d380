package org.baton.core.block;

import java.nio.ByteBuffer;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.spi.service.Run;
import org.jspecify.annotations.Nullable;

/** A run of this member's messages. It is never split or merged, so a resend is identical. */
public final class SealedRun implements Run {
  /** Each message is a big-endian length of this size, followed by the payload. */
  public static final int LENGTH_BYTES = Integer.BYTES;

  /** Only a run of one message may be larger. */
  public static final int MAX_BYTES = 128 << 10;

  private final long firstSequence;
  private final int messageCount;
  private final ByteBuffer messages;

  private @Nullable Peer writer;
  private long timestampMicros;
  private boolean full;
  private boolean overdue;
  private boolean released;

  /** {@code messages} must not change before {@link #release}. */
  public SealedRun(long firstSequence, int messageCount, ByteBuffer messages) {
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
    return messages.remaining();
  }

  @Override
  public Optional<Peer> getOverdueWriter() {
    return overdue ? Optional.ofNullable(writer) : Optional.empty();
  }

  /** Returns the writer to which this run was last sent. */
  public @Nullable Peer getWriter() {
    return writer;
  }

  /** Called once, before the run is first sent. */
  public void setTimestampMicros(long epochMicros) {
    timestampMicros = epochMicros;
  }

  long getTimestampMicros() {
    return timestampMicros;
  }

  /** Records that the next queued message did not fit this run. */
  public void markFull() {
    full = true;
  }

  public boolean isFull() {
    return full;
  }

  /** Blames the last writer. That is right only for a run whose predecessors are all ordered. */
  public void markOverdue() {
    overdue = true;
  }

  void setWriter(Peer newWriter) {
    writer = newWriter;
    overdue = false;
  }

  /** The run is accepted, and its memory may be reused. A module may still hold this object. */
  public void release() {
    released = true;
  }

  boolean isReleased() {
    return released;
  }

  ByteBuffer getMessages() {
    return messages.duplicate();
  }
}
