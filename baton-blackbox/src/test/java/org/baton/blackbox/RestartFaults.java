package org.baton.blackbox;

import static org.baton.blackbox.FaultSteps.OUTAGE_MILLIS;

import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.baton.api.SwapRecord;
import org.baton.blackbox.Client.Instruction;
import org.baton.blackbox.Event.SwapReturned;
import org.baton.blackbox.Event.Terminated;

/** The faults of data directories, and restarts from them. {@link Fault} describes them. */
final class RestartFaults {
  private final FaultSteps steps;
  private final Cluster cluster;
  private final Random random;
  private final List<Integer> candidates;

  /** All clients in random order, but the archive members first. */
  private final List<Integer> archivesFirst;

  private final int archiveCount;

  RestartFaults(FaultSteps steps) {
    this.steps = steps;
    cluster = steps.cluster;
    random = steps.random;
    candidates = steps.candidates;
    List<Integer> archives = cluster.listArchiveMembers();
    archiveCount = archives.size();
    archivesFirst =
        Stream.concat(candidates.stream().filter(archives::contains), candidates.stream())
            .distinct()
            .toList();
  }

  List<Integer> restartFromDisk(List<Integer> victims) {
    steps.awaitAcceptance(victims.getFirst());
    cluster.killClients(victims);
    return startAtRandomTimes(victims);
  }

  List<Integer> revertDisk(int victim) {
    copyDisk(victim);
    steps.killAndRestart(List.of(victim));
    return List.of(victim);
  }

  List<Integer> foundWithOneSeedName() {
    steps.killAndAwaitRemoval(List.of(0));
    cluster.replaceDisk(0);
    cluster.startClient(0, List.of(Cluster.NAME_OF_ALL_HOSTS + ":" + Network.FIRST_PORT));
    return List.of();
  }

  List<Integer> killMajorityWithPausedArchives() {
    List<Integer> majority = archivesFirst.subList(0, candidates.size() / 2 + 1);
    cluster.signalClients(majority.stream().limit(archiveCount).toList(), "STOP");
    Waits.sleepMillis(1500);
    steps.killAndRestart(majority);
    return candidates;
  }

  List<Integer> restartRemovedMajority() {
    int maxVictimCount = candidates.size() / 2 + cluster.hosts.getMaxClientsPerHost();
    List<Integer> victims = cluster.hosts.splitHosts(archivesFirst, maxVictimCount).getFirst();
    copyDisk(victims.getLast());
    for (int count = steps.maxMinority; count <= victims.size(); count++) {
      steps.killAndAwaitRemoval(victims.subList(0, count));
    }
    steps.isolateClients(victims);
    victims.forEach(cluster::startClient);
    cluster.awaitClients(victims, "a member", client -> client.self != null);
    steps.holdIsolation(cluster.getMemberIds(victims));
    steps.holdIsolation(cluster.getMemberIds(victims));
    cluster.network.healPartitions();
    return victims;
  }

  List<Integer> killAllAndDelay(List<Integer> lateClients) {
    steps.awaitAcceptance(candidates.getFirst());
    cluster.killClients(candidates);
    return startAll(lateClients);
  }

  List<Integer> killAllAndReplaceDisk() throws IOException {
    cluster.replaceDisk(archivesFirst.getFirst());
    return killAllAndDamage((_, _) -> {});
  }

  List<Integer> killAllAndRevertDisk() throws IOException {
    copyDisk(archivesFirst.getFirst());
    return killAllAndDamage((_, _) -> {});
  }

  List<Integer> killAllAndDamage(FileDamage damage) throws IOException {
    cluster.signalClients(archivesFirst.subList(1, 2), "STOP");
    Waits.sleepMillis(1000);
    cluster.killClients(candidates);
    damage.damageFiles(cluster.getDataDirectory(archivesFirst.getFirst()), random);
    return startAll(archivesFirst.subList(2, 3));
  }

