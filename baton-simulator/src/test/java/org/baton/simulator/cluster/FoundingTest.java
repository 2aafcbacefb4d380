package org.baton.simulator.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.baton.api.Refusal;
import org.baton.core.member.join.StartMode;
import org.baton.simulator.Scripts;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A repeated founder starts no second group, and an interrupted founding can finish. */
final class FoundingTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  @Test
  void founderWithAnEmptyDirectoryWaitsForSeedsThatRefuseConnections() {
    Scripts.assertPasses(
        1,
        createSettings(7),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(2));
          List<SimulatedMember> members = cluster.listActive();
          long lastIndex = members.getLast().getApplication().getLastIndex();
          cluster.runFor(Duration.ofSeconds(1));
          members.forEach(member -> cluster.getFaults().crash(member, false));
          cluster.runFor(Duration.ofMillis(1));
          cluster.getDirectories().emptyDirectory(members.getFirst());
          SimulatedMember founder =
              cluster
                  .getFaults()
                  .restartAsFounder(members.getFirst(), members.subList(0, 3), StartMode.FOUND);
          cluster.runFor(Duration.ofSeconds(40));

          assertThat(founder.isActive()).as("has founded a second group").isFalse();
          members.subList(1, 7).forEach(cluster.getFaults()::restart);
          Scripts.awaitCondition(cluster, founder::isActive, TIMEOUT);
          assertThat(founder.getApplication().getLastIndex()).isGreaterThan(lastIndex);
        });
  }

  @ParameterizedTest
  @CsvSource({"true, false", "true, true", "false, false", "false, true"})
  void founderThatLostItsHistoryIsRefusedWithoutAnotherSeed(boolean hasArchive, boolean isOwnSeed) {
    assertFoundingIsRefused(
        hasArchive ? createSettings(3) : ClusterSettings.of(3),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(2));
          SimulatedMember founder = cluster.getMembers().getFirst();
          cluster.getFaults().crash(founder, false);
          cluster.runFor(Duration.ofMillis(1));
          if (hasArchive) {
            cluster.getDirectories().emptyDirectory(founder);
          }

          return cluster
              .getFaults()
              .restartAsFounder(founder, isOwnSeed ? List.of(founder) : List.of());
        });
  }

  @Test
  void seedWithoutADiskCannotAuthorizeAFounding() {
    assertFoundingIsRefused(
        ClusterSettings.of(5),
        cluster -> {
          List<SimulatedMember> pair = List.copyOf(cluster.getMembers().subList(0, 2));
          pair.forEach(member -> cluster.getFaults().crash(member, false));
          cluster.runFor(Duration.ofSeconds(6));
          cluster.startMember(1, listAddresses(0, 2), false);

          return cluster.getFaults().restartAsFounder(pair.getFirst(), pair);
        });
  }

  @Test
  void emptiedFounderAndItsEmptiedSeedFoundNoSecondGroup() {
    Scripts.assertPasses(
        1,
        createSettings(5),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(2));
          List<SimulatedMember> pair = List.copyOf(cluster.getMembers().subList(0, 2));
          for (SimulatedMember member : pair) {
            cluster.getFaults().crash(member, false);
            cluster.runFor(Duration.ofSeconds(10));
            cluster.getDirectories().emptyDirectory(member);
          }
          SimulatedMember seed = cluster.startMember(1, listAddresses(0, 1), false);
          SimulatedMember founder = cluster.startMember(0, listAddresses(1, 2), true);
          cluster.runFor(TIMEOUT);

          assertThat(founder.isActive()).as("has founded a second group").isFalse();
          for (SimulatedMember member : List.of(founder, seed)) {
            assertThat(member.isRunning()).as("%s waits for its group", member).isTrue();
            cluster.getFaults().crash(member, false);
            cluster.runFor(Duration.ofMillis(1));
            Scripts.awaitCondition(cluster, cluster.getFaults().restart(member)::isActive, TIMEOUT);
          }
        });
  }

  @Test
  void founderAcceptsNothingUntilASecondMemberJoins() {
    Scripts.assertPasses(
        1,
        createSettings(1),
        cluster -> {
          SimulatedMember founder = cluster.getMembers().getFirst();
          cluster.runFor(Duration.ofSeconds(2));
          assertThat(founder.send(new byte[16])).isEqualTo(Refusal.NO_MAJORITY.code());
          assertThat(founder.getAcceptedSequence()).isZero();

          Scripts.awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);

          Scripts.awaitCondition(cluster, () -> founder.getAcceptedSequence() > 0, TIMEOUT);
          assertThat(founder.getStatus().archive().members()).hasSize(2);
        });
  }

  @Test
  void seedsThatNeverJoinedStillPreventASecondGroup() {
    Outcome outcome =
        new Simulation(1, createSettings(3), null)
            .run(
                cluster -> {
                  List<SimulatedMember> members = startMembers(cluster, listAddresses(0, 3), 1);
                  List<SimulatedMember> seeds = members.subList(1, 3);
                  // The founder's first archive file shows that it has entered the group.
                  while (cluster.getDirectories().getFiles(members.getFirst()).listFiles().stream()
                      .allMatch(name -> name.contains("founding"))) {
                    cluster.runEvents(1, TIMEOUT);
                  }
                  seeds.forEach(seed -> cluster.getFaults().crash(seed, true));
                  Scripts.awaitCondition(cluster, members.getFirst()::isActive, TIMEOUT);
                  cluster.getFaults().crash(members.getFirst(), true);
                  cluster.runFor(Duration.ofMillis(1));
                  cluster.getDirectories().emptyDirectory(members.getFirst());

                  startMembers(cluster, listAddresses(0, 3), 1);
                  cluster.runFor(TIMEOUT);
                  assertThat(cluster.listActive()).isEmpty();
                  throw cluster.abort("end_of_script", "no group is left that could converge");
                },
                _ -> {});
    assertThat(outcome.violations().getFirst().check()).isEqualTo("end_of_script");
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 3})
  void concurrentFoundersWithSlowDisksAndLossFormOneGroup(int firstSeedIndex) {
    for (long seed = 1; seed <= 40; seed++) {
      assertFormsOneGroup(
          seed,
          5,
          cluster -> {
            SeededRandom random = cluster.getWorld().splitRandom();
            SimulatedNetwork network = cluster.getWorld().getNetwork();
            network.setConditions(NetworkConditions.CLEAN.withErrorRates(0.1, 0.1, 0.3));
            for (SimulatedMember member :
                startMembers(cluster, listAddresses(firstSeedIndex, 5), 3)) {
              Duration latency = Duration.ofNanos(random.nextNanos(0.1, 300));
              cluster.getFaults().slowDisk(member, latency, Duration.ofMinutes(1));
            }
            Scripts.awaitCondition(cluster, () -> !cluster.listActive().isEmpty(), TIMEOUT);
            cluster.getFaults().liftAll();
            network.setConditions(NetworkConditions.CLEAN);
          });
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void foundingFinishesAfterAPowerLossAtEachDiskOperation(int nodeIndex) {
    for (int count = 0; count < 16; count++) {
      int operationCount = count;
      assertFormsOneGroup(
          count,
          3,
          cluster -> {
            List<String> seeds = listAddresses(0, 3);
            SimulatedMember victim = startMembers(cluster, seeds, 1).get(nodeIndex);
            cluster.getFaults().crashAfterDiskOperations(victim, operationCount, true);
            Scripts.awaitCondition(cluster, () -> !victim.isRunning(), TIMEOUT);
            cluster.runFor(Duration.ofMillis(1));
            cluster.startMember(
                nodeIndex, seeds, nodeIndex == 0 ? StartMode.FOUND : StartMode.JOIN);
          });
    }
  }

  @Test
  void founderThatStoppedAfterAnsweringItsSeedsFoundsAgain() {
    assertFormsOneGroup(
        1,
        3,
        cluster -> {
          List<String> seeds = listAddresses(0, 3);
          SimulatedMember founder = startMembers(cluster, seeds, 1).getFirst();
          cluster.getFaults().failSnapshots(founder, TIMEOUT);
          cluster.runFor(Duration.ofSeconds(2));
          cluster.getFaults().crash(founder, false);
          cluster.runFor(Duration.ofMillis(1));

          Scripts.awaitCondition(
              cluster, cluster.startMember(0, seeds, StartMode.FOUND)::isActive, TIMEOUT);
        });
  }

  /**
   * {@code script} returns the repeated founder, whose refusal must be the run's only violation.
   */
  private static void assertFoundingIsRefused(
      ClusterSettings settings, Function<Cluster, SimulatedMember> script) {
    Outcome outcome =
        new Simulation(1, settings, null)
            .run(
                Scripts.addLoad(
                    cluster -> {
                      SimulatedMember founder = script.apply(cluster);
                      Scripts.awaitCondition(
                          cluster, () -> founder.isActive() || !founder.isRunning(), TIMEOUT);
                      assertThat(founder.isActive()).as("has founded a second group").isFalse();
                    }));
    assertThat(outcome.violations())
        .singleElement()
        .asString()
        .contains("baton authorize-founding");
  }

  private static void assertFormsOneGroup(long seed, int memberCount, Consumer<Cluster> startup) {
    Outcome outcome = new Simulation(seed, createSettings(memberCount), null).run(startup, _ -> {});
    assertThat(outcome.violations()).as("violations with seed %d", seed).isEmpty();
    assertThat(outcome.totals().get("runs", "converged")).isEqualTo(1);
  }

  /** Starts every member with {@code seeds}. The first {@code founderCount} are authorized. */
  private static List<SimulatedMember> startMembers(
      Cluster cluster, List<String> seeds, int founderCount) {
    int memberCount = cluster.getSettings().memberCount();
    cluster.getWorld().getNetwork().addNodes(memberCount);
    return IntStream.range(0, memberCount)
        .mapToObj(
            index ->
                cluster.startMember(
                    index, seeds, index < founderCount ? StartMode.FOUND : StartMode.JOIN))
        .toList();
  }

  private static List<String> listAddresses(int startIndex, int endIndex) {
    return IntStream.range(startIndex, endIndex).mapToObj(SimulatedNetwork::getAddress).toList();
  }

  private static ClusterSettings createSettings(int memberCount) {
    return ClusterSettings.of(memberCount).withArchive(new ClusterSettings.Archive(3, 1 << 20));
  }
}
