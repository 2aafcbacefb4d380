package org.baton.simulator.schedule;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.SeededRandom;

/** Pauses and crashes delegates and their successors in the middle of a turn. */
final class DelegateSchedule {
  /** Enough for a takeover and its first turns. */
  private static final int MAX_STEP_COUNT = 100;

  private static final double CRASH_SHARE = 0.1;
  private static final double SUCCESSOR_SHARE = 0.3;

  private final Cluster cluster;
  private final FaultPeriod period;
  private final Predicate<SimulatedMember> isRemovable;
  private final SeededRandom random;
  private final long meanIntervalNanos;

  DelegateSchedule(Cluster cluster, FaultPeriod period, Predicate<SimulatedMember> isRemovable) {
    this.cluster = cluster;
    this.period = period;
    this.isRemovable = isRemovable;
    random = cluster.getWorld().splitRandom();
    meanIntervalNanos = random.nextNanos(100, 5000);
  }

  void start() {
    period.schedule(
        random.nextExponential((double) meanIntervalNanos),
        () -> {
          random.sample(cluster.listDelegates(), 1).forEach(this::interruptDelegate);
          start();
        });
  }

  private void interruptDelegate(SimulatedMember delegate) {
    interruptMember(delegate);
    if (random.nextBoolean(SUCCESSOR_SHARE)) {
      long sharedMemoryId = delegate.getSelf().sharedMemoryId();
      List<SimulatedMember> followers =
          cluster.listRunning().stream()
              .filter(it -> !it.equals(delegate) && it.getSelf().sharedMemoryId() == sharedMemoryId)
              .toList();
      random.sample(followers, 1).forEach(this::interruptMember);
    }
  }

  private void interruptMember(SimulatedMember member) {
    int stepCount = random.nextInt(0, MAX_STEP_COUNT);
    if (random.nextBoolean(CRASH_SHARE)) {
      cluster
          .getStepFaults()
          .crashAfter(member, stepCount, random.nextBoolean(0.5), () -> isRemovable.test(member));
    } else {
      cluster
          .getStepFaults()
          .pauseAfter(member, stepCount, Duration.ofNanos(random.nextNanos(80, 600)));
    }
  }
}
