package org.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.transport.TestCluster.GROUP;
import static org.baton.transport.TestCluster.TIMEOUT;

import io.netty.buffer.ByteBuf;
import java.io.DataInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Credentials;
import org.baton.transport.security.CredentialGenerator;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdminConnectionTest {
  @AutoClose private final TestCluster cluster = new TestCluster();
  private final CompletableFuture<List<X509Certificate>> servedChain = new CompletableFuture<>();
  @TempDir private Path directory;

  @BeforeEach
  void generateCredentials() {
    CredentialGenerator.generateAll(directory, GROUP, Duration.ofDays(1));
  }

  @ParameterizedTest(name = "TLS {0}")
  @ValueSource(booleans = {false, true})
  void exchangesMessagesUntilHandlerReturns(boolean tls) throws Exception {
    TestNode server = startEchoServer(tls);
    byte[] large = new byte[10 << 20];
    new Random(1).nextBytes(large);

    try (AdminConnection client = connect(server, GROUP, tls ? "operator" : null)) {
      for (byte[] message : List.of(new byte[] {1}, large, new byte[0])) {
        byte[] reply =
            cluster.pollDuring(
                () -> {
                  client.send(message);
                  return client.receive(TIMEOUT);
                });
        assertThat(reply).isEqualTo(message);
      }
      assertThatThrownBy(() -> cluster.pollDuring(() -> client.receive(TIMEOUT)))
          .isInstanceOf(EOFException.class);
      assertThatThrownBy(() -> client.send(large)).isInstanceOf(IOException.class);
    }
    assertThat(servedChain.join().toString().contains("CN=operator")).isEqualTo(tls);
    assertThat(server.frames).isEmpty();
  }

  @Test
  void receiveTimesOutAndEndsWhenMemberCloses() throws Exception {
    TestNode server = startEchoServer(false);
    try (AdminConnection client = connect(server, GROUP, null)) {
      assertThatThrownBy(() -> client.receive(Duration.ofMillis(1)))
          .isInstanceOf(SocketTimeoutException.class);
      server.network.close();
      assertThatThrownBy(() -> client.receive(TIMEOUT)).isInstanceOf(EOFException.class);
    }
    assertThatThrownBy(() -> connect(server, GROUP, null))
        .hasMessage("cannot connect to " + server.peer.address() + ": connection refused");
  }

  /** The upload lasts longer than the timeout, and each byte waits for an acknowledgement. */
  @Test
  void slowUploadIsAcknowledgedAndDoesNotTimeOut() throws Exception {
    TestNode server = cluster.addNode();
    var received = new CompletableFuture<byte[]>();
    server.network.setAdminHandler(
        connection -> {
          try {
            received.complete(connection.receive(Duration.ofSeconds(2)));
          } catch (IOException e) {
            received.completeExceptionally(e);
          }
        });
    int byteCount = 10;
    ByteBuf frame = RawClient.encodeFrames(List.of(new byte[byteCount]));
    try (RawClient client = RawClient.connect(server)) {
      cluster.pollDuring(
          () -> {
            client.exchangeHandshake(RawClient.createHello(Handshake.Purpose.ADMIN));
            client.writeBytes(frame.readSlice(frame.readableBytes() - byteCount));
            var input = new DataInputStream(client.socket().getInputStream());
            for (int index = 0; index < byteCount; index++) {
              assertThat(input.readInt()).isEqualTo(FrameDecoder.ACKNOWLEDGEMENT);
              Thread.sleep(250);
              client.writeBytes(frame.readSlice(1));
            }
            return received.get();
          });
    }
    assertThat(received.get()).hasSize(byteCount);
  }

  @Test
  void refusesEveryoneButOperatorOfGroup() {
    TestNode server = startEchoServer(true);

    assertThatThrownBy(() -> connect(server, GROUP, "member"))
        .hasMessageContaining("lacks the operator role");
    assertThatThrownBy(() -> connect(server, GROUP, null)).hasMessageContaining("requires TLS");
    assertThatThrownBy(() -> connect(server, "quotes", "operator"))
        .hasMessageContaining("in group 'quotes'");
    assertThat(servedChain).isNotDone();
  }

  /** Its handler returns after it has echoed an empty message. */
  private TestNode startEchoServer(boolean tls) {
    cluster.credentials = findCredentials(tls ? "member" : null);
    TestNode server = cluster.addNode();
    server.network.setAdminHandler(
        connection -> {
          servedChain.complete(connection.getPeerCertificates());
          try {
            byte[] message;
            do {
              message = connection.receive(TIMEOUT);
              connection.send(message);
            } while (message.length > 0);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
    return server;
  }

  private AdminConnection connect(TestNode server, String group, String name) throws Exception {
    return cluster.pollDuring(
        () ->
            AdminConnection.connect(server.peer.address(), group, findCredentials(name), TIMEOUT));
  }

  private Optional<Credentials> findCredentials(String name) {
    return Optional.ofNullable(name).map(present -> Credentials.inDirectory(directory, present));
  }
}
