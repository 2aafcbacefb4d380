package org.baton.simulator;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.api.Termination;
import org.baton.core.platform.Network;
import org.baton.core.storage.record.MemberRecord;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Outcome;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How a member ends once it has left, or has been evicted. */
final class DepartureTest {
  @ParameterizedTest
  @CsvSource({"false, false", "false, true", "true, false", "true, true"})
  void leaverThatMissesItsRemovalReceivesItsLastMessages(boolean hasArchive, boolean allLeave) {
    assertNoViolations(
        1,
        createSettings(5, hasArchive),
        cluster -> {
          SimulatedMember leaver = leaveWithoutInboundFrames(cluster, Duration.ofMillis(900));
          SimulatedMember leader = Scripts.getLeader(cluster);
          awaitCondition(cluster, () -> Scripts.isRemoved(cluster, leaver), TIMEOUT);
          long removalIndex = leader.getApplication().getView().index();
          assertThat(leaver.getApplication().getLastIndex()).isLessThan(removalIndex);
          if (allLeave) {
            cluster.listActive().forEach(cluster.getFaults()::leave);
            assertAllLeave(cluster);
          }

          assertThat(awaitTermination(cluster, leaver).cause()).isEqualTo(Termination.Cause.LEFT);
          assertThat(leaver.getApplication().getLastIndex()).isEqualTo(removalIndex);
        });
  }

  @Test
  void leaverThatCannotReceiveItsLastMessagesIsToldSo() {
    assertNoViolations(
        1,
        ClusterSettings.of(5),
        cluster -> {
          SimulatedMember leaver = leaveWithoutInboundFrames(cluster, Duration.ofSeconds(4));
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setInterceptor(
              it ->
                  it.priority() == Network.Priority.BULK
                          && it.destination().equals(leaver.getSelf())
                      ? Scripts.dropFrame(it)
                      : it);
          cluster.runFor(Duration.ofSeconds(4));
          Termination termination = awaitTermination(cluster, leaver);

          network.setInterceptor(it -> it);

          assertThat(termination.cause()).isEqualTo(Termination.Cause.EVICTED);
          assertThat(termination.detail())
              .endsWith("after index " + leaver.getApplication().getLastIndex());
          assertThat(termination.shouldRejoin()).isFalse();
        });
  }

