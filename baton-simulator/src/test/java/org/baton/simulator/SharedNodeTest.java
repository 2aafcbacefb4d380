package org.baton.simulator;

import static java.time.temporal.ChronoUnit.MICROS;
import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import org.baton.api.ArchiveStatus;
import org.baton.api.MemberStatus;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.api.Termination;
import org.baton.core.member.diagnostics.Diagnostics;
import org.baton.core.node.health.MemberHealth;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Nodes with several members, whose delegates keep running. */
class SharedNodeTest {
  private static final Duration REMOVAL_DEADLINE = Duration.ofSeconds(5);
  private static final ClusterSettings.Archive ARCHIVE = new ClusterSettings.Archive(3, 1 << 20);

  @Test
  void followersSendAndDeliverWithoutUsingTheNetwork() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(6).withHostCount(2),
        cluster -> {
          List<SimulatedMember> followers = Scripts.listOrdinary(cluster);
          Set<Peer> endpoints = new HashSet<>();
          cluster.runFor(Duration.ofSeconds(1));
          cluster
              .getWorld()
              .getNetwork()
              .setInterceptor(
                  frame -> {
                    endpoints.add(frame.source().getSelf());
                    endpoints.add(frame.destination());
                    return frame;
                  });

          List<Long> sequences = followers.stream().map(it -> it.send(new byte[1 << 20])).toList();
          cluster.getWorkload().stop();
          cluster.runFor(Duration.ofSeconds(3));

          assertThat(followers)
              .hasSize(4)
              .extracting(SimulatedMember::getAcceptedSequence)
              .isEqualTo(sequences);
          assertThat(endpoints)
              .containsExactlyInAnyOrderElementsOf(
                  followers.getFirst().getStatus().roles().coordinators());
        });
  }

  @Test
  void delegateCannotVoteForPausedFollowers() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(5).withHostCount(1),
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember delegate = Scripts.getLeader(cluster);
          Scripts.listOrdinary(cluster)
              .subList(0, 3)
              .forEach(it -> cluster.getFaults().pause(it, Duration.ofSeconds(1)));

          long sequence = delegate.send(new byte[16]);
          cluster.runFor(Duration.ofMillis(990));
          assertThat(delegate.getAcceptedSequence()).isLessThan(sequence);

          cluster.runFor(Duration.ofMillis(250));
          assertThat(delegate.getAcceptedSequence()).isGreaterThanOrEqualTo(sequence);
        });
  }

  /** Without a wake-up, the node thread would read the log only with its heartbeat. */
  @Test
  void sendsOfAFollowerAreAcceptedDuringALongCallback() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(5).withHostCount(1),
        cluster -> {
          SimulatedMember follower = Scripts.listOrdinary(cluster).getLast();
          long firstIndex = follower.getApplication().getLastIndex() + 1;
          follower
              .getApplication()
              .setMessageObserver(
                  message -> {
                    if (message.index() == firstIndex) {
                      follower.getProcess().getDeliveryExecutor().consumeTime(SECONDS.toNanos(1));
                    }
                  });

          for (int count = 0; count < 20; count++) {
            long sequence = follower.send(new byte[16]);
            cluster.runFor(Duration.ofMillis(30));
            assertThat(follower.getAcceptedSequence()).isGreaterThanOrEqualTo(sequence);
          }
          assertThat(follower.getApplication().getLastIndex()).isLessThan(firstIndex + 5);
        });
  }

  @Test
  void nodeWithAMajorityOfItsOwnStillSendsItsVoteToTheLeader() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(4).withHostCount(2),
        cluster -> {
          cluster.getFaults().leave(cluster.getMembers().get(2));
          cluster.runFor(Duration.ofSeconds(1));
          SimulatedMember leader = Scripts.getLeader(cluster);
          leader.getApplication().takeMaxLatencyNanos();

          cluster.runFor(Duration.ofSeconds(2));

          assertThat(Scripts.getLeader(cluster)).isEqualTo(cluster.getMembers().getFirst());
          assertThat(Duration.ofNanos(leader.getApplication().takeMaxLatencyNanos()))
              .isLessThan(Duration.ofMillis(15));
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void crashedFollowerIsRemovedAloneAndRejoinsItsNode(boolean silent) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(6).withHostCount(2),
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember follower = Scripts.listOrdinary(cluster).getLast();

          cluster.getFaults().crash(follower, silent);
          Scripts.awaitCondition(
              cluster, () -> Scripts.isRemoved(cluster, follower), REMOVAL_DEADLINE);
          SimulatedMember successor = cluster.getFaults().restart(follower);
          Scripts.awaitCondition(cluster, successor::isActive, REMOVAL_DEADLINE);

          assertThat(successor.getStatus().roles().coordinators()).hasSize(2);
        });
  }

  @Test
  void joinerSurvivesACrashOfItsNodeWhileItsAdmissionIsOrdered() {
    ClusterSettings settings = ClusterSettings.of(6).withHostCount(3);
    AtomicLong admissionMicros = new AtomicLong();
    Scripts.assertPasses(
        1,
        settings,
        cluster -> {
          restartLastFollower(cluster);
          Set<Milestone> milestones = new HashSet<>();
          cluster.addObserver((milestone, _) -> milestones.add(milestone));
          while (!milestones.contains(Milestone.SNAPSHOT_TAKEN)) {
            cluster.runFor(Duration.of(100, MICROS));
            admissionMicros.addAndGet(100);
          }
        });

    for (int leadMicros = 200; leadMicros <= 6000; leadMicros += 700) {
      Duration delay = Duration.of(admissionMicros.get() - leadMicros, MICROS);
      Scripts.assertPasses(
          1,
          settings,
          cluster -> {
            SimulatedMember joiner = restartLastFollower(cluster);
            cluster.forbidEvictions();
            cluster.runFor(delay);

            cluster.listActive().stream()
                .filter(it -> it.getSelf().host().equals(joiner.getSelf().host()))
                .forEach(it -> cluster.getFaults().crash(it, false));

            Scripts.awaitCondition(cluster, joiner::isActive, REMOVAL_DEADLINE);
          });
    }
  }

  private static SimulatedMember restartLastFollower(Cluster cluster) {
    SimulatedMember follower = Scripts.listOrdinary(cluster).getLast();
    cluster.getFaults().crash(follower, false);
    cluster.runFor(Duration.ofSeconds(1));
    return cluster.getFaults().restart(follower);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 12})
  void followerLearnsOfItsEvictionAfterAPause(int pauseSeconds) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(4).withHostCount(1),
        cluster -> {
          SimulatedMember follower = Scripts.listOrdinary(cluster).getLast();

          cluster.getFaults().pause(follower, Duration.ofSeconds(pauseSeconds));
          cluster.runFor(Duration.ofSeconds(pauseSeconds + 1));

          Termination termination = requireNonNull(follower.getApplication().getTermination());
          assertThat(termination.cause()).isEqualTo(Termination.Cause.EVICTED);
          assertThat(termination.detail()).contains("silent to its node");
        });
  }

  @Test
  void swapWaitsUntilAPausedFollowerHasPreparedIt() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(5).withHostCount(1),
        cluster -> {
          List<SimulatedMember> followers = Scripts.listOrdinary(cluster);
          ModuleSpec order = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "rotating-sequencer");

          cluster.getFaults().pause(followers.getLast(), Duration.ofMillis(450));
          var result =
              followers.getFirst().swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(order)));
          cluster.runFor(Duration.ofMillis(400));

          assertThat(followers.getFirst().getStatus().counters()).containsEntry("swap_phase", 1L);
          assertThat(cluster.await(result).state()).isEqualTo(SwapRecord.State.COMPLETED);
        });
  }

  @Test
  void followerReportsItsHealthAndTheArchives() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(6).withHostCount(2).withArchive(ARCHIVE),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(2));
          SimulatedMember follower =
              Scripts.listOrdinary(cluster).stream()
                  .filter(it -> !it.isArchiveMember())
                  .findFirst()
                  .orElseThrow();

          Diagnostics diagnostics = cluster.await(follower.collectDiagnostics());
          cluster.runFor(Duration.ofMillis(600));
          ArchiveStatus archive = follower.getStatus().archive();

          assertThat(diagnostics.findHealth(follower.getSelf()).map(MemberHealth::state))
              .contains(MemberHealth.State.HEALTHY);
          assertThat(archive.members()).hasSize(3);
          assertThat(archive.durableIndex())
              .isGreaterThanOrEqualTo(follower.getApplication().getLastIndex())
              .isPositive();
        });
  }

  @Test
  void membersOfOneHostRestartFromDiskIntoOneNode() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(5).withHostCount(1).withArchive(ARCHIVE),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(2));
          List<SimulatedMember> members = cluster.listActive();

          members.forEach(it -> cluster.getFaults().crash(it, true));
          cluster.runFor(Duration.ofMillis(100));
          members.forEach(cluster.getFaults()::restart);
          Scripts.awaitCondition(
              cluster, () -> cluster.listActive().size() == 5, Duration.ofSeconds(20));

          MemberStatus status = cluster.listActive().getLast().getStatus();
          assertThat(status.archive().generation()).isEqualTo(2);
          assertThat(status.roles().coordinators()).hasSize(1);
        });
  }

  /** The delays cover the joiner's attachment, its admission and its state transfer. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3, 4, 6, 8, 12, 16, 20, 25, 30, 60, 120, 240})
  void joinerSurvivesTheCrashOfItsNodesOnlyMember(int delayMillis) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(4).withHostCount(3),
        cluster -> {
          cluster.forbidEvictions();
          SimulatedMember joiner = cluster.getFaults().join();
          cluster.runFor(Duration.ofMillis(delayMillis));

          cluster.getFaults().crash(cluster.getMembers().get(1), false);

          Scripts.awaitCondition(cluster, joiner::isActive, REMOVAL_DEADLINE);
        });
  }
}
