package org.baton.cli.daemon;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.api.Termination;
import org.baton.core.text.PlainText;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs one member after another on the same address, until a stop is requested or one fails. */
public final class MemberDaemon implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(MemberDaemon.class);

  private final MemberConfig initialConfig;
  private final double rate;
  private final Duration leaveTimeout;
  private final List<DaemonService> services = new ArrayList<>();
  private final Consumer<Peer> joinListener;
  private final CompletableFuture<Boolean> stopRequested = new CompletableFuture<>();

  public MemberDaemon(
      MemberConfig config, double rate, Duration leaveTimeout, Consumer<Peer> joinListener) {
    this.initialConfig = config;
    this.rate = rate;
    this.leaveTimeout = leaveTimeout;
    this.joinListener = joinListener;
  }

  /** Adds a service before {@link #run}. The daemon closes it. */
  public void addService(DaemonService service) {
    services.add(service);
  }

  /** Makes {@link #run} leave the group and return. Thread-safe. */
  public void requestStop() {
    stopRequested.complete(true);
  }

  /** Returns the cause of the failure, or empty after a requested stop. */
  public Optional<String> run(boolean found) {
    MemberConfig config = initialConfig;
    for (boolean isFounder = found; ; isFounder = false) {
      var incarnation = new Incarnation(createApplication());
      try (Member member =
          isFounder ? Baton.found(config, incarnation) : Baton.join(config, incarnation)) {
        services.forEach(service -> service.attach(member));
        serve(member, incarnation);
        if (stopRequested.isDone()) {
          leaveGroup(member, incarnation);
          return Optional.empty();
        }
        Termination termination = incarnation.termination.join();
        if (!termination.shouldRejoin()) {
          return Optional.of(termination.detail());
        }
        LOGGER.warn("Rejoining as a new member: {}", PlainText.escape(termination.detail()));
        config = createRejoinConfig(config, member.getSelf(), incarnation.members);
      }
    }
  }

  @Override
  public void close() {
    services.reversed().forEach(DaemonService::close);
  }

  private Application createApplication() {
    List<Application> applications =
        services.stream().flatMap(service -> service.createApplication().stream()).toList();
    if (applications.size() > 1) {
      throw new IllegalStateException("several services have an application: " + applications);
    }
    return applications.isEmpty() ? _ -> {} : applications.getFirst();
  }

  /** Returns when the member has terminated or a stop is requested. */
  private void serve(Member member, Incarnation incarnation) {
    CompletableFuture<?> end = CompletableFuture.anyOf(incarnation.termination, stopRequested);
    CompletableFuture<Boolean> joined = member.whenJoined().handle((_, error) -> error == null);
    CompletableFuture.anyOf(joined, end).join();
    if (joined.getNow(false)) {
      joinListener.accept(member.getSelf());
      SyntheticLoad.sendUntil(member, rate, end::isDone);
    }
    end.join();
  }

  private void leaveGroup(Member member, Incarnation incarnation) {
    if (incarnation.termination.isDone() || !member.getStatus().hasMajority()) {
      return;
    }
    try {
      member.leave().orTimeout(leaveTimeout.toMillis(), MILLISECONDS).join();
    } catch (CompletionException e) {
      LOGGER.warn("Stopping without a graceful leave: {}", PlainText.escape(e.getCause()));
    }
  }

  /**
   * Keeps the port that was selected for port 0, which operators may have recorded. Adds the last
   * view to the seeds, because a founder has none and the configured ones may have left.
   */
  private MemberConfig createRejoinConfig(MemberConfig config, Peer self, List<Peer> lastView) {
    Stream<String> learnedSeeds =
        lastView.isEmpty() ? config.seeds().stream() : lastView.stream().map(Peer::address);
    List<String> seeds =
        Stream.concat(initialConfig.seeds().stream(), learnedSeeds)
            .filter(address -> !address.equals(self.address()))
            .distinct()
            .toList();
    String port = self.address().substring(self.address().lastIndexOf(':'));
    return new MemberConfig(
        config.group(),
        config.name(),
        config.host(),
        config.bindAddress().replaceFirst(":0$", port),
        self.address(),
        seeds,
        config.modules(),
        config.credentials(),
        config.sendBufferBytes(),
        config.retentionBytes(),
        config.dataDirectory(),
        config.archiveMembers(),
        config.snapshotIntervalBytes(),
        config.compression(),
        config.sharedMemoryDirectory());
  }
}
