package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.listOthers;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restartAll;
import static org.baton.simulator.Scripts.awaitCondition;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.baton.api.Member;
import org.baton.api.NameException;
import org.baton.api.NamedSendResult;
import org.baton.api.NamedSendResult.Accepted;
import org.baton.api.NamedSendResult.Refused;
import org.baton.api.NamedSendResult.Repeated;
import org.baton.api.NamedSendResult.Unknown;
import org.baton.api.NamedSender;
import org.baton.api.Refusal;
import org.baton.checker.history.RecordedSender;
import org.baton.core.platform.Release;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Workload;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The checker also compares each answer here with the deliveries of all members. */
final class NamedSenderTest {
  private static final String NAME = "gateway-七";
  private static final ClusterSettings SHARED_HOSTS = ClusterSettings.of(6).withHostCount(3);

  private long payloadCount;

  @Test
  void nextOwnerContinuesAfterTheLastNumberAndRepeatsNothing() {
    runScript(
        cluster -> {
          SimulatedMember first = cluster.getMembers().get(4);
          RecordedSender sender = cluster.await(first.openSender(NAME));
          assertThat(sender.getAcceptedNumber()).isZero();
          assertThat(sendAll(cluster, sender, 1, 2, 2, 7))
              .containsExactly(new Accepted(1), new Accepted(2), new Repeated(2), new Accepted(7));
          cluster.getFaults().crash(first, true);

          RecordedSender successor = open(cluster, 0);
          assertThat(successor.getAcceptedNumber()).isEqualTo(7);
          assertThat(sendAll(cluster, successor, 2, 7, 8))
              .containsExactly(new Repeated(2), new Repeated(7), new Accepted(8));
          SimulatedMember joiner = cluster.getFaults().join();
          awaitCondition(cluster, joiner::isActive, TIMEOUT);
          assertThat(joiner.getSenderNames()).isEqualTo(Map.of(NAME, 8L));
        });
  }

  @Test
  void messagesInFlightOfAnOlderOwnerAreFenced() {
    runScript(
        cluster -> {
          SimulatedMember older = cluster.getMembers().getLast();
          RecordedSender sender = cluster.await(older.openSender(NAME));
          sendAll(cluster, sender, 1);
          cluster.getFaults().delay(older, Duration.ofMillis(300), Duration.ofSeconds(1));
          CompletableFuture<NamedSendResult> late = send(sender, 2);
          long unnamedSequence = older.send(new byte[20]);

          RecordedSender successor = open(cluster, 0);
          assertThat(successor.getAcceptedNumber()).isEqualTo(1);
          assertThat(sendAll(cluster, successor, 2)).containsExactly(new Accepted(2));

          assertThat(cluster.await(late)).isEqualTo(new Refused(2, Refusal.FENCED));
          assertThat(send(sender, 3)).isCompletedWithValue(new Refused(3, Refusal.FENCED));
          assertFails(cluster, sender.retire(), NameException.Reason.FENCED, "newer owner");
          assertThat(older.getAcceptedSequence()).isGreaterThanOrEqualTo(unnamedSequence);
        });
  }

  @Test
  void refusedOrSkippedNumberIsNeverConfirmedAsARepetition() {
    runScript(
        cluster -> {
          RecordedSender sender = open(cluster, 1);
          assertThat(sender.send(1, new byte[Member.MAX_MESSAGE_BYTES + 1]))
              .isCompletedWithValue(new Refused(1, Refusal.TOO_LARGE));
          assertThat(sendAll(cluster, sender, 2, 1, 3, 2, 3, 6))
              .containsExactly(
                  new Refused(2, Refusal.OUT_OF_ORDER),
                  new Accepted(1),
                  new Refused(3, Refusal.OUT_OF_ORDER),
                  new Accepted(2),
                  new Accepted(3),
                  new Accepted(6));
          assertThat(cluster.await(sender.send(7, new byte[Member.MAX_MESSAGE_BYTES])))
              .isEqualTo(new Accepted(7));
        });
  }

  /** Repetitions take credit, but no index that the pace could pass. */
  @Test
  void idleGroupConfirmsMoreRepetitionsThanOneWindow() {
    runScript(
        cluster -> {
          cluster.getWorkload().stop();
          RecordedSender sender = open(cluster, 4);
          sendAll(cluster, sender, 20_000);
          RecordedSender successor = open(cluster, 5);

          assertThat(sendAll(cluster, successor, LongStream.rangeClosed(1, 20_001).toArray()))
              .endsWith(new Repeated(20_000), new Accepted(20_001));
        });
  }

