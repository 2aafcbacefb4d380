package org.baton.blackbox;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/** The faults of clients that share memory. {@link Fault} describes them. */
final class NodeFaults {
  /** Includes a takeover, and the delay until the successor's status shows it. */
  private static final int TAKEOVER_MILLIS = 500;

  private final FaultSteps steps;
  private final Cluster cluster;
  private final Random random;
  private final List<Integer> hostClients;

  NodeFaults(FaultSteps steps, List<Integer> hostClients) {
    this.steps = steps;
    this.hostClients = hostClients;
    cluster = steps.cluster;
    random = steps.random;
  }

  /** Returns a random one of {@code clients} if none is a delegate before the timeout. */
  int findDelegate(List<Integer> clients, long timeoutMillis) {
    Predicate<Integer> isDelegate = index -> cluster.getClient(index).isDelegate();
    Waits.waitUntil(Duration.ofMillis(timeoutMillis), () -> clients.stream().anyMatch(isDelegate));
    return clients.stream()
        .filter(isDelegate)
        .findFirst()
        .orElse(clients.get(random.nextInt(clients.size())));
  }

  List<Integer> applyToHost(UnaryOperator<List<Integer>> step) {
    startActivity();
    return step.apply(hostClients);
  }

  /** Kills the delegate of each host that has one of {@code clients}. */
  List<Integer> killDelegates(List<Integer> clients) {
    startActivity();
    return steps.crashAndRestart(
        cluster.hosts.splitHosts(clients, 1).stream().map(host -> findDelegate(host, 0)).toList());
  }

  List<Integer> killSuccessiveDelegates() {
    return steps.crashAndRestart(stopSuccessiveDelegates(cluster::killClients));
  }

  List<Integer> pauseSuccessiveDelegates() {
    return steps.pauseUntilEvicted(
        stopSuccessiveDelegates(victims -> cluster.signalClients(victims, "STOP")));
  }

  List<Integer> pauseDelegatesBriefly() {
    for (int round = 0; round < 8; round++) {
      startActivity();
      steps.pauseClients(
          List.of(findDelegate(hostClients, 0)),
          random.nextInt(50, random.nextBoolean() ? 250 : 1000));
      Waits.sleepMillis(TAKEOVER_MILLIS);
    }
    return List.of();
  }

  List<Integer> killSuccessorOfPausedDelegate() {
    startActivity();
    int delegate = findDelegate(hostClients, 0);
    List<Integer> followers = hostClients.stream().filter(index -> index != delegate).toList();
    cluster.signalClients(List.of(delegate), "STOP");
    // On a host without followers, another host's delegate is the victim.
    int successor =
        findDelegate(
            followers.isEmpty() ? cluster.listOthers(hostClients) : followers,
            random.nextInt(TAKEOVER_MILLIS));
    cluster.getClient(successor).killProcess();
    cluster.signalClients(List.of(delegate), "CONT");
    return steps.crashAndRestart(List.of(successor));
  }

  List<Integer> leaveSuccessiveDelegates() {
    List<Integer> leavers = new ArrayList<>();
    startActivity();
    for (int round = 0; round < 3; round++) {
      leavers.addAll(steps.leaveAndRejoin(List.of(findDelegate(hostClients, TAKEOVER_MILLIS))));
    }
    return leavers;
  }

  List<Integer> deleteSharedMemory() throws IOException {
    FileDamage.deleteFiles(cluster.getSharedMemoryDirectory(hostClients.getFirst()), "");
    Waits.sleepMillis(random.nextInt(2000));
    return killDelegates(hostClients);
  }

  List<Integer> pauseMajorityOfFollowers() {
    startActivity();
    return steps.pauseAllExcept(selectHalfWithDelegates());
  }

  List<Integer> killMajorityOfFollowers() {
    startActivity();
    List<Integer> running = selectHalfWithDelegates();
    // The group could remove the first victims before the last one has exited.
    cluster.signalClients(cluster.listOthers(running), "STOP");
    cluster.killClients(cluster.listOthers(running));
    steps.holdIsolation(cluster.getMemberIds(running));
    cluster.listOthers(running).forEach(cluster::startClient);
    return steps.candidates;
  }

  private List<Integer> selectHalfWithDelegates() {
    List<Integer> candidates = steps.candidates;
    return Stream.concat(
            candidates.stream().filter(index -> cluster.getClient(index).isDelegate()),
            candidates.stream())
        .distinct()
        .limit(candidates.size() / 2)
        .toList();
  }

  /** Stops at most a minority, and returns it. */
  private List<Integer> stopSuccessiveDelegates(Consumer<List<Integer>> stop) {
    startActivity();
    List<Integer> running = new ArrayList<>(hostClients);
    List<Integer> victims = new ArrayList<>();
    int victimCount = Math.min(random.nextInt(2, 4), steps.maxMinority);
    while (victims.size() < victimCount && !running.isEmpty()) {
      List<Integer> victim = List.of(findDelegate(running, random.nextInt(TAKEOVER_MILLIS)));
      stop.accept(victim);
      victims.addAll(victim);
      running.removeAll(victim);
    }
    return victims;
  }

  /** Starts a swap, or bursts from the host, or nothing. */
  private void startActivity() {
    switch (random.nextInt(4)) {
      case 0, 1 -> steps.startSwap(steps.candidates.getLast());
      case 2 -> {
        steps.instructClients(hostClients, Client.Instruction.SEND_BURST);
        Waits.sleepMillis(random.nextInt(200));
      }
      default -> {}
    }
  }
}
