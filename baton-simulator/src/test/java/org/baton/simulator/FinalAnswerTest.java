package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import org.baton.api.MemberStatus;
import org.baton.api.MessageId;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Resolution;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.api.View;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Milestone;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.junit.jupiter.api.Test;

/** No member gives a final answer that a crash can still change. */
final class FinalAnswerTest {
  private static final ModuleSpec SWIM = ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "swim");

  @Test
  void resolutionHoldsIfTheRestartIsRepeatedWithALongerArchive() {
    runScript(
        ClusterSettings.of(4).withArchive(new ClusterSettings.Archive(4, 1 << 20)),
        cluster -> {
          List<SimulatedMember> lagging = cluster.listActive().subList(0, 3);
          SimulatedMember sender = lagging.getFirst();
          lagging.forEach(member -> cluster.getFaults().hangDisk(member, FOREVER));
          var id = new MessageId(sender.getSelf().id(), sender.send(new byte[16]));
          cluster.runFor(Duration.ofMillis(300));
          losePower(cluster, cluster.listRunning());
          cluster.getFaults().liftAll();

          List<SimulatedMember> early = restart(cluster, lagging);
          Set<Resolution> answers = EnumSet.noneOf(Resolution.class);
          awaitCondition(
              cluster,
              () -> {
                early.forEach(member -> answers.add(member.resolve(id)));
                answers.remove(Resolution.PENDING);
                return !answers.isEmpty();
              },
              TIMEOUT);
          restartAll(cluster);

          assertThat(answers).containsExactly(cluster.listActive().getFirst().resolve(id));
        });
  }

  @Test
  void swapIsPreparingUntilItsOutcomeIsDurable() {
    runScript(
        3,
        cluster -> {
          SimulatedMember member = cluster.listActive().getFirst();
          hangAllDisks(cluster);
          var result = member.swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(SWIM)));
          cluster.runFor(Duration.ofSeconds(3));
          SimulatedMember joiner = admitJoiner(cluster);

          assertThat(member.getStatus().swaps())
              .extracting(SwapRecord::state)
              .containsExactly(SwapRecord.State.PREPARING);
          assertThat(member.getStatus().modules()).isNotEmpty().doesNotContain(SWIM);
          assertThat(joiner.getStatus().swaps()).isEmpty();

          cluster.getFaults().liftAll();
          SwapRecord outcome = cluster.await(result);
          assertThat(member.getStatus().swaps()).containsExactly(outcome);
          assertThat(member.getStatus().modules()).contains(SWIM);
        });
  }

  @Test
  void joinerReportsNoDurableIndexThatTheDisksLack() {
    runScript(
        3,
        cluster -> {
          SimulatedMember member = cluster.listActive().getFirst();
          hangAllDisks(cluster);
          cluster.runFor(Duration.ofMillis(500));

          assertThat(admitJoiner(cluster).getStatus().archive().durableIndex())
              .isLessThanOrEqualTo(member.getStatus().archive().durableIndex());
        });
  }

  @Test
  void senderIsUnknownOnlyToAMemberWithCurrentState() {
    Scripts.assertPasses(
        5,
        cluster -> {
          SimulatedMember isolated = Scripts.listOrdinary(cluster).getLast();
          cluster.getFaults().partition(List.of(isolated), false, FOREVER);
          SimulatedMember sender = cluster.getFaults().join();
          awaitCondition(cluster, sender::isActive, TIMEOUT);
          var sentId = new MessageId(sender.getSelf().id(), sender.send(new byte[16]));
          var foreignId = new MessageId(42, 1);
          for (int count = 0; count < 50; count++) {
            assertThat(isolated.resolve(sentId)).isEqualTo(Resolution.PENDING);
            sender.resolve(foreignId);
            cluster.runFor(Duration.ofMillis(10));
          }

          assertThat(sender.resolve(foreignId)).isEqualTo(Resolution.SENDER_UNKNOWN);
        });
  }

  /** The view record lists only 256 departures. The archive has the others. */
  @Test
  void restartKeepsMoreDeparturesThanTheViewRecord() {
    runScript(
        3,
        cluster -> {
          cluster.getWorkload().stop();
          SimulatedMember sender = cluster.getFaults().join();
          awaitCondition(cluster, sender::isActive, TIMEOUT);
          var id = new MessageId(sender.getSelf().id(), sender.send(new byte[16]));
          cluster.runFor(Duration.ofSeconds(1));
          for (int count = 0; count < 270; count++) {
            SimulatedMember crashed = cluster.getMembers().getLast();
            cluster.getFaults().crash(crashed, false);
            cluster.runFor(Duration.ofMillis(1));
            SimulatedMember successor = cluster.getFaults().restart(crashed);
            awaitCondition(cluster, () -> successor.getStatus().hasMajority(), TIMEOUT);
          }
          cluster.runFor(Duration.ofSeconds(4));
          restartAll(cluster);

          SimulatedMember member = cluster.listActive().getFirst();
          assertThat(member.getStatus().departures()).hasSizeGreaterThan(257);
          assertThat(member.resolve(id)).isEqualTo(Resolution.DELIVERED);
        });
  }

  @Test
  void statusIsAsRecentAsTheRunningCallback() {
    runScript(
        RestartScripts.createSettings(4).withHostCount(2),
        cluster -> {
          List<Long> lags = new ArrayList<>();
          cluster.getWorkload().start(Workload.Settings.steady(1000));
          for (SimulatedMember member : cluster.listActive()) {
            member
                .getApplication()
                .setMessageObserver(
                    message ->
                        lags.add(message.index() - member.getStatus().archive().durableIndex()));
          }
          for (SimulatedMember leaver : cluster.listActive().subList(0, 3)) {
            cluster.getFaults().leave(leaver);
            awaitCondition(cluster, () -> !leaver.isRunning(), TIMEOUT);
          }

          awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);

          assertThat(Collections.max(lags)).isZero();
        });
  }

  @Test
  void departureIsListedOnlyOnceItsMessagesAreDurable() {
    runScript(
        3,
        cluster -> {
          SimulatedMember observer = cluster.listActive().getFirst();
          SimulatedMember sender = cluster.listActive().getLast();
          cluster
              .listActive()
              .forEach(it -> cluster.getFaults().slowDisk(it, Duration.ofMillis(300), FOREVER));
          sender.send(new byte[16]);
          cluster.runFor(Duration.ofMillis(200));
          cluster.getFaults().crash(sender, false);
          awaitCondition(cluster, () -> observer.getStatus().view().members().size() == 2, TIMEOUT);

          assertThat(observer.getStatus().departures()).isEmpty();
          cluster.getFaults().liftAll();
          awaitCondition(cluster, () -> Scripts.isRemoved(cluster, sender), TIMEOUT);
          assertThat(observer.getStatus().departures()).hasSize(1);
        });
  }

  @Test
  void statusFollowsTheReplayOfTheArchive() {
    runScript(
        3,
        cluster -> {
          SwapRecord swap = Scripts.swap(cluster, SWIM);
          awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);
          View lastView = cluster.listActive().getLast().getApplication().getView();
          losePower(cluster, cluster.listRunning());
          List<MemberStatus> statuses = new ArrayList<>();
          cluster.setObserver(
              (milestone, member) -> {
                if (milestone == Milestone.VIEW_INSTALLED
                    && member.getApplication().getView().equals(lastView)) {
                  statuses.add(member.getStatus());
                }
              });
          restartAll(cluster);

          assertThat(statuses).extracting(MemberStatus::view).containsExactly(lastView);
          assertThat(statuses.getFirst().swaps()).containsExactly(swap);
          assertThat(statuses.getFirst().orderedIndex()).isGreaterThanOrEqualTo(lastView.index());
        });
  }

  private static void hangAllDisks(Cluster cluster) {
    cluster.listActive().forEach(member -> cluster.getFaults().hangDisk(member, FOREVER));
  }

  private static SimulatedMember admitJoiner(Cluster cluster) {
    SimulatedMember joiner = cluster.getFaults().join();
    awaitCondition(cluster, () -> joiner.getStatus().hasMajority(), TIMEOUT);
    return joiner;
  }
}
