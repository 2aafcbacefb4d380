package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.core.platform.Network.Priority;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.simulator.platform.SeededRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Feeds malformed versions of real frames to every parser of a running group. Each must act as a
 * lost frame and nothing else. The property {@code baton.fuzz.seeds} sets the number of runs.
 */
class FrameFuzzTest {
  private static final int MEMBER_COUNT = 6;
  private static final double MUTATION_RATE = 0.03;

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("baton.fuzz.seeds", 4));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void malformedFramesBreakNoInvariantAndFailNoModule(long seed) {
    var simulation = new Simulation(seed, ClusterSettings.of(MEMBER_COUNT), null);

    assertThat(simulation.run(FrameFuzzTest::swapModulesUnderMutation).violations()).isEmpty();
  }

  private static void swapModulesUnderMutation(Cluster cluster) {
    SeededRandom random = cluster.getWorld().splitRandom();
    cluster
        .getWorld()
        .getNetwork()
        .setInterceptor(
            frame -> random.nextBoolean(MUTATION_RATE) ? mutateFrame(frame, random) : frame);
    cluster.forbidEvictions();
    cluster.getWorkload().start(Workload.Settings.steady(300));
    for (ModuleKind kind : ModuleKind.values()) {
      cluster.getFaults().join();
      for (ModuleSpec module : ModuleCatalog.listBuiltIn(kind, MEMBER_COUNT)) {
        SwapRequest request = cluster.createSwap(SwapRequest.Mode.SWAP, List.of(module));
        cluster.await(cluster.listActive().getFirst().swap(request));
        cluster.runFor(Duration.ofMillis(300));
      }
    }
    cluster.getWorld().getNetwork().setInterceptor(frame -> frame);

    assertThat(cluster.sumCounter("malformed_messages")).isGreaterThan(100);
    assertThat(cluster.sumCounter("malformed_envelopes")).isGreaterThan(10);
    assertThat(cluster.sumCounter("module_faults")).isZero();
  }

  /** Members are trusted, so no mutation turns a control message into another valid one. */
  private static Frame mutateFrame(Frame frame, SeededRandom random) {
    byte[] header = frame.header();
    byte[] body = frame.body();
    if (frame.priority() == Priority.CONTROL || body.length == 0) {
      header = changeLength(header, random);
    } else if (random.nextBoolean(0.5)) {
      body = changeLength(body, random);
    } else {
      body = body.clone();
      body[random.getGenerator().nextInt(body.length)] ^= (byte) random.nextInt(1, 255);
    }
    return new Frame(frame.source(), frame.destination(), frame.priority(), header, body);
  }

  private static byte[] changeLength(byte[] bytes, SeededRandom random) {
    if (random.nextBoolean(0.7)) {
      return Arrays.copyOf(bytes, random.getGenerator().nextInt(bytes.length));
    }
    byte[] suffix = random.nextBytes(random.nextInt(1, 16));
    byte[] extended = Arrays.copyOf(bytes, bytes.length + suffix.length);
    System.arraycopy(suffix, 0, extended, bytes.length, suffix.length);
    return extended;
  }
}
