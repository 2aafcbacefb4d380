package org.baton.cli.daemon;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.api.Termination;
import org.baton.cli.daemon.DaemonService.Client;
import org.baton.core.assembly.ManagedMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.runtime.BatonRuntime;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Runs one member after another on the same address, until a stop is requested or one fails. */
public final class MemberDaemon implements AutoCloseable {
  private static final Logger LOGGER = PlainTextLogger.getLogger(MemberDaemon.class);
  private static final Duration REJOIN_RETRY_DELAY = Duration.ofSeconds(1);
  private static final Duration PROGRESS_CHECK_INTERVAL = Duration.ofMillis(100);

  /** {@link Baton#found} or {@link Baton#join}. */
  public interface Starter {
    Member startMember(MemberConfig config, Application application);
  }

  private final MemberConfig initialConfig;
  private final double rate;
  private final Duration leaveTimeout;
  private final List<DaemonService> services = new ArrayList<>();
  private final Consumer<Peer> joinListener;
  private final CompletableFuture<Boolean> stopRequested = new CompletableFuture<>();
  private final CompletableFuture<Boolean> stopTimedOut = new CompletableFuture<>();

  public MemberDaemon(
      MemberConfig config, double rate, Duration leaveTimeout, Consumer<Peer> joinListener) {
    this.initialConfig = config;
    this.rate = rate;
    this.leaveTimeout = leaveTimeout;
    this.joinListener = joinListener;
  }

  /** Runs {@link Baton#warmUp} with the daemon's own application, unless a stop interrupts it. */
  public void warmUp() throws InterruptedException {
    LOGGER.info("Warming up in a private group, whose members are named warm-up-N");
    try (ExecutorService executor = Executors.newSingleThreadExecutor()) {
      Future<?> result =
          executor.submit(
              () -> {
                Baton.warmUp(
                    initialConfig,
                    EmptyApplication::new,
                    () -> ByteBuffer.allocate(SyntheticLoad.PAYLOAD_BYTES));
                return null;
              });
      var _ = stopRequested.thenRun(() -> result.cancel(true));
      result.get();
    } catch (CancellationException e) {
      LOGGER.info("Stopping during the warm-up");
    } catch (ExecutionException e) {
      throw new IllegalStateException("the warm-up failed: " + e.getCause(), e);
    }
  }

  /** Adds a service before {@link #run}. The daemon closes it. */
  public void addService(DaemonService service) {
    services.add(service);
  }

  /** Makes {@link #run} leave the group and return. Thread-safe. */
  public void requestStop() {
    stopRequested.complete(true);
    var _ = stopTimedOut.completeOnTimeout(true, leaveTimeout.toMillis(), MILLISECONDS);
  }

  /** Returns the cause of the failure, or empty after a requested stop or a shutdown. */
  public Optional<String> run(Optional<Starter> founderStarter) {
    MemberConfig config = initialConfig;
    boolean isFounder = founderStarter.isPresent();
    boolean hasAuthorization = false;
    boolean isRejoin = false;
    while (isFounder || !config.seeds().isEmpty() || config.dataDirectory().isPresent()) {
      CompletableFuture<Client> client = acceptClient();
      CompletableFuture.anyOf(client, stopRequested).join();
      if (stopRequested.isDone()) {
        return Optional.empty();
      }
      Application application = client.join().application();
      Starter starter = isFounder ? founderStarter.orElseThrow() : Baton::join;
      if (hasAuthorization) {
        starter = BatonRuntime::foundTemporaryGroup;
      }
      Member member =
          isRejoin
              ? restartMember(config, application, starter)
              : starter.startMember(config, application);
      if (member == null) {
        return Optional.empty();
      }
      isRejoin = true;
      try (member) {
        services.forEach(service -> service.attach(member));
        serve(member, client.join());
        leaveGroup(member, client.join());
        services.forEach(DaemonService::detach);
      }
      // There is no termination yet if a callback waits for a client that has stopped reading.
      Termination end = member.whenTerminated().getNow(null);
      if (end != null) {
        var _ = waitWhileReading(client.join().outputEnded(), client.join());
      }
      if (stopRequested.isDone() || (end != null && end.cause() == Termination.Cause.SHUT_DOWN)) {
        return Optional.empty();
      }
      if (end != null && end.cause() == Termination.Cause.FAILED) {
        return Optional.of(end.detail());
      }
      if (end != null && end.cause() == Termination.Cause.JOIN_TIMED_OUT) {
        LOGGER.warn("Retrying the join: {}", end.detail());
      } else if (end != null && end.shouldRejoin()) {
        LOGGER.warn("Rejoining as a new member: {}", end.detail());
      } else {
        LOGGER.info("The member has stopped, because its client has disconnected");
      }
      // A founder's client can disconnect before the first view.
      isFounder &= member.whenJoined().state() != Future.State.SUCCESS;
      hasAuthorization = isFounder && ((ManagedMember) member).takeFoundingAuthorization();
      config = config.createRejoinConfig(member);
    }
    return Optional.of("the memory-only group has ended, because its last member has left");
  }

