package org.baton.simulator.schedule;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.FaultInjector;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.SeededRandom;

/** Cuts the power of a majority or of all members, and disturbs the restart that follows. */
final class PowerLosses {
  private final Cluster cluster;
  private final FaultInjector faults;
  private final SeededRandom random;
  private final FaultPeriod period;
  private final Optional<FaultyDirectory> faultyDirectory;
  private long sequenceEndNanos;

  PowerLosses(FaultPeriod period, Optional<FaultyDirectory> faultyDirectory) {
    this.cluster = period.cluster();
    this.faults = cluster.getFaults();
    this.random = cluster.getWorld().splitRandom();
    this.period = period;
    this.faultyDirectory = faultyDirectory;
  }

  /** Tells whether {@link #restartStaleDisksFirst} has steps left, which a new fault would mask. */
  boolean isSequenceRunning() {
    return cluster.getWorld().getNanos() < sequenceEndNanos;
  }

  void losePower() {
    List<SimulatedMember> running = cluster.listRunning();
    if (running.isEmpty() || isSequenceRunning()) {
      return;
    }
    int count =
        random.nextBoolean(0.5)
            ? running.size()
            : random.nextInt(running.size() / 2, running.size());
    double lateShare = random.choose(List.of(0.0, 0.3, 0.5));
    cyclePower(
        random.sample(running, count), _ -> random.nextBoolean(lateShare), drawLateStartNanos());
  }

  /**
   * Lets some disks fall behind in messages, and often in views. Then all members lose power, and
   * those disks return first, with the faulty one. They must wait for the others unless they hold
   * everything that was delivered.
   */
  void restartStaleDisksFirst() {
    List<SimulatedMember> stale = chooseStaleMembers();
    if (stale.isEmpty()) {
      return;
    }
    cluster.getTotals().add("faults", "stale_restart", 1);
    faultyDirectory.ifPresent(FaultyDirectory::takeBackup);
    long lagNanos = random.nextNanos(100, 5000);
    stopWrites(stale, lagNanos);
    List<Integer> earlyNodes =
        new ArrayList<>(stale.stream().map(SimulatedMember::getIndex).toList());
    faultyDirectory.ifPresent(directory -> earlyNodes.add(directory.getOwner().getIndex()));
    if (random.nextBoolean(0.5)) {
      cluster.listRunning().stream()
          .filter(it -> !it.isArchiveMember())
          .forEach(it -> earlyNodes.add(it.getIndex()));
    }
    long lateStartNanos = drawLateStartNanos();
    sequenceEndNanos = cluster.getWorld().getNanos() + lagNanos + lateStartNanos;
    period.schedule(
        lagNanos,
        () ->
            cyclePower(
                List.copyOf(cluster.getMembers()),
                member -> !earlyNodes.contains(member.getIndex()),
                lateStartNanos));
    if (random.nextBoolean(0.5)) {
      period.schedule(lagNanos, this::interruptProvisionalGeneration);
    }
  }

  /** The next restart includes the late disks, so it may recover a longer history. */
  private void interruptProvisionalGeneration() {
    if (cluster.listRunning().stream()
        .anyMatch(it -> it.getStatus().hasMajority() && it.getExecutedView().id() == 0)) {
      cluster.getTotals().add("faults", "interrupted_restart", 1);
      period.schedule(
          random.nextNanos(20, 120),
          () -> cyclePower(List.copyOf(cluster.getMembers()), _ -> false, 0));
    } else if (isSequenceRunning()) {
      period.schedule(MILLISECONDS.toNanos(20), this::interruptProvisionalGeneration);
    }
  }

  /** Chooses a bare minority or a bare majority, of the archive members or of all. */
  private List<SimulatedMember> chooseStaleMembers() {
    boolean choosesArchives = random.nextBoolean(0.6);
    List<SimulatedMember> candidates =
        cluster.listActive().stream()
            .filter(it -> !choosesArchives || it.isArchiveMember())
            .toList();
    List<SimulatedMember> intact = new ArrayList<>(candidates);
    faultyDirectory.ifPresent(directory -> intact.remove(directory.getOwner()));
    return random.sample(
        intact, random.nextInt((candidates.size() - 1) / 2, candidates.size() / 2 + 1));
  }

  private void stopWrites(List<SimulatedMember> members, long durationNanos) {
    Duration duration = Duration.ofNanos(durationNanos + 1);
    boolean stalls = random.nextBoolean(0.7);
    boolean pauses = random.nextBoolean(0.5);
    boolean crashes = !stalls || random.nextBoolean(0.3);
    boolean silent = random.nextBoolean(0.3);
    long crashSpreadNanos = random.nextBoolean(0.5) ? 0 : durationNanos;
    for (SimulatedMember member : members) {
      if (stalls && pauses) {
        faults.pause(member, duration);
      } else if (stalls) {
        faults.hangDisk(member, duration);
      }
      if (crashes) {
        period.schedule(random.nextLong(crashSpreadNanos), () -> faults.crash(member, silent));
      }
    }
  }

  private void cyclePower(
      List<SimulatedMember> members, Predicate<SimulatedMember> isLate, long lateStartNanos) {
    cluster.getTotals().add("faults", "power_loss", 1);
    boolean silent = random.nextBoolean(0.8);
    members.forEach(member -> faults.crash(member, silent));
    faultyDirectory
        .filter(
            directory -> directory.getOwner().getProcess().isCrashed() && random.nextBoolean(0.7))
        .ifPresent(FaultyDirectory::injectDamage);
    double maxDowntimeMillis = random.nextLogUniform(20, 3000);
    double crashShare = random.choose(List.of(0.0, 0.0, 0.3, 1.0));
    for (SimulatedMember member : members) {
      period.schedule(
          isLate.test(member) ? lateStartNanos : random.nextNanos(10, maxDowntimeMillis),
          () -> startNode(member.getIndex(), crashShare));
    }
    if (random.nextBoolean(0.3)) {
      period.schedule(random.nextNanos(10, 2 * maxDowntimeMillis), this::partitionNodes);
    }
  }

  /** With the probability {@code crashShare}, the member crashes again at a disk operation. */
  private void startNode(int nodeIndex, double crashShare) {
    if (cluster.getMembers().get(nodeIndex).isRunning()) {
      return;
    }
    SimulatedMember member = faults.restart(cluster.getMembers().get(nodeIndex));
    if (random.nextBoolean(crashShare)) {
      faults.crashAfterDiskOperations(
          member,
          drawOperationCount(random),
          random.nextBoolean(0.8),
          () -> {
            period.schedule(random.nextNanos(10, 8000), () -> startNode(nodeIndex, crashShare / 4));
            if (random.nextBoolean(0.3)) {
              losePower();
            }
          });
    }
  }

  /** Returns a number of disk operations that mostly ends within a restart. */
  static long drawOperationCount(SeededRandom random) {
    return random.nextInt(0, random.nextBoolean(0.7) ? 20 : 100);
  }

  private void partitionNodes() {
    List<SimulatedMember> members = cluster.getMembers();
    faults.partition(
        random.sample(members, random.nextInt(1, members.size() / 2 + 1)),
        random.nextBoolean(0.3),
        Duration.ofNanos(random.nextNanos(100, 8000)));
  }

  /** A late member misses any grace period, so the others restart without it if they may. */
  private long drawLateStartNanos() {
    return random.nextNanos(3000, 12_000);
  }
}
