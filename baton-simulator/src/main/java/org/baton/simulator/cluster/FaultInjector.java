package org.baton.simulator.cluster;

import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.checker.Fault;
import org.baton.checker.TimeSpan;
import org.baton.core.member.join.StartMode;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.simulator.platform.NodeDisk;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.platform.SerialExecutor;
import org.baton.simulator.platform.SimulatedNetwork;
import org.baton.simulator.platform.SimulatedProcess;
import org.baton.simulator.platform.Trace;

/** Applies faults, lifts them after their duration, and logs both for the checker. */
public final class FaultInjector {
  /** A fault of the whole network is also logged for this many nodes that may join during it. */
  private static final int MAX_LATER_NODES = 32;

  private static final double TOLERATED_LOSS_RATE = 0.05;

  private final Cluster cluster;
  private final List<LiftedFault> severeFaults = new ArrayList<>();
  private final SimulatedNetwork network;
  private final List<Fault> log = new ArrayList<>();
  private final Set<ActiveFault> activeFaults = new LinkedHashSet<>();
  private final Set<String> busyTargets = new HashSet<>();
  private final Map<Fault.Kind, Map<Integer, Integer>> spanDepths = new EnumMap<>(Fault.Kind.class);

  private boolean persistent;

  /** {@code nodes} is empty for a fault of the whole network. */
  private record ActiveFault(
      String key, List<Integer> nodes, boolean isSevere, long startNanos, Runnable lift) {}

  private record LiftedFault(List<Integer> nodes, TimeSpan span) {}

  FaultInjector(Cluster cluster) {
    this.cluster = cluster;
    this.network = cluster.getWorld().getNetwork();
  }

  /** A {@code silent} crash is a power loss; otherwise the member's address refuses connections. */
  public void crash(SimulatedMember member, boolean silent) {
    if (member.isRunning()) {
      cancelPendingCrash(member);
      member.crash(silent);
      count(silent ? "silent_crash" : "crash", member);
      record(Fault.Kind.KILL, List.of(member.getIndex()));
    }
  }

  /**
   * Lets {@code member} complete {@code operationCount} more disk changes and syncs, and crashes it
   * at the next one. A sweep raises {@code operationCount} until the member stays running.
   */
  public void crashAfterDiskOperations(
      SimulatedMember member, long operationCount, boolean silent) {
    crashAfterDiskOperations(member, operationCount, silent, () -> {});
  }

  /** Also runs {@code listener} after the crash. */
  public void crashAfterDiskOperations(
      SimulatedMember member, long operationCount, boolean silent, Runnable listener) {
    Runnable crash =
        () -> {
          count("crash_at_disk_operation", member);
          crash(cluster.getMembers().get(member.getIndex()), silent);
          listener.run();
        };
    cluster
        .getDirectories()
        .getFiles(member)
        .interruptAfter(operationCount, () -> cluster.schedule(0, crash));
  }

  /** Does not wait for the result. */
  public void forceRestart(SimulatedMember member) {
    count("forced_restart", member);
    var _ = member.forceRestart();
  }

  private void cancelPendingCrash(SimulatedMember member) {
    cluster.findDisk(member.getIndex()).ifPresent(disk -> disk.getFiles().cancelInterrupt());
  }

  /** Starts a new incarnation at the address of a member that has crashed or shut down. */
  public SimulatedMember restart(SimulatedMember member) {
    count("restart", member);
    record(Fault.Kind.RESTART, List.of(member.getIndex()));
    return cluster.startMember(member.getIndex());
  }

  /** Restarts {@code member} as a founder, whose seeds are the addresses of {@code seeds}. */
  public SimulatedMember restartAsFounder(SimulatedMember member, List<SimulatedMember> seeds) {
    return restartAsFounder(member, seeds, StartMode.FOUND_IF_AUTHORIZED);
  }

  /** With {@link StartMode#FOUND}, an operator has authorized another founding. */
  public SimulatedMember restartAsFounder(
      SimulatedMember member, List<SimulatedMember> seeds, StartMode mode) {
    count("restart_as_founder", member);
    record(Fault.Kind.RESTART, List.of(member.getIndex()));
    return cluster.startMember(member.getIndex(), listAddresses(seeds), mode);
  }

