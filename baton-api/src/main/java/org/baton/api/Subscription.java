package org.baton.api;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** A running subscriber. Thread-safe. */
public interface Subscription extends AutoCloseable {
  /**
   * The progress of a subscriber.
   *
   * @param source the address of the member that serves the subscriber; empty while it seeks one
   * @param consumedIndex the last message whose callback has returned, or that precedes the start
   * @param durableIndex the last durable message, as of the source's last reply
   * @param problem why the last attempt has failed, while there is no source; otherwise empty
   */
  record Status(Optional<String> source, long consumedIndex, long durableIndex, String problem) {}

  /**
   * Completes once an archive has accepted the start, before the first callback. It fails if the
   * subscription ends first.
   */
  CompletableFuture<Void> whenStarted();

  /**
   * Completes after the last callback. Unless {@link #close} has ended the subscription, it fails
   * with a {@link SubscriptionException}.
   */
  CompletableFuture<Void> whenTerminated();

  Status getStatus();

  /** Starts no further callback, and waits up to 1 s for a running one. A callback may call it. */
  @Override
  void close();
}
