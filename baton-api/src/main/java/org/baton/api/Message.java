package org.baton.api;

import java.nio.ByteBuffer;

/** A delivered message. The object is reused after {@link Application#onMessage} returns. */
public interface Message {
  /** The index in the group's sequence, counted from 1 and equal on every member. */
  long index();

  /**
   * Returns a new object from which a subscriber or a {@link Checkpoint} can resume. Store it with
   * the state that includes this message and no later callback.
   */
  default MessagePosition position() {
    return MessagePosition.NONE.withIndex(index());
  }

  /**
   * The group time at which the message was ordered, in microseconds since 1970 (UTC). It is equal
   * on every member and in every replay, and never less than that of an earlier message or tick. It
   * is 0 for a message that was ordered at feature level 1, before {@code baton upgrade finalize}.
   */
  default long timestampMicros() {
    return 0;
  }

  Peer sender();

  /** The sender's own sequence number, counted from 1. It has gaps if the sender uses names. */
  long sequence();

  /** The name under which the message was sent, or an empty string. */
  default String senderName() {
    return "";
  }

  /** The number that the owner of {@link #senderName} gave the message, or 0 without a name. */
  default long number() {
    return 0;
  }

  /**
   * A read-only buffer of exactly the payload, which starts at index 0. Each call during one
   * callback returns the same buffer. Its memory is reused or unmapped after the callback, so a
   * later read may crash the JVM.
   */
  ByteBuffer payload();

  /**
   * Returns false if the next message follows at once, unless the member terminates first. An
   * application can defer work, such as flushing its output, until this returns true.
   */
  default boolean isEndOfBatch() {
    return true;
  }
}
