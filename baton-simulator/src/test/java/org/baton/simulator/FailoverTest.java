package org.baton.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An ordinary voter replaces the coordinators soon, and few others compete with it. */
final class FailoverTest {
  private static final int MEMBER_COUNT = 151;

  private static final int LOW_RANK_COUNT = 27;
  private static final int STRIDE = 93;

  /** The checker demands the removal of each crashed member within 5 s. */
  @ParameterizedTest
  @CsvSource({"1, 450", "2, 700", "3, 1300", "3, 1900"})
  void removesSilentCrashesWithin5SecondsDuringRepeatedFailovers(
      int coordinatorCount, int intervalMillis) {
    Scripts.assertPasses(
        30,
        cluster -> {
          cluster.forbidEvictions();
          cluster.getFaults().crash(Scripts.listOrdinary(cluster).getLast(), true);
          for (int millis = intervalMillis; millis < 4200; millis += intervalMillis) {
            cluster.runFor(Duration.ofMillis(intervalMillis));
            cluster.listCoordinators().stream()
                .limit(coordinatorCount)
                .forEach(coordinator -> cluster.getFaults().crash(coordinator, true));
          }
        });
  }

  /** The first survivor has rank 16. */
  @Test
  void demotedRanksDoNotDelayATakeover() {
    Scripts.assertPasses(
        36,
        cluster -> {
          cluster.forbidEvictions();
          List<SimulatedMember> demoted = Scripts.listOrdinaryByRank(cluster).subList(0, 13);
          demoted.forEach(it -> cluster.getFaults().crash(it, true));
          Scripts.awaitCondition(
              cluster,
              () ->
                  Scripts.getLeader(cluster).getStatus().roles().demoted().size() == demoted.size(),
              Duration.ofSeconds(2));

          cluster.listCoordinators().forEach(it -> cluster.getFaults().crash(it, true));

          Scripts.awaitCondition(
              cluster, () -> !cluster.listCoordinators().isEmpty(), Duration.ofMillis(800));
        });
  }

