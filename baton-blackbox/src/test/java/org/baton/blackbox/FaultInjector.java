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
import org.baton.blackbox.Event.Accepted;
import org.baton.blackbox.Event.Crashed;
import org.baton.blackbox.Event.Isolated;
import org.baton.blackbox.Event.SwapChanged;
import org.baton.blackbox.Event.SwapReturned;
import org.baton.blackbox.Event.Terminated;

/** Injects and undoes one fault in a healthy cluster, and records what the promises then imply. */
final class FaultInjector {
  /** Longer than the 5 s in which a crashed member is removed, and a minority refuses sends. */
  private static final long OUTAGE_MILLIS = 6000;

  private final Cluster cluster;
  private final Recorder recorder;
  private final Random random;

  /** The client indexes in random order, often with the coordinators first. */
  private final List<Integer> candidates;

  private final int maxMinority;

  FaultInjector(Cluster cluster, Recorder recorder, long seed) {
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

  /** Returns the indexes of the clients whose termination the fault justifies. */
  List<Integer> injectFault(Fault fault) {
    List<Integer> one = candidates.subList(0, 1);
    List<Integer> minority = candidates.subList(0, 1 + random.nextInt(maxMinority));
    return switch (fault) {
      case KILL_MINORITY -> crashAndRestart(minority);
      case RESTART_AT_ONCE -> killAndRestart(one);
      case KILL_AFTER_ACCEPTED -> killAfterAccepted();
      case KILL_DURING_SWAP -> killDuringSwap();
      case KILL_DURING_JOIN -> killDuringJoin();
      case PAUSE_BRIEFLY -> {
        pauseClients(minority, 1000);
        Waits.sleepMillis(1000);
        yield List.of();
      }
      case PAUSE_MINORITY -> {
        signalClients(minority, "STOP");
        recordCrash(minority);
        Waits.sleepMillis(OUTAGE_MILLIS);
        signalClients(minority, "CONT");
        yield minority;
      }
      case PAUSE_NEAR_EVICTION -> {
        pauseClients(minority, random.nextInt(1000, 5000));
        Waits.sleepMillis(2000);
        yield minority;
      }
      case PAUSE_MAJORITY -> {
        List<Integer> running = candidates.subList(0, candidates.size() / 2);
        signalClients(cluster.listOthers(running), "STOP");
        holdIsolation(cluster.getMemberIds(running));
        signalClients(cluster.listOthers(running), "CONT");
        yield candidates;
      }
      case LEAVE -> {
        cluster.awaitEvent(one.getFirst(), Client.Instruction.LEAVE, e -> e instanceof Terminated);
        yield one;
      }
      case PARTITION_MINORITY -> {
        Set<Long> ids = cluster.getMemberIds(minority);
        isolateClients(minority);
        recordCrash(minority);
        holdIsolation(ids);
        cluster.network.healPartitions();
        yield minority;
      }
      case PARTITION_EVENLY -> {
        Set<Long> ids = cluster.getMemberIds(candidates);
        int half = candidates.size() / 2;
        isolateClients(candidates.subList(0, half));
        cluster.network.dropPackets(
            candidates.subList(half, 2 * half), candidates.subList(2 * half, candidates.size()));
        holdIsolation(ids);
        cluster.network.healPartitions();
        yield candidates;
      }
      case CUT_LINK -> {
        cluster.network.dropPackets(one, candidates.subList(1, 2));
        Waits.sleepMillis(2 * OUTAGE_MILLIS);
        cluster.network.healPartitions();
        yield candidates.subList(0, 2);
      }
      case CUT_INBOUND -> {
        cluster.network.dropPackets(cluster.listOthers(one), one);
        Waits.sleepMillis(OUTAGE_MILLIS);
        cluster.network.healPartitions();
        yield one;
      }
      case CHANGE_PARTITIONS -> changePartitions();
      case REVERT_DISK -> revertDisk(one);
      case REPLACE_DISK -> {
        cluster.replaceDisk(one.getFirst());
        yield killAndRestart(one);
      }
      case KILL_MAJORITY -> restartFromDisk(candidates.subList(0, candidates.size() / 2 + 1));
      case KILL_ALL -> restartFromDisk(candidates);
      case KILL_ALL_REPLACE_DISK -> {
        cluster.replaceDisk(one.getFirst());
        yield restartFromDisk(candidates);
      }
      case KILL_ALL_DELAY_MINORITY -> {
        awaitAcceptance(one.getFirst());
        cluster.killClients(candidates);
        cluster.listOthers(minority).forEach(cluster::startClient);
        Waits.sleepMillis(2 * OUTAGE_MILLIS);
        minority.forEach(cluster::startClient);
        yield candidates;
      }
      case KILL_ALL_DURING_PAUSE -> {
        signalClients(minority, "STOP");
        Waits.sleepMillis(random.nextLong(OUTAGE_MILLIS));
        killAndRestart(candidates);
        yield candidates;
      }
      case KILL_ALL_DURING_SWAP -> {
        startSwap(one.getFirst());
        killAndRestart(candidates);
        yield candidates;
      }
      case KILL_ALL_TWICE -> {
        restartFromDisk(candidates);
        Waits.waitUntil(
            Client.TIMEOUT,
            () -> candidates.stream().map(cluster::getClient).anyMatch(c -> c.view != null));
        Waits.sleepMillis(random.nextInt(300));
        killAndRestart(candidates);
        yield candidates;
      }
    };
  }

  private List<Integer> killAfterAccepted() {
    int sender = candidates.getLast();
    List<Integer> coordinators = cluster.listCoordinators(sender);
    List<Integer> victims =
        Stream.concat(Stream.of(sender), coordinators.stream())
            .distinct()
            .limit(maxMinority)
            .toList();
    awaitAcceptance(sender);
    cluster.killClients(victims.subList(0, 2));
    Waits.sleepMillis(victims.size() > 2 ? random.nextInt(300) : 0);
    return crashAndRestart(victims);
  }

  private List<Integer> killDuringSwap() {
    int requester = candidates.getLast();
    int leader = cluster.listCoordinators(requester).getFirst();
    startSwap(requester);
    return crashAndRestart(
        switch (random.nextInt(3)) {
          case 0 -> List.of(requester);
          case 1 -> List.of(leader);
          default -> List.of(requester, leader);
        });
  }

  private List<Integer> killDuringJoin() {
    int joiner = candidates.getLast();
    crashAndRestart(List.of(joiner));
    Waits.waitUntil(Client.TIMEOUT, () -> cluster.getClient(joiner).self != null);
    Waits.sleepMillis(random.nextInt(1000));
    return killAndRestart(candidates.subList(0, 1));
  }

  private List<Integer> restartFromDisk(List<Integer> victims) {
    awaitAcceptance(victims.getFirst());
    cluster.killClients(victims);
    for (int index : victims) {
      Waits.sleepMillis(random.nextInt(500));
      cluster.startClient(index);
    }
    return candidates;
  }

  /** Restarts the victims only after their removal, which a restart could otherwise cause. */
  private List<Integer> crashAndRestart(List<Integer> victims) {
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
    victims.stream().distinct().forEach(cluster::startClient);
    return List.of();
  }

  private List<Integer> killAndRestart(List<Integer> victims) {
    cluster.killClients(victims);
    victims.forEach(cluster::startClient);
    return List.of();
  }

  private List<Integer> changePartitions() {
    for (int round = 0; round < 6; round++) {
      Collections.shuffle(candidates, random);
      List<Integer> side = candidates.subList(0, random.nextInt(1, candidates.size()));
      if (random.nextBoolean()) {
        isolateClients(side);
      } else {
        cluster.network.dropPackets(side, cluster.listOthers(side));
      }
      Waits.sleepMillis(random.nextInt(100, 4500));
      cluster.network.healPartitions();
    }
    Waits.sleepMillis(2000);
    return candidates;
  }

  private List<Integer> revertDisk(List<Integer> one) {
    String directory = cluster.getDataDirectory(one.getFirst()).toString();
    cluster.replaceDisk(one.getFirst());
    String copy = cluster.getDataDirectory(one.getFirst()).toString();
    signalClients(one, "STOP");
    Network.runProgram(List.of("cp", "-R", directory, copy));
    signalClients(one, "CONT");
    Waits.sleepMillis(3000);
    killAndRestart(one);
    return one;
  }

  private void pauseClients(List<Integer> victims, long millis) {
    signalClients(victims, "STOP");
    Waits.sleepMillis(millis);
    signalClients(victims, "CONT");
  }

  /** Returns at a random time after the swap is ordered. */
  private void startSwap(int requester) {
    cluster.awaitEvent(
        requester,
        Client.Instruction.SWAP,
        event -> event instanceof SwapChanged || event instanceof SwapReturned);
    Waits.sleepMillis(random.nextInt(1 << random.nextInt(10)));
  }

  private void awaitAcceptance(int sender) {
    cluster.awaitEvent(sender, Client.Instruction.REPORT_ACCEPTED, e -> e instanceof Accepted);
  }

  private void recordCrash(List<Integer> victims) {
    recorder.append(
        new Crashed(
            cluster.getMemberIds(victims), cluster.getMemberIds(cluster.listOthers(victims))));
  }

  private void holdIsolation(Set<Long> members) {
    long startMillis = Entry.readClock();
    Waits.sleepMillis(OUTAGE_MILLIS);
    recorder.append(new Isolated(members, startMillis));
  }

  private void isolateClients(List<Integer> side) {
    cluster.network.dropPackets(side, cluster.listOthers(side));
    cluster.network.dropPackets(cluster.listOthers(side), side);
  }

  private void signalClients(List<Integer> clientIndexes, String signal) {
    Network.runProgram(
        Stream.concat(
                Stream.of("sh", "-c", "kill -" + signal + " \"$@\"", "sh"),
                clientIndexes.stream().map(index -> "" + cluster.getClient(index).getProcessId()))
            .toList());
  }
}
