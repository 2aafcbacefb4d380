package org.example.orders;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.baton.api.Application;
import org.baton.api.Baton;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.NameException;
import org.baton.api.NameException.Reason;
import org.baton.api.NamedSendResult;
import org.baton.api.NamedSender;
import org.baton.api.Refusal;
import org.baton.api.Termination;
import org.example.orders.OrderBook.RestingOrder;
import org.example.orders.Replica.Execution;

/** Submits commands to a replicated book, and rejoins after an eviction. Thread-safe. */
final class OrderGateway implements AutoCloseable {
  private static final Duration RETRY_DELAY = Duration.ofMillis(50);
  private static final Set<Reason> PERMANENT =
      Set.of(Reason.FENCED, Reason.TOO_MANY_NAMES, Reason.LEVEL_TOO_LOW);

  private final Consumer<Execution> executionListener;
  private final CheckpointFile checkpoint;
  private MemberConfig config;
  private Replica replica;
  private volatile Member member;

  /** Guards the three fields below. One command is in flight at a time. */
  private final Object submitLock = new Object();

  private Member senderMember;
  private NamedSender sender;
  private long lastNumber;

  /** Null while this gateway runs. */
  private volatile String stopReason;

  /**
   * {@code executionListener} runs on the delivery thread. It misses the executions that a snapshot
   * replaces, and sees those after its checkpoint, or archived ones, again after a restart.
   */
  OrderGateway(MemberConfig config, boolean isFounder, Consumer<Execution> executionListener) {
    this.config = config;
    this.executionListener = executionListener;
    checkpoint = new CheckpointFile(Path.of(config.dataDirectory().orElseThrow() + ".checkpoint"));
    startMember(isFounder ? Baton::found : Baton::join);
  }

  /**
   * Returns once every gateway is certain to execute the command, exactly once. That needs a
   * majority of the group. If this gateway stops first, it throws, and the outcome is unknown.
   */
  void submitCommand(Command command) throws InterruptedException {
    byte[] payload = command.toString().getBytes(UTF_8);
    synchronized (submitLock) {
      long number = Math.max(lastNumber, openSender().getAcceptedNumber()) + 1;
      lastNumber = number;
      sender.discardRefused(); // An interrupted call may have left one.
      while (true) {
        // The group drops a repetition, so any failed attempt can be repeated, also after a rejoin.
        switch (openSender().send(number, payload).join()) {
          case NamedSendResult.Accepted _, NamedSendResult.Repeated _ -> {
            return;
          }
          case NamedSendResult.Refused refused when refused.reason() == Refusal.FENCED ->
              throw new IllegalStateException("another gateway has opened " + sender.getName());
          default -> awaitRetry();
        }
      }
    }
  }

  /** Includes every command that any gateway has confirmed before this call. */
  List<RestingOrder> listOrders() throws InterruptedException {
    while (true) {
      Member reader;
      Replica readReplica;
      synchronized (this) {
        reader = member;
        readReplica = replica;
      }
      try {
        reader.readBarrier().get();
        return readReplica.listOrders();
      } catch (ExecutionException e) {
        awaitRetry(e);
      }
    }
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
    checkpoint.close();
  }

  /** Each incarnation opens the name once, which fences the one before it. */
  private NamedSender openSender() throws InterruptedException {
    for (Member current = member; !current.equals(senderMember); current = member) {
      try {
        sender = current.openSender(current.getSelf().name()).get();
        senderMember = current;
      } catch (ExecutionException e) {
        awaitRetry(e);
      }
    }
    return sender;
  }

  /** Only the lack of a majority or of a running member passes by itself. */
  private void awaitRetry(ExecutionException failure) throws InterruptedException {
    if (failure.getCause() instanceof NameException cause
        && PERMANENT.contains(cause.getReason())) {
      throw cause;
    }
    awaitRetry();
  }

  private void awaitRetry() throws InterruptedException {
    if (stopReason != null) {
      throw new IllegalStateException(stopReason);
    }
    Thread.sleep(RETRY_DELAY);
  }

  /** Each incarnation starts with an empty book, and loads its checkpoint or a snapshot. */
  private synchronized void startMember(BiFunction<MemberConfig, Application, Member> start) {
    replica = new Replica(checkpoint, executionListener);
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