  @Test
  void retiredNameStartsAgain() {
    runScript(
        cluster -> {
          RecordedSender sender = open(cluster, 3);
          CompletableFuture<NamedSendResult> last = send(sender, 5);
          cluster.await(sender.retire());

          assertThat(last).isCompletedWithValue(new Accepted(5));
          assertThat(send(sender, 6)).isCompletedWithValue(new Refused(6, Refusal.FENCED));
          assertThat(cluster.getMembers().get(3).getSenderNames()).isEmpty();
          assertThat(sendAll(cluster, open(cluster, 2), 1)).containsExactly(new Accepted(1));
        });
  }

  @Test
  void fullTableOfLongNamesSurvivesATakeoverAndARestart() {
    RestartScripts.runScript(
        RestartScripts.createSettings(6).withHostCount(3),
        cluster -> {
          SimulatedMember member = cluster.getMembers().getLast();
          List<CompletableFuture<RecordedSender>> openings =
              IntStream.range(0, NamedSender.MAX_NAME_COUNT)
                  .mapToObj(index -> member.openSender("%064d".formatted(index)))
                  .toList();
          assertFails(
              cluster, member.openSender(NAME), NameException.Reason.TOO_MANY_NAMES, "4096 names");
          var sends = openings.stream().map(opening -> send(opening.join(), 9)).toList();
          assertThat(sends.stream().map(cluster::await)).containsOnly(new Accepted(9));
          cluster.await(openings.getFirst().join().retire());
          cluster.getFaults().crash(cluster.listDelegates().getFirst(), false);
          sendAll(cluster, cluster.await(member.openSender(NAME)), 9);

          restartAll(cluster);

          assertThat(cluster.getMembers().getFirst().getSenderNames().values())
              .hasSize(NamedSender.MAX_NAME_COUNT)
              .containsOnly(9L);
        });
  }

  @Test
  void numbersOutlastTheTrimmedHistory() {
    RestartScripts.runScript(
        ClusterSettings.of(3).withArchive(new ClusterSettings.Archive(3, 256 << 10, 0)),
        cluster -> {
          sendAll(cluster, open(cluster, 1), 41, 42);
          long snapshotCount = cluster.sumCounter("archive_snapshots");
          cluster.getWorkload().start(new Workload.Settings(200, 1, 1, 10_000, 0, 0));
          awaitCondition(
              cluster, () -> cluster.sumCounter("archive_snapshots") > snapshotCount + 9, TIMEOUT);

          restartAll(cluster);
          restartAll(cluster);

          assertThat(open(cluster, 2).getAcceptedNumber()).isEqualTo(42);
        });
  }

  @Test
  void forcedRestartReturnsToTheNumberOfItsHistory() {
    RestartScripts.runScript(
        3,
        cluster -> {
          RecordedSender sender = open(cluster, 0);
          sendAll(cluster, sender, 1);
          cluster.runFor(Duration.ofMillis(200));
          SimulatedMember outdated = cluster.getMembers().getLast();
          losePower(cluster, List.of(outdated));
          assertThat(sendAll(cluster, sender, 2)).containsExactly(new Accepted(2));
          losePower(cluster, cluster.listRunning());

          SimulatedMember founder = cluster.getFaults().restart(outdated);
          cluster.runFor(Duration.ofSeconds(1));
          cluster.await(founder.forceRestart());
          SimulatedMember joiner = cluster.getFaults().joinThrough(List.of(founder));
          awaitCondition(cluster, joiner::isActive, TIMEOUT);

          RecordedSender successor = cluster.await(joiner.openSender(NAME));
          assertThat(successor.getAcceptedNumber()).isEqualTo(1);
          assertThat(sendAll(cluster, successor, 2)).containsExactly(new Accepted(2));
        });
  }

