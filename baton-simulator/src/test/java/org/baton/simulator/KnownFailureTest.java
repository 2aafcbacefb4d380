package org.baton.simulator;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import org.baton.api.MemberStatus;
import org.baton.api.Refusal;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedApplication;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.platform.SimulatedNetwork;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Kinds of failure that users of other group communication systems have reported. */
@Tag("search")
final class KnownFailureTest {
  private static final Duration REMOVAL_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration JOIN_TIMEOUT = Duration.ofSeconds(10);

  @Test
  void pausedMemberWithQueuedSendsResumesIntoAViewChange() {
    Scripts.assertPasses(
        5,
        cluster -> {
          cluster.forbidEvictions();
          List<SimulatedMember> ordinary = Scripts.listOrdinary(cluster);
          SimulatedMember sender = ordinary.getFirst();
          cluster.getFaults().crash(ordinary.getLast(), false);
          cluster.runFor(Duration.ofMillis(700));
          SeededRandom random = cluster.getWorld().splitRandom();
          long lastSequence = 0;
          for (int count = 0; count < 200; count++) {
            lastSequence = sender.send(random.nextBytes(2000));
          }
          cluster.getFaults().pause(sender, Duration.ofSeconds(1));
          long pauseEndNanos = cluster.getWorld().getNanos() + Duration.ofSeconds(1).toNanos();
          SimulatedMember leader = Scripts.getLeader(cluster);
          while (leader.listExecutedDepartures().isEmpty()) {
            cluster.runEvents(1, Duration.ofMillis(1));
            assertThat(cluster.getWorld().getNanos()).isLessThan(pauseEndNanos);
          }
          // The pause ends after the view is committed, and before it is announced.
          assertThat(leader.getApplication().getView().members()).hasSize(5);
          cluster.getFaults().liftAll();
          cluster.runFor(Duration.ofSeconds(1));
          assertThat(sender.getApplication().getView().members()).hasSize(4);
          assertThat(sender.getAcceptedSequence()).isGreaterThanOrEqualTo(lastSequence);
        });
  }

