package org.baton.runtime.admin;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.baton.api.MemberStatus;
import org.baton.api.PendingRestart;
import org.baton.api.SwapRecord;
import org.baton.core.assembly.ManagedMember;
import org.baton.core.assembly.SettingRequest;
import org.baton.core.member.diagnostics.Diagnostics;
import org.baton.core.member.diagnostics.MessageTap;
import org.baton.core.member.transfer.JarLibrary;
import org.baton.core.platform.Release;
import org.baton.core.text.PlainText;
import org.baton.core.text.PlainTextLogger;
import org.baton.runtime.loader.JarModuleLoader;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.transport.AdminConnection;
import org.baton.transport.security.LoadedCredentials;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Answers an operator's request through a {@link ManagedMember}. The transport has already
 * authenticated the operator, and gives each connection its own thread, so this class may block.
 */
public final class AdminServer implements Consumer<AdminConnection> {
  private static final Logger LOGGER = PlainTextLogger.getLogger(AdminServer.class);
  private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(60);

  /** Progress is also the heartbeat by which the client detects a paused member. */
  private static final long PROGRESS_INTERVAL_MILLIS = 100;

  private static final AdminMessage NO_MAJORITY =
      new AdminMessage.Failure("the member cannot reach a majority");

  private static final AdminMessage NO_OPERATOR_SENDS =
      new AdminMessage.Refused(
          "its application is its only sender; use a 'baton member' without a local socket,"
              + " or override Application.permitsOperatorSends");

  private final ManagedMember member;

