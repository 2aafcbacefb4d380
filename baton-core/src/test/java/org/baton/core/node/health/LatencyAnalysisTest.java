package org.baton.core.node.health;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.baton.core.latency.RecentLatency;
import org.baton.core.latency.Stage;
import org.baton.core.node.health.LatencyAnalysis.NodeSample;
import org.junit.jupiter.api.Test;

class LatencyAnalysisTest {
  /** Every stage of the path takes 1 ms, except for {@code longMillis}. */
  private static NodeSample createNode(int index, long count, Map<Stage, Integer> longMillis) {
    Map<Stage, RecentLatency> latencies = new EnumMap<>(Stage.class);
    Stage.PATH.forEach(stage -> latencies.put(stage, new RecentLatency(1000, count)));
    longMillis.forEach((stage, it) -> latencies.put(stage, new RecentLatency(1000L * it, count)));
    long totalMicros = Stage.PATH.stream().mapToLong(it -> latencies.get(it).medianMicros()).sum();
    latencies.put(Stage.TOTAL, new RecentLatency(totalMicros, count));
    return new NodeSample(index, "h" + index, latencies, 0, 0, false);
  }

  private static List<NodeSample> createNodes(int count, Map<Stage, Integer> longMillis) {
    return new ArrayList<>(
        IntStream.range(0, count).mapToObj(index -> createNode(index, 100, longMillis)).toList());
  }

  private static List<String> describeCauses(List<NodeSample> nodes) {
    return new LatencyAnalysis(nodes)
        .describeGroup(_ -> true, 0, "sequencer").causes().stream()
            .map(GroupLatency.Cause::description)
            .toList();
  }

  @Test
  void slowHostsOf400AreNamedWithoutResponseTimesAndTheWorstFirst() {
    List<NodeSample> nodes = createNodes(400, Map.of());
    for (int index = 300; index < 308; index++) {
      nodes.set(index, createNode(index, 100, Map.of(Stage.VOTE, index - 280)));
    }

    assertThat(describeCauses(nodes))
        .containsExactly(
            "vote: 27.0 of 32.0 ms, on a slow or overloaded host: h307, h306, h305, h304, h303 and 3 more");
  }

  @Test
  void fewSlowMessagesBlameNobodyUnlessTheyAreVerySlow() {
    List<NodeSample> nodes = createNodes(3, Map.of());
    nodes.set(1, createNode(1, 2, Map.of(Stage.DELIVERY, 80)));
    assertThat(describeCauses(nodes)).isEmpty();

    nodes.set(1, createNode(1, 2, Map.of(Stage.DELIVERY, 800)));
    assertThat(describeCauses(nodes))
        .containsExactly("delivery: 800.0 of 805.0 ms, waiting for the application on h1");
  }

  @Test
  void disksAreBlamedOnlyIfTheyExplainTheLatency() {
    assertThat(describeCauses(createNodes(2, Map.of(Stage.SYNC, 25, Stage.ARCHIVE_WRITE, 18))))
        .containsExactly("sync: 25.0 of 30.0 ms, waiting for the disk on h1, h0");
    assertThat(describeCauses(createNodes(2, Map.of(Stage.SYNC, 95, Stage.ARCHIVE_WRITE, 18))))
        .isEmpty();
  }

  @Test
  void slowHostThatDelaysAllIsNamedWithItsLongestStage() {
    var latencies = createNode(0, 100, Map.of(Stage.SYNC, 50, Stage.VOTE, 4)).latencies();
    List<NodeSample> nodes = createNodes(3, Map.of(Stage.SYNC, 50));
    nodes.set(0, new NodeSample(0, "h0", latencies, 0, 16_000_000, true));

    assertThat(describeCauses(nodes)).singleElement().asString().startsWith("sync: 50.0 of 58.0");
  }

  @Test
  void writesOfAStarvedHostDoNotBlameItsDisk() {
    var latencies = createNode(0, 100, Map.of(Stage.SYNC, 25, Stage.ARCHIVE_WRITE, 18)).latencies();
    List<NodeSample> nodes = createNodes(3, Map.of(Stage.SYNC, 25));
    nodes.set(0, new NodeSample(0, "h0", latencies, 0, 16_000_000, true));

    assertThat(describeCauses(nodes))
        .singleElement()
        .asString()
        .endsWith("of 16.0 ms on a slow host: h0");
  }
}
