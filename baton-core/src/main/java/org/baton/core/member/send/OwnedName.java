package org.baton.core.member.send;

import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import org.baton.api.NameException;
import org.baton.api.NameException.Reason;
import org.baton.api.NamedSendResult;
import org.baton.api.NamedSender;
import org.baton.api.Refusal;
import org.baton.api.SendResult;
import org.baton.core.block.NamedRuns;
import org.baton.core.slot.NameOwner;
import org.baton.core.slot.NameTable;
import org.jspecify.annotations.Nullable;

/**
 * One ownership of a name, on its member. No other sender can add a number while it is current, so
 * it recognizes repetitions by itself, and the nodes only fence.
 *
 * <p>Senders take this object's lock. {@link OwnedNames} applies durable slots without it.
 *
 * <p>A call creates its result before it queues its request. Whatever can throw after that sets
 * {@link SendQueue#failure}.
 */
public final class OwnedName implements NamedSender {
  /** Learns what is durable, before the member's accepted sequence advances. It must not block. */
  public interface Listener {
    Listener NONE = new Listener() {};

    default void onOpened(OwnedName name) {}

    default void onAccepted(OwnedName name) {}

    /** The last call. {@code failure} is null if this owner has retired the name. */
    default void onClosed(OwnedName name, @Nullable NameException failure) {}
  }

  private static final ByteBuffer NO_PAYLOAD = ByteBuffer.allocate(0);

  private enum Phase {
    OPENING,
    OPEN,
    FENCED,
    RETIRED,
    OVER_LIMIT,
    /** A gap hides whether the retirement has preceded the next owner's opening. */
    MAYBE_RETIRED
  }

  private final SendQueue queue;
  private final String name;
  private final ByteBuffer prefix;
  private final long requestId;
  private final Listener listener;
  private final NumberGuard guard = new NumberGuard();

  private volatile Phase phase = Phase.OPENING;
  private volatile long id;
  private volatile long acceptedNumber;

  /** The ownership has ended, and no number after {@link #acceptedNumber} was delivered. */
  private volatile boolean isEndKnown;

  private volatile long openSequence = Long.MAX_VALUE;
  private volatile boolean isRetiring;
  private volatile boolean hasUnconfirmedRepetition;

  /** If the opening has had no visible effect, a newer owner explains that. */
  private boolean mayBeOvertaken;

  OwnedName(SendQueue queue, String name, ByteBuffer prefix, long requestId, Listener listener) {
    this.queue = queue;
    this.name = name;
    this.prefix = prefix;
    this.requestId = requestId;
    this.listener = listener;
  }

  @Override
  public String getName() {
    return name;
  }

  @Override
  public long getAcceptedNumber() {
    return acceptedNumber;
  }

  /** Tells whether the opening has succeeded. The name may be fenced by now. */
  public boolean wasOpened() {
    return id > 0;
  }

  /** Tells whether the ownership has ended, and {@link #getAcceptedNumber} is its last message. */
  public boolean isEndKnown() {
    return isEndKnown;
  }

  @Override
  public boolean isFenced() {
    return phase.compareTo(Phase.OPEN) > 0;
  }

  @Override
  public CompletableFuture<NamedSendResult> send(long number, ByteBuffer payload) {
    CompletableFuture<SendResult> queued = queue.createFuture();
    CompletableFuture<NamedSendResult> outcome;
    long result;
    synchronized (this) {
      boolean isRepetition = number <= guard.getLastNumber();
      outcome = queued.thenApply(_ -> describeResult(number, isRepetition));
      result = enqueueUnlessFenced(number, payload, queued);
    }
    return result < 0
        ? CompletableFuture.completedFuture(
            new NamedSendResult.Refused(number, Refusal.fromCode(result)))
        : outcome;
  }

  @Override
  public long offer(long number, ByteBuffer payload) {
    long result = enqueueUnlessFenced(number, payload, null);
    return result < 0 ? result : number;
  }

  @Override
  public synchronized void discardRefused() {
    guard.discardRefused();
  }

  /** The send of {@code number} was refused without a call of {@link #enqueueMessage}. */
  public synchronized void recordRefused(long number) {
    guard.recordRefused(number);
  }

  @Override
  public CompletableFuture<Void> retire() {
    CompletableFuture<SendResult> queued = queue.createFuture();
    CompletableFuture<Void> outcome = queued.thenRun(() -> requireOutcome(phase == Phase.RETIRED));
    long result = enqueueRetirement(queued);
    return result < 0 ? CompletableFuture.failedFuture(describeRefusal(result)) : outcome;
  }

  private long enqueueUnlessFenced(
      long number, ByteBuffer payload, @Nullable CompletableFuture<SendResult> future) {
    return (isFenced() || isRetiring) && number > 0
        ? queue.recordRefusal(Refusal.FENCED)
        : enqueueMessage(number, payload, future, false);
  }

