package org.baton.checker.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.checker.TimeSpan.MILLISECOND;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.stream.IntStream;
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
    recorder.flush();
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
  void sendersWithDifferentLagsShareTheRecordsOfAnInterval() {
    int[] senders = IntStream.range(0, 100).map(_ -> recorder.addSender()).toArray();
    for (nowMillis = 20_000; nowMillis < 30_000; nowMillis += 20) {
      for (int sender : senders) {
        recorder.addDelivery(sender, (nowMillis - 2L * sender * sender) * MILLISECOND, true);
      }
    }
    var counts = new LongSummaryStatistics();
    readLog().forEachHistogram((_, _, histogram) -> counts.accept(histogram.get().getTotalCount()));
    assertThat(counts.getSum()).isEqualTo(100 * 500);
    assertThat(counts.getCount()).as("records of 300 intervals").isLessThan(600);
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
