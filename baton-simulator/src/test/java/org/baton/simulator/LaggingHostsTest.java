package org.baton.simulator;

import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cost.CostModel;
import org.baton.simulator.cost.Hardware;
import org.baton.simulator.cost.Host;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.platform.SimulatedProcess;
import org.junit.jupiter.api.Test;

/**
 * Hosts lag by more than their memory holds, and read the history under load. Each link carries 2.9
 * times the stream of 2 MB/s, so each of the three archives can serve one host, but not two.
 */
class LaggingHostsTest {
  private static final int HOST_COUNT = 6;
  private static final int MESSAGES_PER_SECOND = 50;
  private static final int MESSAGE_BYTES = 40_000;
  private static final long LOG_BYTES = 12 << 20;
  private static final Duration SLOW_MESSAGE_COST = Duration.ofMillis(200);
  private static final Duration SLOW_PERIOD = Duration.ofSeconds(14);
  private static final Duration MEASUREMENT_PERIOD = Duration.ofSeconds(8);
  private static final Host.Capacity HOST = new Host.Capacity(8, 1, 5.8e6, 300e6);
  private static final CostModel COSTS = new CostModel(20_000, 15_000, 1, 3_000_000, 200);
  private static final ClusterSettings SETTINGS =
      ClusterSettings.of(2 * HOST_COUNT)
          .withHostCount(HOST_COUNT)
          .withBuffers(8 << 20, 12 << 20)
          .withArchive(new ClusterSettings.Archive(3, 8 << 20));

  /**
   * @param lagIncreases of each lagging member during {@link #MEASUREMENT_PERIOD}, in messages
   * @param sourceCount the archives that have sent history during that period
   */
  private record CatchUp(List<Long> lagIncreases, long sourceCount) {}

  @Test
  void oneHostReducesItsLag() {
    assertLagsDecrease(1, Duration.ZERO);
  }

  /** One batch of 384 KiB in each round trip would be less than the stream. */
  @Test
  void distantHostReducesItsLag() {
    assertLagsDecrease(1, Duration.ofMillis(100));
  }

  @Test
  void twoHostsReduceTheirLag() {
    assertLagsDecrease(2, Duration.ZERO);
  }

  private static void assertLagsDecrease(int laggingHostCount, Duration delay) {
    CatchUp catchUp = runCatchUp(laggingHostCount, delay);
    assertThat(catchUp.lagIncreases())
        .filteredOn(it -> it >= 0)
        .as("lag increases, with %d of 3 archives serving", catchUp.sourceCount())
        .isEmpty();
  }

  /** Returns only after the run has passed all of its other checks. */
  private static CatchUp runCatchUp(int laggingHostCount, Duration delay) {
    var result = new CompletableFuture<CatchUp>();
    Outcome outcome =
        new Simulation(1, SETTINGS, null)
            .run(
                cluster -> {
                  var _ =
                      new Hardware(
                          cluster.getWorld(), COSTS, Collections.nCopies(HOST_COUNT, HOST));
                  cluster.startInitialMembers();
                },
                cluster -> result.complete(measureCatchUp(cluster, laggingHostCount, delay)));

    assertThat(outcome.violations()).isEmpty();
    return result.resultNow();
  }

  private static CatchUp measureCatchUp(Cluster cluster, int laggingHostCount, Duration delay) {
    RestartScripts.awaitFullArchive(cluster);
    cluster.forbidEvictions();
    List<SimulatedMember> archives = RestartScripts.listArchiving(cluster);
    List<SimulatedMember> laggards = selectLaggards(cluster, laggingHostCount);
    List<SimulatedMember> senders = RestartScripts.listOthers(cluster, laggards);
    dropHistoryRequests(cluster, laggards, archives.subList(0, 2));
    Duration recoveryTime = SLOW_PERIOD.plusSeconds(2);
    scheduleMessages(cluster, senders, recoveryTime.plus(MEASUREMENT_PERIOD));
    for (SimulatedMember laggard : laggards) {
      Scripts.setLogBytes(cluster, laggard, LOG_BYTES);
      cluster.getFaults().slowConsumer(laggard, SLOW_MESSAGE_COST, SLOW_PERIOD);
      if (delay.isPositive()) {
        cluster.getFaults().delay(laggard, delay, RestartScripts.FOREVER);
      }
    }
    cluster.runFor(recoveryTime);
    List<Long> initialLags = listLags(cluster, laggards);
    List<Long> initialSentBytes = listSentBytes(archives);
    assertThat(initialLags).allMatch(it -> it > 4L * MESSAGES_PER_SECOND);

    cluster.runFor(MEASUREMENT_PERIOD);

    return new CatchUp(
        subtractEach(listLags(cluster, laggards), initialLags),
        subtractEach(listSentBytes(archives), initialSentBytes).stream()
            .filter(it -> it > 0)
            .count());
  }

  /**
   * Makes all readers select the remaining archive, as their ids do by chance. A follower fetches
   * for its host, and sends nothing else to {@code archives}.
   */
  private static void dropHistoryRequests(
      Cluster cluster, List<SimulatedMember> laggards, List<SimulatedMember> archives) {
    List<SimulatedProcess> followers =
        laggards.stream()
            .filter(it -> !cluster.listDelegates().contains(it))
            .map(SimulatedMember::getProcess)
            .toList();
    List<Peer> destinations = archives.stream().map(SimulatedMember::getSelf).toList();
    long endNanos = cluster.getWorld().getNanos() + SLOW_PERIOD.toNanos();
    cluster
        .getWorld()
        .getNetwork()
        .setInterceptor(
            frame ->
                cluster.getWorld().getNanos() < endNanos
                        && followers.contains(frame.source())
                        && destinations.contains(frame.destination())
                    ? Scripts.dropFrame(frame)
                    : frame);
  }

  /** Returns all members of {@code hostCount} hosts without an archive. */
  private static List<SimulatedMember> selectLaggards(Cluster cluster, int hostCount) {
    List<SimulatedMember> candidates =
        RestartScripts.listOthers(cluster, RestartScripts.listOnArchiveHosts(cluster));
    List<String> hosts =
        candidates.stream().map(it -> it.getSelf().host()).distinct().limit(hostCount).toList();
    return candidates.stream().filter(it -> hosts.contains(it.getSelf().host())).toList();
  }

  /** The payloads are incompressible, so a live and a fetched copy have the same size. */
  private static void scheduleMessages(
      Cluster cluster, List<SimulatedMember> senders, Duration duration) {
    SeededRandom random = cluster.getWorld().splitRandom();
    for (int index = 0; index < duration.toSeconds() * MESSAGES_PER_SECOND; index++) {
      SimulatedMember sender = senders.get(index % senders.size());
      cluster.schedule(
          SECONDS.toNanos(index) / MESSAGES_PER_SECOND,
          () -> sender.send(random.nextBytes(MESSAGE_BYTES)));
    }
  }

  private static List<Long> listLags(Cluster cluster, List<SimulatedMember> members) {
    long orderedIndex = Scripts.getLeader(cluster).getStatus().orderedIndex();
    return members.stream().map(it -> orderedIndex - it.getApplication().getLastIndex()).toList();
  }

  private static List<Long> listSentBytes(List<SimulatedMember> members) {
    return members.stream()
        .map(it -> it.getStatus().counters().getOrDefault("transfer_bytes_sent", 0L))
        .toList();
  }

  private static List<Long> subtractEach(List<Long> values, List<Long> subtrahends) {
    return IntStream.range(0, values.size())
        .mapToObj(index -> values.get(index) - subtrahends.get(index))
        .toList();
  }
}