  /** Returns the result of {@link SendQueue#enqueue}. */
  synchronized long enqueueMessage(
      long number,
      ByteBuffer payload,
      @Nullable CompletableFuture<SendResult> future,
      boolean ignoresOverload) {
    if (number < 1) {
      throw new IllegalArgumentException("number " + number + " of '" + name + "' is below 1");
    }
    boolean isClosed = isFenced() || isRetiring;
    long result;
    NamedRuns.setNumber(prefix, number);
    if (!isClosed && guard.isOutOfOrder(number)) {
      result = queue.recordRefusal(Refusal.OUT_OF_ORDER);
    } else if (isClosed || number <= guard.getLastNumber()) {
      hasUnconfirmedRepetition = true;
      result = queue.enqueue(NamedRuns.IGNORED, prefix, NO_PAYLOAD, future, ignoresOverload);
    } else {
      result = queue.enqueue(id, prefix, payload, future, ignoresOverload);
      if (result > 0) {
        try {
          guard.recordSent(number);
        } catch (Throwable thrown) {
          queue.failure = thrown;
          throw thrown;
        }
      }
    }
    if (result < 0) {
      guard.recordRefused(number);
    }
    return result;
  }

  synchronized long enqueueOpening(@Nullable CompletableFuture<SendResult> future) {
    NamedRuns.setNumber(prefix, requestId);
    long result = queue.enqueue(NamedRuns.OPEN, prefix, NO_PAYLOAD, future, true);
    openSequence = result < 0 ? Long.MAX_VALUE : result;
    return result;
  }

  synchronized long enqueueRetirement(@Nullable CompletableFuture<SendResult> future) {
    NamedRuns.setNumber(prefix, id);
    long result = queue.enqueue(NamedRuns.RETIRE, prefix, NO_PAYLOAD, future, true);
    isRetiring |= result > 0;
    return result;
  }

  /** Follows each durable slot that changes an owner, and each gap in the member's stream. */
  void applyOwners(NameTable table, long memberId, boolean isAfterGap) {
    NameOwner owner = table.findOwner(name);
    boolean isOwn = owner != null && owner.memberId() == memberId && owner.requestId() == requestId;
    if (phase == Phase.OPENING) {
      mayBeOvertaken = owner != null || ((mayBeOvertaken || isAfterGap) && !table.isFull());
      if (owner != null && isOwn) {
        guard.setOpenedNumber(owner.openedNumber());
        acceptedNumber = owner.openedNumber();
        id = owner.id();
        phase = Phase.OPEN;
        listener.onOpened(this);
      }
    } else if (owner != null && owner.writerId() <= id) {
      if (!isOwn) {
        closeAt(owner.openedNumber(), Phase.FENCED);
      }
    } else if (!isAfterGap) {
      // Another owner's opening would have been in an earlier slot than its other requests.
      closeAt(guard.getLastNumber(), Phase.RETIRED);
    } else if (!isRetiring) {
      close(Phase.FENCED);
    } else {
      // Without a retirement, a later writer would have raised the number above the accepted one.
      boolean isForgotten = owner == null || owner.openedNumber() <= acceptedNumber;
      close(isForgotten ? Phase.RETIRED : Phase.MAYBE_RETIRED);
    }
  }

  /** Follows {@link #applyOwners} for all slots with this member's sends up to {@code sequence}. */
  void applyAcceptance(NameTable table, long sequence) {
    if (phase == Phase.OPEN) {
      advanceTo(table.getLastNumber(id));
    } else {
      failIfPassed(sequence);
    }
  }

  /** Ends an opening that is among the sends up to {@code sequence}, and has had no effect. */
  void failIfPassed(long sequence) {
    if (phase == Phase.OPENING && openSequence <= sequence) {
      closeAt(0, mayBeOvertaken ? Phase.FENCED : Phase.OVER_LIMIT);
    }
  }

  /** Throws the reason why a request whose future has completed has not {@code succeeded}. */
  void requireOutcome(boolean succeeded) {
    if (!succeeded) {
      throw describeFailure();
    }
  }

  NameException describeRefusal(long code) {
    String refusal = Refusal.fromCode(code).name();
    return new NameException(
        Reason.valueOf(refusal), "the request for '" + name + "' was refused: " + refusal);
  }

  private NameException describeFailure() {
    return switch (phase) {
      case FENCED -> new NameException(Reason.FENCED, "'" + name + "' has a newer owner");
      case MAYBE_RETIRED ->
          new NameException(
              Reason.UNKNOWN,
              "'" + name + "' has a newer owner, and may have been retired before its opening");
      case OVER_LIMIT ->
          new NameException(
              Reason.TOO_MANY_NAMES,
              "'%s' would exceed the limit of %d names; retire one first"
                  .formatted(name, MAX_NAME_COUNT));
      default ->
          new NameException(
              Reason.TERMINATED, "the member terminated during the request for '" + name + "'");
    };
  }

  private NamedSendResult describeResult(long number, boolean isRepetition) {
    boolean isFinal = isEndKnown;
    if (number <= acceptedNumber) {
      return isRepetition
          ? new NamedSendResult.Repeated(number)
          : new NamedSendResult.Accepted(number);
    }
    return isFinal
        ? new NamedSendResult.Refused(number, Refusal.FENCED)
        : new NamedSendResult.Unknown(number);
  }

  private void advanceTo(long number) {
    if (number > acceptedNumber || hasUnconfirmedRepetition) {
      hasUnconfirmedRepetition = false;
      acceptedNumber = number;
      listener.onAccepted(this);
    }
  }

  private void closeAt(long lastNumber, Phase finalPhase) {
    advanceTo(lastNumber);
    isEndKnown = true;
    close(finalPhase);
  }

  private void close(Phase finalPhase) {
    phase = finalPhase;
    listener.onClosed(this, finalPhase == Phase.RETIRED ? null : describeFailure());
  }
}
