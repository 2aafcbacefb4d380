package org.baton.core.latency;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.nio.ByteBuffer;
import java.util.List;
import org.baton.api.Message;
import org.baton.api.Peer;
import org.junit.jupiter.api.Test;

class MessageTracerTest {
  private static final Peer SELF = new Peer(7, "a", "h", "127.0.0.1:1");

  /** The delegate's platform clock is this far ahead of the member's. */
  private static final long DELEGATE_ORIGIN_NANOS = 123_456_789_000L;

  private record OwnMessage(long index, Peer sender, long sequence, ByteBuffer payload)
      implements Message {}

  private long nowNanos = MILLISECONDS.toNanos(1000);
  private long lastSequence;
  private int sampledRunCount;
  private final MessageTracer tracer =
      new MessageTracer(SELF.id(), () -> nowNanos, () -> nowNanos / 1000);

  /** Sends and delivers one run. The node's five times are milliseconds after the send. */
  private void deliverRun(int messageCount, int callbackMillis, int... nodeMillis) {
    long firstSequence = lastSequence + 1;
    for (int count = 0; count < messageCount; count++) {
      tracer.recordSend(++lastSequence);
    }
    long sendNanos = nowNanos + DELEGATE_ORIGIN_NANOS;
    nowNanos += MILLISECONDS.toNanos(callbackMillis);
    if (tracer.hasSampleIn(firstSequence, lastSequence) && nodeMillis.length > 0) {
      sampledRunCount++;
      tracer.recordTrace(
          new RunTrace(
              SELF.id(),
              firstSequence,
              lastSequence,
              sendNanos + MILLISECONDS.toNanos(nodeMillis[0]),
              sendNanos + MILLISECONDS.toNanos(nodeMillis[1]),
              sendNanos + MILLISECONDS.toNanos(nodeMillis[2]),
              sendNanos + MILLISECONDS.toNanos(nodeMillis[3]),
              sendNanos + MILLISECONDS.toNanos(nodeMillis[4]),
              -DELEGATE_ORIGIN_NANOS));
    }
    for (long sequence = firstSequence; sequence <= lastSequence; sequence++) {
      tracer.recordDelivery(new OwnMessage(sequence, SELF, sequence, ByteBuffer.allocate(0)));
    }
  }

  private LatencyHistogram getTotal() {
    return tracer.getHistograms().get(Stage.TOTAL);
  }

  private List<Long> listMeanMillis() {
    return Stage.PATH.stream()
        .map(it -> Math.round(tracer.getHistograms().get(it).computeMeanMillis()))
        .toList();
  }

  @Test
  void stagesAddUpAlthoughTheDelegateHasAnotherClock() {
    deliverRun(1, 21, 1, 3, 6, 10, 15);

    assertThat(listMeanMillis()).containsExactly(1L, 2L, 3L, 4L, 5L, 6L);
    assertThat(Math.round(getTotal().computeMeanMillis())).isEqualTo(21);
  }

  @Test
  void slotThatPrecedesItsBlockLeavesTheOrderingStageEmpty() {
    deliverRun(1, 10, 1, 6, 3, 7, 9);

    assertThat(listMeanMillis()).containsExactly(1L, 5L, 0L, 1L, 2L, 1L);
  }

  @Test
  void sampleWithoutATraceIsDroppedAndTheNextOneCounts() {
    deliverRun(1, 500);
    deliverRun(1, 10, 1, 2, 3, 4, 5);

    assertThat(getTotal().countAll()).isEqualTo(1);
    assertThat(Math.round(getTotal().computeMeanMillis())).isEqualTo(10);
  }

  @Test
  void busySenderHasAboutAHundredSamplesASecondThatCountForAllMessages() {
    for (int count = 0; count < 10_000; count++) {
      deliverRun(100, 1, 0, 0, 0, 0, 0);
    }

    assertThat(sampledRunCount).isBetween(700, 1400);
    assertThat(getTotal().countAll()).isCloseTo(1_000_000, withinPercentage(1));
  }

  @Test
  void burstOutweighsTheCalmMessagesAndDoesNotEndTheirSampling() {
    deliverRun(100_000, 400, 0, 0, 0, 0, 0);
    LatencyHistogram afterBurst = getTotal();
    tracer.adjustSampling(1);
    for (int count = 0; count < 100; count++) {
      deliverRun(1, 20, 0, 0, 0, 0, 0);
    }

    assertThat(getTotal().estimateQuantileMillis(0.5).orElseThrow()).isBetween(350.0, 400.0);
    assertThat(getTotal().subtract(afterBurst).countAll()).isEqualTo(100);
  }
}