  List<Integer> killAllAndFlipJarBit() throws IOException {
    int victim = archivesFirst.getFirst();
    // The group rejects a request while another client's swap is in progress.
    cluster.awaitClients(
        List.of(victim),
        "a completed swap to the jar",
        _ ->
            cluster.awaitEvent(victim, Instruction.SWAP_JAR, RestartFaults::isResultOfJarSwap)
                    instanceof SwapReturned(SwapRecord swap)
                && swap.state() == SwapRecord.State.COMPLETED);
    cluster.killClients(candidates);
    FileDamage.flipJarBits(cluster.getDataDirectory(victim), random);
    return startAtRandomTimes(candidates);
  }

  List<Integer> killAllAfterDeletion() throws IOException {
    String namePart = random.nextBoolean() ? "" : ".snapshot";
    for (int victim : archivesFirst.subList(0, 3)) {
      FileDamage.deleteFiles(cluster.getDataDirectory(victim), namePart);
    }
    Waits.sleepMillis(8000);
    return restartFromDisk(candidates);
  }

  List<Integer> killDuringForcedRestart() {
    List<Integer> victim = archivesFirst.subList(0, 1);
    cluster.killClients(candidates);
    cluster.startClient(victim.getFirst());
    Path directory = cluster.getDataDirectory(victim.getFirst());
    List<File> snapshots = FileDamage.listFiles(directory, ".snapshot");
    steps.instructClients(victim, Instruction.FORCE_RESTART);
    cluster.awaitClients(
        victim,
        "the snapshot of a forced restart",
        _ -> !snapshots.containsAll(FileDamage.listFiles(directory, ".snapshot")));
    Waits.sleepMillis(random.nextInt(1 << random.nextInt(9)));
    cluster.killClients(victim);
    cluster.listOthers(victim).forEach(cluster::startClient);
    cluster.awaitClients(cluster.listOthers(victim), "a view", client -> client.status != null);
    cluster.startClient(victim.getFirst());
    cluster.awaitRecovery();
    return restartFromDisk(candidates);
  }

  List<Integer> killAllTwice() {
    restartFromDisk(candidates);
    Waits.waitUntil(
        Client.TIMEOUT,
        () -> candidates.stream().map(cluster::getClient).anyMatch(c -> c.view != null));
    Waits.sleepMillis(random.nextInt(300));
    steps.killAndRestart(candidates);
    return candidates;
  }

  /** The clients of each batch leave at once. */
  List<Integer> shutDownAndRestart(List<List<Integer>> batches) {
    for (List<Integer> batch : batches) {
      cluster.awaitEvents(batch, Instruction.SHUT_DOWN, event -> event instanceof Terminated);
      cluster.killClients(batch);
    }
    return startAtRandomTimes(candidates);
  }

  /** Copies the directory now, and lets it age. The client uses the copy from its next start. */
  private void copyDisk(int index) {
    String directory = cluster.getDataDirectory(index).toString();
    cluster.replaceDisk(index);
    cluster.signalClients(List.of(index), "STOP");
    Network.runProgram(List.of("cp", "-R", directory, cluster.getDataDirectory(index).toString()));
    cluster.signalClients(List.of(index), "CONT");
    Waits.sleepMillis(3000);
    // A slow copy can cause an eviction.
    cluster.awaitRecovery();
  }

  private List<Integer> startAll(List<Integer> lateClients) {
    cluster.listOthers(lateClients).forEach(cluster::startClient);
    Waits.sleepMillis(2 * OUTAGE_MILLIS);
    lateClients.forEach(cluster::startClient);
    return candidates;
  }

  private List<Integer> startAtRandomTimes(List<Integer> clients) {
    for (int index : clients) {
      Waits.sleepMillis(random.nextInt(500));
      cluster.startClient(index);
    }
    return candidates;
  }

  private static boolean isResultOfJarSwap(Event event) {
    return event instanceof SwapReturned(SwapRecord swap)
        && swap.modules().stream()
            .anyMatch(module -> module.name().equals(SwapRequests.JAR_MODULE));
  }
}
