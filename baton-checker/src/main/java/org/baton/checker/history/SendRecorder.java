package org.baton.checker.history;

import java.nio.ByteBuffer;
import java.util.function.LongSupplier;
import org.baton.api.Member;

/**
 * Records sends and their results. A send is recorded before the member sees it and its result is
 * stored afterwards, so a crash cannot hide a sent message and concurrent sends stay concurrent.
 */
final class SendRecorder {
  static final int SCHEDULED_OFFSET = 0;
  static final int DELAY_OFFSET = 8;
  static final int HASH_OFFSET = 12;
  static final int SIZE_OFFSET = 16;
  static final int THREAD_OFFSET = 20;
  static final int RESULT_OFFSET = 24;
  private static final int RECORD_BYTES = 28;

  private final LongSupplier clock;
  private final RecordStream sends;
  private final RecordStream acceptances;
  private final PayloadHasher hasher = new PayloadHasher();
  private volatile long acceptedSequence;

  SendRecorder(HistorySink sink, LongSupplier clock) {
    this.clock = clock;
    sends = new RecordStream(sink, RecordStream.Type.SENDS);
    acceptances = new RecordStream(sink, RecordStream.Type.ACCEPTANCES);
  }

  long offer(Member member, ByteBuffer payload) {
    long nowNanos = clock.getAsLong();
    long scheduledNanos = HistoryRecorder.getScheduledTime(payload, nowNanos);
    ByteBuffer segment;
    int offset;
    synchronized (this) {
      offset = sends.reserve(RECORD_BYTES);
      segment =
          sends
              .getSegment()
              .putLong(offset + SCHEDULED_OFFSET, scheduledNanos)
              .putInt(
                  offset + DELAY_OFFSET,
                  Math.clamp(
                      (nowNanos - scheduledNanos) / 1000, Integer.MIN_VALUE, Integer.MAX_VALUE))
              .putInt(offset + HASH_OFFSET, hasher.hashPayload(payload))
              .putInt(offset + SIZE_OFFSET, payload.remaining())
              .putInt(offset + THREAD_OFFSET, (int) Thread.currentThread().threadId());
      sends.commit(RECORD_BYTES);
    }
    long result = member.offer(payload);
    segment.putInt(offset + RESULT_OFFSET, Math.toIntExact(result));
    return result;
  }

  long recordAcceptance(Member member) {
    long sequence = member.getAcceptedSequence();
    if (sequence > acceptedSequence) {
      appendAcceptance(sequence);
    }
    return sequence;
  }

  private synchronized void appendAcceptance(long sequence) {
    if (sequence > acceptedSequence) {
      int offset = acceptances.reserve(12);
      acceptances
          .getSegment()
          .putLong(offset, clock.getAsLong())
          .putInt(offset + 8, Math.toIntExact(sequence));
      acceptances.commit(12);
      acceptedSequence = sequence;
    }
  }
}
