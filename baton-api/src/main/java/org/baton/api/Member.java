package org.baton.api;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * One incarnation of a group member. All methods are thread-safe and may be called from {@link
 * Application} callbacks. Futures complete on a thread that runs no such callback.
 */
public interface Member extends AutoCloseable {
  /** The largest payload that a member sends. */
  int MAX_MESSAGE_BYTES = 1 << 20;

  Peer getSelf();

  /**
   * Returns the id that tells this member's group from others of the same name. It is 0 before the
   * admission, and in a memory-only group below feature level 3.
   */
  default long getGroupId() {
    return 0;
  }

  /**
   * Completes with the first view that contains this member, after the application has restored its
   * snapshot. Fails if the group refuses the member or the member terminates first.
   */
  CompletableFuture<View> whenJoined();

  /** Completes when {@link Application#onTerminated} has returned. Never fails. */
  CompletableFuture<Termination> whenTerminated();

  /**
   * Sends a copy of the remaining bytes of {@code payload} to the group, without blocking and
   * without changing the buffer's position. The future never fails.
   */
  CompletableFuture<SendResult> multicast(ByteBuffer payload);

  default CompletableFuture<SendResult> multicast(byte[] payload) {
    return multicast(ByteBuffer.wrap(payload));
  }

  /**
   * The allocation-free form of {@link #multicast(ByteBuffer)}.
   *
   * @return the message's sequence number, counted from 1, or a negative {@link Refusal#code()}.
   *     The message is accepted once {@link #getAcceptedSequence()} reaches its number, and its
   *     result is unknown if the member terminates before that.
   */
  long offer(ByteBuffer payload);

  /** Returns the sequence number up to which all of this member's messages are accepted. */
  long getAcceptedSequence();

  /**
   * Blocks until a send of {@code payloadBytes} would not be refused with {@link
   * Refusal#BACKPRESSURE}. Returns false if {@code timeout} elapses first.
   */
  boolean awaitCapacity(int payloadBytes, Duration timeout) throws InterruptedException;

  /**
   * Makes this member the owner of {@code name}, and fences its earlier owner. The future completes
   * once that is durable, and no further message of an earlier owner can be delivered. It fails
   * with a {@link NameException}.
   *
   * @throws IllegalArgumentException unless {@code name} has 1 to {@link
   *     NamedSender#MAX_NAME_BYTES} bytes of UTF-8, and no control character
   */
  CompletableFuture<NamedSender> openSender(String name);

  /** Returns the last accepted number of each name in the group, sorted by name. */
  Map<String, Long> getSenderNames();

  /**
   * Completes once the application has received every message and tick that any member had accepted
   * or delivered before this call. A read of its state that follows is linearizable. The barrier
   * multicasts no message, writes to no disk, and depends on no clock.
   *
   * <p>The result is the index of the last message that the application has received. The future
   * fails with a {@link ReadBarrierException} if the member has not joined, has no majority, or
   * terminates. Concurrent calls may share it, so a caller cannot complete or cancel it. A callback
   * must not wait for it.
   */
  CompletableFuture<Long> readBarrier();

  /** Resolves a {@link SendResult.Unknown} of an earlier incarnation. */
  Resolution resolve(MessageId id);

  /**
   * Replaces modules on every member. The future completes with the final record of the swap, once
   * a restart would keep it. It fails only if this member terminates before that.
   */
  CompletableFuture<SwapRecord> swap(SwapRequest request);

  MemberStatus getStatus();

  /** Returns how the last view is spread over zones, and which zones it depends on. */
  default ZoneStatus getZoneStatus() {
    return ZoneStatus.NONE;
  }

  /**
   * Restarts the group from the archives that answer, although data directories that a restart
   * requires are gone for good. Accepted messages may be lost, and the missing members must never
   * start again with their data directories unless they can reach the new generation.
   *
   * <p>The future fails with an {@link IllegalStateException} that names the cause, unless {@link
   * ArchiveStatus#pendingRestart} is present and this member has the longest archive.
   */
  CompletableFuture<Restart> forceRestart();

  /**
   * Stops the whole group at one index, and keeps its view for the restart. Every member refuses
   * new sends, completes its earlier ones, delivers through that index, and terminates as {@link
   * Termination.Cause#SHUT_DOWN}. A pending swap is aborted.
   *
   * <p>The future completes with the index of the last message, once every member and every working
   * archive has it. It fails with an {@link IllegalStateException} if this member has no majority,
   * or terminates first.
   */
  CompletableFuture<Long> shutDownGroup();

  /** Refuses new sends, waits for the results of earlier ones, and leaves the group. */
  CompletableFuture<Void> leave();

  /** Stops at once and releases all resources. The group treats this as a crash. */
  @Override
  void close();
}
