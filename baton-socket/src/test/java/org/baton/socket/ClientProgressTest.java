package org.baton.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import org.baton.api.Application;
import org.baton.api.Member;
import org.baton.api.Message;
import org.baton.api.Snapshot;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The group judges a client by what it consumes, not by what the daemon has queued for it. */
class ClientProgressTest extends SocketTestBase {
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final CompletableFuture<Boolean> snapshotTaken = new CompletableFuture<>();
  private final CompletableFuture<Boolean> snapshotReleased = new CompletableFuture<>();
  private Member founder;

  private final class Donor implements Application {
    @Override
    public void onMessage(Message message) {}

    @Override
    public Snapshot takeSnapshot() {
      snapshotTaken.complete(true);
      return _ -> snapshotReleased.join();
    }

    @Override
    public void restore(long index, InputStream snapshot) {}
  }

  @BeforeEach
  void startFounder() {
    founder = addResource(foundGroup(new Donor()));
    founder.whenJoined().join();
  }

  @Test
  void joinerThatHangsInItsFirstMessageIsEvictedWithoutEnteringTheView() throws Exception {
    assertHungJoinerIsEvicted();
  }

  @Test
  void joinerReceivesLaterSlotsBeforeItReportsEarlierOnes() throws Exception {
    restoreWithBacklog(3);

    for (int index = 1; index <= 30; index++) {
      assertThat(client.skipTo(FrameType.MESSAGE).getLong()).isEqualTo(index);
    }
    reportConsumed(30);

    assertThat(member.whenJoined()).succeedsWithin(TIMEOUT);
  }

  private void restoreWithBacklog(int slotCount) throws Exception {
    startSession(application -> joinGroup(founder, application));
    snapshotTaken.join();
    for (int i = 0; i < slotCount; i++) {
      sendMessages(10);
    }
    snapshotReleased.complete(true);
    acknowledgeRestore();
  }

  private void assertHungJoinerIsEvicted() throws Exception {
    restoreWithBacklog(1);
    client.skipTo(FrameType.MESSAGE);

    await()
        .atMost(TIMEOUT)
        .until(() -> member.whenJoined().isDone() || !founder.getStatus().departures().isEmpty());

    assertThat(founder.getStatus().departures())
        .singleElement()
        .matches(it -> it.reason().contains("consumes nothing"));
  }

  /** The client takes longer than the group's timeout for what one socket read returns. */
  @Test
  void slowClientIsNotEvictedAndHoldsNoJoinerAsItsDonor() throws Exception {
    joinAsThirdMember();
    sendMessages(1000);
    await().atMost(TIMEOUT).until(() -> member.getStatus().orderedIndex() == 1000);
    var snapshot = new FutureTask<>(session::takeSnapshot);
    client.skipTo(FrameType.MESSAGE);
    Thread.ofPlatform().daemon().start(snapshot);
    sendMessages(30_000);

    for (int i = 0; i < 60; i++) {
      reportConsumed(client.skipTo(FrameType.MESSAGE).getLong());
      Thread.sleep(250);
    }

    assertThat(founder.getStatus().departures()).isEmpty();
    assertThat(snapshot).succeedsWithin(Duration.ofSeconds(3));
  }

  @Test
  void clientCanSendBeforeItReads() throws Exception {
    startFounderSession();

    for (long sequence = 1; sequence <= 20; sequence++) {
      client.writeFrames(TestClient.createSend(sequence, "order"));
      Thread.sleep(50);
    }

    await().atMost(TIMEOUT).until(() -> member.getAcceptedSequence() == 20);
  }

  @Test
  void reportOfAnUndeliveredMessageIsAViolation() throws IOException {
    startFounderSession();

    reportConsumed(1);

    client.assertClosedWith(ErrorCode.PROTOCOL_VIOLATION, "CONSUMED has index 1, expected 0 to 0");
  }

  private void joinAsThirdMember() throws IOException {
    snapshotReleased.complete(true);
    startSession(application -> joinGroup(founder, application));
    Member second = addResource(joinGroup(founder, new Donor()));
    second.whenJoined().join();
    acknowledgeRestore();
    member.whenJoined().join();
  }

  private void acknowledgeRestore() throws IOException {
    client.skipTo(FrameType.RESTORE_END);
    client.writeFrames(new FrameBuilder(FrameType.RESTORED));
  }

  private void reportConsumed(long index) throws IOException {
    client.writeFrames(new FrameBuilder(FrameType.CONSUMED).putLong(index));
  }

  private void sendMessages(int messageCount) throws InterruptedException {
    long sequence = 0;
    for (int i = 0; i < messageCount; i++) {
      while ((sequence = founder.offer(ByteBuffer.allocate(1))) < 0) {
        founder.awaitCapacity(1, TIMEOUT);
      }
    }
    long lastSequence = sequence;
    await().atMost(TIMEOUT).until(() -> founder.getAcceptedSequence() == lastSequence);
  }
}