  /** Starts a member at a new address, whose seeds are the addresses of {@code seeds}. */
  public SimulatedMember joinThrough(List<SimulatedMember> seeds) {
    return joinThroughAddresses(listAddresses(seeds));
  }

  public SimulatedMember joinThroughAddresses(List<String> seeds) {
    return cluster.startMember(recordJoin(), seeds, false);
  }

  /** Starts a member at a new address. */
  public SimulatedMember join() {
    return cluster.startMember(recordJoin());
  }

  private int recordJoin() {
    int nodeIndex = cluster.getMembers().size();
    count("join", "m" + nodeIndex);
    record(Fault.Kind.JOIN, List.of(nodeIndex));
    return nodeIndex;
  }

  public void leave(SimulatedMember member) {
    count("leave", member);
    record(Fault.Kind.LEAVE, List.of(member.getIndex()));
    member.leave();
  }

  public void pause(SimulatedMember member, Duration duration) {
    SimulatedProcess process = member.getProcess();
    applyToMember("pause", Effect.PAUSE, member, duration, process::pause, process::resume);
  }

  /** Deschedules the member's protocol thread for up to {@code maxStall} at a time. */
  public void starve(SimulatedMember member, Duration maxStall, Duration duration) {
    SimulatedProcess process = member.getProcess();
    applyToMember(
        "starve",
        Effect.DEGRADE,
        member,
        duration,
        () -> process.setMaxStallNanos(maxStall.toNanos()),
        () -> process.setMaxStallNanos(0));
  }

  /** Logs that {@code start} limits a resource of the members until {@code end} runs. */
  public void throttle(
      String name, List<SimulatedMember> members, Duration duration, Runnable start, Runnable end) {
    apply(name, Effect.THROTTLE, members, duration, start, end);
  }

  /** Delays all frames from and to the member's network interface. */
  public void delay(SimulatedMember member, Duration delay, Duration duration) {
    applyToInterface(
        "delay",
        member,
        duration,
        node -> network.setExtraDelay(node, delay.toNanos()),
        node -> network.setExtraDelay(node, 0));
  }

  /** Refuses all connections from and to the member's network interface, as a firewall may. */
  public void rejectConnections(SimulatedMember member, Duration duration) {
    applyToInterface(
        "rejected_connections",
        member,
        duration,
        node -> network.setRejecting(node, true),
        node -> network.setRejecting(node, false));
  }

  private void applyToInterface(
      String name, SimulatedMember member, Duration duration, IntConsumer start, IntConsumer end) {
    if (member.isRunning()) {
      List<Integer> nodes = listNodesOfInterfaces(List.of(member.getIndex()));
      applyToNodes(
          name,
          Effect.DEGRADE,
          nodes,
          duration,
          () -> nodes.forEach(start::accept),
          () -> nodes.forEach(end::accept));
    }
  }

  public void slowConsumer(SimulatedMember member, Duration messageCost, Duration duration) {
    SimulatedApplication application = member.getApplication();
    applyToMember(
        "slow_consumer",
        Effect.SLOW_CONSUMER,
        member,
        duration,
        () -> application.setMessageCostNanos(messageCost.toNanos()),
        () -> application.setMessageCostNanos(0));
  }

  /** Makes the application's {@code takeSnapshot} throw. */
  public void failSnapshots(SimulatedMember member, Duration duration) {
    SimulatedApplication application = member.getApplication();
    applyToMember(
        "failing_snapshots",
        Effect.DEGRADE,
        member,
        duration,
        () -> application.setFailsSnapshots(true),
        () -> application.setFailsSnapshots(false));
  }

  public void blockConsumer(SimulatedMember member, Duration duration) {
    SerialExecutor thread = member.getProcess().getDeliveryExecutor();
    applyToMember(
        "blocked_consumer",
        Effect.SLOW_CONSUMER,
        member,
        duration,
        thread::suspend,
        thread::resume);
  }