  /** No successor lives long enough to time a whole silence as a coordinator. */
  @Test
  void removesSixSuccessiveSetsOfCoordinatorsWithin5Seconds() {
    Scripts.assertPasses(
        40,
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember firstLeader = Scripts.getLeader(cluster);
          long startNanos = cluster.getWorld().getNanos();
          for (int setIndex = 0; setIndex < 6; setIndex++) {
            cluster.listCoordinators().forEach(it -> cluster.getFaults().crash(it, true));
            Scripts.awaitCondition(
                cluster, () -> !cluster.listCoordinators().isEmpty(), Duration.ofSeconds(1));
          }
          Scripts.awaitCondition(
              cluster,
              () -> Scripts.isRemoved(cluster, firstLeader),
              Duration.ofSeconds(5).minusNanos(cluster.getWorld().getNanos() - startNanos));
        });
  }

  /** The successor's link to a standby is broken for 4 s, and the standby then pauses. */
  @Test
  void successorIgnoresASilenceThatTheLeaderDidNotObserve() {
    Scripts.assertPasses(
        10,
        cluster -> {
          cluster.forbidEvictions();
          Scripts.disableRetransmission(cluster);
          List<SimulatedMember> coordinators = cluster.listCoordinators();
          SimulatedMember successor = Scripts.listOrdinaryByRank(cluster).getFirst();
          cluster
              .getFaults()
              .breakLink(successor, coordinators.getLast(), false, Duration.ofMillis(4001));
          coordinators.forEach(it -> cluster.getFaults().pause(it, Duration.ofMillis(450)));
          cluster.runFor(Duration.ofSeconds(4));

          coordinators.forEach(it -> cluster.getFaults().pause(it, Duration.ofSeconds(1)));
          cluster.runFor(Duration.ofSeconds(3));

          assertThat(coordinators).allMatch(SimulatedMember::isActive);
        });
  }

  /** Round-robin placement puts every fourth rank on one host. */
  @Test
  void removesTheLowRanksAndEveryFourthRank() {
    assertRemovedWithLowRanks(
        IntStream.iterate(MEMBER_COUNT - 1, rank -> rank > 0, rank -> rank - 4));
  }

  @Test
  void removesTheLowRanksAndScatteredOnes() {
    assertRemovedWithLowRanks(
        IntStream.range(0, 48).map(index -> Math.floorMod(-1 - index * STRIDE, MEMBER_COUNT)));
  }

  /** No candidate's message arrives in time to postpone another, as when handshakes are slow. */
  @Test
  void fewVotersConnectToEveryoneDuringAStall() {
    Scripts.assertPasses(
        MEMBER_COUNT,
        cluster -> {
          cluster.getFaults().breakLinks(1, 0, Duration.ofSeconds(3));

          assertThat(listCandidateIndexes(cluster, Duration.ofMillis(2900))).hasSizeBetween(4, 8);
        });
  }

  /** The log stalls, and rank 18 cannot reach the leader. */
  @Test
  void answeringStandbysPostponeACandidacy() {
    Scripts.assertPasses(
        MEMBER_COUNT,
        cluster -> {
          Duration duration = Duration.ofMillis(1200);
          List<SimulatedMember> ordinary = Scripts.listOrdinaryByRank(cluster);
          SimulatedMember voter = ordinary.get(15);
          cluster.getFaults().breakLink(voter, Scripts.getLeader(cluster), false, duration);
          ordinary
              .reversed()
              .subList(0, MEMBER_COUNT / 2 + 1)
              .forEach(it -> cluster.getFaults().pause(it, duration));

          assertThat(listCandidateIndexes(cluster, duration)).doesNotContain(voter.getIndex());
        });
  }

  /** Predecessors answer after their timeout, but not later than successors. */
  @Test
  void slowAnswersMakeFewCandidates() {
    Scripts.assertPasses(
        MEMBER_COUNT,
        cluster -> {
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          Duration duration = Duration.ofMillis(2200);
          cluster.listCoordinators().forEach(it -> cluster.getFaults().pause(it, duration));
          network.setConditions(
              new NetworkConditions(
                  MILLISECONDS.toNanos(400),
                  MILLISECONDS.toNanos(200),
                  125_000_000,
                  0,
                  0,
                  0,
                  true));

          assertThat(listCandidateIndexes(cluster, duration)).hasSizeLessThan(4);
          network.setConditions(NetworkConditions.CLEAN);
        });
  }

  private static void assertRemovedWithLowRanks(IntStream ranks) {
    Scripts.assertPasses(
        MEMBER_COUNT,
        cluster -> {
          cluster.forbidEvictions();
          List<Peer> view = Scripts.getLeader(cluster).getApplication().getView().members();
          List<Peer> peers =
              IntStream.concat(IntStream.range(0, LOW_RANK_COUNT), ranks)
                  .mapToObj(view::get)
                  .toList();
          List<SimulatedMember> targets =
              cluster.listActive().stream().filter(it -> peers.contains(it.getSelf())).toList();
          assertThat(targets).containsAll(cluster.listCoordinators());

          targets.forEach(target -> cluster.getFaults().crash(target, true));
          cluster.runFor(Duration.ofSeconds(5));

          int survivorCount = MEMBER_COUNT - targets.size();
          assertThat(cluster.listActive())
              .hasSize(survivorCount)
              .allMatch(it -> it.getApplication().getView().members().size() == survivorCount);
        });
  }

  /** Runs for {@code duration}, and lists the members that send to a majority in that time. */
  private static List<Integer> listCandidateIndexes(Cluster cluster, Duration duration) {
    SimulatedNetwork network = cluster.getWorld().getNetwork();
    Map<Integer, Set<String>> addressesBySource = new HashMap<>();
    network.setInterceptor(
        frame -> {
          addressesBySource
              .computeIfAbsent(frame.source().getNodeIndex(), _ -> new HashSet<>())
              .add(frame.destination().address());
          return frame;
        });
    cluster.runFor(duration);
    network.setInterceptor(UnaryOperator.identity());
    return addressesBySource.entrySet().stream()
        .filter(it -> it.getValue().size() > MEMBER_COUNT / 2)
        .map(Map.Entry::getKey)
        .toList();
  }
}
