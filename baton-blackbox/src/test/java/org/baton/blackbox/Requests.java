package org.baton.blackbox;

import java.nio.ByteBuffer;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.function.Consumer;
import java.util.function.Function;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MessageId;
import org.baton.api.Refusal;
import org.baton.api.SendResult;
import org.baton.api.SwapRequest;
import org.baton.blackbox.Event.Accepted;
import org.baton.blackbox.Event.Anomaly;
import org.baton.blackbox.Event.Refused;
import org.baton.blackbox.Event.Sent;
import org.baton.blackbox.Event.SwapFailed;
import org.baton.blackbox.Event.SwapRequested;
import org.baton.blackbox.Event.SwapReturned;
import org.baton.blackbox.Event.Unknown;

/** Makes the sends and swap requests of one incarnation, and records them with their results. */
final class Requests {
  private final Member member;
  private final Consumer<Event> log;
  private final Credentials operator;
  private final AtomicLong lastToken = new AtomicLong();
  private final AtomicInteger pendingCount = new AtomicInteger();
  private final Queue<Accepted> pendingOffers = new ConcurrentLinkedQueue<>();
  private final ReadWriteLock stopLock = new ReentrantReadWriteLock();
  private boolean stopped;

  Requests(Member member, Consumer<Event> log, Credentials operator) {
    this.member = member;
    this.log = log;
    this.operator = operator;
  }

  void multicastMessage() {
    runUnlessStopped(
        () -> {
          var _ = multicastPayload(Payloads.drawLength());
        });
  }

  /** Returns whether the member took the message. Call it after {@link #stopRequests}. */
  boolean multicastFinalMessage() {
    return !(multicastPayload(Payloads.FINAL_LENGTH).getNow(null) instanceof SendResult.Refused);
  }

  /** Only one thread calls this method. */
  void offerMessage() {
    runUnlessStopped(
        () -> {
          long token = lastToken.incrementAndGet();
          long sequence = sendPayload(token, Payloads.drawLength(), member::offer);
          if (sequence < 0) {
            recordResult(new Refused(token, Refusal.fromCode(sequence)));
          } else {
            pendingOffers.add(new Accepted(token, new MessageId(member.getSelf().id(), sequence)));
          }
        });
  }

  /** Records the offers that are accepted, and the others as unknown if {@code terminated}. */
  void pollOffers(boolean terminated) {
    long acceptedSequence = member.getAcceptedSequence();
    for (Accepted offer; (offer = pendingOffers.peek()) != null; pendingOffers.remove()) {
      if (offer.id().sequence() <= acceptedSequence) {
        recordResult(offer);
      } else if (terminated) {
        recordResult(new Unknown(offer.token(), offer.id()));
      } else {
        return;
      }
    }
  }

  void requestSwap(SwapRequest request) {
    SwapRequest signed = operator.sign(Client.GROUP, request);
    runUnlessStopped(
        () -> {
          pendingCount.incrementAndGet();
          log.accept(new SwapRequested(request.id(), SwapRequests.mayComplete(request)));
          var _ =
              member
                  .swap(signed)
                  .<Event>thenApply(SwapReturned::new)
                  .exceptionally(failure -> new SwapFailed(request.id(), failure.toString()))
                  .thenAccept(this::recordResult);
        });
  }

  /** Returns when no thread is making a request, and none will. */
  void stopRequests() {
    stopLock.writeLock().lock();
    try {
      stopped = true;
    } finally {
      stopLock.writeLock().unlock();
    }
  }

  boolean haveAllResults() {
    return pendingCount.get() == 0;
  }

  private CompletableFuture<SendResult> multicastPayload(int length) {
    long token = lastToken.incrementAndGet();
    CompletableFuture<SendResult> future = sendPayload(token, length, member::multicast);
    var _ =
        future
            .thenApply(result -> convertResult(token, result))
            .exceptionally(failure -> new Anomaly("the future of a send failed: " + failure))
            .thenAccept(this::recordResult);
    return future;
  }

  private static Event convertResult(long token, SendResult result) {
    return switch (result) {
      case SendResult.Accepted(MessageId id) -> new Accepted(token, id);
      case SendResult.Refused(Refusal reason) -> new Refused(token, reason);
      case SendResult.Unknown(MessageId id) -> new Unknown(token, id);
    };
  }

  private <T> T sendPayload(long token, int length, Function<ByteBuffer, T> send) {
    ByteBuffer payload = Payloads.createPayload(token, length);
    String thread = Thread.currentThread().getName();
    pendingCount.incrementAndGet();
    log.accept(new Sent(token, thread, length, Payloads.computeDigest(payload)));
    T result = send.apply(payload);
    if (payload.remaining() != length) {
      log.accept(new Anomaly("the send of token " + token + " changed the buffer's position"));
    }
    // The member must have copied the payload.
    payload.put(new byte[payload.remaining()]);
    return result;
  }

  private void recordResult(Event result) {
    log.accept(result);
    pendingCount.decrementAndGet();
  }

  private void runUnlessStopped(Runnable request) {
    stopLock.readLock().lock();
    try {
      if (!stopped) {
        request.run();
      }
    } finally {
      stopLock.readLock().unlock();
    }
  }
}
