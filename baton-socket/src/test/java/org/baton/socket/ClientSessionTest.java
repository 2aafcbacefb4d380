package org.baton.socket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;
import static org.awaitility.Awaitility.await;
import static org.baton.socket.TestClient.createSend;

import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.baton.api.Application;
import org.baton.api.Member;
import org.baton.api.Message;
import org.baton.api.Snapshot;
import org.junit.jupiter.api.Test;

class ClientSessionTest extends SocketTestBase {
  @Test
  void refusalCoversTheSendsPipelinedBehindIt() throws IOException {
    var snapshot = new CompletableFuture<byte[]>();
    Member founder = addResource(foundGroup(createDonor(output -> output.write(snapshot.join()))));
    startSession(application -> joinGroup(founder, application));

    client.writeFrames(createSend(1, "refused"));
    Frame refusal = client.skipTo(FrameType.REFUSED);
    assertThat(refusal.getLong()).isEqualTo(1);
    assertThat(refusal.getString()).isEqualTo("NOT_JOINED");

    snapshot.complete("state".getBytes(UTF_8));
    assertThat(decodeRemainder(client.skipTo(FrameType.RESTORE_CHUNK))).isEqualTo("state");
    client.skipTo(FrameType.RESTORE_END);
    client.writeFrames(new FrameBuilder(FrameType.RESTORED));
    member.whenJoined().join();
    client.writeFrames(createSend(2, "pipelined"));
    client.writeFrames(createSend(1, "first"));
    client.writeFrames(createSend(2, "second"));
    assertNextMessage(1, "first");
    assertNextMessage(2, "second");
  }

  @Test
  void slowClientBlocksDeliveryButCanStillSendAndMissesNothing() throws IOException {
    var deliveredIndex = new AtomicLong();
    var deliveryThread = new CompletableFuture<Thread>();
    startSession(
        application ->
            foundGroup(
                message -> {
                  deliveryThread.complete(Thread.currentThread());
                  application.onMessage(message);
                  deliveredIndex.set(message.index());
                }));
    member.whenJoined().join();
    int messageCount = 2_000;
    String padding = "x".repeat(10_000);

    for (int sequence = 1; sequence <= messageCount; sequence++) {
      client.writeFrames(createSend(sequence, sequence + padding));
    }
    for (int i = 0; i < 1_024; i++) {
      client.writeFrames(new FrameBuilder(FrameType.RESOLVE).putLong(1).putLong(1));
    }
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> Arrays.toString(deliveryThread.join().getStackTrace()).contains("awaitCapacity"));

