package org.baton.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Set;
import org.baton.api.SendResult;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The socket file, the handshake and malformed input. */
class LocalSocketServerTest extends SocketTestBase {
  @Test
  void socketIsPrivateByDefault() throws IOException {
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(path)))
        .isEqualTo("rw-------");
  }

  @Test
  void admitsOnlyTheListedUsers() throws IOException {
    UserPrincipal self = Files.getOwner(path);
    UserPrincipal other =
        path.getFileSystem().getUserPrincipalLookupService().lookupPrincipalByName("54321");
    restartServer(Set.of(other));
    addResource(new TestClient(path)).assertClosedWith(ErrorCode.UNAUTHORIZED, self.getName());

    restartServer(Set.of(other, self));
    startSession(SocketTestBase::foundGroup);
    assertThat(client.readFrame().type()).isEqualTo(FrameType.WELCOME);
  }

  @Test
  void replacesOnlyAStaleSocket() throws IOException {
    assertThatIOException()
        .isThrownBy(() -> SocketFile.bind(path, "rw-------"))
        .withMessageContaining("another process is listening");

    Path file = Files.writeString(directory.resolve("notes"), "content");
    assertThatIOException()
        .isThrownBy(() -> SocketFile.bind(file, "rw-------"))
        .withMessageContainingAll(file.toString(), "is not a socket");
    assertThat(file).hasContent("content");

    Path stale = directory.resolve("stale.sock");
    SocketFile.bind(stale, "rw-------").close();
    assertThat(stale).exists();
    SocketFile.bind(stale, "rw-------").close();
  }

  @Test
  void refusesASecondClientAndKeepsTheFirst() throws IOException {
    startFounderSession();
    connectClient().assertClosedWith(ErrorCode.BUSY, "another client");

    client.writeFrames(TestClient.createSend(1, "order"));
    assertThat(client.skipTo(FrameType.ACCEPTED).getLong()).isEqualTo(1);
  }

  @Test
  void admitsAClientAfterAMemberTerminatesWithAnUnreadSnapshot() throws IOException {
    startFounderSession();
    var _ = session.takeSnapshot();
    long requestId = client.skipTo(FrameType.SNAPSHOT_REQUEST).getLong();
    // One read buffers all of these frames, so the reply shows that the server has the chunks.
    var frames = new FrameBuilder(FrameType.GET_STATUS);
    for (int i = 0; i < 100; i++) {
      frames.startFrame(FrameType.SNAPSHOT_CHUNK).putLong(requestId).putInt(i);
    }
    client.writeFrames(frames);
    client.skipTo(FrameType.STATUS);

    member.close();
    client.skipTo(FrameType.TERMINATED);
    connectClient();

    assertThat(server.acceptSession()).succeedsWithin(Duration.ofSeconds(30));
  }

  @Test
  void admitsAClientAfterADisconnectBehindUnreadChunks() throws IOException {
    startFounderSession();
    var _ = session.takeSnapshot();
    long requestId = client.skipTo(FrameType.SNAPSHOT_REQUEST).getLong();
    var frames =
        new FrameBuilder(FrameType.SNAPSHOT_CHUNK)
            .putLong(requestId)
            .putBytes(ByteBuffer.allocate(1 << 20));
    for (int i = 0; i < 100; i++) {
      frames.startFrame(FrameType.SNAPSHOT_CHUNK).putLong(requestId).putInt(i);
    }
    client.writeFrames(frames);
    client.close();

    connectClient();

    assertThat(server.acceptSession()).succeedsWithin(Duration.ofSeconds(30));
  }

  @ParameterizedTest
  @CsvSource({
    "00000004 01 00000002, UNSUPPORTED_VERSION, protocol version 2",
    "00000004 01 00000005, UNSUPPORTED_VERSION, protocol version 5",
    "0000000a 01 00000003 00000001 78 01, WRONG_GROUP, group 'test'",
    "00000008 01 00000003 ffffffff, PROTOCOL_VIOLATION, needs 4294967295",
    "00000000 04, PROTOCOL_VIOLATION, did not start with HELLO",
    "47455420 2f, PROTOCOL_VIOLATION, exceeds the limit"
  })
  void refusesABadHandshake(String hex, ErrorCode code, String detail) throws IOException {
    client = addResource(new TestClient(path));
    writeHex(hex);
    client.assertClosedWith(code, detail);

    startFounderSession();
  }

  @ParameterizedTest
  @CsvSource({
    "00100009 02, body length 1048585 exceeds the limit of 1048584",
    "ffffffff 02, body length 4294967295 exceeds",
    "00000000 ff, frame type 255 is unknown",
    "00000000 42, MESSAGE is not a request",
    "00000003 02 000000, SEND has a body of 3 bytes",
    "00000008 02 0000000000000002, 'SEND has sequence 2, expected 1'",
    "00000001 04 00, GET_STATUS has 1 bytes after its last field",
    "00000008 06 0000000000000007, snapshot request 7 is not pending",
    "00000008 09 0000000000000007, snapshot request 7 is not pending",
    "00000000 0a, RESTORED answers no RESTORE_END",
    "0000000a 02 0000000000000001 78, the stream ended inside the body of SEND",
    "0000, the stream ended inside a frame header"
  })
  void malformedFrameClosesTheConnectionAndSendsNothing(String hex, String detail)
      throws IOException {
    startFounderSession();
    writeHex(hex);
    client.channel.shutdownOutput();

    client.assertClosedWith(ErrorCode.PROTOCOL_VIOLATION, detail);
    session.whenInputEnded().join();
    var accepted = (SendResult.Accepted) member.multicast(new byte[1]).join();
    assertThat(accepted.id().sequence()).isEqualTo(1);
  }

  @Test
  void closesAClientThatNeverReadsItsReplies() throws IOException {
    startFounderSession();
    var requests = new FrameBuilder();
    for (int i = 0; i < 1_000_000; i++) {
      requests.startFrame(FrameType.RESOLVE).putLong(1).putLong(i);
    }

    assertThatIOException().isThrownBy(() -> client.writeFrames(requests));
    client.assertClosedWith(ErrorCode.PROTOCOL_VIOLATION, "unread replies exceed");
  }

  private void restartServer(Set<UserPrincipal> users) throws IOException {
    server.close();
    server = addResource(new LocalSocketServer(path, users, createConfig()));
  }

  private void writeHex(String hex) throws IOException {
    client.writeBytes(ByteBuffer.wrap(HexFormat.of().parseHex(hex.replace(" ", ""))));
  }
}
