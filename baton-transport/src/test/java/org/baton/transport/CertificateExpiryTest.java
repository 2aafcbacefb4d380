package org.baton.transport;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.baton.transport.TestCluster.GROUP;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Credentials;
import org.baton.api.Peer;
import org.baton.transport.Handshake.Purpose;
import org.baton.transport.security.CredentialGenerator;
import org.baton.transport.security.LoadedCredentials;
import org.baton.transport.security.Role;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Certificates that become invalid after their first handshake. */
class CertificateExpiryTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @AutoClose private final TestCluster cluster = new TestCluster();
  @TempDir private Path directory;

  @BeforeEach
  void generateCredentials() {
    CredentialGenerator.generateAll(directory, GROUP, Duration.ofDays(1));
    cluster.credentials = Optional.of(Credentials.inDirectory(directory, "member"));
    // Loads the TLS classes before a short validity period starts.
    cluster.exchangeFrame(cluster.addNode(), cluster.addNode());
  }

  @Test
  void expiredOperatorCannotResumeSession() throws Exception {
    int port = cluster.addNode().network.getPort();
    Credentials operator = issueShortLived(Role.OPERATOR);
    LoadedCredentials loaded = LoadedCredentials.load(operator);
    var context =
        (JdkSslContext)
            SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(loaded.authorities())
                .keyManager(loaded.privateKey(), loaded.certificateChain())
                .build();
    Callable<Peer> connect =
        () -> {
          try (var client =
              new RawClient(context.context().getSocketFactory().createSocket("127.0.0.1", port))) {
            return client.exchangeHandshake(RawClient.createHello(Purpose.ADMIN));
          }
        };
    cluster.pollDuring(connect);
    pollUntilExpired(operator, () -> {});

    assertThatThrownBy(() -> cluster.pollDuring(connect)).hasMessageContaining("is valid only");
  }

  @Test
  void adminConnectionEndsWhenItsAuthorityIsRemoved(@TempDir Path rotated) throws Exception {
    TestNode server = cluster.addNode();
    var handlerEnd = new CompletableFuture<Void>();
    server.network.setAdminHandler(_ -> handlerEnd.join());
    var operator = Optional.of(Credentials.inDirectory(directory, "operator"));
    try (AdminConnection client =
        cluster.pollDuring(
            () -> AdminConnection.connect(server.peer.address(), GROUP, operator, TIMEOUT))) {
      replaceAuthority(rotated);

      assertThatThrownBy(() -> cluster.pollDuring(() -> client.receive(TIMEOUT)))
          .isInstanceOf(EOFException.class);
    } finally {
      handlerEnd.complete(null);
    }
  }

  @Test
  void memberConnectionEndsWhenItsAuthorityIsRemoved(@TempDir Path rotated, @TempDir Path revoked)
      throws IOException {
    TestNode server = cluster.addNode();
    TestNode renewed = cluster.addNode();
    copyMemberFiles(directory, revoked);
    cluster.credentials = Optional.of(Credentials.inDirectory(revoked, "member"));
    TestNode client = cluster.addNode();
    cluster.exchangeFrame(client, server);
    cluster.exchangeFrame(renewed, server);

    replaceAuthority(rotated);

    cluster.pollUntil(() -> server.getCounter("open_connections") == 0);
    client.sendBulk(server.peer, new byte[1], new byte[0]);
    cluster.pollUntil(() -> !client.refusals.isEmpty());
    cluster.exchangeFrame(renewed, server);
    assertThat(renewed.downPeers).isEmpty();
  }

  @Test
  void connectionOutlastsKeyLimitAndIdleTimeoutWhileItCannotBeReplaced() {
    cluster.maxBytesPerTlsKey = 1 << 20;
    cluster.idleTimeout = Duration.ofMillis(400);
    TestNode valid = cluster.addNode();
    Credentials shortLived = issueShortLived(Role.MEMBER);
    cluster.credentials = Optional.of(shortLived);
    TestNode expired = cluster.addNode();
    Runnable sendFrame = () -> expired.sendBulk(valid.peer, new byte[1], new byte[0]);
    pollUntilExpired(shortLived, sendFrame);

    cluster.pollFor(cluster.idleTimeout.multipliedBy(3));
    for (int frameCount = 1; frameCount <= 3; frameCount++) {
      valid.sendBulk(expired.peer, new byte[1], new byte[1 << 20]);
      int expectedCount = frameCount;
      cluster.pollUntil(() -> expired.frames.size() == expectedCount || !valid.refusals.isEmpty());
    }

    assertThat(valid.refusals).isEmpty();
    cluster.pollUntil(() -> valid.getCounter("connect_failures") > 0);
    assertThat(valid.getCounter("open_connections")).isOne();
  }

  private Credentials issueShortLived(Role role) {
    return CredentialGenerator.issue(directory, "short", role, GROUP, Duration.ofSeconds(3));
  }

  private void replaceAuthority(Path source) throws IOException {
    CredentialGenerator.generateAll(source, GROUP, Duration.ofDays(1));
    copyMemberFiles(source, directory);
  }

  private static void copyMemberFiles(Path source, Path destination) throws IOException {
    for (String name : List.of("ca.pem", "member.pem", "member.key")) {
      Files.copy(source.resolve(name), destination.resolve(name), REPLACE_EXISTING);
    }
  }

  private void pollUntilExpired(Credentials files, Runnable action) {
    Instant expiry =
        LoadedCredentials.load(files).certificateChain().getFirst().getNotAfter().toInstant();
    while (Instant.now().isBefore(expiry.plusMillis(10))) {
      action.run();
      cluster.pollFor(Duration.ofMillis(10));
    }
  }
}
