package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import java.util.Random;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.baton.core.service.NodeChoice;
import org.baton.core.system.ChannelIds;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.Frame;
import org.baton.spi.codec.Codec;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Members that join slowly form one node on their host, and none is evicted. */
final class SlowJoinTest {
  private static final int HOST_COUNT = 4;
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  @ParameterizedTest(name = "pause of {0} s, the leader changes: {1}")
  @CsvSource({"2, false", "2, true", "6, false", "6, true"})
  void pausedCreatorGivesUpItsNode(int pauseSeconds, boolean changesLeader) {
    assertOneNode(
        1,
        (cluster, joiners) -> {
          cluster
              .getFaults()
              .pause(awaitCreator(cluster, joiners), Duration.ofSeconds(pauseSeconds));
          if (changesLeader) {
            cluster.getFaults().pause(Scripts.getLeader(cluster), Duration.ofMillis(900));
          }
        });
  }

  /** The delays cover the creator's admission, and the attachment of the others. */
  @ParameterizedTest
  @ValueSource(ints = {2, 8, 120, 200, 205})
  void joinersWaitForAPausedDelegateThatIsALearner(int delayMillis) {
    assertOneNode(
        1,
        (cluster, joiners) -> {
          SimulatedMember creator = awaitCreator(cluster, joiners);
          cluster.getFaults().blockConsumer(creator, Duration.ofSeconds(1));
          cluster.runFor(Duration.ofMillis(delayMillis));
          cluster.getFaults().pause(creator, Duration.ofSeconds(4));
        });
  }

  static IntStream listSeeds() {
    return IntStream.rangeClosed(1, Integer.getInteger("baton.seeds", 10));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void lateAndRepeatedAnswersChangeNoChoice(int seed) {
    assertOneNode(
        seed,
        (cluster, joiners) -> {
          Random random = new Random(seed);
          long endNanos = cluster.getWorld().getNanos() + Duration.ofSeconds(6).toNanos();
          cluster
              .getWorld()
              .getNetwork()
              .setInterceptor(
                  frame -> {
                    if (Scripts.getChannelId(frame) != ChannelIds.ADMISSION
                        || cluster.getWorld().getNanos() > endNanos) {
                      return frame;
                    }
                    cluster.getMembers().stream()
                        .filter(it -> it.getSelf().address().equals(frame.destination().address()))
                        .forEach(
                            it ->
                                cluster.schedule(
                                    random.nextLong(3_000_000_000L),
                                    () -> it.getProcess().receive(frame)));
                    return random.nextInt(4) == 0 ? frame : Scripts.dropFrame(frame);
                  });
        });
  }

  /** The joiner leaves a paused voter's node, which then resumes and executes its admission. */
  @Test
  void learnerThatHasDetachedMayApplyForAnotherNode() {
    runAfterNamingNode(
        (cluster, delegate, joiner) -> {
          cluster
              .getWorld()
              .getNetwork()
              .setInterceptor(
                  frame -> isApplication(frame, joiner) ? Scripts.dropFrame(frame) : frame);
          cluster.getFaults().pause(delegate, Duration.ofMillis(1700));
          cluster.runFor(Duration.ofSeconds(5));
          cluster.getWorld().getNetwork().setInterceptor(frame -> frame);
        });
  }

  @Test
  @KnownIssue(
      value = "H104: a joiner leaves a paused delegate, which resumes before its eviction",
      failure = ".*delegates of the host.* expected: 1L but was: 2L ?")
  void joinerSharesTheNodeOfADelegateThatResumes() {
    runAfterNamingNode(
        (cluster, delegate, joiner) -> {
          cluster.getFaults().pause(delegate, Duration.ofMillis(1700));
          awaitCondition(cluster, joiner::isActive, TIMEOUT);
          cluster.runFor(Duration.ofSeconds(5));

          assertThat(
                  cluster.listActive().stream()
                      .filter(it -> it.getSelf().host().equals(joiner.getSelf().host()))
                      .mapToLong(it -> it.getStatus().counters().get("is_delegate"))
                      .sum())
              .as("delegates of the host")
              .isEqualTo(1);
        });
  }

  /** The group may evict a crashed node, with its learners, in under 1.5 s. */
  @Test
  void joinerLeavesACrashedNodeBeforeItsEviction() {
    runAfterNamingNode(
        (cluster, delegate, joiner) -> {
          cluster.getFaults().crash(delegate, false);
          cluster.runFor(Duration.ofSeconds(1));

          assertThat(cluster.getWorld().findNode(joiner.getSelf().id())).isPresent();
        });
  }

  private interface JoinScript {
    void run(Cluster cluster, SimulatedMember delegate, SimulatedMember joiner);
  }

  /**
   * Runs {@code script} as a joiner names a node of one member to the leader. It must then join.
   */
  private static void runAfterNamingNode(JoinScript script) {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(12).withHostCount(6),
        cluster -> {
          SimulatedMember follower = cluster.getMembers().get(11);
          cluster.getFaults().leave(follower);
          cluster.runFor(Duration.ofSeconds(1));
          SimulatedMember delegate = cluster.getMembers().get(5);
          SimulatedMember joiner = cluster.getFaults().restart(follower);
          AtomicBoolean hasNamedNode = new AtomicBoolean();
          cluster
              .getWorld()
              .getNetwork()
              .setInterceptor(
                  frame -> {
                    if (isApplication(frame, joiner) && namesNode(frame, delegate.getSelf().id())) {
                      hasNamedNode.set(true);
                    }
                    return frame;
                  });
          runEventsUntil(cluster, hasNamedNode::get);

          script.run(cluster, delegate, joiner);

          awaitCondition(cluster, joiner::isActive, TIMEOUT);
        });
  }