  /**
   * Separates {@code side} from all other nodes, unless there is a partition already. A network
   * interface with members on both sides goes to the smaller one.
   *
   * @param oneWay drop only the frames to {@code side}
   */
  public void partition(List<SimulatedMember> side, boolean oneWay, Duration duration) {
    List<Integer> existing = listIndexes(cluster.getMembers());
    List<Integer> all = listNodesOfInterfaces(existing);
    List<Integer> inside =
        2 * side.size() <= existing.size()
            ? listNodesOfInterfaces(listIndexes(side))
            : exclude(all, listNodesOfInterfaces(exclude(existing, listIndexes(side))));
    List<Integer> outside = exclude(all, inside);
    if (inside.isEmpty() || outside.isEmpty()) {
      return;
    }
    BitSet isInside = new BitSet();
    inside.forEach(isInside::set);
    int nodeCount = cluster.getMembers().size();
    SimulatedNetwork.LinkSet links =
        selectByInterface(
            (source, destination) ->
                Math.max(source, destination) < nodeCount
                    && isInside.get(source) != isInside.get(destination)
                    && (!oneWay || isInside.get(destination)));
    if (busyTargets.add("partition")) {
      network.block(links);
      count(oneWay ? "one_way_partition" : "partition", side + " for " + duration);
      log.add(Fault.ofPartition(cluster.getWorld().getNanos(), List.of(inside, outside), oneWay));
      scheduleLift(
          "partition",
          2 * exclude(existing, outside).size() <= existing.size() ? inside : outside,
          duration,
          false,
          () -> {
            record(Fault.Kind.HEAL, List.of());
            network.unblock(links);
          });
    }
  }

  /** Drops the frames from {@code first} to {@code second}, and unless {@code oneWay}, back. */
  public void breakLink(
      SimulatedMember first, SimulatedMember second, boolean oneWay, Duration duration) {
    int firstNode = cluster.getInterfaceIndex(first.getIndex());
    int secondNode = cluster.getInterfaceIndex(second.getIndex());
    SimulatedNetwork.LinkSet links =
        selectByInterface(
            (source, destination) ->
                (source == firstNode && destination == secondNode)
                    || (!oneWay && source == secondNode && destination == firstNode));
    applyToNodes(
        oneWay ? "one_way_broken_link" : "broken_link",
        Effect.DEGRADE,
        listNodesOfInterfaces(List.of(firstNode, secondNode)),
        duration,
        () -> network.block(links),
        () -> network.unblock(links));
  }

  /** Drops all frames on a random {@code share} of the directed links. */
  public void breakLinks(double share, long seed, Duration duration) {
    breakLinks(
        (source, destination) ->
            new SeededRandom(seed + 4099L * source + destination).nextBoolean(share),
        duration);
  }

  /** Drops all frames on the directed links between the selected network interfaces. */
  public void breakLinks(SimulatedNetwork.LinkSet interfaceLinks, Duration duration) {
    SimulatedNetwork.LinkSet links = selectByInterface(interfaceLinks);
    apply(
        "broken_links",
        Effect.BREAK_LINKS,
        List.of(),
        duration,
        () -> network.block(links),
        () -> network.unblock(links));
  }

  /** Loses, duplicates and reorders the given shares of all frames. */
  public void degradeNetwork(double loss, double duplicate, double reorder, Duration duration) {
    NetworkConditions original = network.getConditions();
    apply(
        "degraded_network",
        Effect.DEGRADE_ALL,
        List.of(),
        duration,
        () -> network.setConditions(original.withErrorRates(loss, duplicate, reorder)),
        () -> network.setConditions(original));
  }

  /** Delays each task on the member's disk. */
  public void slowDisk(SimulatedMember member, Duration latency, Duration duration) {
    NodeDisk disk = cluster.findDisk(member.getIndex()).orElseThrow();
    applyToMember(
        "slow_disk",
        Effect.DEGRADE,
        member,
        duration,
        () -> disk.setExtraLatencyNanos(latency.toNanos()),
        () -> disk.setExtraLatencyNanos(0));
  }

  public void hangDisk(SimulatedMember member, Duration duration) {
    NodeDisk disk = cluster.findDisk(member.getIndex()).orElseThrow();
    applyToMember(
        "hung_disk",
        Effect.DEGRADE,
        member,
        duration,
        () -> disk.setHung(true),
        () -> disk.setHung(false));
  }

  /** Leaves {@code freeBytes} on the member's disk. */
  public void failSyncs(SimulatedMember member, Duration duration) {
    SimulatedDisk files = cluster.getDirectories().getFiles(member);
    applyToMember(
        "failing_syncs",
        Effect.DEGRADE,
        member,
        duration,
        () -> files.setFailsSyncs(true),
        () -> files.setFailsSyncs(false));
  }

