package org.baton.runtime;

import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.baton.api.Application;
import org.baton.api.SubscriberConfig;
import org.baton.api.Subscription;
import org.baton.api.SubscriptionStart;
import org.baton.core.block.Compressors;
import org.baton.subscriber.SubscriberClient;
import org.baton.subscriber.SubscriberLink;
import org.baton.transport.SubscriberLoop;
import org.jspecify.annotations.Nullable;

/**
 * A {@link SubscriberClient} with its two threads. The one of the callbacks keeps the JVM alive.
 */
final class RuntimeSubscription implements Subscription {
  private static final Duration CALLBACK_TIMEOUT = Duration.ofSeconds(1);

  private final ExecutorService deliveryExecutor;
  private final SubscriberClient client;
  private volatile @Nullable Thread deliveryThread;

  RuntimeSubscription(SubscriberConfig config, SubscriptionStart start, Application application) {
    Compressors.loadLibraries();
    String suffix = "-" + config.name();
    var loop =
        new SubscriberLoop(Thread.ofPlatform().daemon().name("baton-fetch" + suffix).factory());
    SubscriberLink.Connector connector;
    try {
      connector = loop.createConnector(config.group(), config.credentials());
    } catch (RuntimeException e) {
      loop.close();
      throw e;
    }
    deliveryExecutor =
        Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon(false).name("baton-delivery" + suffix).factory());
    deliveryExecutor.execute(() -> deliveryThread = Thread.currentThread());
    client =
        SubscriberClient.start(
            config,
            start,
            application,
            new SubscriberClient.Environment(
                loop, connector, deliveryExecutor, loop.getAllocator(), new SplittableRandom()));
    var _ =
        client
            .whenTerminated()
            .whenComplete(
                (_, _) -> {
                  loop.close();
                  deliveryExecutor.shutdown();
                });
  }

  @Override
  public CompletableFuture<Void> whenStarted() {
    return client.whenStarted();
  }

  @Override
  public CompletableFuture<Void> whenTerminated() {
    return client.whenTerminated();
  }

  @Override
  public Status getStatus() {
    return client.getStatus();
  }

  @Override
  public void close() {
    client.close();
    if (!Thread.currentThread().equals(deliveryThread)) {
      RuntimeMember.waitUninterruptibly(
          timeout -> deliveryExecutor.awaitTermination(timeout.toNanos(), TimeUnit.NANOSECONDS),
          CALLBACK_TIMEOUT);
    }
  }
}
