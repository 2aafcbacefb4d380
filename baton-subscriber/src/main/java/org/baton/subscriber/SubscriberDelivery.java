package org.baton.subscriber;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.api.SubscriptionException;
import org.baton.core.member.history.HistoryCursor;
import org.baton.core.member.history.HistoryEntry;
import org.baton.core.slot.SlotEvent;
import org.jspecify.annotations.Nullable;

/** Runs a subscriber's callbacks and completes its futures, in order. Thread-safe. */
final class SubscriberDelivery {
  final CompletableFuture<Void> started = new CompletableFuture<>();
  final CompletableFuture<Void> terminated = new CompletableFuture<>();

  private final Application application;
  private final Executor executor;
  private final AtomicLong consumedIndex = new AtomicLong();
  private volatile boolean stopped;

  // Confined to the executor.
  private @Nullable SubscriptionException callbackFailure;

  SubscriberDelivery(Application application, Executor executor) {
    this.application = application;
    this.executor = executor;
  }

  long getConsumedIndex() {
    return consumedIndex.getOpaque();
  }

  /** The first message follows {@code previousIndex}. */
  void start(long previousIndex) {
    consumedIndex.setOpaque(previousIndex);
    executor.execute(() -> started.complete(null));
  }

  /** No further callback starts. */
  void stop() {
    stopped = true;
  }

  boolean isStopped() {
    return stopped;
  }

  /** Takes over {@code entries}. {@code onConsumed} also runs if a callback throws. */
  void deliverEntries(HistoryCursor.Range range, List<HistoryEntry> entries, Runnable onConsumed) {
    executor.execute(
        () -> {
          try {
            for (HistoryEntry entry : entries) {
              if (!stopped) {
                range.replayEntry(entry, this::deliverMessage, this::deliverEvent);
              }
            }
          } catch (Throwable cause) {
            stopped = true;
            callbackFailure =
                new SubscriptionException(
                    SubscriptionException.Reason.FAILED,
                    0,
                    "the delivery after index " + getConsumedIndex() + " has thrown " + cause);
            callbackFailure.initCause(cause);
          }
          entries.forEach(HistoryEntry::release);
          onConsumed.run();
        });
  }

  private void deliverMessage(Message message) {
    if (!stopped) {
      if (message.index() != consumedIndex.getPlain() + 1) {
        throw new IllegalStateException("the next message has index " + message.index());
      }
      application.onMessage(message);
      consumedIndex.setOpaque(message.index());
    }
  }

  private void deliverEvent(SlotEvent event) {
    if (!stopped) {
      event.deliverTo(application);
    }
  }

  /** Completes the futures after the queued entries. {@code failure} is null after a close. */
  void finish(@Nullable SubscriptionException failure) {
    executor.execute(
        () -> {
          SubscriptionException cause =
              callbackFailure != null ? callbackFailure : stopped ? null : failure;
          started.completeExceptionally(
              cause != null ? cause : new IllegalStateException("the subscription was closed"));
          if (cause == null) {
            terminated.complete(null);
          } else {
            terminated.completeExceptionally(cause);
          }
        });
  }
}
