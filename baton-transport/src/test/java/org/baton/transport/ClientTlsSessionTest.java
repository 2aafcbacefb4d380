package org.baton.transport;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.transport.TestCluster.GROUP;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.baton.api.Credentials;
import org.baton.subscriber.SubscriberLink;
import org.baton.transport.security.CredentialGenerator;
import org.baton.transport.security.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The end of a subscriber's or an operator's TLS session. Each side has its own files. */
class ClientTlsSessionTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(20);
  private static final int FRAME_BYTES = 64 << 10;
  private static final int FRAMES_PER_KEY = 16;

  @AutoClose private final TestCluster cluster = new TestCluster();
  @AutoClose private final SubscriberLoop loop = new SubscriberLoop(Thread::new);
  private final CompletableFuture<Void> testEnd = new CompletableFuture<>();
  @TempDir private Path memberDirectory;
  @TempDir private Path clientDirectory;

  /** Answers each frame with one of {@code replyBytes}. */
  private static final class EchoListener implements SubscriberLink.Listener {
    final CompletableFuture<SubscriberLink> opened = new CompletableFuture<>();
    final CompletableFuture<String> closed = new CompletableFuture<>();
    final AtomicInteger frameCount = new AtomicInteger();
    private final int replyBytes;

    EchoListener(int replyBytes) {
      this.replyBytes = replyBytes;
    }

    @Override
    public void onOpened(SubscriberLink link) {
      opened.complete(link);
    }

    @Override
    public void onFrame(ByteBuf frame) {
      frameCount.incrementAndGet();
      sendFrame();
    }

    @Override
    public void onClosed(String reason) {
      closed.complete(reason);
    }

    void sendFrame() {
      opened.join().send(Unpooled.wrappedBuffer(new byte[replyBytes]));
    }
  }

  @BeforeEach
  void generateCredentials() throws IOException {
    CredentialGenerator.generateAll(memberDirectory, GROUP, Duration.ofDays(1));
    for (String name : new String[] {"ca.pem", "operator.pem", "operator.key"}) {
      Files.copy(memberDirectory.resolve(name), clientDirectory.resolve(name));
    }
    cluster.credentials = Optional.of(Credentials.inDirectory(memberDirectory, "member"));
    cluster.maxBytesPerTlsKey = FRAMES_PER_KEY * FRAME_BYTES;
  }

  @AfterEach
  void endHandlers() {
    testEnd.complete(null);
  }

  @Test
  void subscriptionEndsWhenTheSubscriberRemovesTheMembersAuthority(@TempDir Path rotated)
      throws IOException {
    EchoListener subscriber = subscribe();

    replaceClientAuthority(rotated);

    cluster.pollUntil(subscriber.closed::isDone);
  }

  @Test
  void subscriptionEndsWhenTheMembersCertificateExpires() {
    // Loads the TLS classes before the short validity period starts.
    EchoListener control = subscribe();
    cluster.credentials =
        Optional.of(
            CredentialGenerator.issue(
                memberDirectory, "short", Role.MEMBER, GROUP, Duration.ofSeconds(4)));
    EchoListener subscriber = subscribe();

    cluster.pollUntil(subscriber.closed::isDone);

    assertThat(control.closed).isNotDone();
  }

  @Test
  void subscriptionEndsAtTheUsageLimitOfItsKey() {
    EchoListener subscriber = subscribe();

    loop.schedule(0, subscriber::sendFrame);

    cluster.pollUntil(
        () -> subscriber.closed.isDone() || subscriber.frameCount.get() > FRAMES_PER_KEY);
    assertThat(subscriber.frameCount.get()).isBetween(FRAMES_PER_KEY - 1, FRAMES_PER_KEY);
  }

  @Test
  void adminConnectionEndsWhenTheOperatorRemovesTheMembersAuthority(@TempDir Path rotated)
      throws Exception {
    try (AdminConnection client = connectOperator(0, false)) {
      replaceClientAuthority(rotated);

      assertThatThrownBy(() -> receiveMessages(client, 1)).isInstanceOf(EOFException.class);
    }
  }

  @Test
  void onlyAnAdminStreamOutlastsTheUsageLimit() throws Exception {
    int messageCount = 2 * FRAMES_PER_KEY;
    try (AdminConnection stream = connectOperator(messageCount, true);
        AdminConnection other = connectOperator(messageCount, false)) {
      assertThat(receiveMessages(stream, messageCount)).isEqualTo(messageCount * FRAME_BYTES);
      assertThatThrownBy(() -> receiveMessages(other, messageCount))
          .isInstanceOf(EOFException.class);
    }
  }

  private EchoListener subscribe() {
    TestNode server = cluster.addNode();
    server.network.setSubscriberHandler(
        new TcpNetwork.SubscriberHandler() {
          @Override
          public SubscriberLoop getLoop() {
            return loop;
          }

          @Override
          public SubscriberLink.Listener createSession() {
            return new EchoListener(FRAME_BYTES);
          }

          @Override
          public void close() {}
        });
    var subscriber = new EchoListener(1);
    loop.createConnector(GROUP, getClientCredentials()).connect(server.peer.address(), subscriber);
    cluster.pollUntil(() -> subscriber.opened.isDone() || subscriber.closed.isDone());
    assertThat(subscriber.closed).isNotDone();
    return subscriber;
  }

  /** The member sends {@code messageCount} messages, and keeps the connection open. */
  private AdminConnection connectOperator(int messageCount, boolean isStream) throws Exception {
    TestNode server = cluster.addNode();
    server.network.setAdminHandler(
        connection -> {
          try {
            for (int index = 0; index < messageCount; index++) {
              connection.send(new byte[FRAME_BYTES]);
            }
            testEnd.join();
          } catch (IOException _) {
            // The client sees the same end.
          }
        });
    return cluster.pollDuring(
        () ->
            AdminConnection.connect(
                server.peer.address(), GROUP, getClientCredentials(), TIMEOUT, isStream));
  }

  /** Returns their total size. */
  private int receiveMessages(AdminConnection client, int messageCount) throws Exception {
    int byteCount = 0;
    for (int index = 0; index < messageCount; index++) {
      byteCount += cluster.pollDuring(() -> client.receive(TIMEOUT)).length;
    }
    return byteCount;
  }

  private Optional<Credentials> getClientCredentials() {
    return Optional.of(Credentials.inDirectory(clientDirectory, "operator"));
  }

  private void replaceClientAuthority(Path rotated) throws IOException {
    CredentialGenerator.generateAll(rotated, GROUP, Duration.ofDays(1));
    Files.copy(rotated.resolve("ca.pem"), clientDirectory.resolve("ca.pem"), REPLACE_EXISTING);
  }
}
