package org.baton.simulator.cluster;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.baton.api.Subscription;
import org.baton.api.SubscriptionException;
import org.baton.api.SubscriptionStart;
import org.baton.subscriber.SubscriberClient;

/** The production {@link SubscriberClient}, from a state that an application has saved. */
public final class SimulatedSubscriber {
  private final Cluster cluster;
  private final SimulatedReader reader;
  private final Subscription subscription;
  private long resumeNanos;

  SimulatedSubscriber(Cluster cluster, SimulatedReader.SavedState start) {
    this.cluster = cluster;
    Readers readers = cluster.getReaders();
    reader = readers.addReader(start);
    List<String> seeds = cluster.getMembers().stream().map(it -> it.getSelf().address()).toList();
    subscription =
        readers.subscribe(
            seeds,
            SubscriptionStart.after(start.position()),
            cluster.getUnnamedSequences().wrapApplication(reader.getCallbacks()),
            () -> resumeNanos);
  }

  public long getLastIndex() {
    return reader.getLastIndex();
  }

  public Subscription getSubscription() {
    return subscription;
  }

  public Optional<SubscriptionException> findFailure() {
    var result = subscription.whenTerminated();
    return result.isCompletedExceptionally()
        ? Optional.of((SubscriptionException) result.exceptionNow())
        : Optional.empty();
  }

  /** No request of this subscriber arrives for {@code duration}. */
  public void stopFor(Duration duration) {
    resumeNanos = cluster.getWorld().getNanos() + duration.toNanos();
  }

  boolean isRunning() {
    return !subscription.whenTerminated().isDone();
  }

  boolean hasReadAbandonedHistory() {
    return reader.isAbandoned();
  }

  @Override
  public String toString() {
    return "the subscriber at index " + getLastIndex() + " (" + subscription.getStatus() + ")";
  }
}