  @Test
  void pausedMemberResumesBesideAMemberThatHasJustDied() {
    assertThat(measureRemovalAfterAPause(ClusterSettings.of(5))).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  @KnownIssue(
      value =
          "O50: a killed member that is alone on its host is removed after 1.5 s, because a firewall's resets look the same",
      failure = "Expecting actual: 1\\.\\d+S to be less than or equal to: 1S")
  void pausedMemberResumesIntoTheRemovalOfAMemberThatHasJustDied() {
    assertThat(measureRemovalAfterAPause(ClusterSettings.of(5)))
        .isLessThanOrEqualTo(Duration.ofSeconds(1));
  }

  @Test
  void pausedMemberResumesIntoTheRemovalOfAFollowerThatHasJustDied() {
    assertThat(measureRemovalAfterAPause(ClusterSettings.of(5).withHostCount(4)))
        .isLessThanOrEqualTo(Duration.ofSeconds(1));
  }

  /**
   * Kills a member 10 ms before a sender's pause ends. Returns the time until its removal, and at
   * least 1 s.
   */
  private static Duration measureRemovalAfterAPause(ClusterSettings settings) {
    AtomicLong removalNanos = new AtomicLong();
    Scripts.assertPasses(
        1,
        settings,
        cluster -> {
          cluster.forbidEvictions();
          List<SimulatedMember> ordinary = Scripts.listOrdinary(cluster);
          SimulatedMember sender = ordinary.getFirst();
          SeededRandom random = cluster.getWorld().splitRandom();
          long lastSequence = 0;
          for (int count = 0; count < 200; count++) {
            lastSequence = sender.send(random.nextBytes(2000));
          }
          cluster.getFaults().pause(sender, Duration.ofSeconds(1));
          cluster.runFor(Duration.ofMillis(990));
          cluster.getFaults().crash(ordinary.getLast(), false);
          long crashNanos = cluster.getWorld().getNanos();
          cluster.runFor(Duration.ofSeconds(1));
          assertThat(sender.getAcceptedSequence()).isGreaterThanOrEqualTo(lastSequence);
          Scripts.awaitCondition(
              cluster,
              () -> sender.getApplication().getView().members().size() == 4,
              REMOVAL_TIMEOUT);
          removalNanos.set(cluster.getWorld().getNanos() - crashNanos);
        });
    return Duration.ofNanos(removalNanos.get());
  }

  @Test
  void votesOfEarlierRoundsArriveLate() {
    Scripts.assertPasses(
        5,
        cluster -> {
          // Each frame arrives again, up to 2 s later.
          cluster.getFaults().degradeNetwork(0, 1, 0, Duration.ofSeconds(10));
          for (int round = 0; round < 8; round++) {
            cluster
                .getFaults()
                .partition(List.of(Scripts.getLeader(cluster)), false, Duration.ofMillis(500));
            cluster.runFor(Duration.ofSeconds(1));
          }
          assertThat(cluster.sumCounter("recoveries_opened")).isGreaterThanOrEqualTo(4);
        });
  }

  @Test
  void applicationOfTheNextLeaderLags() {
    Scripts.assertPasses(
        5,
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember successor = cluster.listCoordinators().get(1);
          cluster.getFaults().blockConsumer(successor, Duration.ofSeconds(3));
          cluster.runFor(Duration.ofSeconds(1));
          cluster.getFaults().crash(Scripts.getLeader(cluster), false);
          cluster.runFor(Duration.ofSeconds(1));
          MemberStatus status = successor.getStatus();
          assertThat(status.roles().leader()).isEqualTo(successor.getSelf());
          assertThat(status.orderedIndex())
              .isGreaterThan(successor.getApplication().getLastIndex());
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 5, 50, 150, 400})
  void senderLeaderAndNextLeaderCrashRightAfterAnAcceptance(int gapMillis) {
    Outcome outcome =
        Scripts.assertPasses(
            7,
            cluster -> {
              List<SimulatedMember> coordinators = cluster.listCoordinators();
              SimulatedMember sender = Scripts.listOrdinary(cluster).getFirst();
              long sequence = sender.send(new byte[100]);
              while (sender.getAcceptedSequence() < sequence) {
                cluster.runEvents(1, Duration.ofSeconds(1));
              }
              cluster.getFaults().crash(sender, true);
              cluster.getFaults().crash(coordinators.get(0), true);
              cluster.runFor(Duration.ofMillis(gapMillis));
              cluster.getFaults().crash(coordinators.get(1), true);
            });
    assertThat(outcome.totals().get("checks", "accepted_delivered")).isPositive();
  }

  /** Roles are indexes into the coordinators, followed by the other members. */
  @ParameterizedTest
  @CsvSource({
    "0, 1, false",
    "0, 1, true",
    "1, 0, true",
    "0, 5, false",
    "0, 5, true",
    "5, 0, true",
    "4, 5, false"
  })
  void viewIsStableAroundABrokenLink(int firstRole, int secondRole, boolean oneWay) {
    Scripts.assertPasses(
        6,
        cluster -> {
          List<SimulatedMember> members = new ArrayList<>(cluster.listCoordinators());
          members.addAll(Scripts.listOrdinary(cluster));
          cluster
              .getFaults()
              .breakLink(
                  members.get(firstRole), members.get(secondRole), oneWay, Duration.ofMinutes(1));
          cluster.runFor(Duration.ofSeconds(15));
          SimulatedApplication bystander = members.get(3).getApplication();
          View view = bystander.getView();
          long index = bystander.getLastIndex();
          cluster.runFor(Duration.ofSeconds(15));
          assertThat(bystander.getView()).isEqualTo(view);
          assertThat(view.members().size()).isGreaterThanOrEqualTo(5);
          assertThat(bystander.getLastIndex()).isGreaterThan(index + 500);
        });
  }

  /** The standbys still hear the members, so the fault is more likely the leader's. */
  @Test
  void leaderWithSeveralBrokenLinksIsReplacedWithoutEvictions() {
    Scripts.assertPasses(
        9,
        cluster -> {
          SimulatedMember leader = Scripts.getLeader(cluster);
          View view = leader.getApplication().getView();
          for (SimulatedMember member : Scripts.listOrdinary(cluster).subList(0, 3)) {
            cluster.getFaults().breakLink(leader, member, false, Duration.ofSeconds(10));
          }

          cluster.runFor(Duration.ofSeconds(8));

          assertThat(leader.getApplication().getView()).isEqualTo(view);
          assertThat(Scripts.getLeader(cluster)).isNotEqualTo(leader);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void starvedMemberCausesNoEvictionOfAHealthyOne(boolean starvesLeader) {
    Scripts.assertPasses(
        6,
        cluster -> {
          SimulatedMember starved =
              starvesLeader ? Scripts.getLeader(cluster) : Scripts.listOrdinary(cluster).getFirst();
          cluster.getFaults().starve(starved, Duration.ofSeconds(2), Duration.ofSeconds(15));
          cluster.runFor(Duration.ofSeconds(15));
          assertThat(cluster.getIncarnations())
              .filteredOn(member -> member.getIndex() != starved.getIndex())
              .hasSize(5)
              .allMatch(SimulatedMember::isActive);
        });
  }

  @Test
  void pausedMemberLearnsOfItsEvictionAndReturnsWithANewIdentity() {
    assertRejoinsAfter(
        (cluster, member) -> cluster.getFaults().pause(member, Duration.ofSeconds(8)));
  }

  @Test
  void isolatedMemberRejoinsAfterTheHeal() {
    assertRejoinsAfter(
        (cluster, member) ->
            cluster.getFaults().partition(List.of(member), false, Duration.ofSeconds(8)));
  }

  private static void assertRejoinsAfter(BiConsumer<Cluster, SimulatedMember> fault) {
    Scripts.assertPasses(
        5,
        cluster -> {
          SimulatedMember member = Scripts.getLeader(cluster);
          fault.accept(cluster, member);
          Scripts.awaitCondition(
              cluster, () -> Scripts.isRemoved(cluster, member), REMOVAL_TIMEOUT);
          Scripts.awaitCondition(cluster, () -> !member.isRunning(), JOIN_TIMEOUT);
          assertThat(member.getApplication().getTermination().cause())
              .isEqualTo(Termination.Cause.EVICTED);
          assertThat(member.send(new byte[8])).isEqualTo(Refusal.TERMINATED.code());
          Scripts.awaitCondition(cluster, () -> cluster.listActive().size() == 5, JOIN_TIMEOUT);
          assertThat(cluster.getIncarnations()).hasSize(6);
        });
  }

  @Test
  void evenPartitionStopsBothSidesUntilItHeals() {
    Scripts.assertPasses(
        6,
        cluster -> {
          cluster.forbidEvictions();
          cluster
              .getFaults()
              .partition(cluster.getMembers().subList(0, 3), false, Duration.ofSeconds(8));
          cluster.runFor(Duration.ofSeconds(5));
          assertThat(cluster.getMembers())
              .allMatch(member -> member.send(new byte[8]) == Refusal.NO_MAJORITY.code());
          cluster.runFor(Duration.ofSeconds(8));
        });
  }

  @Test
  void hungConsumerIsNamedAndEvictedWithBoundedMemory() {
    int retentionBytes = 4 << 20;
    Scripts.assertPasses(
        1,
        ClusterSettings.of(5).withBuffers(2 << 20, retentionBytes),
        cluster -> {
          SimulatedMember hung = Scripts.listOrdinary(cluster).getFirst();
          cluster.getWorkload().start(new Workload.Settings(100, 10, 1, 4000, 0, 0));
          cluster.getFaults().blockConsumer(hung, Duration.ofMinutes(1));
          Scripts.awaitCondition(
              cluster,
              () -> {
                assertThat(hung.getProcess().getRetainedBytes()).isLessThan(2L * retentionBytes);
                return Scripts.isRemoved(cluster, hung);
              },
              Duration.ofSeconds(15));
          assertThat(Scripts.getLeader(cluster).getStatus().departures())
              .singleElement()
              .satisfies(
                  departure -> {
                    assertThat(departure.member()).isEqualTo(hung.getSelf());
                    assertThat(departure.reason()).contains("lags");
                  });
        });
  }

  @Test
  void largeSnapshotOnASlowLinkDoesNotLookLikeACrash() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withSnapshotBytes(20 << 20),
        cluster -> {
          cluster.forbidEvictions();
          cluster
              .getWorld()
              .getNetwork()
              .setConditions(new NetworkConditions(200_000, 100_000, 5_000_000, 0, 0, 0, true));
          long startNanos = cluster.getWorld().getNanos();
          SimulatedMember joiner = cluster.getFaults().join();
          Scripts.awaitCondition(
              cluster,
              () -> {
                assertThat(Scripts.getLeader(cluster).getStatus().roles().demoted()).isEmpty();
                return joiner.isActive();
              },
              Duration.ofSeconds(20));
          assertThat(cluster.getWorld().getNanos() - startNanos).isGreaterThan(SECONDS.toNanos(4));
        });
  }

  @Test
  void restartedFirstSeedAndConcurrentJoinersFormNoSecondGroup() {
    for (long seed = 1; seed <= 200; seed++) {
      Scripts.assertPasses(
          seed,
          ClusterSettings.of(3),
          cluster -> {
            SeededRandom random = cluster.getWorld().splitRandom();
            SimulatedMember founder = cluster.getMembers().getFirst();
            cluster.getFaults().crash(founder, false);
            cluster.schedule(
                random.nextNanos(0.01, 50),
                () -> cluster.getFaults().restartAsFounder(founder, cluster.getMembers()));
            cluster.schedule(random.nextNanos(0.01, 50), cluster.getFaults()::join);
            cluster.schedule(random.nextNanos(0.01, 50), cluster.getFaults()::join);
            cluster.runFor(Duration.ofMillis(50));
            assertThat(cluster.listRunning()).hasSize(5);
          });
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anotherDonorTakesOverAStateTransfer(boolean silent) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(4).withSnapshotBytes(4 << 20),
        cluster -> {
          cluster.setObserver(
              (milestone, donor) -> {
                if (milestone == Milestone.SNAPSHOT_TAKEN) {
                  cluster.setObserver((_, _) -> {});
                  // The transfer takes over 30 ms.
                  cluster.schedule(
                      MILLISECONDS.toNanos(20), () -> cluster.getFaults().crash(donor, silent));
                }
              });
          SimulatedMember joiner = cluster.getFaults().join();
          Scripts.awaitCondition(cluster, joiner::isActive, JOIN_TIMEOUT);
          assertThat(joiner.getStatus().counters().get("snapshot_donors_replaced")).isPositive();
        });
  }

  @Test
  void corruptBlockFramesAreDroppedAndRepaired() {
    Scripts.assertPasses(
        5,
        cluster -> {
          SeededRandom random = cluster.getWorld().splitRandom();
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setInterceptor(
              frame -> {
                if (frame.body().length == 0 || !random.nextBoolean(0.15)) {
                  return frame;
                }
                byte[] body = frame.body().clone();
                body[random.nextInt(0, body.length - 1)] ^= (byte) (1 << random.nextInt(0, 7));
                return new Frame(
                    frame.source(), frame.destination(), frame.priority(), frame.header(), body);
              });
          cluster.runFor(Duration.ofSeconds(10));
          network.setInterceptor(frame -> frame);
          assertThat(cluster.sumCounter("malformed_messages")).isPositive();
          assertThat(cluster.sumCounter("blocks_repaired")).isPositive();
        });
  }
}
