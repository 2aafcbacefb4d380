package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.Scripts.awaitCondition;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.api.PendingRestart;
import org.baton.core.storage.record.MemberRecord;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.ProgressCheck;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.simulator.platform.NodeDisk;

/** The steps of scripts for groups with an archive. */
final class RestartScripts {
  static final Duration FOREVER = Duration.ofHours(1);
  static final Duration TIMEOUT = Duration.ofSeconds(20);

  /** A group that can restart without one of its directories. */
  static final ClusterSettings FIVE_ARCHIVES =
      ClusterSettings.of(5).withArchive(new ClusterSettings.Archive(5, 1 << 20));

  private RestartScripts() {}

  static Outcome runScript(int memberCount, Consumer<Cluster> script) {
    return runScript(createSettings(memberCount), script);
  }

  /** Runs {@code script} once the archive set is complete, and then demands a working group. */
  static Outcome runScript(ClusterSettings settings, Consumer<Cluster> script) {
    return Scripts.assertPasses(
        1,
        settings,
        cluster -> {
          awaitFullArchive(cluster);
          script.accept(cluster);
          cluster.getWorkload().stop();
          cluster.getFaults().liftAll();
          new ProgressCheck(cluster).awaitConvergence();
        });
  }

  static ClusterSettings createSettings(int memberCount) {
    return ClusterSettings.of(memberCount).withArchive(new ClusterSettings.Archive(3, 1 << 20));
  }

  static void awaitFullArchive(Cluster cluster) {
    int archiveSize = cluster.getSettings().archive().orElseThrow().memberCount();
    awaitCondition(cluster, () -> listArchiving(cluster).size() == archiveSize, TIMEOUT);
    cluster.runFor(Duration.ofMillis(300));
  }

  static void assertNoGroupForms(Cluster cluster, List<SimulatedMember> members) {
    cluster.runFor(TIMEOUT);
    assertThat(members).allMatch(SimulatedMember::isRunning).noneMatch(SimulatedMember::isActive);
  }

  static List<SimulatedMember> listArchiving(Cluster cluster) {
    List<Peer> peers = cluster.listActive().getFirst().getStatus().archive().members();
    return cluster.listActive().stream().filter(it -> peers.contains(it.getSelf())).toList();
  }

  static List<SimulatedMember> listOthers(Cluster cluster, List<SimulatedMember> excluded) {
    return cluster.listActive().stream().filter(it -> !excluded.contains(it)).toList();
  }

  static List<SimulatedMember> listOnArchiveHosts(Cluster cluster) {
    return listOnHostsOf(cluster, listArchiving(cluster));
  }

  /** Returns the members of one host without an archive. */
  static List<SimulatedMember> listOnNonArchiveHost(Cluster cluster) {
    return listOnHostsOf(
        cluster, List.of(listOthers(cluster, listOnArchiveHosts(cluster)).getLast()));
  }

  private static List<SimulatedMember> listOnHostsOf(
      Cluster cluster, List<SimulatedMember> members) {
    List<String> hosts = members.stream().map(it -> it.getSelf().host()).toList();
    return cluster.listActive().stream().filter(it -> hosts.contains(it.getSelf().host())).toList();
  }

  static void losePower(Cluster cluster, List<SimulatedMember> members) {
    members.forEach(member -> cluster.getFaults().crash(member, true));
    cluster.runFor(Duration.ofMillis(10));
  }

  static List<SimulatedMember> restart(Cluster cluster, List<SimulatedMember> members) {
    return members.stream().map(cluster.getFaults()::restart).toList();
  }

  /** Cuts the power of the running members, starts all nodes, and waits for their group. */
  static void restartAll(Cluster cluster) {
    losePower(cluster, cluster.listRunning());
    restart(cluster, List.copyOf(cluster.getMembers()));
    awaitCondition(
        cluster,
        "restart of all members",
        () -> cluster.listActive().equals(cluster.getMembers()),
        TIMEOUT);
    awaitFullArchive(cluster);
  }

  /** As {@link #restartAll}, after a view of one that was not sealed. */
  static void restartAllByForce(Cluster cluster) {
    losePower(cluster, cluster.listRunning());
    forceRestart(cluster, restart(cluster, List.copyOf(cluster.getMembers())));
    awaitCondition(cluster, () -> cluster.listActive().equals(cluster.getMembers()), TIMEOUT);
    awaitFullArchive(cluster);
  }

  static void restartWithoutFilesOf(Cluster cluster, SimulatedMember member) {
    cluster.runFor(Duration.ofSeconds(1));
    losePower(cluster, cluster.listRunning());
    cluster.getFaults().liftAll();
    cluster.getDirectories().emptyDirectory(member);
    restartAll(cluster);
  }

  /** Forces a restart on the member of {@code waiting} with the longest archive, and returns it. */
  static SimulatedMember forceRestart(Cluster cluster, List<SimulatedMember> waiting) {
    cluster.runFor(Duration.ofSeconds(3));
    Peer longest = getPendingRestart(waiting.getFirst()).longestArchive().orElseThrow();
    SimulatedMember forced =
        waiting.stream().filter(it -> it.getSelf().equals(longest)).findAny().orElseThrow();
    cluster.getFaults().forceRestart(forced);
    return forced;
  }

  static PendingRestart getPendingRestart(SimulatedMember member) {
    return member.getStatus().archive().pendingRestart().orElseThrow();
  }

  static void deleteSnapshots(Cluster cluster, SimulatedMember member) {
    SimulatedDisk files = cluster.getDirectories().getFiles(member);
    files.listFiles().stream().filter(it -> it.endsWith(".snapshot")).forEach(files::removeFile);
  }

  static MemberRecord readRecord(Cluster cluster, SimulatedMember member) {
    return assertDoesNotThrow(() -> MemberRecord.read(cluster.getDirectories().getFiles(member)))
        .orElseThrow();
  }

  static NodeDisk getDisk(Cluster cluster, SimulatedMember member) {
    return cluster.findDisk(member.getIndex()).orElseThrow();
  }
}
