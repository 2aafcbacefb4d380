package org.baton.checker.history;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;

/** When one member delivered each index: a step function, with times rounded up to 1 ms. */
public final class DeliveryTimes {
  static final long STEP_NANOS = 1_000_000;

  /** An entry of an interval's record is an int: a number of steps, above a count of deliveries. */
  static final int COUNT_BITS = 24;

  static final int ENTRIES_OFFSET = 3 * Long.BYTES;

  private final long[] times;
  private final long[] lastIndexes;

  DeliveryTimes(List<ByteBuffer> segments, long restoredIndex) {
    LongStream.Builder stepTimes = LongStream.builder().add(Long.MIN_VALUE);
    LongStream.Builder counts = LongStream.builder().add(restoredIndex);
    RecordStream.forEachRecord(
        segments,
        RecordStream.Type.INTERVALS,
        (segment, offset, length) -> {
          long intervalNanos = segment.getLong(offset) * LatencyLog.INTERVAL_NANOS;
          for (int position = ENTRIES_OFFSET; position < length; position += Integer.BYTES) {
            int entry = segment.getInt(offset + position);
            stepTimes.add(intervalNanos + (entry >>> COUNT_BITS) * STEP_NANOS);
            counts.add(entry & ((1 << COUNT_BITS) - 1));
          }
        });
    times = stepTimes.build().toArray();
    lastIndexes = counts.build().toArray();
    for (int step = 1; step < lastIndexes.length; step++) {
      lastIndexes[step] += lastIndexes[step - 1];
    }
  }

  /** Step 0 precedes all times, and has the index of the restored snapshot. */
  public int getStepCount() {
    return times.length;
  }

  public long getTimeNanos(int step) {
    return times[step];
  }

  public long getLastIndex(int step) {
    return lastIndexes[step];
  }

  /** Returns the first step that reaches {@code index}, or the number of steps. */
  public int findStep(long index) {
    int position = Arrays.binarySearch(lastIndexes, index);
    return position < 0 ? -position - 1 : position;
  }

  /** Returns when the member had reached {@code index}, or {@link Long#MAX_VALUE}. */
  public long findTime(long index) {
    int step = findStep(index);
    return step < times.length ? times[step] : Long.MAX_VALUE;
  }

  /** Returns the last index that the member had reached at {@code timeNanos}. */
  public long findLastIndex(long timeNanos) {
    // A step's time can recur, but no step lies 1 ns after a whole millisecond.
    int position =
        Arrays.binarySearch(times, Math.floorDiv(timeNanos, STEP_NANOS) * STEP_NANOS + 1);
    return lastIndexes[Math.max(0, position < 0 ? -position - 2 : position)];
  }
}
