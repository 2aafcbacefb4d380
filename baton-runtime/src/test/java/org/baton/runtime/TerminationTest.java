package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.runtime.LocalGroup.assertSameDeliveries;
import static org.baton.runtime.LocalGroup.blockUntil;
import static org.baton.runtime.LocalGroup.sendMessages;
import static org.baton.runtime.LocalGroup.waitForView;
import static org.baton.runtime.LocalGroup.waitUntil;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.baton.api.Member;
import org.baton.api.Message;
import org.baton.api.MessageId;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Refusal;
import org.baton.api.Resolution;
import org.baton.api.SendResult;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.api.Termination;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TerminationTest extends GroupTestBase {
  @ParameterizedTest
  @ValueSource(ints = {0, 2})
  void leaveWaitsForEarlierSends(int leaverIndex) throws Exception {
    List<RecordingApplication> members = new ArrayList<>(group.startMembers(3));
    RecordingApplication leaver = members.remove(leaverIndex);
    sendMessages(leaver.getMember(), 5000, 100);
    CompletableFuture<Void> left = leaver.getMember().leave();

    assertThat(leaver.getMember().offer(ByteBuffer.allocate(1)))
        .isEqualTo(Refusal.TERMINATED.code());
    left.join();
    assertThat(leaver.termination.getNow(null).cause()).isEqualTo(Termination.Cause.LEFT);
    assertThat(leaver.getDeliveryCount()).isEqualTo(5000);
    waitForView(members);
    assertSameDeliveries(members, 5000);
    assertThat(members.getFirst().getMember().getStatus().departures())
        .singleElement()
        .matches(departure -> departure.voluntary() && departure.lastSequence() == 5000);
  }

  @Test
  void allMembersCanLeaveAtOnce() {
    List<RecordingApplication> members = group.startMembers(3);
    members.stream().map(it -> it.getMember().leave()).toList().forEach(CompletableFuture::join);

    assertThat(members).allMatch(it -> it.termination.join().cause() == Termination.Cause.LEFT);
  }

  @Test
  void closeInsideACallbackEndsDeliveryAtThatMessage() throws Exception {
    RecordingApplication application =
        group.addMember(
            new RecordingApplication() {
              @Override
              public void onMessage(Message message) {
                super.onMessage(message);
                getMember().close();
              }
            });
    IntStream.range(0, 100).forEach(_ -> application.getMember().offer(ByteBuffer.allocate(1)));

    assertThat(application.termination.get().cause()).isEqualTo(Termination.Cause.CLOSED);
    assertThat(application.getDeliveryCount()).isEqualTo(1);
  }

  @Test
  void closeNeitherWaitsForABlockedCallbackNorReleasesItsPayload() throws Exception {
    CompletableFuture<Void> entered = new CompletableFuture<>();
    CompletableFuture<Void> release = new CompletableFuture<>();
    List<RecordingApplication> others = group.startMembers(2);
    RecordingApplication blocked =
        group.addMember(
            new RecordingApplication() {
              @Override
              public void onMessage(Message message) {
                entered.complete(null);
                blockUntil(release);
                super.onMessage(message);
              }
            });
    sendMessages(others.getFirst().getMember(), 1, 1000);
    entered.join();

    blocked.getMember().close();
    waitForView(others);
    // A released buffer would be reused by this traffic.
    sendMessages(others.getFirst().getMember(), 2000, 1000);
    assertSameDeliveries(others, 2001);
    assertThat(blocked.termination).isNotDone();
    release.complete(null);
    assertThat(blocked.termination.get().cause()).isEqualTo(Termination.Cause.CLOSED);
    assertThat(blocked.getDeliveries()).containsExactly(others.getFirst().getDeliveries().get(0));
  }

  @Test
  void throwingCallbackTerminatesOnlyItsMember() throws Exception {
    List<RecordingApplication> others = group.startMembers(2);
    RecordingApplication faulty =
        group.addMember(
            new RecordingApplication() {
              @Override
              public void onMessage(Message message) {
                throw new IllegalStateException("unknown instrument");
              }
            });
    sendMessages(others.getFirst().getMember(), 10, 10);

    assertThat(faulty.termination.get().cause()).isEqualTo(Termination.Cause.FAILED);
    assertThat(faulty.termination.get().detail()).contains("unknown instrument");
    waitForView(others);
    assertSameDeliveries(others, 10);
  }

  @Test
  void evictedMemberIsToldAndResolvesItsSendsAfterRejoining() throws Exception {
    List<RecordingApplication> others = group.startMembers(2);
    RecordingApplication evicted = group.addPausableMember();
    Member member = evicted.getMember();
    SendResult.Accepted accepted = (SendResult.Accepted) member.multicast(new byte[1]).join();
    CompletableFuture<Void> resume = group.pauseMember(member);
    CompletableFuture<SendResult> pending = member.multicast(new byte[1]);
    CompletableFuture<SwapRecord> swap =
        member.swap(SwapRequest.of(ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "swim")));
    MessageId pendingId = new MessageId(member.getSelf().id(), 2);
    assertThat(others.getFirst().getMember().resolve(pendingId)).isEqualTo(Resolution.PENDING);
    waitUntil(() -> !others.getFirst().getMember().getStatus().departures().isEmpty());
    resume.complete(null);

    assertThat(evicted.termination.get().cause()).isEqualTo(Termination.Cause.EVICTED);
    assertThat(pending.join()).isEqualTo(new SendResult.Unknown(pendingId));
    assertThatThrownBy(swap::join).hasMessageContaining("EVICTED");
    RecordingApplication successor = new RecordingApplication();
    Member rejoined = group.startMember(successor, member.getSelf().address());
    rejoined.whenJoined().join();
    assertThat(rejoined.getSelf()).isNotEqualTo(member.getSelf());
    assertThat(rejoined.resolve(accepted.id())).isEqualTo(Resolution.DELIVERED);
    assertThat(rejoined.resolve(pendingId)).isEqualTo(Resolution.NEVER_DELIVERED);
    waitUntil(() -> rejoined.resolve(new MessageId(42, 1)) != Resolution.PENDING);
    assertThat(rejoined.resolve(new MessageId(42, 1))).isEqualTo(Resolution.SENDER_UNKNOWN);
    assertSameDeliveries(List.of(others.getFirst(), successor), 1);
  }
}
