package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;
import static org.baton.runtime.LocalGroup.TIMEOUT;
import static org.baton.runtime.LocalGroup.waitUntil;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Compression;
import org.baton.api.Departure;
import org.baton.api.Member;
import org.baton.api.Message;
import org.baton.api.Peer;
import org.baton.api.Refusal;
import org.baton.api.SendResult;
import org.baton.api.Termination;
import org.baton.core.member.diagnostics.MessageTap;
import org.baton.core.node.health.MemberHealth;
import org.baton.core.node.health.Suspicion;
import org.baton.runtime.admin.AdminClient;
import org.baton.testing.KnownIssue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What an operator sees and does through the admin protocol, while members misbehave. */
class DiagnosticsTest extends GroupTestBase {
  @Test
  void aMemberThatIsNoCoordinatorNamesThoseThatLagAndThrottle() throws Exception {
    CompletableFuture<Void> release = new CompletableFuture<>();
    List<RecordingApplication> blocked =
        group.startMembers(
            3,
            () ->
                new RecordingApplication() {
                  @Override
                  public void onMessage(Message message) {
                    LocalGroup.blockUntil(release);
                  }
                });
    group.addMember(new RecordingApplication());
    Member voter = group.addMember(new RecordingApplication()).getMember();
    AdminClient client = createClient(voter);
    try {
      voter.multicast(new byte[1]).get();
      for (RecordingApplication application : blocked) {
        Peer member = application.getMember().getSelf();
        waitUntil(
            () ->
                client
                    .getStatus()
                    .diagnostics()
                    .findHealth(member)
                    .filter(
                        it -> it.state() == MemberHealth.State.LAGGING && it.lagMillis() >= 1300)
                    .flatMap(MemberHealth::throttleCause)
                    .equals(Optional.of(MemberHealth.ThrottleCause.LAG)));
      }
      waitUntil(
          () ->
              client
                  .getStatus()
                  .diagnostics()
                  .findHealth(voter.getSelf())
                  .filter(DiagnosticsTest::isHealthy)
                  .isPresent());
    } finally {
      release.complete(null);
    }
  }

  @Test
  void namesTheAccusersAndTheSilenceOfAPausedMemberWithoutAMajority() throws Exception {
    List<RecordingApplication> members = group.startMembers(1);
    Member paused = group.addPausableMember().getMember();
    AdminClient client = createClient(members.getFirst().getMember());
    CompletableFuture<Void> resume = group.pauseMember(paused);
    try {
      await()
          .atMost(TIMEOUT)
          .untilAsserted(
              () ->
                  assertThat(client.getStatus().diagnostics().suspicions())
                      .filteredOn(it -> it.suspect().equals(paused.getSelf()))
                      .flatMap(Suspicion::firstAccusers)
                      .containsAnyElementsOf(
                          members.stream().map(it -> it.getMember().getSelf()).toList()));
      waitUntil(
          () ->
              client
                  .getStatus()
                  .diagnostics()
                  .findHealth(paused.getSelf())
                  .filter(it -> it.silenceMillis() > 2500)
                  .isPresent());
    } finally {
      resume.complete(null);
    }
  }

  @Test
  void evictsArchivingLeadersButNotTheLastMember(@TempDir Path dataRoot) throws Exception {
    group.dataRoot = dataRoot;
    List<RecordingApplication> members = new ArrayList<>(group.startMembers(3));
    AdminClient client = createClient(members.getFirst().getMember());
    while (members.size() > 1) {
      waitUntil(() -> client.getStatus().status().archive().members().size() == members.size());
      Peer leader = client.getStatus().status().roles().leader();
      RecordingApplication evicted =
          members.stream()
              .filter(it -> it.getMember().getSelf().equals(leader))
              .findAny()
              .orElseThrow();

      Departure departure = client.evictMember(leader, "bad clock", TIMEOUT);

      assertThat(departure.reason()).isEqualTo("requested by an operator: bad clock");
      assertThat(evicted.termination.get())
          .isEqualTo(new Termination(Termination.Cause.EVICTED, departure.reason()));
      members.remove(evicted);
      SendResult result = members.getFirst().getMember().multicast(new byte[1]).get();
      if (members.size() > 1) {
        assertThat(result).isInstanceOf(SendResult.Accepted.class);
      } else { // A sole archive has no second copy.
        assertThat(result).isEqualTo(new SendResult.Refused(Refusal.NO_MAJORITY));
      }
    }
    assertThatThrownBy(
            () -> client.evictMember(members.getFirst().getMember().getSelf(), "", TIMEOUT))
        .isInstanceOf(AdminClient.RefusedException.class);
    members.add(group.addMember(new RecordingApplication()));
    LocalGroup.waitForView(members);
    assertThat(members.getFirst().getMember().multicast(new byte[1]).get())
        .isInstanceOf(SendResult.Accepted.class);
    group.closeMembers();
  }

  @Test
  void aTailThatIsNotReadDelaysNoDeliveryAndLearnsWhatWasSkipped() throws Exception {
    int messageCount = 2000;
    List<RecordingApplication> members = group.startMembers(1);
    Member member = members.getFirst().getMember();
    try (var stream = createClient(member).openMessageStream(member.getSelf())) {
      LocalGroup.sendMessages(member, messageCount, 32 << 10);
      LocalGroup.assertSameDeliveries(members, messageCount);

      List<RecordingApplication.Delivery> deliveries = members.getFirst().getDeliveries();
      List<MessageTap.Batch> batches = new ArrayList<>();
      while (batches.isEmpty() || batches.getLast().lastIndex() < messageCount) {
        batches.addAll(stream.receiveBatches());
      }
      assertThat(batches).map(MessageTap.Batch::isSkipped).contains(true, false);
      int previousIndex = 0;
      for (MessageTap.Batch batch : batches) {
        var copy = new RecordingApplication();
        batch.replayTo(copy);
        assertThat(batch.previousIndex()).isEqualTo(previousIndex);
        assertThat(copy.getDeliveries())
            .isEqualTo(
                batch.isSkipped()
                    ? List.of()
                    : deliveries.subList(previousIndex, (int) batch.lastIndex()));
        previousIndex = (int) batch.lastIndex();
      }
    }
  }

  /** A level 1 command sends the same {@code Tail} request, and decodes the blocks as below. */
  @Test
  @KnownIssue(
      value =
          "O57: a tail gets tagged blocks, although its request does not show that it knows them",
      failure = ".*compression as a level 1 command reads it.* 65536 .*")
  void aTailOfLevel1CanDecodeTheBlockOfANamedMessage() throws Exception {
    int compressionOffset = 4;
    Member member = group.startMembers(1).getFirst().getMember();
    try (var stream = createClient(member).openMessageStream(member.getSelf())) {
      member.openSender("gateway").get().send(1, new byte[1]).get();

      List<byte[]> blocks = new ArrayList<>();
      while (blocks.isEmpty()) {
        stream.receiveBatches().forEach(batch -> blocks.addAll(batch.blocks()));
      }

      assertThat(ByteBuffer.wrap(blocks.getLast()).getInt(compressionOffset))
          .as("compression as a level 1 command reads it")
          .isLessThan(Compression.values().length);
    }
  }

  private static boolean isHealthy(MemberHealth health) {
    return health.state() == MemberHealth.State.HEALTHY && health.throttleCause().isEmpty();
  }

  private static AdminClient createClient(Member member) {
    return new AdminClient(List.of(member.getSelf().address()), LocalGroup.NAME, Optional.empty());
  }
}
