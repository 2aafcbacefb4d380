package org.baton.core.node.health;

import static java.util.Comparator.comparingLong;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;
import org.baton.core.latency.RecentLatency;
import org.baton.core.latency.Stage;
import org.baton.core.node.health.GroupLatency.Cause;
import org.baton.core.node.health.GroupLatency.Kind;
import org.baton.core.text.PlainText;

/**
 * Names what delays messages. A long stage alone blames nobody, because some stage is always the
 * longest. See journal/decisions/stage-latency.md.
 */
final class LatencyAnalysis {
  private static final long MIN_DELAY_MICROS = 5000;

  /** An order module may hold runs on purpose: timestamp-merge does for 5 ms. */
  private static final long MIN_MODULE_DELAY_MICROS = 2 * MIN_DELAY_MICROS;

  /** {@code isSlow} is the verdict of {@link org.baton.core.service.ResponseTimes}. */
  record NodeSample(
      long nodeId,
      String host,
      Map<Stage, RecentLatency> latencies,
      long roundTripNanos,
      long responseNanos,
      boolean isSlow) {
    long getMicros(Stage stage) {
      RecentLatency latency = latencies.get(stage);
      return latency == null ? 0 : latency.medianMicros();
    }

    long getSignificantMicros(Stage stage) {
      RecentLatency latency = latencies.get(stage);
      return latency == null ? 0 : latency.getSignificantMicros();
    }
  }

  private final List<NodeSample> nodes;
  private final List<GroupLatency.StageLatency> stages = new ArrayList<>();
  private final Map<Stage, Long> medianMicros = new EnumMap<>(Stage.class);

  LatencyAnalysis(List<NodeSample> samples) {
    nodes = samples.stream().sorted(comparingLong(it -> -it.getMicros(Stage.TOTAL))).toList();
    for (Stage stage : Stage.values()) {
      List<NodeSample> sorted = sortNodes(stage);
      if (!sorted.isEmpty()) {
        long micros = sorted.get((sorted.size() - 1) / 2).getMicros(stage);
        NodeSample worst = sorted.getLast();
        medianMicros.put(stage, micros);
        stages.add(
            new GroupLatency.StageLatency(
                stage, toMillis(micros), toMillis(worst.getMicros(stage)), worst.host()));
      }
    }
  }

  /** {@code isListed} selects the nodes of {@link GroupLatency#hosts}. */
  GroupLatency describeGroup(Predicate<NodeSample> isListed, long leaderId, String orderModule) {
    return new GroupLatency(
        stages,
        nodes.stream().filter(isListed).map(LatencyAnalysis::describeNode).toList(),
        Stream.of(
                findSlowDisks(),
                findSlowModule(leaderId, orderModule),
                findSlowNodes(Kind.HOST),
                findSlowNodes(Kind.APPLICATION))
            .flatMap(Optional::stream)
            .toList());
  }

  private static GroupLatency.HostLatency describeNode(NodeSample node) {
    Map<Stage, Double> millis = new EnumMap<>(Stage.class);
    node.latencies().forEach((stage, it) -> millis.put(stage, toMillis(it.medianMicros())));
    return new GroupLatency.HostLatency(
        node.host(),
        millis,
        toMillis(node.roundTripNanos() / 1000),
        toMillis(node.responseNanos() / 1000));
  }

  /** A message waits for the fastest majority of the archives, so a slow minority is no cause. */
  private Optional<Cause> findSlowDisks() {
    List<NodeSample> archives = sortNodes(Stage.ARCHIVE_WRITE);
    if (archives.isEmpty()) {
      return Optional.empty();
    }
    long micros = archives.get(archives.size() / 2).getSignificantMicros(Stage.ARCHIVE_WRITE);
    List<NodeSample> awaited =
        archives.reversed().stream()
            .filter(it -> 2 * it.getMicros(Stage.ARCHIVE_WRITE) > micros && !it.isSlow())
            .toList();
    return explainsLatency(micros, MIN_DELAY_MICROS)
        ? createCause(
            Kind.DISK, Stage.SYNC, this::getMedianMicros, awaited, "waiting for the disk on")
        : Optional.empty();
  }