    assertThat(deliveredIndex.get() * padding.length()).isLessThan(8 << 20);
    for (int sequence = 1; sequence <= messageCount; sequence++) {
      assertNextMessage(sequence, sequence + padding);
    }
  }

  @Test
  void disconnectUnblocksDeliverySoThatTheMemberCanLeave() throws IOException {
    startFounderSession();
    for (int sequence = 1; sequence <= 10; sequence++) {
      client.writeFrames(createSend(sequence, "x".repeat(Member.MAX_MESSAGE_BYTES)));
    }
    client.close();

    session.whenInputEnded().join();
    assertThat(member.leave()).succeedsWithin(Duration.ofMinutes(1));
  }

  @Test
  void snapshotsMayInterleave() throws IOException {
    startFounderSession();
    Snapshot first = requestSnapshot(1);
    Snapshot second = requestSnapshot(2);
    writeChunk(2, "c");
    writeChunk(1, "a");
    writeChunk(1, "b");
    client.writeFrames(new FrameBuilder(FrameType.SNAPSHOT_END).putLong(2));
    client.writeFrames(new FrameBuilder(FrameType.SNAPSHOT_END).putLong(1));

    var output = new ByteArrayOutputStream();
    first.writeTo(output);
    second.writeTo(output);
    assertThat(output.toString(UTF_8)).isEqualTo("abc");
  }

  @Test
  void incompleteSnapshotFails() throws IOException {
    startFounderSession();
    Snapshot failed = requestSnapshot(1);
    Snapshot truncated = requestSnapshot(2);
    writeChunk(2, "half");
    client.writeFrames(new FrameBuilder(FrameType.SNAPSHOT_FAILED).putLong(1).putString("no disk"));
    assertSnapshotFails(failed, "no disk");

    client.close();
    assertSnapshotFails(truncated, "disconnected");
    assertThatIllegalStateException().isThrownBy(session::takeSnapshot);
  }

  @Test
  void abandonedSnapshotDoesNotBlockLaterRequests() throws IOException {
    startFounderSession();
    Snapshot snapshot = requestSnapshot(1);
    writeChunk(1, "chunk");
    OutputStream closedOutput = OutputStream.nullOutputStream();
    closedOutput.close();
    assertThatIOException().isThrownBy(() -> snapshot.writeTo(closedOutput));

    for (int i = 0; i < 100; i++) {
      writeChunk(1, "chunk");
    }
    client.writeFrames(new FrameBuilder(FrameType.SNAPSHOT_END).putLong(1));
    client.writeFrames(createSend(1, "order"));
    assertNextMessage(1, "order");
  }

  @Test
  void snapshotMayBeEmpty() throws IOException {
    startFounderSession();
    Snapshot snapshot = requestSnapshot(1);
    client.writeFrames(new FrameBuilder(FrameType.SNAPSHOT_END).putLong(1));

    var output = new ByteArrayOutputStream();
    snapshot.writeTo(output);
    assertThat(output.size()).isZero();
  }

  @Test
  void clientWithStateDoesNotJoinFromAMemberWithout() throws IOException {
    Member founder = addResource(foundGroup(_ -> {}));
    startSession(application -> joinGroup(founder, application));

    assertThat(client.readFrame().type()).isEqualTo(FrameType.WELCOME);
    Frame termination = client.readFrame();
    assertThat(termination.type()).isEqualTo(FrameType.TERMINATED);
    assertThat(termination.getString()).isEqualTo("FAILED");
    assertThat(termination.getString()).contains("has state, but the group has none");
    assertThat(client.readFrame()).isNull();
  }

  private static Application createDonor(Snapshot snapshot) {
    return new Application() {
      @Override
      public void onMessage(Message message) {}

      @Override
      public Snapshot takeSnapshot() {
        return snapshot;
      }
    };
  }

  private static String decodeRemainder(Frame frame) {
    return UTF_8.decode(frame.body()).toString();
  }

  private static void assertSnapshotFails(Snapshot snapshot, String cause) {
    assertThatIOException()
        .isThrownBy(() -> snapshot.writeTo(OutputStream.nullOutputStream()))
        .withMessageContaining(cause);
  }

  private Snapshot requestSnapshot(long expectedId) throws IOException {
    var snapshot = CompletableFuture.supplyAsync(session::takeSnapshot);
    assertThat(client.skipTo(FrameType.SNAPSHOT_REQUEST).getLong()).isEqualTo(expectedId);
    client.writeFrames(new FrameBuilder(FrameType.SNAPSHOT_CAPTURED).putLong(expectedId));
    return snapshot.join();
  }

  private void writeChunk(long requestId, String chunk) throws IOException {
    var frame = new FrameBuilder(FrameType.SNAPSHOT_CHUNK);
    client.writeFrames(frame.putLong(requestId).putBytes(UTF_8.encode(chunk)));
  }

  /** The client is the only sender, so {@code sequence} is also the index. */
  private void assertNextMessage(long sequence, String payload) throws IOException {
    Frame message = client.skipTo(FrameType.MESSAGE);
    assertThat(new long[] {message.getLong(), message.getLong(), message.getLong()})
        .containsExactly(sequence, member.getSelf().id(), sequence);
    assertThat(decodeRemainder(message)).isEqualTo(payload);
  }
}
