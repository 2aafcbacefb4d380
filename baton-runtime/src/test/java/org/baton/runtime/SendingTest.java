package org.baton.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.runtime.LocalGroup.assertSameDeliveries;
import static org.baton.runtime.LocalGroup.sendMessages;
import static org.baton.runtime.LocalGroup.waitUntil;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import org.baton.api.Member;
import org.baton.api.Message;
import org.baton.api.MessageId;
import org.baton.api.Refusal;
import org.baton.api.SendResult;
import org.baton.api.View;
import org.junit.jupiter.api.Test;

class SendingTest extends GroupTestBase {
  @Test
  void manyThreadsOnAllMembersProduceOneOrder() throws Exception {
    List<RecordingApplication> members = group.startMembers(3);
    List<Callable<Long>> senders = new ArrayList<>();
    for (RecordingApplication member : members) {
      senders.addAll(Collections.nCopies(4, () -> sendMessages(member.getMember(), 2000, 200)));
    }
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      for (Future<Long> sender : threads.invokeAll(senders)) {
        sender.get();
      }
    }

    assertSameDeliveries(members, 3 * 4 * 2000);
    waitUntil(() -> members.stream().allMatch(it -> it.getMember().getAcceptedSequence() == 8000));
    assertThat(members.getLast().getMember().getStatus().orderedIndex()).isEqualTo(3 * 4 * 2000);
  }

  @Test
  void callbacksCanSendFromTheFirstViewOn() {
    class Echo extends RecordingApplication {
      @Override
      public void onView(View newView) {
        if (view == null) {
          assertThat(getMember().offer(ByteBuffer.allocate(1))).isEqualTo(1);
        }
        super.onView(newView);
      }

      @Override
      public void onMessage(Message message) {
        super.onMessage(message);
        if (message.sender().equals(getMember().getSelf()) && message.sequence() < 20) {
          assertThat(getMember().multicast(message.payload()).join())
              .isInstanceOf(SendResult.Accepted.class);
        }
      }
    }

    assertSameDeliveries(group.startMembers(3, Echo::new), 3 * 20);
  }

  @Test
  void sizeLimitIsExact() {
    List<RecordingApplication> members = group.startMembers(2);
    Member sender = members.getLast().getMember();
    byte[] largest = new byte[Member.MAX_MESSAGE_BYTES];
    new Random(1).nextBytes(largest);

    assertThat(sender.multicast(new byte[Member.MAX_MESSAGE_BYTES + 1]))
        .isCompletedWithValue(new SendResult.Refused(Refusal.TOO_LARGE));
    assertThat(sender.multicast(largest).join())
        .isEqualTo(new SendResult.Accepted(new MessageId(sender.getSelf().id(), 1)));
    assertThat(sender.multicast(new byte[0]).join()).isInstanceOf(SendResult.Accepted.class);
    assertSameDeliveries(members, 2);
    assertThat(members.getFirst().getDeliveries().getFirst().payloadHash())
        .isEqualTo(ByteBuffer.wrap(largest).hashCode());
  }

  @Test
  void fullSendBufferRefusesUntilMessagesAreAccepted() throws Exception {
    group.settings = builder -> builder.disableSecurity().sendBufferBytes(2 << 20);
    List<RecordingApplication> members =
        List.of(group.addMember(new RecordingApplication()), group.addPausableMember());
    Member sender = members.getLast().getMember();
    CompletableFuture<Void> resume = group.pauseMember(sender);
    sendMessages(sender, 3, 600_000);

    assertThat(sender.offer(ByteBuffer.allocate(600_000))).isEqualTo(Refusal.BACKPRESSURE.code());
    assertThat(sender.awaitCapacity(600_000, Duration.ofMillis(10))).isFalse();
    resume.complete(null);
    assertThat(sendMessages(sender, 20, 600_000)).isEqualTo(23);
    assertSameDeliveries(members, 23);
  }

  @Test
  void minorityRefusesSendsAndReportsPendingOnesAsUnknown() {
    List<RecordingApplication> members = group.startMembers(2);
    Member survivor = members.getFirst().getMember();
    members.getLast().getMember().close();
    CompletableFuture<SendResult> pending = survivor.multicast(new byte[1]);
    waitUntil(() -> !survivor.getStatus().hasMajority());

    assertThat(survivor.multicast(new byte[1]))
        .isCompletedWithValue(new SendResult.Refused(Refusal.NO_MAJORITY));
    CompletableFuture<Void> leave = survivor.leave();
    survivor.close();
    assertThat(pending.join()).isInstanceOf(SendResult.Unknown.class);
    assertThatThrownBy(leave::join).hasMessageContaining("CLOSED");
  }
}
