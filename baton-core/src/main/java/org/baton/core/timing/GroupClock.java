package org.baton.core.timing;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.function.LongSupplier;

/**
 * The group time that a leader proposes. It runs on the monotonic clock, within a range around the
 * median of the hosts' wall clocks. Each end of that range is backed by at least half of the
 * clocks, so one wrong clock can widen the range, but cannot move it past a correct one.
 *
 * <p>An offset is a wall clock minus this member's monotonic clock. Only the protocol thread uses
 * this class. See journal/decisions/group-time.md.
 */
public final class GroupClock {
  private static final long MAX_SAMPLE_AGE_MICROS = SECONDS.toMicros(2);
  private static final long UPDATE_INTERVAL_MICROS = MILLISECONDS.toMicros(50);

  /** The group time cannot decrease, so it loses one of this many parts while it is ahead. */
  private static final int SLEW_DIVISOR = 10;

  /** The offset of another host lies between these bounds, whatever delayed its heartbeat. */
  private record Sample(long minOffset, long maxOffset, long receivedMicros) {}

  private final LongSupplier nanoClock;
  private final LongSupplier wallClock;
  private final Map<String, Sample> samplesByHost = new HashMap<>();
  private boolean isSingleHost;
  private boolean hasComparedClocks;
  private long nextUpdateMicros = Long.MIN_VALUE;
  private long minOffset;
  private long maxOffset;

  /** The highest group time that was proposed or executed here, or 0. */
  private long lastTimeMicros;

  private long lastMonotonicMicros;

  /** {@code wallClock} returns microseconds since 1970. */
  public GroupClock(LongSupplier nanoClock, LongSupplier wallClock) {
    this.nanoClock = nanoClock;
    this.wallClock = wallClock;
  }

  public void setSingleHost(boolean value) {
    isSingleHost = value;
  }

  /**
   * Another host has read {@code epochMicros} between this member's {@code earliestNanos} and now.
   */
  public void recordSample(String host, long epochMicros, long earliestNanos) {
    long nowMicros = readMonotonicMicros();
    var sample =
        new Sample(epochMicros - nowMicros, epochMicros - toMicros(earliestNanos), nowMicros);
    if (samplesByHost.put(host, sample) == null) {
      hasComparedClocks = true;
      discardOldSamples(nowMicros);
      nextUpdateMicros = Long.MIN_VALUE;
    }
  }

  /** Tells whether a heartbeat has lately had the wall clock of another host. */
  public boolean hasSecondClock() {
    updateRange(readMonotonicMicros());
    return !samplesByHost.isEmpty();
  }

  /** This node has executed a slot with {@code timeMicros}. */
  public void advanceTo(long timeMicros) {
    if (timeMicros > lastTimeMicros) {
      lastTimeMicros = timeMicros;
      lastMonotonicMicros = readMonotonicMicros();
    }
  }

  /** Tells whether a slot has had a time, which binds all later ones. */
  public boolean hasStarted() {
    return lastTimeMicros > 0;
  }

  /**
   * Estimates the group time, or returns the wall clock before that has started. Unlike a wall
   * clock, the result can be compared with that of another host.
   */
  public long estimateMicros() {
    return hasStarted()
        ? lastTimeMicros + readMonotonicMicros() - lastMonotonicMicros
        : wallClock.getAsLong();
  }

  /** Returns the time for the next slot. */
  public long readMicros() {
    long nowMicros = readMonotonicMicros();
    updateRange(nowMicros);
    long timeMicros = 0;
    if (lastTimeMicros > 0) {
      long elapsedMicros = nowMicros - lastMonotonicMicros;
      timeMicros = lastTimeMicros + elapsedMicros;
      if (isRangeTrusted()) {
        long slewedMicros = timeMicros - elapsedMicros / SLEW_DIVISOR;
        timeMicros = Math.clamp(nowMicros + maxOffset, slewedMicros, timeMicros);
      }
    }
    if (lastTimeMicros == 0 || isRangeTrusted()) {
      timeMicros = Math.max(timeMicros, nowMicros + minOffset);
    }
    lastTimeMicros = timeMicros;
    lastMonotonicMicros = nowMicros;
    return timeMicros;
  }

  /** This member's clock counts by itself only if no other is known to exist. */
  private boolean isRangeTrusted() {
    return !samplesByHost.isEmpty() || (isSingleHost && !hasComparedClocks);
  }

  private void updateRange(long nowMicros) {
    if (nowMicros < nextUpdateMicros) {
      return;
    }
    nextUpdateMicros = nowMicros + UPDATE_INTERVAL_MICROS;
    discardOldSamples(nowMicros);
    long[] minOffsets = new long[samplesByHost.size() + 1];
    long[] maxOffsets = new long[minOffsets.length];
    int count = 0;
    for (Sample sample : samplesByHost.values()) {
      minOffsets[count] = sample.minOffset();
      maxOffsets[count++] = sample.maxOffset();
    }
    // This thread may be paused between any two of these reads.
    long epochMicros = wallClock.getAsLong();
    minOffsets[count] = epochMicros - readMonotonicMicros();
    maxOffsets[count++] = epochMicros - nowMicros;
    Arrays.sort(minOffsets);
    Arrays.sort(maxOffsets);
    minOffset = minOffsets[(count - 1) / 2];
    maxOffset = maxOffsets[count / 2];
  }

  private void discardOldSamples(long nowMicros) {
    samplesByHost.values().removeIf(it -> nowMicros - it.receivedMicros() > MAX_SAMPLE_AGE_MICROS);
  }

  private long readMonotonicMicros() {
    return toMicros(nanoClock.getAsLong());
  }

  private static long toMicros(long nanos) {
    return Math.floorDiv(nanos, 1000);
  }
}
