package org.baton.api;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;

/**
 * The ownership of a name, from {@link Member#openSender}. The group delivers the messages of a
 * name in the order of their numbers, and each number at most once, across all of its owners and
 * across restarts. Thread-safe.
 */
public interface NamedSender {
  /** The longest name, in bytes of UTF-8. */
  int MAX_NAME_BYTES = 64;

  /** The most names that a group has at a time. */
  int MAX_NAME_COUNT = 4096;

  String getName();

  /**
   * Returns the number of the last accepted message. Until this sender's first one is accepted,
   * that is the last message of all earlier owners, or 0 for a new name.
   */
  long getAcceptedNumber();

  /**
   * Like {@link Member#multicast(ByteBuffer)}. Numbers start at 1 or above, increase, and may have
   * gaps. A number that is not above all earlier ones is a repetition, whose payload is ignored.
   *
   * <p>After a refusal, every higher number is refused as {@link Refusal#OUT_OF_ORDER} until the
   * refused one is sent again, or {@link #discardRefused} is called.
   *
   * @throws IllegalArgumentException if {@code number} is below 1
   */
  CompletableFuture<NamedSendResult> send(long number, ByteBuffer payload);

  default CompletableFuture<NamedSendResult> send(long number, byte[] payload) {
    return send(number, ByteBuffer.wrap(payload));
  }

  /**
   * The form of {@link #send(long, ByteBuffer)} without a future.
   *
   * @return {@code number}, or a negative {@link Refusal#code()}. The message is accepted once
   *     {@link #getAcceptedNumber} reaches its number.
   */
  long offer(long number, ByteBuffer payload);

  /**
   * Gives up the refused numbers that were not sent again. Once a higher number is accepted, a
   * later owner would be told that they are repetitions.
   */
  void discardRefused();

  /** Tells whether this member has learned that the name has a newer owner, or is retired. */
  boolean isFenced();

  /**
   * Makes the group forget the name after this sender's earlier messages, so that its next owner
   * starts at 0. The future fails with a {@link NameException}.
   */
  CompletableFuture<Void> retire();
}
