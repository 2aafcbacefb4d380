package org.baton.checker.history;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.SplittableRandom;
import org.HdrHistogram.Histogram;
import org.junit.jupiter.api.Test;

class LatencyCountsTest {
  @Test
  void countsEqualThoseOfTheHistogramAfterEachMove() {
    var random = new SplittableRandom(1);
    var counts = new LatencyCounts();
    for (int bitCount = 0; bitCount <= 37; bitCount++) {
      Histogram expected = LatencyLog.createHistogram();
      long maxNanos = 0;
      for (int count = 0; count < 5000; count++) {
        long latencyNanos = random.nextLong(1L << random.nextInt(bitCount + 1));
        expected.recordValue(latencyNanos);
        counts.addLatency(latencyNanos);
        maxNanos = Math.max(maxNanos, latencyNanos);
      }
      Histogram actual = LatencyLog.createHistogram();

      counts.moveTo(actual, 5000, maxNanos);

      assertThat(encode(actual)).as("latencies of %d bits", bitCount).isEqualTo(encode(expected));
    }
  }

  @Test
  void highestLatencyIsNotUnderstated() {
    var counts = new LatencyCounts();
    Histogram actual = LatencyLog.createHistogram();
    counts.addLatency(LatencyCounts.MAX_NANOS);

    counts.moveTo(actual, 1, LatencyCounts.MAX_NANOS);

    assertThat(actual.getMaxValue()).isGreaterThanOrEqualTo(LatencyCounts.MAX_NANOS);
  }

  private static ByteBuffer encode(Histogram histogram) {
    ByteBuffer bytes = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
    return bytes.slice(0, histogram.encodeIntoByteBuffer(bytes));
  }
}
