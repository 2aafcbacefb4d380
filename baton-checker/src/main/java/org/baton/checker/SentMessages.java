package org.baton.checker;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import org.baton.checker.history.DeliveryLog;
import org.baton.checker.history.Hashes;
import org.baton.checker.history.SendLog;

/** The messages of one sender by sequence number, from which the expected digests follow. */
final class SentMessages {
  /** The largest number of interrupted sends whose possible orders are all tried. */
  static final int MAX_INTERRUPTED_SENDS = 7;

  private final BitSet numbered = new BitSet();
  private final List<Integer> interruptedHashes = new ArrayList<>();
  private final Map<Integer, Integer> lastSequenceByThread = new HashMap<>();
  private final int[] digests;
  private long refusedCount;

  /** Reads the sends of {@code sender}, and reports wrongly assigned numbers to {@code fifo}. */
  SentMessages(Incarnation sender, Findings fifo) {
    SendLog log = sender.getHistory().getSends();
    LongSummaryStatistics results = new LongSummaryStatistics();
    log.forEachSend(send -> results.accept(send.result()));
    digests = new int[(int) Math.max(0, results.getMax()) + 1];
    log.forEachSend(
        send -> {
          int sequence = send.result();
          if (sequence == SendLog.NO_RESULT) {
            interruptedHashes.add(send.payloadHash());
          } else if (sequence < 0) {
            refusedCount++;
          } else {
            Integer previous = lastSequenceByThread.put(send.threadId(), sequence);
            if (numbered.get(sequence)) {
              fifo.addViolation(sender, "assigned sequence", sequence, "to two messages");
            } else if (previous != null && previous > sequence) {
              fifo.addViolation(
                  sender,
                  "assigned sequence",
                  sequence,
                  "after sequence",
                  previous,
                  "on one thread");
            }
            numbered.set(sequence);
            digests[sequence] = Hashes.hashMessage(sequence, send.payloadHash());
          }
        });
    for (int sequence = 1; sequence < digests.length; sequence++) {
      digests[sequence] += digests[sequence - 1];
    }
  }

  long getRefusedCount() {
    return refusedCount;
  }

  long getHighestSequence() {
    return digests.length - 1L;
  }

  /** Returns the number of sends that had not returned when the sender crashed. */
  int getInterruptedCount() {
    return interruptedHashes.size();
  }

  /** Returns the lowest sequence number that no send, not even an interrupted one, can have. */
  long findFirstUnsentSequence() {
    int sequence = numbered.nextClearBit(1);
    for (int i = 0; i < interruptedHashes.size(); i++) {
      sequence = numbered.nextClearBit(sequence + 1);
    }
    return sequence;
  }

  /** Returns whether some order of the interrupted sends yields the digest of {@code progress}. */
  boolean matches(DeliveryLog.SenderProgress progress) {
    int knownDigest = digests[(int) Math.min(progress.sequence(), getHighestSequence())];
    return matches(progress, knownDigest, numbered.nextClearBit(1), interruptedHashes);
  }

  private boolean matches(
      DeliveryLog.SenderProgress progress, int digest, int sequence, List<Integer> candidates) {
    if (sequence > progress.sequence()) {
      return digest == progress.digest();
    }
    for (int i = 0; i < candidates.size(); i++) {
      List<Integer> remaining = new ArrayList<>(candidates);
      int term = Hashes.hashMessage(sequence, remaining.remove(/* index */ i));
      if (matches(progress, digest + term, numbered.nextClearBit(sequence + 1), remaining)) {
        return true;
      }
    }
    return false;
  }
}
