package org.baton.core.block;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Consecutive messages of one sender. A run is never split or merged, so a resend is identical. */
public final class SealedRun {
  /** Each message is a big-endian length of this size, followed by the payload. */
  public static final int LENGTH_BYTES = Integer.BYTES;

  /** Only a run of one message may be larger. */
  public static final int MAX_BYTES = 128 << 10;

  private static final int SAMPLED_FLAG = 1;
  private static final int TAGGED_FLAG = 2;

  private final long senderId;
  private final long firstSequence;
  private int messageCount;
  private final ByteBuffer messages;
  private @Nullable ByteBuf owner;
  private long tag = NamedRuns.UNNAMED;
  private boolean full;
  private boolean sampled;
  private boolean released;

  /** {@code messages} must not change before {@link #release}. */
  public SealedRun(long senderId, long firstSequence, int messageCount, ByteBuffer messages) {
    this.senderId = senderId;
    this.firstSequence = firstSequence;
    this.messageCount = messageCount;
    this.messages = messages;
  }

  /**
   * Reads what {@link #writeTo} wrote, and the messages that follow it. Takes ownership of {@code
   * source}.
   */
  public static SealedRun readFrom(long senderId, ByteBuf source) {
    int flags = source.readByte();
    long tag = (flags & TAGGED_FLAG) != 0 ? source.readLong() : NamedRuns.UNNAMED;
    long firstSequence = source.readLong();
    ByteBuffer messages = source.nioBuffer();
    int messageCount = 0;
    for (int offset = messages.position(); offset < messages.limit(); messageCount++) {
      offset += LENGTH_BYTES + messages.getInt(offset);
    }
    var run = new SealedRun(senderId, firstSequence, messageCount, messages);
    run.sampled = (flags & SAMPLED_FLAG) != 0;
    run.tag = tag;
    run.owner = source;
    return run;
  }

  /** Writes the {@link #getEncodedByteCount} bytes in which a follower passes this run on. */
  public void writeTo(ByteBuffer target) {
    boolean isTagged = tag != NamedRuns.UNNAMED;
    target.put((byte) ((sampled ? SAMPLED_FLAG : 0) | (isTagged ? TAGGED_FLAG : 0)));
    if (isTagged) {
      target.putLong(tag);
    }
    target.putLong(firstSequence).put(getMessages());
  }

  public int getEncodedByteCount() {
    return 1 + (tag == NamedRuns.UNNAMED ? 0 : Long.BYTES) + Long.BYTES + getByteCount();
  }

  /** Adds the message of {@code byteCount} that follows in the buffer. No node has this run yet. */
  public void addMessage(int byteCount) {
    messages.limit(messages.limit() + byteCount);
    messageCount++;
  }

  public long getSenderId() {
    return senderId;
  }

  public long getFirstSequence() {
    return firstSequence;
  }

  public long getLastSequence() {
    return firstSequence + messageCount - 1;
  }

  public int getMessageCount() {
    return messageCount;
  }

  public int getByteCount() {
    return messages.remaining();
  }

  /** See {@link NamedRuns}. */
  public void setTag(long value) {
    tag = value;
  }

  long getTag() {
    return tag;
  }

  /** Returns the number of the last message, or 0 if the run has no name. */
  long findLastNumber() {
    if (tag == NamedRuns.UNNAMED) {
      return 0;
    }
    int offset = messages.position();
    for (int index = 1; index < messageCount; index++) {
      offset += LENGTH_BYTES + messages.getInt(offset);
    }
    return NamedRuns.readNumber(messages, offset + LENGTH_BYTES);
  }

  /** Records that its sender has another run ready. */
  public void markFull() {
    full = true;
  }

  /** The node times a sampled run for its sender. */
  public void setSampled(boolean value) {
    sampled = value;
  }

  public boolean isSampled() {
    return sampled;
  }

  public boolean isFull() {
    return full;
  }

  /** The run's memory may be reused. A module may still hold its batch. */
  public void release() {
    if (!released && owner != null) {
      owner.release();
    }
    released = true;
  }

  /** Releases the run if it is a copy, whose memory does not belong to a send queue. */
  public void releaseCopy() {
    if (owner != null) {
      release();
    }
  }

  public boolean isReleased() {
    return released;
  }

  ByteBuffer getMessages() {
    return messages.duplicate();
  }
}
