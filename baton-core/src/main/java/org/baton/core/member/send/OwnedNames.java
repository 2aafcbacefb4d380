package org.baton.core.member.send;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Member;
import org.baton.api.NameException;
import org.baton.api.NamedSender;
import org.baton.api.SendResult;
import org.baton.core.block.NamedRuns;
import org.baton.core.slot.NameTable;
import org.jspecify.annotations.Nullable;

/** The names that this member owns or is opening. Thread-safe. */
public final class OwnedNames {
  private static final int MIN_LEVEL = 2;

  private final long memberId;
  private final SendQueue queue;

  /** In the order of their openings, so a fenced owner closes before its successor opens. */
  private final Set<OwnedName> names = new LinkedHashSet<>();

  private long lastRequestId;
  private long acceptedSequence;
  private volatile int maxPrefixBytes;
  private volatile int level;

  OwnedNames(long memberId, SendQueue queue) {
    this.memberId = memberId;
    this.queue = queue;
  }

  /** Called with each state of the group that this member has executed. */
  public void setLevel(int value) {
    level = value;
  }

  /** See {@link Member#openSender}. */
  public CompletableFuture<NamedSender> openSender(String text) {
    OwnedName name;
    try {
      name = createName(text, OwnedName.Listener.NONE);
    } catch (NameException e) {
      return CompletableFuture.failedFuture(e);
    }
    CompletableFuture<SendResult> queued = queue.createFuture();
    CompletableFuture<NamedSender> outcome =
        queued.thenApply(
            _ -> {
              name.requireOutcome(name.wasOpened());
              return name;
            });
    long result = enqueueOpening(name, queued);
    return result < 0 ? CompletableFuture.failedFuture(name.describeRefusal(result)) : outcome;
  }

  /** {@code table} follows a durable slot that has changed an owner, or a gap. */
  public synchronized void applyOwners(NameTable table, boolean isAfterGap) {
    names.forEach(name -> name.applyOwners(table, memberId, isAfterGap));
    names.removeIf(OwnedName::isFenced);
  }

  /** {@code table} includes this member's sends up to {@code sequence}, and no later one. */
  public synchronized void applyAcceptance(NameTable table, long sequence) {
    acceptedSequence = sequence;
    if (!names.isEmpty()) {
      names.forEach(name -> name.applyAcceptance(table, sequence));
      names.removeIf(OwnedName::isFenced);
    }
  }

  /** Returns what a name of this member can add to a message. */
  int getMaxPrefixBytes() {
    return maxPrefixBytes;
  }

  synchronized OwnedName createName(String text, OwnedName.Listener listener) {
    ByteBuffer prefix = NamedRuns.createPrefix(encodeName(text));
    requireLevel();
    maxPrefixBytes = Math.max(maxPrefixBytes, prefix.limit());
    return new OwnedName(queue, text, prefix, ++lastRequestId, listener);
  }

  /** The queue may wake the member's other threads, so no lock of theirs is held meanwhile. */
  long enqueueOpening(OwnedName name, @Nullable CompletableFuture<SendResult> future) {
    synchronized (this) {
      names.add(name);
    }
    long result = name.enqueueOpening(future);
    try {
      synchronized (this) {
        name.failIfPassed(acceptedSequence);
        if (result < 0 || name.isFenced()) {
          names.remove(name);
        }
      }
    } catch (Throwable thrown) {
      queue.failure = thrown;
      throw thrown;
    }
    return result;
  }

  private void requireLevel() {
    if (level == 0) {
      throw new NameException(NameException.Reason.NOT_JOINED, "the member has not joined yet");
    }
    if (level < MIN_LEVEL) {
      throw new NameException(
          NameException.Reason.LEVEL_TOO_LOW,
          "named senders need feature level %d, but the group is at level %d; run `baton upgrade finalize`"
              .formatted(MIN_LEVEL, level));
    }
  }

  /** U+FFFD stands for bytes that were no UTF-8, so it could merge two names. */
  private static byte[] encodeName(String text) {
    byte[] bytes = text.getBytes(UTF_8);
    if (bytes.length == 0 || bytes.length > NamedSender.MAX_NAME_BYTES) {
      throw new IllegalArgumentException(
          "name has %d bytes, expected 1 to %d"
              .formatted(bytes.length, NamedSender.MAX_NAME_BYTES));
    }
    for (int codePoint : text.codePoints().toArray()) {
      if (Character.isISOControl(codePoint)
          || Character.getType(codePoint) == Character.SURROGATE
          || codePoint == 0xFFFD) {
        throw new IllegalArgumentException(
            "name has the control character or invalid code point U+%04X".formatted(codePoint));
      }
    }
    return bytes;
  }
}
