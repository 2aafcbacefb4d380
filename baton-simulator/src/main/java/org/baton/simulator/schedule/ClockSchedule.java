package org.baton.simulator.schedule;

import static java.util.concurrent.TimeUnit.DAYS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import java.time.Duration;
import java.util.List;
import org.baton.api.Peer;
import org.baton.api.ReadBarrierException;
import org.baton.checker.Invariant;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.platform.World;
import org.jspecify.annotations.Nullable;

/**
 * Makes applications ask for ticks and call read barriers, while the wall clock of one host jumps.
 * The group time must never be ahead of the correct clocks.
 */
final class ClockSchedule {
  private static final long START_EPOCH_MICROS = DAYS.toMicros(20_000);
  private static final double MAX_ERROR_MICROS = (double) DAYS.toMicros(1000);

  /** The correct clocks differ by a tenth of this. */
  private static final long TOLERANCE_MICROS = MILLISECONDS.toMicros(1);

  /** A run ends only at a time when no barrier is pending. */
  private static final long BARRIER_END_NANOS = SECONDS.toNanos(40);

  private final Cluster cluster;
  private final World world;
  private final SeededRandom random;
  private final RunSettings settings;
  private final boolean needsTwoDisks;
  private final long firstStepNanos;
  private String wrongHost = "";
  private boolean isBoundChecked = true;

  ClockSchedule(Cluster cluster, long seed, RunSettings settings) {
    this.cluster = cluster;
    this.world = cluster.getWorld();
    this.random = new SeededRandom(seed * 31);
    this.settings = settings;
    this.needsTwoDisks =
        settings.cluster().archive().filter(it -> it.memberCount() != 1).isPresent();
    // Otherwise a lone founder delivers ticks, and has only its own clock.
    this.firstStepNanos = needsTwoDisks ? 0 : SECONDS.toNanos(2);
  }

  /** Precedes the founding. */
  void start() {
    world.setStartEpochMicros(START_EPOCH_MICROS);
    cluster.setTickInterval(Duration.ofMillis(random.choose(List.of(100, 100, 1000))));
    if (settings.cluster().hostCount() > 1) {
      // The founder's host has the first leader.
      wrongHost = "host" + random.choose(List.of(0, 0, 1));
      cluster.schedule(firstStepNanos, this::stepClock);
    }
    cluster.schedule(0, this::pollMembers);
  }

  private void stepClock() {
    long errorMicros = (long) random.nextLogUniform(10_000, MAX_ERROR_MICROS);
    world.setClockError(wrongHost, random.nextBoolean(0.6) ? errorMicros : -errorMicros);
    cluster.getTotals().add("faults", "clock_step", 1);
    cluster.schedule(random.nextNanos(200, 5000), this::stepClock);
  }

  private void pollMembers() {
    List<SimulatedMember> members = cluster.listRunning();
    members.forEach(this::checkBound);
    if (!members.isEmpty() && world.getNanos() < BARRIER_END_NANOS) {
      SimulatedMember reader = random.choose(members);
      if (reader.canCall()) {
        var _ = reader.readBarrier().whenComplete((_, failure) -> countResult(failure));
      }
    }
    cluster.schedule(random.nextNanos(2, 100), this::pollMembers);
  }

  private void countResult(@Nullable Throwable failure) {
    String result =
        failure != null && failure.getCause() instanceof ReadBarrierException refusal
            ? refusal.getReason().name()
            : "passed";
    cluster.getTotals().add("barriers", result, 1);
  }

  /** The bound needs a second host in each view that can deliver. */
  private void checkBound(SimulatedMember member) {
    List<Peer> view = member.getApplication().getView().members();
    if (world.getNanos() >= firstStepNanos
        && view.size() >= (needsTwoDisks ? 2 : 1)
        && view.stream().allMatch(it -> it.host().equals(wrongHost))) {
      isBoundChecked = false;
    }
    long aheadMicros = member.getApplication().getTimestampMicros() - world.getEpochMicros();
    if (isBoundChecked && aheadMicros > TOLERANCE_MICROS) {
      isBoundChecked = false;
      cluster.reportViolation(
          Invariant.GROUP_TIME.getKey(),
          "%s got a timestamp %d microseconds ahead of the correct clocks"
              .formatted(member, aheadMicros));
    }
  }
}
