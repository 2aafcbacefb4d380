package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.getPendingRestart;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.listOthers;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.baton.core.system.ChannelIds;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cost.CostModel;
import org.baton.simulator.cost.Hardware;
import org.baton.simulator.cost.Host;
import org.baton.simulator.platform.Frame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The work of a restart is linear in the members, and slowness does not end it. */
final class LargeRestartTest {
  private static final int MEMBER_COUNT = 60;
  private static final int HOST_COUNT = 6;
  private static final int ARCHIVE_COUNT = 5;
  private static final Duration TIMEOUT = Duration.ofSeconds(30);
  private static final ClusterSettings SETTINGS =
      ClusterSettings.of(MEMBER_COUNT)
          .withHostCount(HOST_COUNT)
          .withArchive(new ClusterSettings.Archive(ARCHIVE_COUNT, 1 << 20));

  @ParameterizedTest(name = "after a shutdown: {0}")
  @ValueSource(booleans = {false, true})
  void firstCandidateFinishesOnSlowProcesses(boolean shutsDown) {
    runScript(
        SETTINGS,
        cluster -> {
          if (shutsDown) {
            cluster.await(cluster.listActive().getFirst().shutDownGroup());
            awaitCondition(cluster, () -> cluster.listRunning().isEmpty(), TIMEOUT);
          }
          losePower(cluster, cluster.listRunning());
          // The founder has the load of 400 members at 100 us per frame.
          Hardware hardware = applyCosts(cluster, 670_000, 40_000_000);

          List<SimulatedMember> members = restart(cluster, List.copyOf(cluster.getMembers()));
          awaitCondition(cluster, () -> cluster.listActive().size() == MEMBER_COUNT, TIMEOUT);

          assertThat(members).allMatch(SimulatedMember::isActive);
          assertThat(members.getFirst().getStatus().archive().generation()).isEqualTo(2);
          assertThat(hardware.getHandshakeCount()).isLessThan(20L * MEMBER_COUNT);
        });
  }

  @Test
  void waitingMembersOpenFewConnectionsAndNameOnlyMissingDirectories() {
    runScript(
        SETTINGS,
        cluster -> {
          List<SimulatedMember> missing = listArchiving(cluster).subList(0, 2);
          List<SimulatedMember> others = listOthers(cluster, missing);
          losePower(cluster, cluster.listRunning());
          Hardware hardware = applyCosts(cluster, 0, 0);
          List<SimulatedMember> waiting = restart(cluster, others);
          cluster.runFor(Duration.ofSeconds(2));
          List<Frame> frames = recordPolls(cluster);
          cluster.runFor(Duration.ofSeconds(10));

          assertThat(hardware.getHandshakeCount()).isLessThan(10L * MEMBER_COUNT);
          assertThat(waiting)
              .allSatisfy(
                  member -> {
                    assertThat(countFramesTo(member, frames)).isLessThan(10 * 600);
                    assertThat(getPendingRestart(member).unmetRequirement())
                        .startsWith("too few archives have answered");
                  });
          restart(cluster, missing);
        });
  }

  @Test
  void pausedMemberBuildsUpNoBacklog() {
    runScript(
        5,
        cluster -> {
          List<SimulatedMember> archives = listArchiving(cluster);
          List<SimulatedMember> others = listOthers(cluster, archives.subList(0, 2));
          losePower(cluster, cluster.listRunning());
          restart(cluster, others);
          SimulatedMember paused = cluster.getFaults().restart(archives.getFirst());
          cluster.runFor(Duration.ofSeconds(1));

          cluster.getFaults().pause(paused, Duration.ofSeconds(2));
          List<Frame> frames = recordPolls(cluster);
          cluster.runFor(Duration.ofSeconds(2));

          assertThat(frames)
              .filteredOn(it -> Scripts.getChannelId(it) == ChannelIds.RESTART)
              .filteredOn(it -> it.destination().equals(paused.getSelf()))
              .hasSizeBetween(others.size(), 5 * others.size());
          cluster.getFaults().restart(archives.get(1));
        });
  }

  @Test
  void provisionalGenerationOutlastsItsLease() {
    runScript(
        3,
        cluster -> {
          losePower(cluster, cluster.listRunning());
          List<SimulatedMember> members = restart(cluster, List.copyOf(cluster.getMembers()));
          // From the first admission on, the nodes get no frames, and only the members do.
          AtomicBoolean hasAdmitted = new AtomicBoolean();
          cluster
              .getWorld()
              .getNetwork()
              .setInterceptor(
                  frame -> {
                    if (Scripts.getChannelId(frame) == ChannelIds.WELCOME) {
                      hasAdmitted.set(true);
                    } else if (hasAdmitted.get() && !isPoll(frame)) {
                      return Scripts.dropFrame(frame);
                    }
                    return frame;
                  });
          awaitCondition(cluster, hasAdmitted::get, TIMEOUT);
          cluster.runFor(Duration.ofSeconds(7));
          assertThat(members).noneMatch(SimulatedMember::isActive);

          cluster.getWorld().getNetwork().setInterceptor(frame -> frame);
          awaitCondition(cluster, () -> cluster.listActive().size() == members.size(), TIMEOUT);

          assertThat(members).allMatch(SimulatedMember::isActive);
        });
  }

  /** Applies to the processes that start from now on. */
  private static Hardware applyCosts(Cluster cluster, long frameNanos, long handshakeNanos) {
    return new Hardware(
        cluster.getWorld(),
        new CostModel(20_000, frameNanos, 1, handshakeNanos, 200),
        Collections.nCopies(HOST_COUNT, Host.Capacity.withSpeed(1)));
  }

  private static List<Frame> recordPolls(Cluster cluster) {
    List<Frame> frames = new ArrayList<>();
    cluster
        .getWorld()
        .getNetwork()
        .setInterceptor(
            frame -> {
              if (isPoll(frame)) {
                frames.add(frame);
              }
              return frame;
            });
    return frames;
  }

  private static boolean isPoll(Frame frame) {
    int channelId = Scripts.getChannelId(frame);
    return channelId == ChannelIds.RESTART || channelId == ChannelIds.ADMISSION;
  }

  private static long countFramesTo(SimulatedMember member, List<Frame> frames) {
    String address = member.getSelf().address();
    return frames.stream().filter(it -> it.destination().address().equals(address)).count();
  }
}
