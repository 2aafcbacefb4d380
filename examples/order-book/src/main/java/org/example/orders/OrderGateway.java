package org.example.orders;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.MessageId;
import org.baton.api.Resolution;
import org.baton.api.SendResult;
import org.baton.api.Termination;
import org.example.orders.OrderBook.RestingOrder;
import org.example.orders.Replica.Execution;

/** Submits commands to a replicated book, and rejoins after an eviction. Thread-safe. */
final class OrderGateway implements AutoCloseable {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  enum Outcome {
    /** Every gateway executes the command once, and it survives power loss. */
    ACCEPTED,
    /** No gateway executes the command. It is safe to submit it again. */
    REFUSED,
    /** This gateway cannot find out. Submitting the command again could duplicate it. */
    UNKNOWN
  }

  private final Consumer<Execution> executionListener;
  private MemberConfig config;
  private Replica replica;
  private volatile Member member;

  /** Null while this gateway runs. */
  private volatile String stopReason;

  /**
   * {@code executionListener} runs on the delivery thread. It misses the executions that a snapshot
   * replaces, and sees archived ones again when this gateway restarts the group from disk.
   */
  OrderGateway(MemberConfig config, boolean isFounder, Consumer<Execution> executionListener) {
    this.config = config;
    this.executionListener = executionListener;
    startMember(isFounder ? Baton::found : Baton::join);
  }

  /** Blocks until the outcome is final, which needs a majority of the group. */
  Outcome submitCommand(Command command) throws InterruptedException {
    return switch (member.multicast(command.toString().getBytes(UTF_8)).join()) {
      case SendResult.Accepted _ -> Outcome.ACCEPTED;
      case SendResult.Refused _ -> Outcome.REFUSED;
      case SendResult.Unknown(MessageId id) -> resolveMessage(id);
    };
  }

  /** Waits while this gateway joins, because its book is incomplete until then. */
  synchronized List<RestingOrder> listOrders() throws InterruptedException {
    while (stopReason == null) {
      if (member.whenJoined().state() == Future.State.SUCCESS) {
        return replica.listOrders();
      }
      wait(POLL_INTERVAL.toMillis());
    }
    throw new IllegalStateException(stopReason);
  }

  /** Returns the current incarnation. */
  Member getMember() {
    return member;
  }

  /** Without an earlier {@link Member#leave}, the group treats this as a crash. */
  @Override
  public void close() {
    synchronized (this) {
      stopReason = "the gateway is closed";
    }
    member.close();
  }

  /** Asks this gateway's next incarnation whether the group has ordered the message. */
  private Outcome resolveMessage(MessageId id) throws InterruptedException {
    Resolution resolution = Resolution.PENDING;
    while (resolution == Resolution.PENDING && stopReason == null) {
      Thread.sleep(POLL_INTERVAL);
      resolution = member.resolve(id);
    }
    return switch (resolution) {
      case DELIVERED -> Outcome.ACCEPTED;
      case NEVER_DELIVERED -> Outcome.REFUSED;
      case PENDING, SENDER_UNKNOWN -> Outcome.UNKNOWN;
    };
  }

  /** Each incarnation starts with an empty book, and restores a snapshot into it. */
  private synchronized void startMember(BiFunction<MemberConfig, Application, Member> start) {
    replica = new Replica(executionListener);
    member = start.apply(config, replica);
    var _ = member.whenTerminated().thenAccept(this::onTerminated);
  }

  private synchronized void onTerminated(Termination termination) {
    if (stopReason != null || !termination.shouldRejoin()) {
      stopReason = termination.detail();
      return;
    }
    try {
      config = config.createRejoinConfig(member);
      startMember(Baton::join);
    } catch (UncheckedIOException e) {
      // A write that hangs keeps the data directory locked until it returns.
      System.err.println("retrying the rejoin in 1 s: " + e.getMessage());
      CompletableFuture.delayedExecutor(1, SECONDS).execute(() -> onTerminated(termination));
    } catch (RuntimeException e) {
      stopReason = "cannot rejoin: " + e.getMessage();
    }
  }
}
