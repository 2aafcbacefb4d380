package org.baton.runtime.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.baton.api.Member;
import org.baton.api.MemberStatus;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.core.text.PlainText;
import org.baton.runtime.loader.JarModuleLoader;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.transport.AdminConnection;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers an operator's request through the public {@link Member} API. The transport has already
 * authenticated the operator, and gives each connection its own thread, so this class may block.
 */
public final class AdminServer implements Consumer<AdminConnection> {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdminServer.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  /** Progress is also the heartbeat by which the client detects a paused member. */
  private static final long PROGRESS_INTERVAL_MILLIS = 100;

  private final Member member;

  public AdminServer(Member member) {
    this.member = member;
  }

  @Override
  public void accept(AdminConnection connection) {
    try {
      serveRequest(connection).sendTo(connection);
    } catch (IOException e) {
      LOGGER.debug("Lost an admin connection: {}", PlainText.escape(e));
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the last reply. */
  private AdminMessage serveRequest(AdminConnection connection)
      throws IOException, InterruptedException {
    try {
      return switch (AdminMessage.receiveFrom(connection, REQUEST_TIMEOUT)) {
        case AdminMessage.GetStatus() ->
            new AdminMessage.Status(new MemberReport(member.getSelf(), member.getStatus()));
        case AdminMessage.ListModules() -> new AdminMessage.Modules(JarModuleLoader.listModules());
        case AdminMessage.Swap swap -> runSwap(swap.toRequest(), connection);
        case AdminMessage other ->
            new AdminMessage.Failure(other.getClass().getSimpleName() + " is not a request");
      };
    } catch (MalformedMessageException | IllegalArgumentException | IllegalStateException e) {
      return new AdminMessage.Failure(String.valueOf(e.getMessage()));
    }
  }

  private AdminMessage runSwap(SwapRequest request, AdminConnection connection)
      throws IOException, InterruptedException {
    MemberStatus status = member.getStatus();
    CompletableFuture<SwapRecord> outcome = null;
    while (status.hasMajority()) {
      if (outcome == null) {
        outcome = member.swap(request);
      }
      new AdminMessage.Progress(SwapProgress.of(request.id(), status)).sendTo(connection);
      try {
        return new AdminMessage.Outcome(outcome.get(PROGRESS_INTERVAL_MILLIS, MILLISECONDS));
      } catch (TimeoutException e) {
        status = member.getStatus();
      } catch (ExecutionException e) {
        return new AdminMessage.Failure(Objects.requireNonNullElse(e.getCause(), e).toString());
      }
    }
    return new AdminMessage.Failure("the member cannot reach a majority");
  }
}
