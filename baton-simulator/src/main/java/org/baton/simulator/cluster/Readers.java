package org.baton.simulator.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.api.SubscriberConfig;
import org.baton.api.Subscription;
import org.baton.api.SubscriptionException;
import org.baton.api.SubscriptionStart;
import org.baton.checker.history.History;
import org.baton.checker.history.HistoryRecorder;
import org.baton.core.platform.Release;
import org.baton.simulator.cluster.SimulatedReader.SavedState;
import org.baton.simulator.platform.SeededRandom;
import org.baton.subscriber.SubscriberClient;

/**
 * The subscribers and local checkpoints of a run. Both start from states that applications have
 * saved. A run has none unless it calls {@link #saveStates}.
 */
public final class Readers {
  static final String CHECK = "subscription";

  private static final int MAX_RUNNING_COUNT = 3;
  private static final Duration CATCH_UP_TIMEOUT = Duration.ofSeconds(60);

  private final Cluster cluster;
  private final List<SavedState> states = new ArrayList<>();
  private final List<SimulatedReader> readers = new ArrayList<>();
  private final List<SimulatedSubscriber> subscribers = new ArrayList<>();
  private SeededRandom random = new SeededRandom(0);
  private SubscriberNetwork network;
  private double saveRate;
  private boolean isRandom;
  private boolean mayAbandonHistory;
  private long firstAbandonedGeneration = Long.MAX_VALUE;
  private Optional<SavedState> nextCheckpoint = Optional.empty();

  Readers(Cluster cluster) {
    this.cluster = cluster;
    network = new SubscriberNetwork(cluster, random);
  }

  /** Makes the applications save their state after this share of their messages. */
  public void saveStates(double rate) {
    saveRate = rate;
  }

  /** Starts, stops and replaces subscribers at random, and offers checkpoints to most joiners. */
  public void startRandomReaders() {
    random = cluster.getWorld().splitRandom();
    network = new SubscriberNetwork(cluster, random);
    isRandom = true;
    saveStates(0.01);
    disturbSubscribers();
  }

  /** Starts a subscriber from the last saved state. */
  public SimulatedSubscriber startSubscriber() {
    return startSubscriber(states.getLast());
  }

  /** Starts a subscriber whose callbacks no check sees. The caller closes it. */
  public Subscription subscribe(List<SimulatedMember> seeds, SubscriptionStart start) {
    return subscribe(
        seeds.stream().map(it -> it.getSelf().address()).toList(), start, _ -> {}, () -> 0);
  }

  /** No request leaves before the time {@code resumeNanos}. */
  Subscription subscribe(
      List<String> seeds,
      SubscriptionStart start,
      Application application,
      LongSupplier resumeNanos) {
    return SubscriberClient.start(
        new SubscriberConfig("simulation", "subscriber", seeds, Optional.empty()),
        start,
        application,
        new SubscriberClient.Environment(
            network.createScheduler(Runnable::run),
            network.createConnector(resumeNanos),
            Runnable::run,
            SubscriberNetwork.ALLOCATOR,
            random.split().getGenerator()));
  }

  /**
   * Starts a live subscriber, and reports a violation if it starts before a message that a member
   * has delivered by now. It ends at its start, or after {@code timeout}.
   */
  public CompletableFuture<Void> checkLiveStart(List<SimulatedMember> seeds, Duration timeout) {
    long deliveredIndex = findLastIndex();
    Subscription subscription = subscribe(seeds, SubscriptionStart.live());
    cluster.schedule(timeout.toNanos(), subscription::close);
    return subscription
        .whenStarted()
        .thenRun(
            () -> {
              long startIndex = subscription.getStatus().consumedIndex();
              subscription.close();
              if (startIndex < deliveredIndex && !mayAbandonHistory) {
                cluster.reportViolation(
                    CHECK,
                    "live() started after index %d, although index %d was delivered before"
                        .formatted(startIndex, deliveredIndex));
              }
            });
  }

  private long findLastIndex() {
    return cluster.listActive().stream()
        .mapToLong(it -> it.getApplication().getLastIndex())
        .max()
        .orElse(0);
  }

  /** Adds {@code roundTripTime} to each connect and each request of a subscriber. */
  public void setRoundTripTime(Duration roundTripTime) {
    network.setExtraDelayNanos(roundTripTime.toNanos() / 2);
  }

  /** Gives the last saved state to each member that starts from now on. */
  public void offerLastState() {
    nextCheckpoint = Optional.of(states.getLast());
  }

  /** Returns the sum of a counter of {@link org.baton.subscriber.SubscriberServer}. */
  public long sumCounter(String name) {
    return network.sumCounter(name);
  }