  private Optional<Cause> findSlowModule(long leaderId, String name) {
    List<NodeSample> leader =
        nodes.stream()
            .filter(it -> it.nodeId() == leaderId && !it.isSlow())
            .filter(
                it ->
                    explainsLatency(
                        it.getSignificantMicros(Stage.ORDER_MODULE), MIN_MODULE_DELAY_MICROS))
            .toList();
    String subject = "waiting for the order module " + name + " on";
    return createCause(Kind.ORDER_MODULE, Stage.ORDERING, this::getMedianMicros, leader, subject);
  }

  private boolean explainsLatency(long micros, long minMicros) {
    long totalMicros = getMedianMicros(Stage.TOTAL);
    return totalMicros > 0 && micros >= Math.max(minMicros, totalMicros / 4);
  }

  /** The figures are those of the slowest such node, or the group's if none has sent a message. */
  private Optional<Cause> findSlowNodes(Kind kind) {
    List<NodeSample> slowNodes =
        nodes.stream().filter(it -> classifyNode(it).equals(Optional.of(kind))).toList();
    if (slowNodes.isEmpty() || getMedianMicros(Stage.TOTAL) == 0) {
      return Optional.empty();
    }
    NodeSample worst = slowNodes.getFirst();
    String subject =
        kind == Kind.APPLICATION
            ? "waiting for the application on"
            : worst.isSlow()
                ? String.format(
                    Locale.ROOT,
                    "with a response time of %.1f ms on a slow host:",
                    toMillis(worst.responseNanos() / 1000))
                : "on a slow or overloaded host:";
    // A slow host delays the others too, so its excess over them may be in a negligible stage.
    Stage stage = kind == Kind.APPLICATION ? Stage.DELIVERY : findLongestStage(worst::getMicros);
    return worst.getMicros(Stage.TOTAL) > 0
        ? createCause(kind, stage, worst::getMicros, slowNodes, subject)
        : createCause(
            kind,
            findLongestStage(this::getMedianMicros),
            this::getMedianMicros,
            slowNodes,
            subject);
  }

  /** In a large group, a coordinator has no response time for most nodes. */
  private Optional<Kind> classifyNode(NodeSample node) {
    if (node.isSlow()) {
      return Optional.of(Kind.HOST);
    }
    long limitMicros = 2 * getMedianMicros(Stage.TOTAL) + MIN_DELAY_MICROS;
    if (node.getSignificantMicros(Stage.TOTAL) <= limitMicros) {
      return Optional.empty();
    }
    return Optional.of(findStageOfExcess(node) == Stage.DELIVERY ? Kind.APPLICATION : Kind.HOST);
  }

  private Stage findStageOfExcess(NodeSample node) {
    return findLongestStage(stage -> node.getMicros(stage) - getMedianMicros(stage));
  }

  private static Stage findLongestStage(ToLongFunction<Stage> micros) {
    return Stage.PATH.stream().max(comparingLong(micros)).orElseThrow();
  }

  private static Optional<Cause> createCause(
      Kind kind,
      Stage stage,
      ToLongFunction<Stage> micros,
      List<NodeSample> named,
      String subject) {
    if (named.isEmpty()) {
      return Optional.empty();
    }
    double stageMillis = toMillis(micros.applyAsLong(stage));
    double totalMillis = toMillis(micros.applyAsLong(Stage.TOTAL));
    List<String> hosts = named.stream().map(NodeSample::host).distinct().toList();
    String description =
        String.format(
            Locale.ROOT,
            "%s: %.1f of %.1f ms, %s %s",
            stage.getLabel(),
            stageMillis,
            totalMillis,
            subject,
            PlainText.abbreviateList(hosts));
    return Optional.of(new Cause(kind, stage, stageMillis, totalMillis, hosts, description));
  }

  /** Returns the nodes that have measured {@code stage}, the fastest first. */
  private List<NodeSample> sortNodes(Stage stage) {
    return nodes.stream()
        .filter(it -> it.latencies().containsKey(stage))
        .sorted(comparingLong(it -> it.getMicros(stage)))
        .toList();
  }

  private long getMedianMicros(Stage stage) {
    return medianMicros.getOrDefault(stage, 0L);
  }

  private static double toMillis(long micros) {
    return (double) micros / 1e3;
  }
}
