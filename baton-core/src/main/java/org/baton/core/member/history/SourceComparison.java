package org.baton.core.member.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.util.random.RandomGenerator;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;
import org.jspecify.annotations.Nullable;

/**
 * Tells a reader that its source limits when to try another one, and whether to stay there. The
 * trials have random times, so that the readers of one source do not all move. Each trial that
 * gains nothing doubles the time until the next.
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

  /** Where the reader sends its next requests. */
  public enum Verdict {
    STAY,
    TRY_ANOTHER,
    /** To the source of the last {@link #TRY_ANOTHER}. */
    RETURN
  }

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

  /** The time that sources must yet limit the reader before the next trial. */
  private long trialDelayNanos;

  public SourceComparison(RandomGenerator random) {
    this.random = random;
  }

  /** Takes each reply of the current source. Requests may overlap. */
  public Verdict recordReply(S source, long byteCount, long requestNanos, long nowNanos) {
    long previousNanos = replyNanos;
    replyNanos = nowNanos;
    if (measuredSource == null || requestNanos - previousNanos > PERIOD_NANOS) {
      baseline = null;
    } else if (source.equals(measuredSource)) {
      periodBytes += byteCount;
      busyNanos += Math.min(nowNanos - requestNanos, nowNanos - previousNanos);
      return nowNanos - periodStartNanos < PERIOD_NANOS ? Verdict.STAY : endPeriod(source);
    }
    // A first reply includes a handshake, and the source's search for the position.
    measuredSource = source;
    startPeriod();
    return Verdict.STAY;
  }

  private Verdict endPeriod(S source) {
    boolean isLimited = busyNanos >= MIN_BUSY_FRACTION * (replyNanos - periodStartNanos);
    double bytesPerNano = (double) periodBytes / Math.max(busyNanos, 1);
    trialDelayNanos -= isLimited ? busyNanos : 0;
    startPeriod();
    Baseline<S> previous = baseline;
    baseline = null;
    if (previous != null && !previous.source().equals(source)) {
      if (isLimited && bytesPerNano < MIN_GAIN * previous.bytesPerNano()) {
        return Verdict.RETURN;
      }
      backoff.reset();
      trialDelayNanos = MIN_TRIAL_DELAY_NANOS;
    } else if (isLimited && trialDelayNanos <= 0 && random.nextBoolean()) {
      baseline = new Baseline<>(source, bytesPerNano);
      trialDelayNanos = backoff.recordAttempt(2 * MIN_TRIAL_DELAY_NANOS);
      return Verdict.TRY_ANOTHER;
    }
    return Verdict.STAY;
  }

  private void startPeriod() {
    periodStartNanos = replyNanos;
    busyNanos = 0;
    periodBytes = 0;
  }
}