  private SimulatedSubscriber startSubscriber(SavedState start) {
    subscribers.add(new SimulatedSubscriber(cluster, start));
    return subscribers.getLast();
  }

  private void disturbSubscribers() {
    if (!isRandom) {
      return;
    }
    List<SimulatedSubscriber> running = listRunning();
    if (running.size() < MAX_RUNNING_COUNT) {
      selectState().ifPresent(this::startSubscriber);
    } else if (random.nextBoolean(0.1)) {
      random.choose(running).getSubscription().close();
    } else if (random.nextBoolean(0.3)) {
      random.choose(running).stopFor(Duration.ofNanos(random.nextNanos(100, 10_000)));
    } else {
      var _ = checkLiveStart(cluster.getMembers(), Duration.ofSeconds(5));
    }
    cluster.schedule(random.nextNanos(200, 2000), this::disturbSubscribers);
  }

  private List<SimulatedSubscriber> listRunning() {
    return subscribers.stream().filter(SimulatedSubscriber::isRunning).toList();
  }

  /** Prefers recent states. */
  private Optional<SavedState> selectState() {
    return states.isEmpty()
        ? Optional.empty()
        : Optional.of(
            states.reversed().get((int) random.nextLogUniform(1, states.size() + 0.5) - 1));
  }

  Optional<SavedState> selectCheckpoint() {
    return isRandom && random.nextBoolean(0.8) ? selectState() : nextCheckpoint;
  }

  /** Called in the callback for {@code message}. */
  void offerState(Message message, Supplier<byte[]> state) {
    if (saveRate > 0 && random.nextBoolean(saveRate)) {
      var position = message.position();
      states.add(new SavedState(position, state.get(), isAbandoned(position.generation())));
    }
  }

  SimulatedReader addReader(SavedState start) {
    readers.add(
        new SimulatedReader(cluster, HistoryRecorder.FIRST_READER_INDEX + readers.size(), start));
    return readers.getLast();
  }

  /** The group may lose delivered messages. */
  void allowAbandonedHistory() {
    mayAbandonHistory = true;
  }

  /** The generations that start during {@code script} are abandoned afterwards. */
  void runAbandoned(Runnable script) {
    allowAbandonedHistory();
    firstAbandonedGeneration =
        1
            + cluster.getIncarnations().stream()
                .flatMap(it -> it.getApplication().getRestarts().stream())
                .mapToLong(it -> it.generation())
                .max()
                .orElse(1);
    script.run();
    firstAbandonedGeneration = Long.MAX_VALUE;
  }

  /** Tells whether {@code generation} is running now, and about to be abandoned. */
  boolean isAbandoned(long generation) {
    return generation >= firstAbandonedGeneration;
  }

  /** In a group that has drained, each subscriber must reach its end, or fail with a cause. */
  void demandProgress() {
    isRandom = false;
    long lastIndex = findLastIndex();
    Supplier<Optional<SimulatedSubscriber>> laggard =
        () ->
            listRunning().stream()
                .filter(it -> it.getLastIndex() != lastIndex || it.hasReadAbandonedHistory())
                .findFirst();
    if (!cluster.runUntil(() -> laggard.get().isEmpty(), CATCH_UP_TIMEOUT)) {
      cluster.reportViolation(CHECK, laggard.get().orElseThrow() + " lacks index " + lastIndex);
    }
  }

  /** Ends the subscribers, and returns the histories that the checker can compare. */
  List<History> finishHistories() {
    isRandom = false;
    for (SimulatedSubscriber subscriber : subscribers) {
      Optional<SubscriptionException> failure = subscriber.findFailure();
      cluster
          .getTotals()
          .add("readers", failure.map(it -> it.getReason().name()).orElse("subscribers"), 1);
      failure
          .filter(it -> !isExplained(it.getReason()))
          .ifPresent(it -> cluster.reportViolation(CHECK, subscriber + " failed with " + it));
      subscriber.getSubscription().close();
    }
    return readers.stream()
        .filter(it -> !it.isAbandoned())
        .map(SimulatedReader::readHistory)
        .toList();
  }

  private boolean isExplained(SubscriptionException.Reason reason) {
    return switch (reason) {
      case HISTORY_TRIMMED -> true;
      case HISTORY_UNAVAILABLE ->
          cluster.getIncarnations().stream().anyMatch(it -> !it.isRunning());
      case HISTORY_ABANDONED -> mayAbandonHistory;
      case UNSUPPORTED -> cluster.getSettings().release().maxLevel() == Release.FIRST_LEVEL;
      default -> false;
    };
  }
}
