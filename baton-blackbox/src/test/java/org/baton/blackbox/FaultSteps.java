package org.baton.blackbox;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.blackbox.Client.Instruction;
import org.baton.blackbox.Event.Accepted;
import org.baton.blackbox.Event.Crashed;
import org.baton.blackbox.Event.Isolated;
import org.baton.blackbox.Event.SwapChanged;
import org.baton.blackbox.Event.SwapReturned;
import org.baton.blackbox.Event.Terminated;

/**
 * The steps that faults consist of. A step that returns client indexes justifies their termination.
 */
final class FaultSteps {
  /** Longer than the 5 s in which a crashed member is removed, and a minority refuses sends. */
  static final long OUTAGE_MILLIS = 6000;

  final Cluster cluster;
  final Random random;

  /** The client indexes in random order, often with the coordinators first. */
  final List<Integer> candidates;

  final int maxMinority;

  private final Recorder recorder;

  FaultSteps(Cluster cluster, Recorder recorder, long seed) {
    this.cluster = cluster;
    this.recorder = recorder;
    random = new Random(seed);
    candidates = new ArrayList<>(cluster.indexes);
    Collections.shuffle(candidates, random);
    cluster.listCoordinators(0).stream()
        .limit(random.nextInt(3))
        .forEach(index -> Collections.swap(candidates, candidates.indexOf(index), 0));
    maxMinority = (candidates.size() - 1) / 2;
  }

  /** Restarts the victims only after their removal, which a restart could otherwise cause. */
  List<Integer> crashAndRestart(List<Integer> victims) {
    killAndAwaitRemoval(victims);
    victims.stream().distinct().forEach(cluster::startClient);
    return List.of();
  }

  void killAndAwaitRemoval(List<Integer> victims) {
    cluster.killClients(victims);
    recordCrash(victims);
    List<Peer> peers = victims.stream().map(index -> cluster.getClient(index).self).toList();
    Predicate<ClientProcess> hasRemovedVictims =
        client ->
            Stream.ofNullable(client.view)
                .anyMatch(view -> Collections.disjoint(view.members(), peers));
    Waits.waitUntil(
        Duration.ofMillis(OUTAGE_MILLIS),
        () ->
            cluster.listOthers(victims).stream()
                .map(cluster::getClient)
                .allMatch(hasRemovedVictims));
  }

  List<Integer> killAndRestart(List<Integer> victims) {
    cluster.killClients(victims);
    victims.forEach(cluster::startClient);
    return List.of();
  }

  List<Integer> leaveAndRejoin(List<Integer> leavers) {
    cluster.awaitEvents(leavers, Instruction.LEAVE, event -> event instanceof Terminated);
    return leavers;
  }

  List<Integer> pauseBriefly(List<Integer> victims) {
    pauseClients(victims, 1000);
    Waits.sleepMillis(1000);
    return List.of();
  }

  List<Integer> pauseUntilEvicted(List<Integer> victims) {
    cluster.signalClients(victims, "STOP");
    recordCrash(victims);
    Waits.sleepMillis(OUTAGE_MILLIS);
    cluster.signalClients(victims, "CONT");
    return victims;
  }

  /** {@code running} must not be a majority. */
  List<Integer> pauseAllExcept(List<Integer> running) {
    cluster.signalClients(cluster.listOthers(running), "STOP");
    holdIsolation(cluster.getMemberIds(running));
    cluster.signalClients(cluster.listOthers(running), "CONT");
    return candidates;
  }

  void pauseClients(List<Integer> victims, long millis) {
    cluster.signalClients(victims, "STOP");
    Waits.sleepMillis(millis);
    cluster.signalClients(victims, "CONT");
  }

  void instructClients(List<Integer> clientIndexes, Instruction instruction) {
    clientIndexes.forEach(index -> cluster.getClient(index).instruct(instruction));
  }

  /** Returns at a random time after the swap is ordered. */
  void startSwap(int requester) {
    cluster.awaitEvent(
        requester,
        Instruction.SWAP,
        event -> event instanceof SwapChanged || event instanceof SwapReturned);
    Waits.sleepMillis(random.nextInt(1 << random.nextInt(10)));
  }

  void awaitAcceptance(int sender) {
    cluster.awaitEvent(sender, Instruction.REPORT_ACCEPTED, e -> e instanceof Accepted);
  }

  void recordCrash(List<Integer> victims) {
    recorder.append(
        new Crashed(
            cluster.getMemberIds(victims), cluster.getMemberIds(cluster.listOthers(victims))));
  }

  void holdIsolation(Set<Long> members) {
    long startMillis = Entry.readClock();
    Waits.sleepMillis(OUTAGE_MILLIS);
    recorder.append(new Isolated(members, startMillis));
  }

  void isolateClients(List<Integer> side) {
    cluster.network.dropPackets(side, cluster.listOthers(side));
    cluster.network.dropPackets(cluster.listOthers(side), side);
  }
}
