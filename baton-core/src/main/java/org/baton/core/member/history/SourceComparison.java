package org.baton.core.member.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;
import org.jspecify.annotations.Nullable;

/**
 * Moves a reader to another source for a trial while its own limits it, and back unless that was
 * faster. The trials have random times, so that the readers of one source do not all move. Each
 * trial that gains nothing doubles the time until the next.
 *
 * @param <S> identifies a source
 */
public final class SourceComparison<S> {
  /** The least time over which a rate is measured. */
  private static final long PERIOD_NANOS = TimingConfig.DEFAULT.getGracePeriodNanos();

  private static final long MIN_TRIAL_DELAY_NANOS = SECONDS.toNanos(1);
  private static final long MAX_TRIAL_DELAY_NANOS = SECONDS.toNanos(16);

  /** A source limits a reader that waits for its replies for this part of the time. */
  private static final double MIN_BUSY_FRACTION = 0.75;

  /** A reader stays at the source of a trial if that has this multiple of the previous rate. */
  private static final double MIN_GAIN = 1.25;

  private record Baseline<S>(S source, double bytesPerNano) {}

  private final RandomGenerator random;
  private final Backoff backoff = new Backoff(MAX_TRIAL_DELAY_NANOS);

  /** Present during a trial. */
  private @Nullable Baseline<S> baseline;

  private @Nullable S measuredSource;
  private long periodStartNanos;
  private long replyNanos;
  private long busyNanos;
  private long periodBytes;

  /** Starts at random, and then selects each candidate in turn. */
  private int trialIndex;

  /** The time that sources must yet limit the reader before the next trial. */
  private long trialDelayNanos;

  public SourceComparison(RandomGenerator random) {
    this.random = random;
  }

  /**
   * Takes each reply of the current source. Requests may overlap. Returns the source to move to,
   * which for a trial is one of {@code candidates}.
   */
  public Optional<S> recordReply(
      S source, long byteCount, long requestNanos, long nowNanos, Supplier<List<S>> candidates) {
    long previousNanos = replyNanos;
    replyNanos = nowNanos;
    if (measuredSource == null || requestNanos - previousNanos > PERIOD_NANOS) {
      baseline = null;
    } else if (source.equals(measuredSource)) {
      periodBytes += byteCount;
      busyNanos += Math.min(nowNanos - requestNanos, nowNanos - previousNanos);
      return nowNanos - periodStartNanos < PERIOD_NANOS
          ? Optional.empty()
          : endPeriod(source, candidates);
    }
    // A first reply includes a handshake, and the source's search for the position.
    measuredSource = source;
    startPeriod();
    return Optional.empty();
  }

  private Optional<S> endPeriod(S source, Supplier<List<S>> candidates) {
    boolean isLimited = busyNanos >= MIN_BUSY_FRACTION * (replyNanos - periodStartNanos);
    double bytesPerNano = (double) periodBytes / Math.max(busyNanos, 1);
    trialDelayNanos -= isLimited ? busyNanos : 0;
    startPeriod();
    Baseline<S> previous = baseline;
    baseline = null;
    if (previous != null && !previous.source().equals(source)) {
      if (isLimited && bytesPerNano < MIN_GAIN * previous.bytesPerNano()) {
        return Optional.of(previous.source());
      }
      backoff.reset();
      trialDelayNanos = MIN_TRIAL_DELAY_NANOS;
    } else if (isLimited && trialDelayNanos <= 0 && random.nextBoolean()) {
      baseline = new Baseline<>(source, bytesPerNano);
      trialDelayNanos = backoff.recordAttempt(2 * MIN_TRIAL_DELAY_NANOS);
      trialIndex = trialIndex == 0 ? random.nextInt(1, 1 << 16) : trialIndex + 1;
      List<S> others = candidates.get().stream().filter(it -> !it.equals(source)).toList();
      if (!others.isEmpty()) {
        return Optional.of(others.get(trialIndex % others.size()));
      }
    }
    return Optional.empty();
  }

  private void startPeriod() {
    periodStartNanos = replyNanos;
    busyNanos = 0;
    periodBytes = 0;
  }
}