  /** After two later owners have sent, the table no longer has the first one's last number. */
  @ParameterizedTest
  @ValueSource(ints = {1, 2, 3})
  void ownerLearnsItsEndAfterItsNodeHasSkippedAhead(int successorCount) {
    Scripts.assertPasses(
        5,
        cluster -> {
          SimulatedMember laggard = listOthers(cluster, cluster.listCoordinators()).getLast();
          RecordedSender sender = cluster.await(laggard.openSender(NAME));
          cluster.getWorld().setMaxRepairTailBytes(0);
          cluster
              .getWorld()
              .getNetwork()
              .setInterceptor(
                  frame ->
                      frame.destination().host().equals(laggard.getSelf().host())
                          ? Scripts.dropFrame(frame)
                          : frame);
          CompletableFuture<NamedSendResult> first = send(sender, 1);
          SimulatedMember leader = Scripts.getLeader(cluster);
          awaitCondition(cluster, () -> leader.getSenderNames().get(NAME) == 1, TIMEOUT);
          for (int count = 1; count <= successorCount; count++) {
            RecordedSender successor = cluster.await(leader.openSender(NAME));
            if (count != 1 || successorCount != 2) {
              sendAll(cluster, successor, count + 1);
            }
          }
          CompletableFuture<NamedSendResult> second = send(sender, 2);
          cluster.runFor(Duration.ofMillis(700));
          cluster.getWorld().getNetwork().setInterceptor(frame -> frame);

          assertThat(List.of(cluster.await(first), cluster.await(second)))
              .isEqualTo(
                  successorCount < 3
                      ? List.of(new Accepted(1), new Refused(2, Refusal.FENCED))
                      : List.of(new Unknown(1), new Unknown(2)));
          cluster.runFor(Duration.ofMillis(200));
          assertThat(laggard.getStatus().counters().get("stream_gaps")).isPositive();
          assertThat(laggard.getSenderNames()).isEqualTo(leader.getSenderNames());
        });
  }

  @Test
  void namesOfOneMemberInterleaveWithItsUnnamedMessages() {
    runScript(
        cluster -> {
          List<CompletableFuture<NamedSendResult>> results = new ArrayList<>();
          for (SimulatedMember member : cluster.getMembers()) {
            RecordedSender left = cluster.await(member.openSender("left" + member.getIndex()));
            RecordedSender right = cluster.await(member.openSender("right" + member.getIndex()));
            for (long number = 1; number <= 200; number++) {
              results.add(send(left, number));
              results.add(send(number % 3 == 0 ? left : right, number % 3 == 0 ? 1 : number));
              member.send(new byte[10]);
            }
          }
          assertThat(results.stream().map(cluster::await)).noneMatch(Refused.class::isInstance);
        });
  }

  @Test
  void badInputIsNamed() {
    runScript(
        cluster -> {
          SimulatedMember member = cluster.getMembers().getFirst();
          Map.of("", "0 bytes", "七".repeat(22), "66 bytes", "a\n", "U+000A", "\ud800", "U+D800")
              .forEach(
                  (name, cause) ->
                      assertThatIllegalArgumentException()
                          .isThrownBy(() -> member.openSender(name))
                          .withMessageContaining(cause));
          RecordedSender sender = open(cluster, 0);
          assertThatIllegalArgumentException()
              .isThrownBy(() -> send(sender, 0))
              .withMessageContaining("number 0");
          assertFails(
              cluster,
              cluster.getFaults().join().openSender(NAME),
              NameException.Reason.NOT_JOINED,
              "not joined");
        });
  }

  @Test
  void namesNeedTheSecondLevel() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(3).withRelease(new Release("previous", 1, 1)),
        cluster ->
            assertFails(
                cluster,
                cluster.getMembers().getLast().openSender(NAME),
                NameException.Reason.LEVEL_TOO_LOW,
                "baton upgrade finalize"));
  }

  private static void runScript(Consumer<Cluster> script) {
    Scripts.assertPasses(1, SHARED_HOSTS, script);
  }

  private static RecordedSender open(Cluster cluster, int memberIndex) {
    return cluster.await(cluster.getMembers().get(memberIndex).openSender(NAME));
  }

  private CompletableFuture<NamedSendResult> send(RecordedSender sender, long number) {
    return sender.send(number, ByteBuffer.allocate(16).putLong(8, ++payloadCount).array());
  }

  private List<NamedSendResult> sendAll(Cluster cluster, RecordedSender sender, long... numbers) {
    return LongStream.of(numbers).mapToObj(number -> send(sender, number)).toList().stream()
        .map(cluster::await)
        .toList();
  }

  private static void assertFails(
      Cluster cluster, CompletableFuture<?> result, NameException.Reason reason, String text) {
    awaitCondition(cluster, result::isDone, TIMEOUT);
    assertThat(result.exceptionNow())
        .hasMessageContaining(text)
        .isInstanceOfSatisfying(
            NameException.class, error -> assertThat(error.getReason()).isEqualTo(reason));
  }
}
