package org.baton.core.member.send;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.baton.core.latency.LatencyHistogram;
import org.junit.jupiter.api.Test;

class SendLatencyRecorderTest {
  private long nowMillis;
  private final SendLatencyRecorder recorder =
      new SendLatencyRecorder(() -> MILLISECONDS.toNanos(nowMillis));

  @Test
  void weighsBatchesByTheirMessagesWhenAcceptanceSplitsThem() {
    recorder.recordSend(1, false);
    nowMillis = 5;
    recorder.recordSend(90, false);
    recorder.endBatch();
    recorder.recordSend(91, false);
    nowMillis = 9;
    recorder.recordAccepted(98);
    nowMillis = 405;
    recorder.recordAccepted(100);

    LatencyHistogram histogram = recorder.getHistogram();
    assertThat(histogram.sumSeconds()).isEqualTo((90 * 9 + 8 * 4 + 2 * 400) / 1e3);
    assertThat(histogram.estimateQuantileMillis(0.5).orElseThrow()).isBetween(7.0, 10.0);
    assertThat(histogram.estimateQuantileMillis(0.99)).hasValue(375);
  }

  @Test
  void anIntervalHasOnlyItsOwnMessages() {
    recorder.recordSend(1, true);
    recorder.recordAccepted(1000);
    LatencyHistogram before = recorder.getHistogram();
    assertThat(before.subtract(before).estimateQuantileMillis(0.5)).isEmpty();

    recorder.recordSend(1001, true);
    nowMillis = 60_000;
    recorder.recordAccepted(1001);
    assertThat(recorder.getHistogram().subtract(before).estimateQuantileMillis(0.5))
        .hasValue(10_000);
  }
}
