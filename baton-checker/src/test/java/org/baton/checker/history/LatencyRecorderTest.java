package org.baton.checker.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.checker.TimeSpan.MILLISECOND;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class LatencyRecorderTest {
  private final List<ByteBuffer> segments = new ArrayList<>();
  private long nowMillis;
  private final LatencyRecorder recorder =
      new LatencyRecorder(this::allocateSegment, () -> nowMillis * MILLISECOND);

  private ByteBuffer allocateSegment(int byteCount) {
    segments.add(ByteBuffer.allocate(byteCount));
    return segments.getLast();
  }

  private LatencyLog readLog(Long... senderIds) {
    recorder.flushBefore(Long.MAX_VALUE);
    return new LatencyLog(segments, List.of(senderIds));
  }

  @Test
  void stallWithinABatchCountsForEachSenderAndInterval() {
    int first = recorder.addSender();
    int second = recorder.addSender();
    nowMillis = 105;
    recorder.addDelivery(first, 95 * MILLISECOND, false);
    recorder.addDelivery(second, 101 * MILLISECOND, false);
    nowMillis = 600;
    recorder.addDelivery(first, 99 * MILLISECOND, false);
    recorder.addDelivery(second, 590 * MILLISECOND, true);

    List<List<Long>> outliers = new ArrayList<>();
    readLog(7L, 8L)
        .forEachOutlier(
            (startNanos, senderId, latencyNanos) ->
                outliers.add(
                    List.of(startNanos / MILLISECOND, senderId, latencyNanos / MILLISECOND)));
    assertThat(outliers).containsExactly(List.of(0L, 7L, 505L), List.of(100L, 8L, 499L));
  }

  @Test
  void longBatchIsRecordedInFull() {
    int sender = recorder.addSender();
    for (nowMillis = 1; nowMillis <= 1000; nowMillis++) {
      recorder.addDelivery(sender, 0, nowMillis == 1000);
    }
    var sum = LatencyLog.createHistogram();
    readLog(7L).forEachHistogram((_, _, histogram) -> sum.add(histogram.get()));
    assertThat(sum.getTotalCount()).isEqualTo(1000);
    assertThat(sum.getValueAtPercentile(50)).isBetween(500 * MILLISECOND, 570 * MILLISECOND);
  }
}
