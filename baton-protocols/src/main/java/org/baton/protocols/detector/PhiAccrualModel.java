package org.baton.protocols.detector;

import java.util.HashMap;
import java.util.Map;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.protocols.BuiltInFactory;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;

/**
 * The accrual detector of Hayashibara et al. It estimates the distribution of each subject's
 * heartbeat intervals, and suspects once the silence has a probability below 10^-threshold. The
 * timeout remains a lower bound, or a quiet network would train it to suspect at the first jitter.
 */
public final class PhiAccrualModel implements HeartbeatDetector.ArrivalModel {
  /** The weight of a new sample, which makes the memory about 100 intervals long. */
  private static final double SAMPLE_WEIGHT = 0.01;

  /** Samples are capped at this many periods, so that one long pause does not mask the next. */
  private static final int MAX_SAMPLE_PERIODS = 10;

  /** Exponentially weighted moments of one subject's intervals. */
  private final class Intervals {
    private long lastArrivalNanos;
    private double mean = periodNanos;
    private double variance;

    Intervals(long nowNanos) {
      this.lastArrivalNanos = nowNanos;
    }

    void recordArrival(long nowNanos) {
      double error = Math.min(nowNanos - lastArrivalNanos, MAX_SAMPLE_PERIODS * periodNanos) - mean;
      lastArrivalNanos = nowNanos;
      mean += SAMPLE_WEIGHT * error;
      variance = (1 - SAMPLE_WEIGHT) * (variance + SAMPLE_WEIGHT * error * error);
    }

    /** Returns -log10 of the normal tail probability, by a logistic approximation. */
    double computePhi(long silenceNanos) {
      double z = (silenceNanos - mean) / Math.max(Math.sqrt(variance), periodNanos / 4.0);
      return StrictMath.log10(1 + StrictMath.exp(z * (1.5976 + 0.070566 * z * z)));
    }
  }

  private final long periodNanos;
  private final double threshold;
  private final Map<Peer, Intervals> intervals = new HashMap<>();

  PhiAccrualModel(long periodNanos, double threshold) {
    this.periodNanos = periodNanos;
    this.threshold = threshold;
  }

  @Override
  public void recordHeartbeat(Peer source, long nowNanos) {
    Intervals history = intervals.get(source);
    if (history == null) {
      intervals.put(source, new Intervals(nowNanos));
    } else {
      history.recordArrival(nowNanos);
    }
  }

  @Override
  public boolean isOverdue(Peer subject, long silenceNanos) {
    Intervals history = intervals.get(subject);
    return history == null || history.computePhi(silenceNanos) >= threshold;
  }

  /** Creates the {@code phi-accrual} module. */
  public static final class Factory extends BuiltInFactory {
    public Factory() {
      super(ModuleKind.FAILURE_DETECTOR, "phi-accrual", MAX_GROUP_SIZE);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      Watchlist watchlist = new Watchlist(context, roster, parameters);
      double threshold = parameters.getDouble("threshold", 8, 1, 100);
      return new HeartbeatDetector(
          context, watchlist, new PhiAccrualModel(watchlist.getPeriodNanos(), threshold));
    }
  }
}
