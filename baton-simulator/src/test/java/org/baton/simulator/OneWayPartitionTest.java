package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import org.baton.api.Peer;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Isolated voters, which can send but not receive, must not delay a recovery or an eviction. They
 * have the lowest ranks here, so their timeouts expire before those of the connected majority.
 */
final class OneWayPartitionTest {
  private static final Duration FOREVER = Duration.ofHours(1);

  /** The last ordinary voter crashes too. At 31 and 151 members, a bare majority remains. */
  @ParameterizedTest
  @CsvSource({
    "11, 3, 0, 1",
    "11, 0, 3, 1",
    "31, 3, 0, 11",
    "31, 2, 1, 11",
    "31, 0, 3, 11",
    "151, 3, 0, 71",
    "151, 0, 3, 71",
    "151, 2, 0, 72"
  })
  void majorityRemovesCrashedMembersWithin5Seconds(
      int memberCount,
      int crashedCoordinatorCount,
      int isolatedCoordinatorCount,
      int isolatedOrdinaryCount) {
    Scripts.assertPasses(
        memberCount,
        cluster -> {
          List<SimulatedMember> coordinators = cluster.listCoordinators();
          List<SimulatedMember> ordinary = Scripts.listOrdinaryByRank(cluster);
          List<SimulatedMember> crashed =
              new ArrayList<>(coordinators.subList(0, crashedCoordinatorCount));
          crashed.add(ordinary.getLast());
          List<SimulatedMember> isolated =
              new ArrayList<>(coordinators.reversed().subList(0, isolatedCoordinatorCount));
          isolated.addAll(ordinary.subList(0, isolatedOrdinaryCount));
          crashed.forEach(it -> cluster.getFaults().crash(it, true));
          cluster.getFaults().partition(isolated, true, FOREVER);

          cluster.runFor(Duration.ofSeconds(5));

          List<Peer> crashedPeers = crashed.stream().map(SimulatedMember::getSelf).toList();
          assertThat(cluster.listActive())
              .filteredOn(it -> !isolated.contains(it))
              .hasSize(memberCount - crashed.size() - isolated.size())
              .flatExtracting(it -> it.getApplication().getView().members())
              .doesNotContainAnyElementsOf(crashedPeers);
        });
  }

  @ParameterizedTest
  @CsvSource({"9, 1", "31, 12"})
  void majorityReplacesCrashedCoordinators(int memberCount, int isolatedCount) {
    Scripts.assertPasses(
        memberCount,
        cluster -> {
          List<SimulatedMember> ordinary = Scripts.listOrdinaryByRank(cluster);
          cluster.listCoordinators().forEach(it -> cluster.getFaults().crash(it, true));
          cluster.getFaults().partition(ordinary.subList(0, isolatedCount), true, FOREVER);

          awaitAcceptance(cluster, ordinary.getLast(), Duration.ofSeconds(2));
        });
  }

  /** The majority still hears the coordinators, but has no round trip with them. */
  @ParameterizedTest
  @CsvSource({"9, 1", "15, 4", "31, 12"})
  void majorityReplacesCoordinatorsThatCannotReceive(int memberCount, int ordinaryCount) {
    Scripts.assertPasses(
        memberCount,
        cluster -> {
          List<SimulatedMember> ordinary = Scripts.listOrdinaryByRank(cluster);
          List<SimulatedMember> isolated = new ArrayList<>(cluster.listCoordinators());
          isolated.addAll(ordinary.subList(0, ordinaryCount));
          cluster.getFaults().partition(isolated, true, FOREVER);

          awaitAcceptance(cluster, ordinary.getLast(), Duration.ofSeconds(3));
        });
  }

  /** The slots of an isolated leader reach the majority, whose recovery decides them. */
  @Test
  void isolatedCoordinatorsDemoteNoConnectedMember() {
    Scripts.assertPasses(
        31,
        cluster -> {
          List<SimulatedMember> ordinary = Scripts.listOrdinaryByRank(cluster);
          List<SimulatedMember> isolated = new ArrayList<>(cluster.listCoordinators());
          isolated.addAll(ordinary.subList(0, 12));
          List<Peer> isolatedPeers = isolated.stream().map(SimulatedMember::getSelf).toList();
          cluster.getFaults().partition(isolated, true, FOREVER);

          Set<Peer> demoted = new HashSet<>();
          for (int step = 0; step < 150; step++) {
            cluster.runFor(Duration.ofMillis(20));
            demoted.addAll(ordinary.getLast().getStatus().roles().demoted());
          }

          assertThat(demoted).containsExactlyInAnyOrderElementsOf(isolatedPeers);
        });
  }

