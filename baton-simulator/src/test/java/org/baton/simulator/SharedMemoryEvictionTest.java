package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.stream.LongStream;
import org.baton.api.Member;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.SeededRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Some of three hosts have a full shared memory directory, and a fault keeps their logs from
 * shrinking. The group must evict the cause, and nobody else.
 */
class SharedMemoryEvictionTest {
  private static final int HOST_COUNT = 3;
  private static final Duration FAULT_DURATION = Duration.ofMinutes(1);
  private static final Duration TIMEOUT = Duration.ofSeconds(15);

  static LongStream listSeeds() {
    return LongStream.rangeClosed(1, Long.getLong("baton.seedCount", 6));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void groupEvictsOnlyTheHolderOfTheMemory(long seed) {
    var random = new SeededRandom(seed);
    ClusterSettings settings = ClusterSettings.of(random.nextInt(5, 9)).withHostCount(HOST_COUNT);
    SharedMemoryScripts.assertPasses(
        seed,
        seed % 4 == 0 ? settings.withArchive(new ClusterSettings.Archive(3, 8 << 20)) : settings,
        cluster -> {
          List<SimulatedMember> members = List.copyOf(cluster.getMembers());
          for (SimulatedMember member : members) {
            cluster
                .getWorld()
                .findNode(member.getSelf().id())
                .filter(_ -> random.nextBoolean(0.7))
                .ifPresent(node -> node.setLogCapacityBytes(SharedMemoryScripts.SMALL_LOG_BYTES));
          }
          int maxPayloadBytes = random.choose(List.of(50_000, 300_000, Member.MAX_MESSAGE_BYTES));
          cluster
              .getWorkload()
              .start(new Workload.Settings(30e6 / maxPayloadBytes, 3, 1, maxPayloadBytes, 0, 0));
          cluster.runFor(Duration.ofMillis(random.nextInt(300, 1000)));

          List<SimulatedMember> victims = injectFault(cluster, seed, random.choose(members));
          for (int round = 0; round < 2; round++) {
            cluster.runFor(Duration.ofMillis(random.nextInt(100, 700)));
            pauseDelegateBriefly(cluster, random, victims);
            cluster.runFor(Duration.ofMillis(600));
          }
          cluster.getWorkload().stop();

          Scripts.awaitCondition(
              cluster,
              () -> victims.stream().allMatch(it -> Scripts.isRemoved(cluster, it)),
              TIMEOUT);
          List<SimulatedMember> survivors =
              members.stream().filter(it -> !victims.contains(it)).toList();
          for (SimulatedMember survivor : survivors) {
            awaitNewMessage(cluster, survivor);
          }
          assertThat(survivors).allMatch(SimulatedMember::isActive);
        });
  }

  /** Returns the members that the fault must remove. */
  private static List<SimulatedMember> injectFault(
      Cluster cluster, long seed, SimulatedMember victim) {
    if (seed % 3 == 0) {
      List<SimulatedMember> host = listOnSameHost(cluster, victim);
      host.forEach(it -> cluster.getFaults().crash(it, true));
      return host;
    }
    if (seed % 3 == 1) {
      cluster.getFaults().pause(victim, FAULT_DURATION);
    } else {
      cluster.getFaults().blockConsumer(victim, FAULT_DURATION);
    }
    return List.of(victim);
  }

  /** Causes a takeover, or a recovery if it pauses the leader's whole host. */
  private static void pauseDelegateBriefly(
      Cluster cluster, SeededRandom random, List<SimulatedMember> victims) {
    SimulatedMember delegate = random.choose(cluster.listDelegates());
    (random.nextBoolean(0.5) ? List.of(delegate) : listOnSameHost(cluster, delegate))
        .stream()
            .filter(it -> !victims.contains(it))
            .forEach(it -> cluster.getFaults().pause(it, Duration.ofMillis(500)));
  }

  private static List<SimulatedMember> listOnSameHost(Cluster cluster, SimulatedMember member) {
    return cluster.getMembers().stream()
        .filter(it -> it.getSelf().host().equals(member.getSelf().host()))
        .toList();
  }

  private static void awaitNewMessage(Cluster cluster, SimulatedMember sender) {
    long sequence = sender.send(new byte[100]);
    for (int attempt = 0; sequence <= 0 && attempt < 100; attempt++) {
      cluster.runFor(TIMEOUT.dividedBy(100));
      sequence = sender.send(new byte[100]);
    }
    long expectedSequence = sequence;
    assertThat(expectedSequence).as("the send of %s", sender).isPositive();
    Scripts.awaitCondition(
        cluster, () -> sender.getAcceptedSequence() >= expectedSequence, TIMEOUT);
  }
}
