package org.baton.scenario.member;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.SubscriberConfig;
import org.baton.api.Subscription;
import org.baton.api.SubscriptionStart;
import org.baton.api.Termination;
import org.baton.checker.history.FileHistorySink;
import org.baton.checker.history.HistoryRecorder;
import org.baton.scenario.report.RunDirectory;

/** A subscriber that records the whole run. Once its input ends, it catches up and exits. */
public final class SubscriberMain {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Longer than the interval of an idle source's replies. */
  private static final Duration POLL_INTERVAL = Duration.ofMillis(500);

  /** {@code credentialsDirectory} is empty without TLS. */
  public record Settings(
      int index,
      String group,
      String credentialsDirectory,
      String runDirectory,
      long clockOffsetNanos,
      List<String> seeds) {
    public List<String> toArguments() {
      return List.of(
          Integer.toString(index),
          group,
          credentialsDirectory,
          runDirectory,
          Long.toString(clockOffsetNanos),
          String.join(",", seeds));
    }

    static Settings parse(String[] arguments) {
      return new Settings(
          Integer.parseInt(arguments[0]),
          arguments[1],
          arguments[2],
          arguments[3],
          Long.parseLong(arguments[4]),
          List.of(arguments[5].split(",")));
    }
  }

  private SubscriberMain() {}

  public static void main(String[] arguments) throws IOException, InterruptedException {
    Settings settings = Settings.parse(arguments);
    Path file =
        new RunDirectory(Path.of(settings.runDirectory())).getSubscriberFile(settings.index());
    long offsetNanos = settings.clockOffsetNanos();
    Application callbacks =
        new HistoryRecorder(
                HistoryRecorder.FIRST_READER_INDEX + settings.index(),
                new FileHistorySink(file),
                () -> System.nanoTime() + offsetNanos)
            .recordSubscriber();
    var config =
        new SubscriberConfig(
            settings.group(),
            "subscriber-" + settings.index(),
            settings.seeds(),
            Optional.of(settings.credentialsDirectory())
                .filter(it -> !it.isEmpty())
                .map(it -> Credentials.inDirectory(Path.of(it), "subscriber")));
    Subscription subscription = Baton.subscribe(config, SubscriptionStart.atIndex(1), callbacks);
    try (subscription) {
      subscription.whenStarted().orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS).join();
      System.out.println("started");
      System.in.transferTo(OutputStream.nullOutputStream());
      awaitLastMessage(subscription);
    }
    subscription.whenTerminated().join();
    callbacks.onTerminated(new Termination(Termination.Cause.CLOSED, "the run has ended"));
  }

  private static void awaitLastMessage(Subscription subscription) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    Subscription.Status status;
    do {
      Thread.sleep(POLL_INTERVAL);
      status = subscription.getStatus();
    } while ((status.source().isEmpty() || status.consumedIndex() < status.durableIndex())
        && !subscription.whenTerminated().isDone()
        && System.nanoTime() - deadlineNanos < 0);
  }
}