  private static boolean isApplication(Frame frame, SimulatedMember joiner) {
    return frame.source().getSelf().equals(joiner.getSelf())
        && Scripts.getChannelId(frame) == ChannelIds.ADMISSION;
  }

  private static boolean namesNode(Frame frame, long nodeId) {
    byte[] choice = Codec.of(NodeChoice.class).encode(new NodeChoice(nodeId, List.of()));
    return HexFormat.of().formatHex(frame.header()).contains(HexFormat.of().formatHex(choice));
  }

  private static SimulatedMember awaitCreator(Cluster cluster, List<SimulatedMember> joiners) {
    Predicate<SimulatedMember> hasCreatedNode =
        it -> cluster.getWorld().findNode(it.getSelf().id()).isPresent();
    runEventsUntil(cluster, () -> joiners.stream().anyMatch(hasCreatedNode));
    return joiners.stream().filter(hasCreatedNode).findFirst().orElseThrow();
  }

  /** Stops at the very event that meets {@code condition}. */
  private static void runEventsUntil(Cluster cluster, BooleanSupplier condition) {
    long deadlineNanos = cluster.getWorld().getNanos() + TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      assertThat(cluster.getWorld().getNanos()).isLessThan(deadlineNanos);
      cluster.runEvents(1, Duration.ofSeconds(1));
    }
  }

  /** Restarts the four members of one host, and applies {@code faults} to their joins. */
  private static void assertOneNode(int seed, BiConsumer<Cluster, List<SimulatedMember>> faults) {
    Scripts.assertPasses(
        seed,
        ClusterSettings.of(4 * HOST_COUNT).withHostCount(HOST_COUNT),
        cluster -> {
          List<SimulatedMember> host =
              cluster.getMembers().stream().filter(it -> it.getIndex() % HOST_COUNT == 3).toList();
          host.forEach(cluster.getFaults()::leave);
          cluster.runFor(Duration.ofSeconds(1));
          List<SimulatedMember> joiners = host.stream().map(cluster.getFaults()::restart).toList();

          faults.accept(cluster, joiners);
          awaitCondition(
              cluster, () -> joiners.stream().allMatch(SimulatedMember::isActive), TIMEOUT);

          assertThat(joiners)
              .filteredOn(it -> it.getStatus().counters().get("is_delegate") == 1)
              .hasSize(1);
        });
  }
}
