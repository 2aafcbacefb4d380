package org.baton.blackbox;

import static org.baton.blackbox.FaultSteps.OUTAGE_MILLIS;

import java.io.IOException;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Stream;
import org.baton.blackbox.Client.Instruction;

/** Injects and undoes one fault in a healthy cluster, and records what the promises then imply. */
final class FaultInjector {
  private final Cluster cluster;
  private final FaultSteps steps;
  private final Random random;
  private final List<Integer> candidates;

  FaultInjector(Cluster cluster, Recorder recorder, long seed) {
    this.cluster = cluster;
    steps = new FaultSteps(cluster, recorder, seed);
    random = steps.random;
    candidates = steps.candidates;
  }

  /** Returns the indexes of the clients whose termination the fault justifies. */
  List<Integer> injectFault(Fault fault) throws IOException {
    List<Integer> one = candidates.subList(0, 1);
    List<Integer> minority = candidates.subList(0, 1 + random.nextInt(steps.maxMinority));
    List<Integer> host = cluster.hosts.listColocated(one);
    NodeFaults nodes = new NodeFaults(steps, host);
    RestartFaults restarts = new RestartFaults(steps);
    return switch (fault) {
      case KILL_MINORITY -> steps.crashAndRestart(minority);
      case RESTART_AT_ONCE -> steps.killAndRestart(one);
      case KILL_AFTER_ACCEPTED -> killAfterAccepted();
      case KILL_DURING_SWAP -> killDuringSwap();
      case KILL_DURING_JOIN -> killDuringJoin();
      case PAUSE_BRIEFLY -> steps.pauseBriefly(minority);
      case PAUSE_MINORITY -> steps.pauseUntilEvicted(minority);
      case PAUSE_NEAR_EVICTION -> {
        steps.pauseClients(minority, random.nextInt(1000, 5000));
        Waits.sleepMillis(2000);
        yield minority;
      }
      case PAUSE_MAJORITY -> steps.pauseAllExcept(candidates.subList(0, candidates.size() / 2));
      case LEAVE -> steps.leaveAndRejoin(one);
      case SLOW_CONSUMERS -> delayConsumers(minority, Instruction.SLOW_DOWN, 8000);
      case BLOCK_CONSUMERS_BRIEFLY -> delayConsumers(minority, Instruction.BLOCK_BRIEFLY, 4000);
      case BLOCK_CONSUMER -> {
        delayConsumers(one, Instruction.BLOCK, 15_000);
        yield one;
      }
      case OVERLOAD -> {
        steps.instructClients(candidates, Instruction.SEND_BURST);
        yield delayConsumers(candidates, Instruction.SLOW_DOWN, 8000);
      }
      case KILL_DURING_OVERLOAD -> {
        steps.instructClients(candidates, Instruction.SEND_BURST);
        delayConsumers(candidates, Instruction.SLOW_DOWN, 2000);
        steps.killAndRestart(List.of(nodes.findDelegate(host, 0)));
        Waits.sleepMillis(6000);
        yield List.of();
      }
      case KILL_DELEGATES -> nodes.killDelegates(minority);
      case KILL_SUCCESSIVE_DELEGATES -> nodes.killSuccessiveDelegates();
      case PAUSE_SUCCESSIVE_DELEGATES -> nodes.pauseSuccessiveDelegates();
      case PAUSE_DELEGATES_BRIEFLY -> nodes.pauseDelegatesBriefly();
      case PAUSE_SLOW_DELEGATES_BRIEFLY -> {
        delayConsumers(host, Instruction.SLOW_DOWN, 1000);
        yield nodes.pauseDelegatesBriefly();
      }
      case KILL_SUCCESSOR_OF_PAUSED_DELEGATE -> nodes.killSuccessorOfPausedDelegate();
      case LEAVE_SUCCESSIVE_DELEGATES -> nodes.leaveSuccessiveDelegates();
      case DELETE_SHARED_MEMORY -> nodes.deleteSharedMemory();
      case PAUSE_MAJORITY_OF_FOLLOWERS -> nodes.pauseMajorityOfFollowers();
      case KILL_MAJORITY_OF_FOLLOWERS -> nodes.killMajorityOfFollowers();
      case KILL_HOST -> nodes.applyToHost(steps::crashAndRestart);
      case RESTART_HOST_AT_ONCE -> nodes.applyToHost(steps::killAndRestart);
      case PAUSE_HOST_BRIEFLY -> nodes.applyToHost(steps::pauseBriefly);
      case PAUSE_HOST -> nodes.applyToHost(steps::pauseUntilEvicted);
      case LEAVE_HOST -> nodes.applyToHost(steps::leaveAndRejoin);
      case PARTITION_MINORITY -> {
        List<Integer> side = cluster.hosts.splitHosts(minority, steps.maxMinority).getFirst();
        Set<Long> ids = cluster.getMemberIds(side);
        steps.isolateClients(side);
        steps.recordCrash(side);
        steps.holdIsolation(ids);
        cluster.network.healPartitions();
        yield side;
      }
      case PARTITION_EVENLY -> {
        Set<Long> ids = cluster.getMemberIds(candidates);
        for (List<Integer> side : cluster.hosts.splitHosts(candidates, candidates.size() / 2)) {
          cluster.network.dropPackets(side, cluster.listOthers(side));
        }
        steps.holdIsolation(ids);
        cluster.network.healPartitions();
        yield candidates;
      }
      case CUT_LINK -> {
        int other =
            candidates.stream().filter(index -> !host.contains(index)).findFirst().orElseThrow();
        cluster.network.dropPackets(one, List.of(other));
        Waits.sleepMillis(2 * OUTAGE_MILLIS);
        cluster.network.healPartitions();
        yield cluster.hosts.listColocated(List.of(one.getFirst(), other));
      }
      case CUT_INBOUND -> {
        cluster.network.dropPackets(cluster.listOthers(host), host);
        Waits.sleepMillis(OUTAGE_MILLIS);
        cluster.network.healPartitions();
        yield host;
      }
      case CHANGE_PARTITIONS -> changePartitions();
      case REVERT_DISK -> restarts.revertDisk(one.getFirst());
      case REPLACE_DISK -> {
        cluster.replaceDisk(one.getFirst());
        yield steps.killAndRestart(one);
      }
      case FOUND_WITH_ONE_SEED_NAME -> restarts.foundWithOneSeedName();
      case KILL_MAJORITY ->
          restarts.restartFromDisk(candidates.subList(0, candidates.size() / 2 + 1));
      case KILL_MAJORITY_WITH_PAUSED_ARCHIVES -> restarts.killMajorityWithPausedArchives();
      case RESTART_REMOVED_MAJORITY -> restarts.restartRemovedMajority();
      case KILL_ALL -> restarts.restartFromDisk(candidates);
      case KILL_ALL_REPLACE_FOUNDER_DISK -> {
        cluster.replaceDisk(0);
        yield restarts.killAllAndDelay(cluster.listOthers(List.of(0)));
      }
      case KILL_ALL_REPLACE_DISK -> restarts.killAllAndReplaceDisk();
      case KILL_ALL_REVERT_DISK -> restarts.killAllAndRevertDisk();
      case KILL_ALL_TRUNCATE_SEGMENT -> restarts.killAllAndDamage(FileDamage::truncateLastSegment);
      case KILL_ALL_FLIP_BITS -> restarts.killAllAndDamage(FileDamage::flipBits);
      case KILL_ALL_FLIP_JAR_BIT -> restarts.killAllAndFlipJarBit();
      case KILL_ALL_AFTER_DELETION -> restarts.killAllAfterDeletion();
      case KILL_DURING_FORCED_RESTART -> restarts.killDuringForcedRestart();
      case KILL_ALL_DELAY_MINORITY -> restarts.killAllAndDelay(minority);
      case KILL_ALL_DURING_PAUSE -> {
        cluster.signalClients(minority, "STOP");
        Waits.sleepMillis(random.nextLong(OUTAGE_MILLIS));
        steps.killAndRestart(candidates);
        yield candidates;
      }
      case KILL_ALL_DURING_SWAP -> {
        steps.startSwap(one.getFirst());
        steps.killAndRestart(candidates);
        yield candidates;
      }
      case KILL_ALL_TWICE -> restarts.killAllTwice();
      case SHUT_DOWN_AT_ONCE -> restarts.shutDownAndRestart(List.of(candidates));
      case SHUT_DOWN_IN_SEQUENCE ->
          restarts.shutDownAndRestart(candidates.stream().map(List::of).toList());
    };
  }

