package org.baton.cli.daemon;

import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.baton.api.Application;
import org.baton.api.Member;
import org.baton.api.MemberConfig;

/**
 * An optional part of {@code baton member}, such as an endpoint. It starts before the first
 * incarnation of the member, and stays open across rejoins.
 */
public interface DaemonService extends AutoCloseable {
  /**
   * The application of one incarnation.
   *
   * @param disconnected makes the member leave
   * @param outputEnded completes when the daemon holds no more events for the client
   * @param isReading tells whether the client has read events within the given duration
   */
  record Client(
      Application application,
      CompletableFuture<?> disconnected,
      CompletableFuture<?> outputEnded,
      Predicate<Duration> isReading) {}

  /**
   * Returns the client that the next incarnation waits for. Its callbacks can run before {@link
   * #attach}. At most one service of a daemon has clients, because a member has one snapshot.
   */
  default Optional<CompletableFuture<Client>> acceptClient() {
    return Optional.empty();
  }

  /** Receives each incarnation as soon as it has started, which may be before it has joined. */
  void attach(Member member);

  /** Called when that incarnation ends. The next one may have to wait for a client. */
  default void detach() {}

  /** Called after the last incarnation has stopped. */
  @Override
  void close();

  /** The options of a service. {@code baton member} uses each of its mixins that implements it. */
  interface Factory {
    /**
     * Checks the options without side effects.
     *
     * @throws IllegalArgumentException with a message that names the {@code --option}
     */
    void validate(MemberConfig config);

    /** Returns empty if the options disable the service. */
    Optional<DaemonService> start(MemberConfig config) throws IOException;
  }
}