  public void fillDisk(SimulatedMember member, long freeBytes, Duration duration) {
    limitDisk("full_disk", member, freeBytes, Long.MAX_VALUE, duration);
  }

  /** Fills the disk, and takes every inode, also each one that the member frees. */
  public void exhaustInodes(SimulatedMember member, long freeBytes, Duration duration) {
    limitDisk("no_inodes", member, freeBytes, 0, duration);
  }

  private void limitDisk(
      String name, SimulatedMember member, long freeBytes, long maxFileCount, Duration duration) {
    SimulatedDisk files = cluster.getDirectories().getFiles(member);
    long capacityBytes = files.getCapacityBytes();
    applyToMember(
        name,
        Effect.DEGRADE,
        member,
        duration,
        () -> {
          files.setCapacityBytes(Math.min(capacityBytes, files.getUsedBytes() + freeBytes));
          files.setMaxFileCount(maxFileCount);
        },
        () -> {
          files.setCapacityBytes(capacityBytes);
          files.setMaxFileCount(Long.MAX_VALUE);
        });
  }

  /** Lifts every fault that has a duration, and cancels the crashes that wait for a disk. */
  public void liftAll() {
    persistent = false;
    cluster.getStepFaults().cancelAll();
    List.copyOf(activeFaults).forEach(this::liftFault);
    cluster.getMembers().forEach(this::cancelPendingCrash);
  }

  /**
   * Lifts the severe faults of the whole network, and keeps the others until {@link #liftAll}.
   * Returns the nodes that those affect; of a partition, the smaller side.
   */
  Set<Integer> persistAll() {
    persistent = true;
    cluster.getStepFaults().cancelAll();
    List.copyOf(activeFaults).stream()
        .filter(fault -> fault.isSevere() && fault.nodes().isEmpty())
        .forEach(this::liftFault);
    cluster.print(Trace.SIMULATOR, "keeps " + activeFaults.stream().map(ActiveFault::key).toList());
    return new TreeSet<>(activeFaults.stream().flatMap(fault -> fault.nodes().stream()).toList());
  }

  /**
   * Returns the spans of a node's lifted faults, except pauses, partitions, slow consumers and a
   * loss of up to 5%.
   */
  List<TimeSpan> listSevereSpans(int nodeIndex) {
    return severeFaults.stream()
        .filter(fault -> fault.nodes().isEmpty() || fault.nodes().contains(nodeIndex))
        .map(LiftedFault::span)
        .toList();
  }

  void truncateLog(int faultCount) {
    log.subList(faultCount, log.size()).clear();
  }

  List<Fault> getLog() {
    return List.copyOf(log);
  }

  /** How a fault with a duration appears in the log. */
  private enum Effect {
    PAUSE(Fault.Kind.PAUSE, Fault.Kind.RESUME),
    SLOW_CONSUMER(Fault.Kind.SLOW_CONSUMER, Fault.Kind.SLOW_CONSUMER_END),
    THROTTLE(Fault.Kind.SLOW_CPU, Fault.Kind.SLOW_CPU_END),
    DEGRADE(Fault.Kind.SET_NETWORK, Fault.Kind.SET_NETWORK_END),
    DEGRADE_ALL(Fault.Kind.SET_NETWORK, Fault.Kind.SET_NETWORK_END),
    BREAK_LINKS(Fault.Kind.SET_NETWORK, Fault.Kind.SET_NETWORK_END);

    final Fault.Kind start;
    final Fault.Kind end;

    Effect(Fault.Kind start, Fault.Kind end) {
      this.start = start;
      this.end = end;
    }
  }

  private void applyToMember(
      String name,
      Effect effect,
      SimulatedMember member,
      Duration duration,
      Runnable start,
      Runnable end) {
    if (member.isRunning()) {
      apply(name, effect, List.of(member), duration, start, end);
    }
  }

  /** Does nothing if the same targets already have a fault with this effect. */
  private void apply(
      String name,
      Effect effect,
      List<SimulatedMember> targets,
      Duration duration,
      Runnable start,
      Runnable end) {
    applyToNodes(name, effect, listIndexes(targets), duration, start, end);
  }

