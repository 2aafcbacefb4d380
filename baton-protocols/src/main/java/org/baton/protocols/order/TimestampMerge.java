package org.baton.protocols.order;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import org.baton.api.ModuleKind;
import org.baton.protocols.BuiltInFactory;
import org.baton.spi.ModuleContext;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.BlockHeader;
import org.baton.spi.service.Clock;
import org.baton.spi.service.RunRange;
import org.baton.spi.service.Timer;
import org.baton.spi.service.WallClock;

/**
 * Leaderless: each coordinator outputs a run {@code hold_us} after its timestamp, and sends
 * nothing.
 *
 * <p>The outputs are equal while transit time plus clock error stays between 0 and {@code hold_us}.
 * Any other timestamp is clamped into that window. A wrong clock therefore moves its own runs by at
 * most {@code hold_us}, and a silent sender delays nothing.
 *
 * <p>Timestamps are rounded down to {@code tick_us}, and a hash breaks the ties. With a tick below
 * the clock error, the slowest clock would win most simultaneous sends.
 */
public final class TimestampMerge implements ProtocolModule, Agreement {
  private record HeldRun(long timestampMicros, long tieBreaker, long dueNanos, RunRange run) {}

  private final long holdMicros;
  private final long tickMicros;
  private final Clock clock;
  private final WallClock wallClock;
  private final Timer timer;
  private final Agreement.Events output;
  private final PriorityQueue<HeldRun> heldRuns =
      new PriorityQueue<>(
          Comparator.comparingLong(HeldRun::timestampMicros)
              .thenComparingLong(HeldRun::tieBreaker));

  private TimestampMerge(ModuleContext context, Parameters parameters) {
    this.holdMicros = parameters.getInt("hold_us", 5000, 0, 500_000);
    this.tickMicros = parameters.getInt("tick_us", 1000, 1, 100_000);
    this.clock = context.require(Clock.SERVICE);
    this.wallClock = context.require(WallClock.SERVICE);
    this.timer = new Timer(context, this::outputDueRuns);
    this.output = context.getNotifier(Agreement.SERVICE);
    context.provide(Agreement.SERVICE, this);
  }

  @Override
  public void start() {
    output.onLatencyDeclared(MICROSECONDS.toNanos(holdMicros));
  }

  @Override
  public void offerBlock(BlockHeader block) {
    long nowMicros = wallClock.getEpochMicros();
    long nowNanos = clock.getNanos();
    for (int runIndex = 0; runIndex < block.getRunCount(); runIndex++) {
      long sentMicros = block.getTimestampMicros(runIndex) / tickMicros * tickMicros;
      long clampedMicros = Math.clamp(sentMicros, nowMicros - holdMicros, nowMicros);
      long dueNanos = nowNanos + MICROSECONDS.toNanos(clampedMicros + holdMicros - nowMicros);
      // The sender id alone would give every tie to the same sender.
      long tieBreaker = new SplittableRandom(block.getSenderId(runIndex) ^ sentMicros).nextLong();
      heldRuns.add(
          new HeldRun(
              clampedMicros, tieBreaker, dueNanos, RunRange.ofRun(block.getId(), runIndex)));
    }
    outputDueRuns();
  }

  private void outputDueRuns() {
    long nowNanos = clock.getNanos();
    List<RunRange> dueRuns = new ArrayList<>();
    while (!heldRuns.isEmpty() && heldRuns.element().dueNanos() <= nowNanos) {
      dueRuns.add(heldRuns.remove().run());
    }
    if (!dueRuns.isEmpty()) {
      output.onAgreed(dueRuns);
    }
    if (!heldRuns.isEmpty()) {
      timer.schedule(heldRuns.element().dueNanos() - nowNanos);
    }
  }

  /** Creates the {@code timestamp-merge} module. */
  public static final class Factory extends BuiltInFactory {
    public Factory() {
      super(ModuleKind.TOTAL_ORDER, "timestamp-merge", MAX_GROUP_SIZE);
    }

    @Override
    public boolean promisesAgreement() {
      return false;
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      return new TimestampMerge(context, parameters);
    }
  }
}