  /** The first ranks each hear a few others, so the later ones have responsive predecessors. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3})
  void partialPartitionEvictsNoConnectedMemberAndDelaysNoRemoval(long seed) {
    Scripts.assertPasses(
        seed,
        ClusterSettings.of(24),
        cluster -> {
          List<SimulatedMember> ordinary = Scripts.listOrdinaryByRank(cluster);
          List<SimulatedMember> connected = ordinary.subList(7, 20);
          Set<Integer> connectedIndexes =
              connected.stream().map(SimulatedMember::getIndex).collect(Collectors.toSet());
          SimulatedNetwork.LinkSet links =
              (source, destination) ->
                  !connectedIndexes.contains(destination) && (source + destination) % 5 != 0;
          SimulatedMember crashed = ordinary.getLast();
          cluster.getFaults().breakLinks(links, FOREVER);

          cluster.getFaults().crash(crashed, true);
          cluster.runFor(Duration.ofSeconds(5));

          assertThat(connected)
              .flatExtracting(it -> it.getApplication().getView().members())
              .doesNotContain(crashed.getSelf());
          cluster.runFor(Duration.ofSeconds(7));
          assertThat(connected).allMatch(SimulatedMember::isActive);
        });
  }

  /** The new standbys hear two members that are silent to the leader, but get no report. */
  @Test
  void leaderDoesNotResignBecauseNewStandbysHearIsolatedMembers() {
    Scripts.assertPasses(
        9,
        cluster -> {
          List<SimulatedMember> coordinators = cluster.listCoordinators();
          SimulatedMember leader = coordinators.getFirst();
          List<SimulatedMember> isolated = Scripts.listOrdinaryByRank(cluster).subList(4, 6);
          // The leader would get the isolated members' blocks late, and be replaced for that.
          cluster.getWorkload().stop();
          List<SimulatedMember> senders =
              cluster.listActive().stream().filter(it -> !isolated.contains(it)).toList();
          for (int index = 0; index < 140; index++) {
            SimulatedMember sender = senders.get(index % senders.size());
            cluster.schedule(
                Duration.ofMillis(20L * index).toNanos(),
                () -> {
                  if (sender.canCall()) {
                    sender.send(new byte[200]);
                  }
                });
          }
          cluster.runFor(Duration.ofMillis(100));
          List<Integer> isolatedIndexes = isolated.stream().map(SimulatedMember::getIndex).toList();
          cluster.getFaults().partition(isolated, true, FOREVER);
          SimulatedNetwork.LinkSet linksToLeader =
              (source, destination) ->
                  isolatedIndexes.contains(source) && destination == leader.getIndex();
          cluster.getWorld().getNetwork().block(linksToLeader);
          cluster.runFor(Duration.ofMillis(1200));
          coordinators.subList(1, 3).forEach(it -> cluster.getFaults().crash(it, true));

          cluster.runFor(Duration.ofMillis(1500));

          assertThat(Scripts.getLeader(cluster)).isEqualTo(leader);
          cluster.getWorld().getNetwork().unblock(linksToLeader);
        });
  }

  /** The opening slot needs the vote of a member whose blocks are late. */
  @Test
  void slowOpeningSlotDoesNotPostponeARemoval() {
    Scripts.assertPasses(
        9,
        cluster -> {
          List<SimulatedMember> ordinary = Scripts.listOrdinaryByRank(cluster);
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          int slowIndex = ordinary.get(4).getIndex();
          cluster.getWorkload().stop();
          network.setBulkDelay(slowIndex, Duration.ofMillis(1500).toNanos());
          ordinary.getFirst().send(new byte[8]);
          cluster.runFor(Duration.ofMillis(20));
          cluster.listCoordinators().forEach(it -> cluster.getFaults().crash(it, true));
          cluster.getFaults().crash(ordinary.getLast(), true);
          Scripts.awaitCondition(
              cluster, () -> !cluster.listCoordinators().isEmpty(), Duration.ofSeconds(2));
          network.setBulkDelay(slowIndex, 0);

          // A silence that started with the new roles would need 2,300 ms.
          Scripts.awaitCondition(
              cluster,
              () -> Scripts.isRemoved(cluster, ordinary.getLast()),
              Duration.ofMillis(2250));
        });
  }

  /** Each candidate connects to all members, so a full mesh means that every voter was one. */
  @Test
  void stalledMinorityDoesNotOpenAFullMesh() {
    Scripts.assertPasses(
        151,
        cluster -> {
          List<SimulatedMember> isolated = Scripts.listOrdinaryByRank(cluster).subList(0, 72);
          Set<List<Peer>> links = new HashSet<>();
          cluster
              .getWorld()
              .getNetwork()
              .setInterceptor(
                  frame -> {
                    links.add(List.of(frame.source().getSelf(), frame.destination()));
                    return frame;
                  });
          cluster.listCoordinators().forEach(it -> cluster.getFaults().crash(it, true));
          cluster.getFaults().partition(isolated, true, FOREVER);

          cluster.runFor(Duration.ofSeconds(5));

          List<Peer> sources = isolated.stream().map(SimulatedMember::getSelf).toList();
          assertThat(links.stream().filter(link -> sources.contains(link.getFirst())).count())
              .as("links from isolated voters")
              .isLessThan((long) isolated.size() * cluster.getMembers().size() / 3);
        });
  }

  private static void awaitAcceptance(Cluster cluster, SimulatedMember sender, Duration timeout) {
    long sequence = sender.send(new byte[8]);
    assertThat(sequence).as("result of the send").isPositive();
    Scripts.awaitCondition(cluster, () -> sender.getAcceptedSequence() >= sequence, timeout);
  }
}
