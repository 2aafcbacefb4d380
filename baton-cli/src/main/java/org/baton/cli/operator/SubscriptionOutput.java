package org.baton.cli.operator;

import java.time.Duration;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.baton.api.Baton;
import org.baton.api.Message;
import org.baton.api.MessagePosition;
import org.baton.api.SubscriberConfig;
import org.baton.api.Subscription;
import org.baton.api.SubscriptionException;
import org.baton.api.SubscriptionStart;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ExitCode;

/** Prints a subscription, for {@code baton tail --from}. */
final class SubscriptionOutput {
  private static final Duration START_TIMEOUT = Duration.ofSeconds(10);

  private final Console console;
  private final MessagePrinter printer;
  private final CompletableFuture<Void> countReached = new CompletableFuture<>();
  private long remainingCount;
  private @Nullable MessagePosition printedPosition;

  SubscriptionOutput(Console console, long count) {
    this.console = console;
    printer = new MessagePrinter(console);
    remainingCount = count;
  }

  /** Returns the exit code. */
  int printMessages(SubscriberConfig config, SubscriptionStart start) throws InterruptedException {
    boolean hasStarted = false;
    try (Subscription subscription = Baton.subscribe(config, start, this::printMessage)) {
      try {
        subscription.whenStarted().get(START_TIMEOUT.toSeconds(), TimeUnit.SECONDS);
      } catch (TimeoutException _) {
        console.printError(
            "no member serves the subscriber: " + subscription.getStatus().problem());
        return AdminCommand.EXIT_UNREACHABLE;
      }
      hasStarted = true;
      console.printProgress("following the group " + config.group());
      CompletableFuture.anyOf(countReached, subscription.whenTerminated()).get();
      return ExitCode.OK;
    } catch (ExecutionException e) {
      if (!(e.getCause() instanceof SubscriptionException failure)) {
        throw new IllegalStateException(e);
      }
      return reportFailure(failure, hasStarted);
    } finally {
      if (printedPosition != null) {
        console.printProgress("to continue, use --from " + printedPosition);
      }
    }
  }

  private int reportFailure(SubscriptionException failure, boolean hasStarted) {
    if (hasStarted) {
      Throwable cause = failure.getCause() instanceof CancellationException e ? e : failure;
      console.printError("the output stops here: " + cause.getMessage());
      return AdminCommand.EXIT_FAILED;
    }
    console.printError(String.valueOf(failure.getMessage()));
    return switch (failure.getReason()) {
      case REFUSED, HISTORY_UNAVAILABLE -> AdminCommand.EXIT_UNREACHABLE;
      default -> ExitCode.USAGE;
    };
  }

  private void printMessage(Message message) {
    if (remainingCount > 0) {
      remainingCount--;
      printer.printMessage(message, /* unconfirmed= */ false);
      if (message.isEndOfBatch() || remainingCount == 0) {
        printer.flush();
        printedPosition = message.position();
      }
      if (remainingCount == 0) {
        countReached.complete(null);
      }
    }
  }
}
