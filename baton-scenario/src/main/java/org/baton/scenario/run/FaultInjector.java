package org.baton.scenario.run;

import java.io.IOException;
import java.time.Duration;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.baton.checker.Fault;
import org.baton.scenario.control.Command;
import org.baton.scenario.format.Action;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.network.Links;
import org.jspecify.annotations.Nullable;

/**
 * Carries out every action but swaps. A fault is logged just after it takes effect, and just before
 * it is lifted. It is lifted after its duration, by a heal event if it has none, or at the end.
 */
final class FaultInjector {
  /** How long a restart waits for an evicted member to learn of its eviction. */
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(5);

  private interface MemberAction {
    void apply(MemberProcess process) throws IOException, InterruptedException;
  }

  private final Scenario scenario;
  private final Group group;
  private final Optional<Links> links;
  private final Tasks tasks;
  private final LiveDisplay display;
  private final AtomicInteger nextIndex;
  private @Nullable Occurrence activePartition;
  private final Set<CountDownLatch> openEndedFaults = ConcurrentHashMap.newKeySet();
  private volatile List<Integer> minority = List.of();

  FaultInjector(
      Scenario scenario, Group group, Optional<Links> links, Tasks tasks, LiveDisplay display) {
    this.scenario = scenario;
    this.group = group;
    this.links = links;
    this.tasks = tasks;
    this.display = display;
    nextIndex = new AtomicInteger(scenario.members());
  }

  /** Returns the members outside the largest side of the last partition. */
  List<Integer> getMinority() {
    return minority;
  }

  /** Starts the action, and returns without waiting for its end. */
  void injectFault(Occurrence occurrence) {
    switch (occurrence.event().action()) {
      case Action.Kill(var mode) ->
          applyToTargets(occurrence, "kill", process -> killMember(occurrence, process, mode));
      case Action.Pause() ->
          applyToTargets(occurrence, "pause", process -> pauseMember(occurrence, process));
      case Action.Restart(var build) ->
          applyToTargets(
              occurrence,
              "restart",
              process -> {
                build.ifPresent(it -> group.setBuild(process.getIndex(), it));
                restartMember(occurrence, process);
              });
      case Action.Leave() ->
          applyToTargets(
              occurrence,
              "leave",
              process -> {
                occurrence.logFault(Fault.Kind.LEAVE, process.getIndex(), "");
                process.sendCommand(new Command.Leave());
              });
      case Action.SlowConsumer(double fraction) ->
          applyToTargets(
              occurrence, "slow down", process -> slowDown(occurrence, process, fraction));
      case Action.SlowCpu(double fraction) ->
          applyToTargets(
              occurrence, "slow the CPU of", process -> slowCpu(occurrence, process, fraction));
      case Action.SetNetwork(var network) ->
          applyToTargets(
              occurrence,
              "set the network of",
              process -> setNetwork(occurrence, process, network));
      case Action.Join() -> joinMembers(occurrence);
      case Action.Partition partition -> partitionGroup(occurrence, partition);
      case Action.Heal() -> {
        healPartition(occurrence);
        openEndedFaults.forEach(CountDownLatch::countDown);
      }
      case Action.Swap _, Action.Upgrade _, Action.Finalize _ ->
          throw new IllegalArgumentException(occurrence.event().action() + " is not a fault");
    }
  }

  private void applyToTargets(Occurrence occurrence, String verb, MemberAction action) {
    Action kind = occurrence.event().action();
    List<Integer> targets = occurrence.selectTargets();
    for (int i = 0; i < targets.size(); i++) {
      int index = targets.get(i);
      Optional<MemberProcess> process =
          group
              .findProcess(index)
              .filter(found -> found.isLive() || kind instanceof Action.Restart);
      if (process.isPresent()) {
        startStaggered(occurrence, i, targets.size(), () -> action.apply(process.get()));
      } else if (kind instanceof Action.Kill || kind instanceof Action.Leave) {
        group.expectDeparture(index);
      }
    }
    display.printEvent("%s %s", verb, LiveDisplay.formatMembers(targets));
  }

  private void startStaggered(Occurrence occurrence, int rank, int count, Tasks.Task task) {
    long startNanos = System.nanoTime() + occurrence.event().stagger().toNanos() / count * rank;
    tasks.startTask(
        () -> {
          Tasks.sleepUntil(startNanos);
          task.run();
        });
  }

  private void killMember(Occurrence occurrence, MemberProcess process, Action.KillMode mode) {
    String detail = LiveDisplay.formatName(mode);
    if (mode == Action.KillMode.PROCESS) {
      process.kill();
    } else if (links.isPresent()) {
      links.get().setDisconnected(process.getIndex(), true);
      process.kill();
    } else {
      // A real machine's packets are not ours to drop. A stopped process sends no reset either.
      process.stopForever();
      detail += ", by SIGSTOP";
    }
    occurrence.logFault(Fault.Kind.KILL, process.getIndex(), detail);
  }

  private void pauseMember(Occurrence occurrence, MemberProcess process)
      throws InterruptedException {
    process.pause();
    occurrence.logFault(Fault.Kind.PAUSE, process.getIndex(), "");
    holdFault(occurrence, process, Fault.Kind.RESUME, process::resume);
  }

