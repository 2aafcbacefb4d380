package org.baton.simulator.schedule;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.DirectoryFaults;
import org.baton.simulator.cluster.FaultInjector;
import org.baton.simulator.cluster.ProgressCheck;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.simulator.platform.SeededRandom;

/**
 * Lets a data directory pass for two members, and then starts too few directories for a restart.
 */
final class IdentityFaults {
  /** Longer than a restart with its grace period. */
  private static final Duration RESTART_TIME = Duration.ofSeconds(5);

  private static final int MAX_CLONE_COUNT = 3;
  private static final int MAX_LOAD_MILLIS = 2000;

  /** Too short for another voter to replace an archive that has lost power. */
  private static final int MAX_UNREPLACED_MILLIS = 700;

  private final Cluster cluster;
  private final FaultInjector faults;
  private final DirectoryFaults directories;
  private final Workload.Settings workload;
  private final SeededRandom random;

  IdentityFaults(Cluster cluster, Workload.Settings workload) {
    this.cluster = cluster;
    this.faults = cluster.getFaults();
    this.directories = cluster.getDirectories();
    this.workload = workload;
    this.random = cluster.getWorld().splitRandom();
  }

  /** Needs a healthy group, and may leave members stopped. */
  void injectFault() {
    List<SimulatedMember> members = cluster.listActive();
    List<SimulatedMember> archives =
        members.stream().filter(SimulatedMember::isArchiveMember).toList();
    if (archives.size() < 3) {
      return;
    }
    if (random.nextBoolean(0.3)) {
      restartClonesAlone(random.sample(members, Math.min(members.size() - 1, MAX_CLONE_COUNT)));
    } else {
      List<SimulatedMember> shuffled = random.sample(archives, archives.size());
      int majority = archives.size() / 2 + 1;
      restartWithOldCopy(
          shuffled.getFirst(),
          shuffled.subList(majority, shuffled.size()),
          shuffled.subList(1, majority));
    }
  }

  private void restartClonesAlone(List<SimulatedMember> originals) {
    List<SimulatedMember> clones = originals.stream().map(directories::joinWithClone).toList();
    new ProgressCheck(cluster).awaitConvergence();
    runUnderLoad(MAX_LOAD_MILLIS);
    List<SimulatedMember> current =
        clones.stream().map(it -> cluster.getMembers().get(it.getIndex())).toList();
    losePower(current);
    faults.partition(current, false, RESTART_TIME.multipliedBy(2));
    current.forEach(faults::restart);
    cluster.runFor(RESTART_TIME);
    runUnderLoad(MAX_LOAD_MILLIS);
  }

  /** Either the old copy is of a late directory, or an early directory gets its address. */
  private void restartWithOldCopy(
      SimulatedMember restored, List<SimulatedMember> stale, List<SimulatedMember> late) {
    boolean reusesAddress = random.nextBoolean(0.5);
    SimulatedDisk backup = directories.copyDirectory(reusesAddress ? restored : late.getFirst());
    // Matching one to one does not stop a voter without an archive, which fits no other archive.
    List<SimulatedMember> nonArchiving =
        cluster.listActive().stream().filter(it -> reusesAddress && !it.isArchiveMember()).toList();
    losePower(stale);
    runUnderLoad(nonArchiving.isEmpty() ? MAX_LOAD_MILLIS : MAX_UNREPLACED_MILLIS);
    losePower(cluster.listRunning());
    directories.restoreDirectory(restored, backup);
    List<SimulatedMember> absent = new ArrayList<>(late);
    if (reusesAddress) {
      SimulatedMember moved =
          random.choose(
              cluster.getMembers().stream()
                  .filter(it -> it.getIndex() != restored.getIndex() && !late.contains(it))
                  .filter(
                      it ->
                          nonArchiving.isEmpty()
                              || nonArchiving.stream()
                                  .anyMatch(other -> other.getIndex() == it.getIndex()))
                  .toList());
      directories.swapAddresses(moved, late.getFirst());
      absent.set(0, moved);
    }
    List.copyOf(cluster.getMembers()).stream()
        .filter(it -> !absent.contains(it) && !it.isRunning())
        .forEach(faults::restart);
    cluster.runFor(RESTART_TIME);
  }

  private void runUnderLoad(int maxMillis) {
    cluster.getWorkload().start(workload);
    cluster.runFor(Duration.ofNanos(random.nextNanos(300, maxMillis)));
    cluster.getWorkload().stop();
  }

  private void losePower(List<SimulatedMember> members) {
    members.forEach(member -> faults.crash(member, true));
    cluster.runFor(Duration.ofMillis(10));
  }
}