  @Override
  public void close() {
    services.reversed().forEach(DaemonService::close);
  }

  /**
   * Retries until the member starts, or returns null after a stop request. The settings have worked
   * before, so a failure can pass: a hung write keeps the data directory locked, or a renewal has
   * replaced only one of the credential files.
   */
  private @Nullable Member restartMember(
      MemberConfig config, Application application, Starter starter) {
    String lastFailure = "";
    do {
      try {
        return starter.startMember(config, application);
      } catch (UncheckedIOException | IllegalArgumentException e) {
        String failure = String.valueOf(e.getMessage());
        if (!failure.equals(lastFailure)) {
          LOGGER.warn(
              "Cannot rejoin yet; retrying every {} s: {}",
              REJOIN_RETRY_DELAY.toSeconds(),
              failure);
        }
        lastFailure = failure;
      }
    } while (!waitFor(stopRequested, REJOIN_RETRY_DELAY));
    return null;
  }

  /** Without a service that has clients, the application has no state and never disconnects. */
  private CompletableFuture<Client> acceptClient() {
    return services.stream()
        .flatMap(service -> service.acceptClient().stream())
        .findFirst()
        .orElse(
            CompletableFuture.completedFuture(
                new Client(
                    new EmptyApplication(),
                    new CompletableFuture<>(),
                    CompletableFuture.completedFuture(true),
                    _ -> false)));
  }

  /** Returns when the member has terminated or has to leave. */
  private void serve(Member member, Client client) {
    CompletableFuture<?> end =
        CompletableFuture.anyOf(member.whenTerminated(), stopRequested, client.disconnected());
    CompletableFuture<Boolean> joined = member.whenJoined().handle((_, error) -> error == null);
    CompletableFuture.anyOf(joined, end).join();
    if (joined.getNow(false)) {
      joinListener.accept(member.getSelf());
      SyntheticLoad.sendUntil(member, rate, end::isDone);
    }
    end.join();
  }

  private void leaveGroup(Member member, Client client) {
    if (member.whenTerminated().isDone()) {
      return;
    }
    if (!member.getStatus().hasMajority()) {
      awaitCallbacks((ManagedMember) member, client);
      return;
    }
    CompletableFuture<Void> left = member.leave();
    if (!waitWhileReading(member.whenTerminated(), client)) {
      LOGGER.warn(
          "Stopping without a graceful leave: leave-timeout of {} ms has passed",
          leaveTimeout.toMillis());
    } else if (left.isCompletedExceptionally()) {
      LOGGER.warn("Stopping without a graceful leave: {}", left.exceptionNow().getMessage());
    }
  }

  /** A member that cannot leave, or has terminated, still owes its client the backlog. */
  private void awaitCallbacks(ManagedMember member, Client client) {
    long deadlineNanos = System.nanoTime() + leaveTimeout.toNanos();
    while (member.hasPendingCallbacks()) {
      boolean isOverdue =
          System.nanoTime() - deadlineNanos > 0 && !client.isReading().test(leaveTimeout);
      if (isOverdue || waitFor(stopTimedOut, PROGRESS_CHECK_INTERVAL)) {
        LOGGER.warn(
            "Stopping before the client has read its backlog: leave-timeout of {} ms has passed",
            leaveTimeout.toMillis());
        return;
      }
    }
  }

  /**
   * Waits for {@code leaveTimeout}, and then for as long as the client reads, but at most for
   * {@code leaveTimeout} after a stop request. Returns whether {@code future} has completed.
   */
  private boolean waitWhileReading(CompletableFuture<?> future, Client client) {
    CompletableFuture<?> end = CompletableFuture.anyOf(future, stopTimedOut);
    boolean hasEnded = waitFor(end, leaveTimeout);
    while (!hasEnded && client.isReading().test(leaveTimeout)) {
      hasEnded = waitFor(end, PROGRESS_CHECK_INTERVAL);
    }
    return future.isDone();
  }

  /** Returns whether {@code future} has completed within {@code timeout}. */
  private static boolean waitFor(CompletableFuture<?> future, Duration timeout) {
    var timer =
        new CompletableFuture<Boolean>().completeOnTimeout(true, timeout.toMillis(), MILLISECONDS);
    CompletableFuture.anyOf(future, timer).join();
    return future.isDone();
  }
}
