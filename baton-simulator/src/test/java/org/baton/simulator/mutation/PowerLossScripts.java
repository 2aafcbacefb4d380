package org.baton.simulator.mutation;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.simulator.platform.NodeDisk;

/** Counterexamples to plausible rules of the archive, which random seeds reach too rarely. */
final class PowerLossScripts {
  /** Too short for the group to replace an archive. */
  private static final Duration LAG = Duration.ofMillis(700);

  private static final Duration TIMEOUT = Duration.ofSeconds(5);

  private final Cluster cluster;
  private final List<SimulatedMember> archives;

  PowerLossScripts(Cluster cluster) {
    this.cluster = cluster;
    cluster.runFor(Duration.ofSeconds(2));
    archives = cluster.listActive().stream().filter(SimulatedMember::isArchiveMember).toList();
  }

  /** One archive lags, one is an old copy, and the only complete one starts late. */
  void restartWithRestoredDirectory() {
    SimulatedDisk backup = cluster.getDirectories().copyDirectory(archives.get(1));
    getDisk(archives.get(0)).setHung(true);
    cluster.runFor(LAG);
    losePower();
    cluster.getDirectories().restoreDirectory(archives.get(1), backup);
    startNodes(List.of(archives.get(2)));
    cluster.runFor(TIMEOUT);
    startNodes(List.of());
  }

  /** Only a truncated archive and one that will be an old copy can sync the last messages. */
  void losePowerAfterTruncation() {
    cluster.getWorkload().stop();
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedDisk backup = cluster.getDirectories().copyDirectory(archives.get(1));
    getDisk(archives.get(0)).setHung(true);
    SimulatedDisk files = getDisk(archives.get(2)).getFiles();
    for (String name : List.copyOf(files.listFiles())) {
      if (name.endsWith(".segment")) {
        files.truncateFile(name, files.getSize(name) / 2);
      }
    }
    cluster.getWorkload().start(Workload.Settings.steady(50));
    cluster.runFor(Duration.ofMillis(200));
    losePower();
    cluster.getDirectories().restoreDirectory(archives.get(1), backup);
    startNodes(List.of());
  }

  /** A restart replays messages that only one archive had, and that archive then loses them. */
  void losePowerInReplay() {
    SimulatedDisk backup = cluster.getDirectories().copyDirectory(archives.get(2));
    archives.subList(0, 2).forEach(member -> getDisk(member).setHung(true));
    cluster.runFor(LAG);
    long deliveredIndex = getDeliveredIndex();
    losePower();
    startNodes(List.of());
    cluster.runUntil(() -> getDeliveredIndex() > deliveredIndex, TIMEOUT);
    losePower();
    cluster.getDirectories().restoreDirectory(archives.get(2), backup);
    startNodes(List.of());
  }

  /** Only the new archives can record that they replace the old ones, and they start late. */
  void losePowerInArchiveChange() {
    // The leader nominates the last ranks.
    List<SimulatedMember> newArchives =
        cluster.getMembers().stream()
            .sorted(
                Comparator.comparingInt(
                    it -> -it.getExecutedView().members().indexOf(it.getSelf())))
            .filter(member -> !archives.contains(member))
            .limit(archives.size())
            .toList();
    cluster.getMembers().forEach(it -> getDisk(it).setHung(!newArchives.contains(it)));
    cluster.runFor(Duration.ofSeconds(2));
    losePower();
    startNodes(newArchives);
    cluster.runFor(TIMEOUT);
    startNodes(List.of());
  }

  /**
   * The archives follow the log and deliver a large message, but no other node hears from them.
   * Their successors have room for a snapshot and the view record, and not for that message.
   */
  void losePowerAfterUnreportedSync() {
    cluster.getWorkload().stop();
    List<SimulatedMember> others =
        cluster.listActive().stream().filter(member -> !archives.contains(member)).toList();
    Duration duration = Duration.ofSeconds(4);
    others.forEach(member -> cluster.getFaults().fillDisk(member, 64 << 10, duration));
    cluster.getFaults().partition(others, true, duration);
    cluster.getWorkload().start(new Workload.Settings(50, 1, 1, 500, 0, 1));
    cluster.runFor(duration.minusMillis(100));
    losePower();
    startNodes(archives);
    cluster.runFor(TIMEOUT);
    startNodes(List.of());
  }

  /** A delegate is deposed while the last messages wait for the disks, which then lose them. */
  void losePowerAfterTakeover() {
    cluster.getMembers().forEach(member -> getDisk(member).setHung(true));
    cluster.runFor(Duration.ofMillis(100));
    cluster.getWorkload().stop();
    cluster.runFor(Duration.ofMillis(cluster.getWorld().splitRandom().nextInt(20, 300)));
    cluster.getFaults().pause(cluster.listCoordinators().getLast(), Duration.ofMillis(200));
    cluster.runFor(Duration.ofMillis(600));
    losePower();
    startNodes(List.of());
  }

  /** All wall clocks step back while the power is off. */
  void restartWithSlowClocks() {
    losePower();
    archives.forEach(it -> cluster.getWorld().setClockError(it.getSelf().host(), -2_000_000));
    startNodes(List.of());
    cluster.runFor(TIMEOUT);
  }

  private long getDeliveredIndex() {
    return cluster.getMembers().stream()
        .mapToLong(it -> it.getApplication().getLastIndex())
        .max()
        .orElseThrow();
  }

  private void losePower() {
    cluster.getMembers().forEach(member -> cluster.getFaults().crash(member, true));
    cluster.getMembers().forEach(member -> getDisk(member).setHung(false));
    cluster.runFor(Duration.ofMillis(100));
  }

  private void startNodes(List<SimulatedMember> excluded) {
    List.copyOf(cluster.getMembers()).stream()
        .filter(member -> !member.isRunning() && !excluded.contains(member))
        .forEach(cluster.getFaults()::restart);
  }

  private NodeDisk getDisk(SimulatedMember member) {
    return cluster.findDisk(member.getIndex()).orElseThrow();
  }
}