  private List<Integer> delayConsumers(
      List<Integer> victims, Instruction instruction, long waitMillis) {
    steps.instructClients(victims, instruction);
    Waits.sleepMillis(waitMillis);
    return List.of();
  }

  private List<Integer> killAfterAccepted() {
    int sender = candidates.getLast();
    List<Integer> coordinators = cluster.listCoordinators(sender);
    List<Integer> victims =
        Stream.concat(Stream.of(sender), coordinators.stream())
            .distinct()
            .limit(steps.maxMinority)
            .toList();
    steps.awaitAcceptance(sender);
    cluster.killClients(victims.subList(0, 2));
    Waits.sleepMillis(victims.size() > 2 ? random.nextInt(300) : 0);
    return steps.crashAndRestart(victims);
  }

  private List<Integer> killDuringSwap() {
    int requester = candidates.getLast();
    int leader = cluster.listCoordinators(requester).getFirst();
    steps.startSwap(requester);
    return steps.crashAndRestart(
        switch (random.nextInt(3)) {
          case 0 -> List.of(requester);
          case 1 -> List.of(leader);
          default -> List.of(requester, leader);
        });
  }

  private List<Integer> killDuringJoin() {
    int joiner = candidates.getLast();
    steps.crashAndRestart(List.of(joiner));
    Waits.waitUntil(Client.TIMEOUT, () -> cluster.getClient(joiner).self != null);
    Waits.sleepMillis(random.nextInt(1000));
    return steps.killAndRestart(candidates.subList(0, 1));
  }

  private List<Integer> changePartitions() {
    for (int round = 0; round < 6; round++) {
      Collections.shuffle(candidates, random);
      List<Integer> side =
          cluster.hosts.splitHosts(candidates, random.nextInt(1, candidates.size())).getFirst();
      if (random.nextBoolean()) {
        steps.isolateClients(side);
      } else {
        cluster.network.dropPackets(side, cluster.listOthers(side));
      }
      Waits.sleepMillis(random.nextInt(100, 4500));
      cluster.network.healPartitions();
    }
    Waits.sleepMillis(2000);
    return candidates;
  }
}
