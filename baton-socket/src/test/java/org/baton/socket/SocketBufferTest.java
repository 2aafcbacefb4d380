package org.baton.socket;

import static java.net.StandardProtocolFamily.UNIX;
import static java.net.StandardSocketOptions.SO_SNDBUF;
import static org.assertj.core.api.Assertions.assertThat;

import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** A client that works whenever its input is empty gets one socket buffer for each such step. */
class SocketBufferTest extends SocketTestBase {
  @Test
  void deliveryDoesNotShrinkTheSendBuffer() throws Exception {
    Path socketPath = directory.resolve("direct.sock");
    ServerSocketChannel listener = addResource(ServerSocketChannel.open(UNIX));
    listener.bind(UnixDomainSocketAddress.of(socketPath));
    client = addResource(new TestClient(socketPath));
    SocketChannel channel = addResource(listener.accept());
    int defaultBytes = channel.getOption(SO_SNDBUF);
    session =
        new ClientSession(
            channel,
            LocalSocketServer.OLDEST_VERSION,
            true,
            createConfig().sendBufferBytes(),
            Optional.empty());
    member = addResource(foundGroup(session));
    session.attach(member);
    client.skipTo(FrameType.VIEW);

    // The message exceeds the buffer, so its write waits for the end of the client's pause.
    client.writeFrames(TestClient.createSend(1, "x".repeat(512 << 10)));
    Thread.sleep(500);
    client.skipTo(FrameType.MESSAGE);
    client.writeFrames(TestClient.createSend(2, "order"));
    client.skipTo(FrameType.MESSAGE);

    assertThat(channel.getOption(SO_SNDBUF)).isGreaterThanOrEqualTo(defaultBytes);
  }
}
