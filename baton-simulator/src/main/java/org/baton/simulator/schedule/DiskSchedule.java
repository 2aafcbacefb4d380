package org.baton.simulator.schedule;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.baton.api.PendingRestart;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.FaultInjector;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.ProgressCheck;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.simulator.platform.NodeDisk;
import org.baton.simulator.platform.SeededRandom;

/**
 * Cuts the power of a majority or of all members, and slows, hangs, fills, corrupts or replaces
 * disks. The intervals are log-uniform, so that a fault also hits each step of a restart.
 */
final class DiskSchedule {
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(40);

  private enum Kind {
    POWER_LOSS,
    STALE_RESTART,
    SLOW_DISK,
    HUNG_DISK,
    FULL_DISK
  }

  private final Cluster cluster;
  private final FaultInjector faults;
  private final SeededRandom random;
  private final long endNanos;
  private final List<Kind> kinds = new ArrayList<>();
  private Set<Milestone> triggers = Set.of();
  private long sequenceEndNanos;
  private boolean mayDamageDisk;
  private boolean hasDamagedDisk;

  DiskSchedule(Cluster cluster, long endNanos) {
    this.cluster = cluster;
    this.faults = cluster.getFaults();
    this.random = cluster.getWorld().splitRandom();
    this.endNanos = endNanos;
    kinds.add(random.choose(List.of(Kind.POWER_LOSS, Kind.STALE_RESTART)));
    kinds.addAll(random.sample(List.of(Kind.values()), random.nextInt(1, Kind.values().length)));
    mayDamageDisk = random.nextBoolean(0.3);
  }

  void start() {
    cluster.addObserver(this::onMilestone);
    scheduleNext();
  }

  /** Starts every node, and demands a group. Only a damaged disk can justify a forced restart. */
  void finish() {
    cluster.getWorkload().stop();
    faults.liftAll();
    cluster.runUntil(this::startAllNodes, RESTART_TIMEOUT);
    if (hasDamagedDisk
        && cluster.listActive().stream().noneMatch(it -> it.getStatus().hasMajority())) {
      forceRestart();
    }
    new ProgressCheck(cluster).awaitConvergence();
  }

  /** A member that has left, or is about to, may have a directory that the restart needs. */
  private boolean startAllNodes() {
    List.copyOf(cluster.getMembers()).forEach(this::restart);
    return cluster.getMembers().stream()
        .allMatch(it -> it.isActive() && it.getStatus().hasMajority());
  }

  private void forceRestart() {
    cluster.getTotals().add("faults", "forced_restart", 1);
    cluster.listRunning().forEach(member -> faults.crash(member, false));
    cluster.runFor(Duration.ofSeconds(1));
    startAllNodes();
    cluster.runFor(Duration.ofSeconds(1));
    for (SimulatedMember member : cluster.listRunning()) {
      Optional<PendingRestart> pending = member.getStatus().archive().pendingRestart();
      if (pending.flatMap(PendingRestart::longestArchive).equals(Optional.of(member.getSelf()))) {
        cluster.await(member.forceRestart());
      }
    }
  }

  private void scheduleNext() {
    scheduleBeforeEnd(
        random.nextNanos(100, 10_000),
        () -> {
          if (random.nextBoolean(0.3)) {
            triggers = Set.copyOf(random.sample(List.of(Milestone.values()), 2));
          } else {
            injectFault(random.choose(kinds));
          }
          scheduleNext();
        });
  }

  private void onMilestone(Milestone milestone, SimulatedMember member) {
    if (triggers.contains(milestone)) {
      triggers = Set.of();
      scheduleBeforeEnd(random.nextNanos(0.001, 100), this::losePower);
    }
  }

  private void injectFault(Kind kind) {
    if (isSequenceRunning()) {
      return;
    }
    Duration duration = Duration.ofNanos(random.nextNanos(100, 12_000));
    switch (kind) {
      case POWER_LOSS -> losePower();
      case STALE_RESTART -> restartStaleDisksFirst();
      case SLOW_DISK ->
          chooseTargets()
              .forEach(
                  it ->
                      faults.slowDisk(it, Duration.ofNanos(random.nextNanos(20, 1500)), duration));
      case HUNG_DISK -> chooseTargets().forEach(it -> faults.hangDisk(it, duration));
      case FULL_DISK ->
          chooseTargets().forEach(it -> faults.fillDisk(it, random.nextInt(0, 3000), duration));
    }
    // The archives now differ, which is when a restart can choose the wrong one.
    if (kind != Kind.POWER_LOSS && random.nextBoolean(0.5)) {
      scheduleBeforeEnd(random.nextNanos(50, 5000), this::losePower);
    }
  }