  public AdminServer(ManagedMember member) {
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
            awaitReply(
                MemberReport.collectFrom(member, Diagnostics.Coverage.GROUP),
                AdminMessage.Status::new,
                connection);
        case AdminMessage.ListModules() -> new AdminMessage.Modules(JarModuleLoader.listModules());
        case AdminMessage.Swap swap ->
            member.getStatus().hasMajority()
                ? awaitSwap(swap.id(), member.swap(swap.toRequest()), connection)
                : NO_MAJORITY;
        case AdminMessage.ForceRestart(long index) -> forceRestart(index, connection);
        case AdminMessage.Send(byte[] payload) -> sendMessage(payload, connection);
        case AdminMessage.ListNames() -> new AdminMessage.Names(member.getSenderNames());
        case AdminMessage.RetireName(String name) -> retireName(name, connection);
        case AdminMessage.Tail() -> streamMessages(connection);
        case AdminMessage.Evict request -> requestEviction(request, connection);
        case AdminMessage.RaiseLevel(int level) -> raiseLevel(level, connection);
        case AdminMessage.ChangeSetting request -> changeSetting(request, connection);
        case AdminMessage.ShutDown() -> {
          LOGGER.warn("The shutdown of the group is requested by {}", getOperator(connection));
          yield awaitReply(member.shutDownGroup(), AdminMessage.Stopped::new, connection);
        }
        case AdminMessage other ->
            new AdminMessage.Failure(other.getClass().getSimpleName() + " is not a request");
      };
    } catch (AdminConnection.MessageTooLargeException e) {
      return new AdminMessage.Refused(
          "%s: %s; raise -Xmx to %d times the size of all concurrent requests"
              .formatted(
                  member.getSelf().name(), e.getMessage(), JarLibrary.HEAP_BYTES_PER_JAR_BYTE));
    } catch (MalformedMessageException e) {
      return new AdminMessage.Failure(
          "%s runs %s, and cannot decode the request: %s"
              .formatted(member.getSelf().name(), Release.CURRENT, e.getMessage()));
    } catch (IllegalArgumentException | IllegalStateException e) {
      return new AdminMessage.Failure(String.valueOf(e.getMessage()));
    }
  }

  /** Takes no request, so that its jars can be collected meanwhile. */
  private AdminMessage awaitSwap(
      String swapId, CompletableFuture<SwapRecord> outcome, AdminConnection connection)
      throws IOException, InterruptedException {
    MemberStatus status = member.getStatus();

    while (status.hasMajority()) {

      new AdminMessage.Progress(SwapProgress.of(swapId, status)).sendTo(connection);
      AdminMessage reply = pollReply(outcome, AdminMessage.Outcome::new);
      if (reply != null) {
        return reply;
      }
      status = member.getStatus();
    }
    return NO_MAJORITY;
  }

  /** Acts only on the state that the operator has seen. */
  private AdminMessage forceRestart(long recoveredIndex, AdminConnection connection)
      throws IOException, InterruptedException {
    PendingRestart pending = member.getStatus().archive().pendingRestart().orElse(null);
    if (pending == null) {
      return new AdminMessage.Failure("the member is not waiting for a restart");
    }
    if (pending.longestIndex() != recoveredIndex) {
      return new AdminMessage.Failure(
          "the longest archive ends at index %d, not %d"
              .formatted(pending.longestIndex(), recoveredIndex));
    }
    LOGGER.warn("An operator forces a restart after index {}", recoveredIndex);
    return awaitReply(member.forceRestart(), AdminMessage.Restarted::new, connection);
  }

  private AdminMessage sendMessage(byte[] payload, AdminConnection connection)
      throws IOException, InterruptedException {
    if (!member.permitsOperatorSends()) {
      return NO_OPERATOR_SENDS;
    }
    return awaitReply(member.multicast(payload), AdminMessage.Sent::new, connection);
  }

  /** The opening and the retirement each take a sequence number of the member, like a send. */
  private AdminMessage retireName(String name, AdminConnection connection)
      throws IOException, InterruptedException {
    if (!member.permitsOperatorSends()) {
      return NO_OPERATOR_SENDS;
    }
    if (!member.getSenderNames().containsKey(name)) {
      return new AdminMessage.Refused("the group has no sender name '" + name + "'");
    }
    LOGGER.warn("The sender name {} is retired by {}", name, getOperator(connection));
    return awaitReply(
        NameRetirement.retireName(member.openSender(name)), Function.identity(), connection);
  }

  /** The interval and the tap's capacity bound the bytes per second that the member copies. */
  private AdminMessage streamMessages(AdminConnection connection)
      throws IOException, InterruptedException {
    try (MessageTap tap = member.openTap()) {
      new AdminMessage.Heartbeat().sendTo(connection);
      while (member.getStatus().hasMajority()) {
        new AdminMessage.Messages(tap.drainBatches()).sendTo(connection);
        Thread.sleep(PROGRESS_INTERVAL_MILLIS);
      }
    }
    return NO_MAJORITY;
  }

  private AdminMessage requestEviction(AdminMessage.Evict request, AdminConnection connection)
      throws IOException, InterruptedException {
    String reason =
        "requested by "
            + getOperator(connection)
            + (request.reason().isEmpty() ? "" : ": " + request.reason());
    return awaitReply(
        member.requestEviction(request.memberId(), reason),
        refusal ->
            refusal
                .<AdminMessage>map(AdminMessage.Refused::new)
                .orElseGet(AdminMessage.EvictionRequested::new),
        connection);
  }

  /** The level never falls, so a durable state that has it is a current answer. */
  private AdminMessage raiseLevel(int level, AdminConnection connection)
      throws IOException, InterruptedException {
    return repeatStep(
        () -> member.requestLevel(level, getOperator(connection)),
        refusal ->
            member.findDurableState().filter(state -> state.getLevel() >= level).isPresent()
                ? new AdminMessage.LevelRaised(member.getUpgradeStatus())
                : refusal
                    .<AdminMessage>map(AdminMessage.Refused::new)
                    .orElseGet(AdminMessage.Heartbeat::new),
        connection);
  }

  private AdminMessage changeSetting(AdminMessage.ChangeSetting message, AdminConnection connection)
      throws IOException, InterruptedException {
    AdminMessage reply = new AdminMessage.SettingsOutdated(message.expectedRevision().orElse(0L));
    do {
      long revision = ((AdminMessage.SettingsOutdated) reply).revision();
      var request = new SettingRequest(revision, message.setting(), getOperator(connection));
      reply = repeatStep(() -> member.advanceSetting(request), AdminServer::toReply, connection);
    } while (reply instanceof AdminMessage.SettingsOutdated
        && message.expectedRevision().isEmpty());
    return reply;
  }

  private static AdminMessage toReply(SettingRequest.Result result) {
    return switch (result) {
      case SettingRequest.Pending _ -> new AdminMessage.Heartbeat();
      case SettingRequest.Applied _ -> new AdminMessage.SettingChanged();
      case SettingRequest.Outdated(long revision) -> new AdminMessage.SettingsOutdated(revision);
      case SettingRequest.Refused(String reason) -> new AdminMessage.Refused(reason);
      case SettingRequest.Abandoned(String reason) -> new AdminMessage.Failure(reason);
    };
  }

  /** Repeats {@code step} while the member has a majority, and the reply is a heartbeat. */
  private <T> AdminMessage repeatStep(
      Supplier<CompletableFuture<T>> step,
      Function<T, AdminMessage> createReply,
      AdminConnection connection)
      throws IOException, InterruptedException {
    while (member.getStatus().hasMajority()) {
      AdminMessage reply = awaitReply(step.get(), createReply, connection);
      if (!(reply instanceof AdminMessage.Heartbeat)) {
        return reply;
      }
      reply.sendTo(connection);
      Thread.sleep(PROGRESS_INTERVAL_MILLIS);
    }
    return NO_MAJORITY;
  }

  private static String getOperator(AdminConnection connection) {
    return connection.getPeerCertificates().stream()
        .findFirst()
        .map(LoadedCredentials::getCommonName)
        .orElse("an operator");
  }

  /** Sends heartbeats until {@code result} is complete. */
  private static <T> AdminMessage awaitReply(
      CompletableFuture<T> result,
      Function<T, AdminMessage> createReply,
      AdminConnection connection)
      throws IOException, InterruptedException {
    while (true) {
      AdminMessage reply = pollReply(result, createReply);
      if (reply != null) {
        return reply;
      }
      new AdminMessage.Heartbeat().sendTo(connection);
    }
  }

  /** Returns null if {@code result} is not complete after one progress interval. */
  private static <T> @Nullable AdminMessage pollReply(
      CompletableFuture<T> result, Function<T, AdminMessage> createReply)
      throws InterruptedException {
    try {
      return createReply.apply(result.get(PROGRESS_INTERVAL_MILLIS, MILLISECONDS));
    } catch (TimeoutException e) {
      return null;
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
      return new AdminMessage.Failure(
          Objects.requireNonNullElse(cause.getMessage(), cause.toString()));
    }
  }
}