  private void applyToNodes(
      String name,
      Effect effect,
      List<Integer> nodes,
      Duration duration,
      Runnable start,
      Runnable end) {
    String key = effect + " " + nodes;
    if (busyTargets.add(key)) {
      start.run();
      count(
          name,
          cluster.getMembers().stream().filter(it -> nodes.contains(it.getIndex())).toList()
              + " for "
              + duration);
      List<Integer> affectedNodes = nodes.isEmpty() ? listAllNodes() : nodes;
      record(effect.start, updateDepths(effect, affectedNodes, 1));
      scheduleLift(
          key,
          nodes,
          duration,
          isSevere(effect),
          () -> {
            record(effect.end, updateDepths(effect, affectedNodes, -1));
            end.run();
          });
    }
  }

  private boolean isSevere(Effect effect) {
    return switch (effect) {
      case PAUSE, SLOW_CONSUMER, THROTTLE -> false;
      case DEGRADE_ALL -> network.getConditions().lossRate() > TOLERATED_LOSS_RATE;
      case DEGRADE, BREAK_LINKS -> true;
    };
  }

  /** Returns the nodes whose span starts or ends, because spans in the log cannot nest. */
  private List<Integer> updateDepths(Effect effect, List<Integer> nodes, int change) {
    Map<Integer, Integer> depths = spanDepths.computeIfAbsent(effect.start, _ -> new HashMap<>());
    List<Integer> changedNodes = new ArrayList<>();
    for (int node : nodes) {
      if (depths.merge(node, change, Integer::sum) == Math.max(change, 0)) {
        changedNodes.add(node);
      }
    }
    return changedNodes;
  }

  private SimulatedNetwork.LinkSet selectByInterface(SimulatedNetwork.LinkSet interfaceLinks) {
    return (source, destination) ->
        interfaceLinks.contains(
            cluster.getInterfaceIndex(source), cluster.getInterfaceIndex(destination));
  }

  /** Adds the present and the later nodes that share a network interface with {@code nodes}. */
  private List<Integer> listNodesOfInterfaces(List<Integer> nodes) {
    Set<Integer> interfaces =
        nodes.stream().map(cluster::getInterfaceIndex).collect(Collectors.toSet());
    Stream<Integer> sharing =
        listAllNodes().stream().filter(it -> interfaces.contains(cluster.getInterfaceIndex(it)));
    return Stream.concat(nodes.stream(), sharing).distinct().toList();
  }

  private static List<Integer> exclude(List<Integer> nodes, List<Integer> excluded) {
    return nodes.stream().filter(node -> !excluded.contains(node)).toList();
  }

  private List<Integer> listAllNodes() {
    return IntStream.range(0, cluster.getMembers().size() + MAX_LATER_NODES).boxed().toList();
  }

  private void scheduleLift(
      String key, List<Integer> nodes, Duration duration, boolean isSevere, Runnable action) {
    var fault = new ActiveFault(key, nodes, isSevere, cluster.getWorld().getNanos(), action);
    activeFaults.add(fault);
    cluster.schedule(
        duration.toNanos(),
        () -> {
          if (!persistent) {
            liftFault(fault);
          }
        });
  }

  private void liftFault(ActiveFault fault) {
    if (activeFaults.remove(fault)) {
      busyTargets.remove(fault.key());
      if (fault.isSevere()) {
        severeFaults.add(
            new LiftedFault(
                fault.nodes(), new TimeSpan(fault.startNanos(), cluster.getWorld().getNanos())));
      }
      cluster.print(Trace.SIMULATOR, "lifts " + fault.key());
      fault.lift().run();
    }
  }

  void count(String name, Object target) {
    cluster.getTotals().add("faults", name, 1);
    cluster.print(Trace.SIMULATOR, "FAULT " + name + " " + target);
  }

  private void record(Fault.Kind kind, List<Integer> nodes) {
    log.add(Fault.of(cluster.getWorld().getNanos(), kind, nodes));
  }

  private static List<String> listAddresses(List<SimulatedMember> members) {
    return members.stream().map(member -> member.getSelf().address()).toList();
  }

  private static List<Integer> listIndexes(List<SimulatedMember> members) {
    return members.stream().map(SimulatedMember::getIndex).toList();
  }
}