  /**
   * Lets some disks fall behind in messages, and often in views. Then all members lose power, and
   * those disks return first. They must wait for the others unless they hold everything accepted.
   */
  private void restartStaleDisksFirst() {
    List<SimulatedMember> active = cluster.listActive();
    if (active.size() < 2) {
      return;
    }
    cluster.getTotals().add("faults", "stale_restart", 1);
    List<SimulatedMember> stale = random.sample(active, active.size() / 2 + random.nextInt(0, 1));
    long lagNanos = random.nextNanos(500, 3000);
    boolean hangs = random.nextBoolean(0.7);
    boolean crashes = !hangs || random.nextBoolean(0.5);
    for (SimulatedMember member : stale) {
      if (hangs) {
        faults.hangDisk(member, Duration.ofNanos(lagNanos + 1));
      }
      if (crashes) {
        scheduleBeforeEnd(random.nextLong(lagNanos), () -> faults.crash(member, false));
      }
    }
    long downtimeNanos = random.nextNanos(3000, 5000);
    sequenceEndNanos = cluster.getWorld().getNanos() + lagNanos + downtimeNanos;
    scheduleBeforeEnd(
        lagNanos,
        () -> {
          cluster.listRunning().forEach(member -> faults.crash(member, true));
          for (SimulatedMember member : cluster.getMembers()) {
            scheduleBeforeEnd(
                stale.contains(member) ? random.nextNanos(10, 300) : downtimeNanos,
                () -> restart(member));
          }
        });
  }

  private boolean isSequenceRunning() {
    return cluster.getWorld().getNanos() < sequenceEndNanos;
  }

  /** Mostly chooses among the archive members. */
  private List<SimulatedMember> chooseTargets() {
    List<SimulatedMember> archiving =
        cluster.listRunning().stream().filter(DiskSchedule::isArchiveMember).toList();
    return random.sample(
        random.nextBoolean(0.8) ? archiving : cluster.listRunning(), random.nextInt(1, 3));
  }

  private void losePower() {
    List<SimulatedMember> running = cluster.listRunning();
    if (running.isEmpty() || isSequenceRunning()) {
      return;
    }
    cluster.getTotals().add("faults", "power_loss", 1);
    int count =
        random.nextBoolean(0.5)
            ? running.size()
            : random.nextInt(running.size() / 2, running.size());
    boolean silent = random.nextBoolean(0.8);
    double maxDowntimeMillis = random.nextLogUniform(20, 3000);
    double lateShare = random.choose(List.of(0.0, 0.3, 0.5));
    for (SimulatedMember member : random.sample(running, count)) {
      boolean isRedundant =
          member.getStatus().archive().members().size() >= 3 && isArchiveMember(member);
      faults.crash(member, silent);
      if (mayDamageDisk && isRedundant) {
        damageDisk(member);
      }
      // A late member misses the grace period, so a bare quorum restarts the group.
      long downtimeNanos =
          random.nextBoolean(lateShare)
              ? random.nextNanos(4000, 10_000)
              : random.nextNanos(10, maxDowntimeMillis);
      scheduleBeforeEnd(downtimeNanos, () -> restart(member));
    }
  }

  /** Empties one disk in a run, or flips a bit in one of its segments or snapshots. */
  private void damageDisk(SimulatedMember member) {
    mayDamageDisk = false;
    hasDamagedDisk = true;
    NodeDisk disk = cluster.findDisk(member.getIndex()).orElseThrow();
    SimulatedDisk files = disk.getFiles();
    List<String> names =
        files.listFiles().stream()
            .filter(name -> name.endsWith(".segment") || name.endsWith(".snapshot"))
            .toList();
    if (names.isEmpty() || random.nextBoolean(0.5)) {
      cluster.getTotals().add("faults", "empty_disk", 1);
      cluster.print(member, "gets an empty disk");
      disk.replaceFiles(new SimulatedDisk());
      return;
    }
    String name = random.choose(names);
    byte[] bytes = files.getContent(name);
    // A change in the last synced entry cannot be told from a torn write.
    bytes[random.nextInt(0, bytes.length / 2)] ^= 1;
    cluster.getTotals().add("faults", "corrupt_file", 1);
    cluster.print(member, "gets a corrupt " + name);
    files.setContent(name, bytes);
  }

  private void restart(SimulatedMember member) {
    if (!member.isRunning() && cluster.getMembers().contains(member)) {
      faults.restart(member);
    }
  }

  private void scheduleBeforeEnd(long delayNanos, Runnable action) {
    if (cluster.getWorld().getNanos() + delayNanos < endNanos) {
      cluster.schedule(delayNanos, action);
    }
  }

  private static boolean isArchiveMember(SimulatedMember member) {
    return member.getStatus().archive().members().contains(member.getSelf());
  }
}
