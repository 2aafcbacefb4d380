package org.baton.checker.history;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.function.Consumer;

/** The sends of one history, in the order in which they started. */
public final class SendLog {
  /** The result of a send during which the member crashed. */
  public static final int NO_RESULT = 0;

  /**
   * One send.
   *
   * @param timeNanos when it was really made, to 1 µs
   * @param result the sequence number, a negative {@link Refusal#code()}, or {@link #NO_RESULT}
   */
  public record Send(
      long scheduledNanos,
      long timeNanos,
      int payloadHash,
      int payloadBytes,
      int threadId,
      int result) {}

  /** Receives the time at which all messages up to {@code sequence} were seen to be accepted. */
  public interface AcceptanceVisitor {
    void visit(long timeNanos, long sequence);
  }

  private final List<ByteBuffer> segments;
  private long acceptedSequence;

  SendLog(List<ByteBuffer> segments) {
    this.segments = segments;
    forEachAcceptance((_, sequence) -> acceptedSequence = sequence);
  }

  public long getAcceptedSequence() {
    return acceptedSequence;
  }

  public void forEachSend(Consumer<Send> visitor) {
    RecordStream.forEachRecord(
        segments,
        RecordStream.Type.SENDS,
        (segment, offset, _) -> {
          long scheduledNanos = segment.getLong(offset + SendRecorder.SCHEDULED_OFFSET);
          visitor.accept(
              new Send(
                  scheduledNanos,
                  scheduledNanos + 1000L * segment.getInt(offset + SendRecorder.DELAY_OFFSET),
                  segment.getInt(offset + SendRecorder.HASH_OFFSET),
                  segment.getInt(offset + SendRecorder.SIZE_OFFSET),
                  segment.getInt(offset + SendRecorder.THREAD_OFFSET),
                  segment.getInt(offset + SendRecorder.RESULT_OFFSET)));
        });
  }

  public void forEachAcceptance(AcceptanceVisitor visitor) {
    RecordStream.forEachRecord(
        segments,
        RecordStream.Type.ACCEPTANCES,
        (segment, offset, _) -> visitor.visit(segment.getLong(offset), segment.getInt(offset + 8)));
  }

  /** Returns when a send made at or after {@code timeNanos} was first seen to be accepted. */
  public long findFirstAcceptanceOfSendAfter(long timeNanos) {
    LongSummaryStatistics sequences = new LongSummaryStatistics();
    forEachSend(
        send -> {
          if (send.timeNanos() >= timeNanos && send.result() > 0) {
            sequences.accept(send.result());
          }
        });
    return findAcceptanceTime(sequences.getMin());
  }

  /** Returns when {@code sequence} was first seen to be accepted, or {@link Long#MAX_VALUE}. */
  public long findAcceptanceTime(long sequence) {
    LongSummaryStatistics times = new LongSummaryStatistics();
    forEachAcceptance(
        (timeNanos, accepted) -> {
          if (accepted >= sequence) {
            times.accept(timeNanos);
          }
        });
    return times.getMin();
  }
}