  @Test
  void leaverRecordsItsRemovalBeforeItTerminates() {
    runScript(
        3,
        cluster -> {
          SimulatedMember leaver = cluster.listActive().getLast();
          cluster.getFaults().slowDisk(leaver, Duration.ofMillis(400), FOREVER);
          cluster.getFaults().leave(leaver);
          awaitTermination(cluster, leaver);

          MemberRecord record =
              assertDoesNotThrow(() -> MemberRecord.read(cluster.getDirectories().getFiles(leaver)))
                  .orElseThrow();
          assertThat(record.view().listVoters()).doesNotContain(leaver.getSelf());
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void lastMemberLeavesDuringItsTakeover(boolean hasArchive) {
    for (int seed = 1; seed <= 10; seed++) {
      assertNoViolations(
          seed,
          createSettings(2, hasArchive).withHostCount(1),
          cluster -> {
            SimulatedMember delegate = cluster.listDelegates().getFirst();
            cluster.getWorkload().stop();
            cluster.getFaults().leave(delegate);
            while (delegate.isRunning()) {
              cluster.runEvents(1, TIMEOUT);
            }
            cluster.listActive().forEach(cluster.getFaults()::leave);
            assertAllLeave(cluster);
          });
    }
  }

  /** A socket client that has asked to leave takes no snapshot. */
  @Test
  void allMembersLeaveWithoutAnotherSnapshot() {
    for (int seed = 1; seed <= 30; seed++) {
      assertNoViolations(
          seed,
          createSettings(5 + seed % 3, true).withHostCount(1 + seed % 5),
          cluster -> {
            for (SimulatedMember member : cluster.listActive().subList(0, 3)) {
              replaceMember(cluster, member);
            }
            SeededRandom random = cluster.getWorld().splitRandom();
            for (SimulatedMember member : cluster.listActive()) {
              cluster.schedule(
                  random.nextNanos(0.01, 100),
                  () -> {
                    cluster.getFaults().failSnapshots(member, FOREVER);
                    cluster.getFaults().leave(member);
                  });
            }
            assertAllLeave(cluster);
          });
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void joinerDoesNotFailBecauseItsDonorsAreLeaving(boolean overlapsRemoval) {
    assertNoViolations(
        1,
        ClusterSettings.of(5),
        cluster -> {
          SimulatedMember leaver = leaveWithoutInboundFrames(cluster, Duration.ofSeconds(2));
          if (!overlapsRemoval) {
            awaitCondition(cluster, () -> Scripts.isRemoved(cluster, leaver), TIMEOUT);
          }
          SimulatedMember leader = Scripts.getLeader(cluster);
          cluster.getFaults().failSnapshots(leader, FOREVER);
          cluster.listActive().forEach(cluster.getFaults()::leave);
          cluster.runFor(Duration.ofMillis(200));
          SimulatedMember joiner = cluster.getFaults().joinThrough(List.of(leader));
          cluster.runFor(Duration.ofSeconds(1));

          assertThat(cluster.sumCounter("snapshot_donors_replaced")).isGreaterThan(8);
          assertThat(joiner.isRunning()).isTrue();
          cluster.getFaults().leave(joiner);
          assertAllLeave(cluster);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evictedMemberIsToldByTheSuccessorsOfItsView(boolean hasArchive) {
    assertNoViolations(
        1,
        createSettings(4, hasArchive),
        cluster -> {
          List<SimulatedMember> members = cluster.listActive();
          SimulatedMember evicted = members.getLast();
          Scripts.disableRetransmission(cluster);
          cluster.getFaults().partition(List.of(evicted), false, FOREVER);
          awaitCondition(cluster, () -> Scripts.isRemoved(cluster, evicted), TIMEOUT);
          members.subList(0, 3).forEach(member -> replaceMember(cluster, member));
          cluster.getFaults().liftAll();

          assertThat(awaitTermination(cluster, evicted).cause())
              .isEqualTo(Termination.Cause.EVICTED);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evictedMemberIsToldByMembersAtNewAddresses(boolean hasArchive) {
    assertEvictedMemberIsTold(hasArchive, Duration.ZERO);
  }

  @Test
  void evictedMemberIsToldPromptlyAfterALongIsolation() {
    assertEvictedMemberIsTold(false, Duration.ofMinutes(3));
  }

  @Test
  void evictedMemberIsToldByMembersAtNewAddressesAfterTheirRestart() {
    assertEvictedMemberIsTold(
        true,
        cluster -> {
          // The members with the indexes 0 and 1 have left, and 2 is the evicted one.
          List<SimulatedMember> group =
              cluster.listRunning().stream().filter(it -> it.getIndex() > 2).toList();
          RestartScripts.losePower(cluster, group);
          List<SimulatedMember> restarted = RestartScripts.restart(cluster, group);
          awaitCondition(
              cluster, () -> restarted.stream().allMatch(SimulatedMember::isActive), TIMEOUT);
        },
        Termination.Cause.RESTARTED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void evictedMemberIsToldAfterAFirewallHasRejectedItsPolls(boolean hasArchive) {
    assertNoViolations(
        1,
        createSettings(3, hasArchive).withHostCount(5),
        cluster -> {
          List<SimulatedMember> members = cluster.listActive();
          SimulatedMember evicted = members.getLast();
          cluster.getFaults().rejectConnections(evicted, FOREVER);
          awaitCondition(cluster, () -> Scripts.isRemoved(cluster, evicted), TIMEOUT);
          replaceAtNewAddresses(cluster, members.subList(0, 2));
          cluster.runFor(Duration.ofSeconds(8));
          cluster.getFaults().liftAll();

          assertThat(awaitTermination(cluster, evicted).cause())
              .isEqualTo(Termination.Cause.EVICTED);
        });
  }

  @Test
  void refusingAddressIsPolledUntilAnotherGroupListensThere() {
    assertNoViolations(
        1,
        ClusterSettings.of(3),
        cluster -> {
          SimulatedMember crashed = cluster.listCoordinators().getLast();
          Peer peer = crashed.getSelf();
          cluster.getFaults().crash(crashed, false);
          cluster.runFor(Duration.ofSeconds(10));
          List<Frame> polls = new ArrayList<>();
          cluster
              .getWorld()
              .getNetwork()
              .setInterceptor(
                  frame -> {
                    if (frame.destination().equals(peer)) {
                      polls.add(frame);
                    }
                    return frame;
                  });
          cluster.runFor(Duration.ofSeconds(18));
          assertThat(polls).hasSizeBetween(3, 4);

          polls.getLast().source().reportHandshakeRefused(peer, "the group differs");
          polls.clear();
          cluster.runFor(Duration.ofSeconds(12));

          assertThat(polls).isEmpty();
        });
  }

  private static void assertEvictedMemberIsTold(boolean hasArchive, Duration isolation) {
    assertEvictedMemberIsTold(
        hasArchive, cluster -> cluster.runFor(isolation), Termination.Cause.EVICTED);
  }

  private static void assertEvictedMemberIsTold(
      boolean hasArchive, Consumer<Cluster> duringIsolation, Termination.Cause expectedCause) {
    assertNoViolations(
        1,
        createSettings(3, hasArchive).withHostCount(5),
        cluster -> {
          List<SimulatedMember> members = cluster.listActive();
          SimulatedMember evicted = members.getLast();
          SimulatedNetwork.LinkSet links =
              (source, destination) ->
                  source == evicted.getIndex() || destination == evicted.getIndex();
          Scripts.disableRetransmission(cluster);
          cluster.getWorld().getNetwork().block(links);
          cluster.getFaults().partition(List.of(evicted), false, FOREVER);
          awaitCondition(cluster, () -> Scripts.isRemoved(cluster, evicted), TIMEOUT);
          replaceAtNewAddresses(cluster, members.subList(0, 2));
          duringIsolation.accept(cluster);
          cluster.getFaults().liftAll();
          cluster.getWorld().getNetwork().unblock(links);

          assertThat(awaitTermination(cluster, evicted).cause()).isEqualTo(expectedCause);
        });
  }

  @Test
  void leaveOfACoordinatingLearnerIsReportedAsARoleChange() {
    assertNoViolations(
        1,
        createSettings(2, true).withHostCount(3),
        cluster -> {
          SimulatedMember observer = cluster.listActive().getFirst();
          SimulatedMember learner = cluster.getFaults().join();
          cluster.getFaults().fillDisk(learner, 0, FOREVER);
          for (int count = 0; count < 3; count++) {
            awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);
          }
          cluster.runFor(Duration.ofSeconds(1));
          assertThat(observer.getApplication().getCoordinators()).contains(learner.getSelf());
          cluster.getFaults().leave(learner);
          cluster.runFor(Duration.ofSeconds(1));

          assertThat(observer.getApplication().getCoordinators())
              .doesNotContain(learner.getSelf())
              .isEqualTo(observer.getStatus().roles().coordinators());
        });
  }

  @Test
  void leaveWaitsForTheRemovalOfAMemberThatHasJustCrashed() {
    Scripts.assertPasses(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listCoordinators();
          cluster.getFaults().crash(members.get(1), true);
          cluster.runFor(Duration.ofMillis(5));
          cluster.getFaults().leave(members.getLast());

          assertThat(awaitTermination(cluster, members.getLast()).cause())
              .isEqualTo(Termination.Cause.LEFT);
        });
  }

  @Test
  void leaverThatWaitsForItsHungDiskDelaysNoOtherLeave() {
    assertNoViolations(
        1,
        createSettings(3, true),
        cluster -> {
          SimulatedMember hung = cluster.listCoordinators().getLast();
          cluster.getFaults().hangDisk(hung, FOREVER);
          cluster.getFaults().leave(hung);
          awaitCondition(cluster, () -> Scripts.isRemoved(cluster, hung), TIMEOUT);
          cluster.listActive().forEach(cluster.getFaults()::leave);

          awaitCondition(cluster, () -> cluster.listRunning().equals(List.of(hung)), TIMEOUT);
          assertAllLeave(cluster);
        });
  }

  @Test
  void leaveWaitsForTheRemovalOfAFollowerThatHasJustStopped() {
    assertNoViolations(
        1,
        ClusterSettings.of(3).withHostCount(2),
        cluster -> {
          SimulatedMember leaver = cluster.getMembers().get(1);
          cluster.getFaults().pause(cluster.getMembers().getLast(), FOREVER);
          cluster.runFor(Duration.ofMillis(5));
          cluster.getFaults().leave(leaver);

          assertThat(awaitTermination(cluster, leaver).cause()).isEqualTo(Termination.Cause.LEFT);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 3})
  void evictionWaitsForTheRemovalOfAMemberThatHasJustStopped(int hostCount) {
    assertNoViolations(
        1,
        ClusterSettings.of(3).withHostCount(hostCount),
        cluster -> {
          SimulatedMember leader = Scripts.getLeader(cluster);
          SimulatedMember evicted = cluster.getMembers().get(1);
          cluster.getFaults().blockConsumer(evicted, Duration.ofSeconds(6));
          cluster.runFor(Duration.ofSeconds(2));
          cluster.getFaults().pause(cluster.getMembers().getLast(), FOREVER);
          cluster.runFor(Duration.ofMillis(5));

          for (int count = 0; count < 40; count++) {
            var _ = leader.requestEviction(evicted);
            cluster.runFor(Duration.ofMillis(100));
          }

          assertThat(leader.getApplication().getView().members()).containsExactly(leader.getSelf());
        });
  }

  private static ClusterSettings createSettings(int memberCount, boolean hasArchive) {
    return hasArchive
        ? RestartScripts.createSettings(memberCount)
        : ClusterSettings.of(memberCount);
  }

  static void assertNoViolations(long seed, ClusterSettings settings, Consumer<Cluster> script) {
    Outcome outcome =
        new Simulation(
                seed, settings, Boolean.getBoolean("baton.trace") ? System.out::println : null)
            .run(Scripts.addLoad(script));
    assertThat(outcome.violations()).as("violations with seed %d", seed).isEmpty();
  }

  private static SimulatedMember leaveWithoutInboundFrames(Cluster cluster, Duration duration) {
    cluster.getWorkload().stop();
    cluster.runFor(Duration.ofSeconds(1));
    SimulatedMember leaver = Scripts.listOrdinary(cluster).getLast();
    Scripts.disableRetransmission(cluster);
    cluster.getFaults().partition(List.of(leaver), true, duration);
    Scripts.getLeader(cluster).send(new byte[16]);
    cluster.runFor(Duration.ofMillis(10));
    cluster.getFaults().leave(leaver);
    return leaver;
  }

  private static void replaceMember(Cluster cluster, SimulatedMember member) {
    cluster.getFaults().leave(member);
    awaitTermination(cluster, member);
    awaitCondition(cluster, cluster.getFaults().restart(member)::isActive, TIMEOUT);
  }

  private static void replaceAtNewAddresses(Cluster cluster, List<SimulatedMember> members) {
    for (SimulatedMember member : members) {
      awaitCondition(cluster, cluster.getFaults().joinThrough(List.of(member))::isActive, TIMEOUT);
      cluster.getFaults().leave(member);
      awaitTermination(cluster, member);
    }
  }

  private static void assertAllLeave(Cluster cluster) {
    for (SimulatedMember member : List.copyOf(cluster.getIncarnations())) {
      assertThat(awaitTermination(cluster, member))
          .as("%s in %s", member, cluster.getSettings())
          .isEqualTo(new Termination(Termination.Cause.LEFT, "it left"));
    }
  }

  private static Termination awaitTermination(Cluster cluster, SimulatedMember member) {
    awaitCondition(cluster, () -> !member.isRunning(), Duration.ofSeconds(10));
    return requireNonNull(member.getApplication().getTermination());
  }
}
