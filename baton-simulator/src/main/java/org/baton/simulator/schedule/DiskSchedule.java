package org.baton.simulator.schedule;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.FaultInjector;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.SeededRandom;

/**
 * Injects power losses and disk faults during one period. The intervals are log-uniform, so that a
 * fault also hits each step of a restart.
 */
final class DiskSchedule {
  private enum Kind {
    POWER_LOSS,
    STALE_RESTART,
    SLOW_DISK,
    HUNG_DISK,
    FULL_DISK,
    DELETED_FILES,
    FAILING_SNAPSHOTS
  }

  private final Cluster cluster;
  private final FaultInjector faults;
  private final SeededRandom random;
  private final FaultPeriod period;
  private final Optional<FaultyDirectory> faultyDirectory;
  private final PowerLosses powerLosses;
  private final List<Kind> kinds = new ArrayList<>();
  private Set<Milestone> triggers = Set.of();

  DiskSchedule(FaultPeriod period, boolean damagesDirectory) {
    this.cluster = period.cluster();
    this.faults = cluster.getFaults();
    this.random = cluster.getWorld().splitRandom();
    this.period = period;
    kinds.add(random.choose(List.of(Kind.POWER_LOSS, Kind.STALE_RESTART)));
    kinds.addAll(random.sample(List.of(Kind.values()), random.nextInt(1, Kind.values().length)));
    faultyDirectory =
        chooseTargets().stream()
            .filter(_ -> damagesDirectory)
            .findFirst()
            .map(member -> new FaultyDirectory(cluster, member.getIndex()));
    powerLosses = new PowerLosses(period, faultyDirectory);
  }

  Optional<FaultyDirectory> getFaultyDirectory() {
    return faultyDirectory;
  }

  void start() {
    cluster.addObserver(this::onMilestone);
    scheduleNext();
  }

  private void scheduleNext() {
    period.schedule(
        random.nextNanos(100, 10_000),
        () -> {
          if (random.nextBoolean(0.3)) {
            triggers = Set.copyOf(random.sample(List.of(Milestone.values()), 2));
            faultyDirectory.ifPresent(FaultyDirectory::takeBackup);
          } else if (!powerLosses.isSequenceRunning()) {
            injectFault(random.choose(kinds));
          }
          scheduleNext();
        });
  }

  private void onMilestone(Milestone milestone, SimulatedMember member) {
    if (triggers.contains(milestone)) {
      triggers = Set.of();
      period.schedule(random.nextNanos(0.001, 100), powerLosses::losePower);
    }
  }

  private void injectFault(Kind kind) {
    Duration duration = Duration.ofNanos(random.nextNanos(100, 12_000));
    switch (kind) {
      case POWER_LOSS -> powerLosses.losePower();
      case STALE_RESTART -> powerLosses.restartStaleDisksFirst();
      case SLOW_DISK ->
          chooseTargets()
              .forEach(
                  it ->
                      faults.slowDisk(it, Duration.ofNanos(random.nextNanos(20, 1500)), duration));
      case HUNG_DISK -> chooseTargets().forEach(it -> faults.hangDisk(it, duration));
      case FULL_DISK -> chooseTargets().forEach(it -> fillDisk(it, duration));
      case DELETED_FILES -> faultyDirectory.ifPresent(FaultyDirectory::deleteFiles);
      case FAILING_SNAPSHOTS ->
          (random.nextBoolean(0.5) ? cluster.listRunning() : chooseTargets())
              .forEach(it -> faults.failSnapshots(it, duration));
    }
    // The archives now differ, which is when a restart can choose the wrong one.
    if (kind != Kind.POWER_LOSS && random.nextBoolean(0.5)) {
      period.schedule(random.nextNanos(50, 5000), powerLosses::losePower);
    }
  }

  private void fillDisk(SimulatedMember member, Duration duration) {
    int freeBytes = random.nextInt(0, 3000);
    if (freeBytes % 3 == 0) {
      faults.exhaustInodes(member, freeBytes, duration);
    } else {
      faults.fillDisk(member, freeBytes, duration);
    }
  }

  /** Mostly chooses among the archive members. */
  private List<SimulatedMember> chooseTargets() {
    List<SimulatedMember> archiving =
        cluster.listRunning().stream().filter(SimulatedMember::isArchiveMember).toList();
    return random.sample(
        random.nextBoolean(0.8) ? archiving : cluster.listRunning(), random.nextInt(1, 3));
  }
}