  private void slowDown(Occurrence occurrence, MemberProcess process, double rateFraction)
      throws InterruptedException {
    process.sendCommand(new Command.ThrottleDelivery(rateFraction));
    occurrence.logFault(Fault.Kind.SLOW_CONSUMER, process.getIndex(), "");
    Runnable lift = () -> process.sendCommand(new Command.UnthrottleDelivery());
    holdFault(occurrence, process, Fault.Kind.SLOW_CONSUMER_END, lift);
  }

  private void slowCpu(Occurrence occurrence, MemberProcess process, double cpuFraction)
      throws InterruptedException {
    var throttle = new CpuThrottle(process, cpuFraction);
    occurrence.logFault(Fault.Kind.SLOW_CPU, process.getIndex(), "");
    holdFault(occurrence, process, Fault.Kind.SLOW_CPU_END, throttle::close);
  }

  private void setNetwork(Occurrence occurrence, MemberProcess process, Scenario.Network network)
      throws InterruptedException {
    Links.Conditions conditions = Links.Conditions.fromNetwork(network);
    links.orElseThrow().overrideConditions(process.getIndex(), conditions);
    occurrence.logFault(Fault.Kind.SET_NETWORK, process.getIndex(), "");
    Runnable lift = () -> links.orElseThrow().restoreConditions(process.getIndex(), conditions);
    holdFault(occurrence, process, Fault.Kind.SET_NETWORK_END, lift);
  }

  private void holdFault(
      Occurrence occurrence, MemberProcess process, Fault.Kind endKind, Runnable lift)
      throws InterruptedException {
    try {
      awaitEnd(occurrence);
    } finally {
      occurrence.logFault(endKind, process.getIndex(), "");
      lift.run();
    }
  }

  private void awaitEnd(Occurrence occurrence) throws InterruptedException {
    Optional<Duration> duration = occurrence.event().duration();
    if (duration.isPresent()) {
      Thread.sleep(duration.get());
    } else {
      var healed = new CountDownLatch(1);
      openEndedFaults.add(healed);
      healed.await();
    }
  }

  private void restartMember(Occurrence occurrence, MemberProcess process)
      throws IOException, InterruptedException {
    if (group.isRemoved(process)) {
      group.waitUntil(() -> !process.isLive(), TERMINATION_TIMEOUT);
    }
    if (process.isLive()) {
      killMember(occurrence, process, Action.KillMode.PROCESS);
    }
    replaceProcess(process, () -> occurrence.logFault(Fault.Kind.RESTART, process.getIndex(), ""));
  }

  /** Starts the next incarnation, unless a concurrent call has already replaced {@code process}. */
  void replaceProcess(MemberProcess process, Runnable logRestart) throws IOException {
    if (!process.claimReplacement()) {
      return;
    }
    // The process of a terminated member still holds its address and its data directory.
    process.kill();
    process.awaitExit();
    links.ifPresent(network -> network.setDisconnected(process.getIndex(), false));
    logRestart.run();
    group.startMember(process.getIndex());
  }

  private void joinMembers(Occurrence occurrence) {
    int viewSize = group.listView().size();
    int count = TargetSelector.countJoiners(occurrence.event().selection(), scenario, viewSize);
    int firstIndex = nextIndex.getAndAdd(count);
    for (int i = 0; i < count; i++) {
      int index = firstIndex + i;
      startStaggered(
          occurrence,
          i,
          count,
          () -> {
            if (group.isLocal(index)) {
              occurrence.logFault(Fault.Kind.JOIN, index, "");
              group.startMember(index);
            }
          });
    }
    List<Integer> indexes = IntStream.range(firstIndex, firstIndex + count).boxed().toList();
    display.printEvent("start %s", LiveDisplay.formatMembers(indexes));
  }

  private synchronized void partitionGroup(Occurrence occurrence, Action.Partition partition) {
    List<List<Integer>> sides = occurrence.selector().selectSides(partition.sides());
    List<Integer> largest = Collections.max(sides.reversed(), Comparator.comparingInt(List::size));
    minority = sides.stream().filter(s -> !s.equals(largest)).flatMap(List::stream).toList();
    String description =
        sides.stream().map(LiveDisplay::formatMembers).collect(Collectors.joining(" | "));
    // A member that starts during the partition must not bridge it.
    Set<Integer> placed = new HashSet<>(group.listView());
    sides.forEach(placed::addAll);
    IntStream.range(0, TargetSelector.countIndexes(scenario))
        .filter(index -> !placed.contains(index))
        .forEach(largest::add);
    links.orElseThrow().setPartition(sides, partition.oneWay());
    occurrence.logFault(
        Fault.ofPartition(occurrence.clock().getAsLong(), sides, partition.oneWay()), "");
    activePartition = occurrence;
    display.printEvent("partition %s", description);
    tasks.startTask(
        () -> {
          try {
            awaitEnd(occurrence);
          } finally {
            endPartition(occurrence);
          }
        });
  }

  /** Heals the partition of {@code occurrence}, unless it is already healed or replaced. */
  private synchronized void endPartition(Occurrence occurrence) {
    if (occurrence.equals(activePartition)) {
      healPartition(occurrence);
    }
  }

  private synchronized void healPartition(Occurrence occurrence) {
    activePartition = null;
    occurrence.logFault(Fault.of(occurrence.clock().getAsLong(), Fault.Kind.HEAL), "");
    links.ifPresent(Links::healPartition);
    display.printEvent("heal");
  }
}
