package org.baton.transport;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import javax.net.ssl.SSLSocket;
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

class TlsTest {
  private static final Duration VALIDITY = Duration.ofDays(1);

  @AutoClose private final TestCluster cluster = new TestCluster();
  @TempDir private Path directory;
  @TempDir private Path foreignDirectory;
  private Credentials member;
  private Credentials operator;
  private Credentials foreignMember;
  private TestNode server;

  @BeforeEach
  void startServer() {
    CredentialGenerator.generateAll(directory, TestCluster.GROUP, VALIDITY);
    CredentialGenerator.generateAll(foreignDirectory, TestCluster.GROUP, VALIDITY);
    member = Credentials.inDirectory(directory, "member");
    operator = Credentials.inDirectory(directory, "operator");
    foreignMember = Credentials.inDirectory(foreignDirectory, "member");
    server = addNode(member);
  }

  @Test
  void acceptsMemberCertificateFromAnotherTlsImplementation() throws Exception {
    assertThat(connectRaw(member, "TLSv1.3", Purpose.CONTROL)).isEqualTo(server.peer);
  }

  @Test
  void resetDuringHandshakeIsNoRefusal() throws Exception {
    TestNode client = addNode(member);
    try (var firewall = new ServerSocket(0, 50, InetAddress.ofLiteral("127.0.0.1"))) {
      Peer peer = new Peer(7, "filtered", "", "127.0.0.1:" + firewall.getLocalPort());
      for (int readByteCount : new int[] {0, 1, 0, 1, 0, 0}) {
        long failureCount = client.getCounter("connect_failures");
        client.sendText(peer, "queued");
        cluster.pollDuring(
            () -> {
              try (var socket = firewall.accept()) {
                socket.setSoLinger(true, 0);
                return socket.getInputStream().readNBytes(readByteCount);
              }
            });
        cluster.pollUntil(() -> client.getCounter("connect_failures") > failureCount);
      }
    }
    assertThat(client.refusals).isEmpty();
  }

  @Test
  void replacesConnectionAtKeyUsageLimitWithoutLosingFrames() {
    cluster.maxBytesPerTlsKey = 1 << 20;
    TestNode client = addNode(member);
    for (int frameCount = 1; frameCount <= 40; frameCount++) {
      client.sendBulk(server.peer, new byte[1], new byte[64 << 10]);
      int expectedCount = frameCount;
      cluster.pollUntil(() -> server.frames.size() == expectedCount);
      cluster.pollUntil(
          () -> client.getCounter("connections_established") == 1 + expectedCount / 16);
    }

    assertThat(client.getCounter("connections_established")).isEqualTo(3);
    assertThat(client.getCounter("connections_lost")).isZero();
    assertThat(server.getCounter("connections_lost")).isZero();
    cluster.pollUntil(() -> client.getCounter("open_connections") == 1);
  }

  @Test
  void refusesTls12() {
    assertServerRefuses(member, "TLSv1.2", Purpose.CONTROL, "");
  }

  @Test
  void refusesClientWithoutCertificate() {
    assertServerRefuses(null, "TLSv1.3", Purpose.CONTROL, "");
  }

  @Test
  void refusesOperatorAsMember() {
    assertServerRefuses(operator, "TLSv1.3", Purpose.BULK, "lacks the member role");
  }

  @Test
  void refusesMemberAsOperator() {
    assertServerRefuses(member, "TLSv1.3", Purpose.ADMIN, "lacks the operator role");
  }

  @Test
  void refusesCertificateOfAnotherGroupFromSameAuthority() {
    Credentials other = CredentialGenerator.issue(directory, "b", Role.MEMBER, "quotes", VALIDITY);
    assertServerRefuses(other, "TLSv1.3", Purpose.CONTROL, "found [urn:baton:member:quotes]");
    assertThat(server.getCounter("other_group_handshakes")).isZero();

    cluster.group = "quotes";
    assertThat(getRefusal(addNode(other), server)).contains("found [urn:baton:member:orders]");
    assertThat(server.getCounter("other_group_handshakes")).isOne();
  }

  @Test
  void refusesExpiredCertificate() {
    Credentials expired =
        CredentialGenerator.issue(
            directory, "expired", Role.MEMBER, TestCluster.GROUP, Duration.ofNanos(1));
    assertServerRefuses(expired, "TLSv1.3", Purpose.CONTROL, "");
  }

  @Test
  void refusesAnotherAuthorityInBothDirections() throws IOException {
    // The foreign node trusts the server, so only the server's check can fail.
    Files.write(foreignMember.authorities(), Files.readAllBytes(member.authorities()), APPEND);
    TestNode foreign = addNode(foreignMember);

    assertThat(getRefusal(foreign, server)).contains("the TLS handshake failed");
    assertThat(server.getCounter("handshakes_refused")).isPositive();
    assertThat(getRefusal(server, foreign)).contains("unable to find valid certification path");
  }

  @Test
  void namesMismatchOfTlsAndPlaintext() {
    TestNode plaintext = addNode(null);

    assertThat(getRefusal(plaintext, server)).contains("the member requires TLS");
    assertThat(getRefusal(server, plaintext)).contains("the member does not use TLS");
  }

  @Test
  void refusesToStartWithOperatorCertificate() {
    assertThatThrownBy(() -> addNode(operator))
        .isInstanceOf(IllegalArgumentException.class)
        .hasMessageContainingAll("operator.pem", "lacks the member role in group 'orders'");
  }

  @Test
  void rotatesAuthorityAndCertificateWithoutRestart() throws Exception {
    Credentials old =
        CredentialGenerator.issue(directory, "old", Role.MEMBER, TestCluster.GROUP, VALIDITY);
    Path oldAuthority = Files.copy(member.authorities(), directory.resolve("old-ca.pem"));
    TestNode oldNode =
        addNode(new Credentials(oldAuthority, old.certificateChain(), old.privateKey()));
    cluster.exchangeFrame(oldNode, server);

    Files.writeString(member.authorities(), Files.readString(foreignMember.authorities()), APPEND);
    Files.copy(foreignMember.certificateChain(), member.certificateChain(), REPLACE_EXISTING);
    Files.copy(foreignMember.privateKey(), member.privateKey(), REPLACE_EXISTING);
    TestNode newNode = addNode(foreignMember);
    cluster.pollUntil(
        () -> {
          newNode.sendText(server.peer, "rotated");
          return server.getTexts().contains("rotated");
        });

    cluster.exchangeFrame(server, oldNode);
    assertThat(oldNode.getCounter("connections_established")).isOne();

    Files.copy(foreignMember.authorities(), member.authorities(), REPLACE_EXISTING);
    cluster.pollUntil(() -> oldNode.getCounter("open_connections") == 0);
    assertThatThrownBy(() -> connectRaw(old, "TLSv1.3", Purpose.CONTROL))
        .isInstanceOf(IOException.class);
  }

  private TestNode addNode(Credentials credentials) {
    cluster.credentials = Optional.ofNullable(credentials);
    return cluster.addNode();
  }

  private String getRefusal(TestNode source, TestNode destination) {
    source.sendText(destination.peer, "must not arrive");
    cluster.pollUntil(() -> !source.refusals.isEmpty());
    assertThat(destination.frames).isEmpty();
    assertThat(source.downPeers).isEmpty();
    return source.refusals.getFirst();
  }

  private void assertServerRefuses(
      Credentials credentials, String protocol, Purpose purpose, String reason) {
    assertThatThrownBy(() -> connectRaw(credentials, protocol, purpose))
        .isInstanceOf(IOException.class)
        .hasMessageContaining(reason);
    cluster.pollUntil(() -> server.getCounter("handshakes_refused") == 1);
    assertThat(server.getCounter("connections_established")).isZero();
  }

  /** Connects with the JDK's TLS, which makes none of a member's checks of its own certificate. */
  private Peer connectRaw(Credentials credentials, String protocol, Purpose purpose)
      throws Exception {
    SslContextBuilder builder =
        SslContextBuilder.forClient()
            .sslProvider(SslProvider.JDK)
            .trustManager(member.authorities().toFile());
    if (credentials != null) {
      LoadedCredentials loaded = LoadedCredentials.load(credentials);
      builder.keyManager(loaded.privateKey(), loaded.certificateChain());
    }
    var factory = ((JdkSslContext) builder.build()).context().getSocketFactory();
    return cluster.pollDuring(
        () -> {
          try (var socket =
              (SSLSocket) factory.createSocket("127.0.0.1", server.network.getPort())) {
            socket.setEnabledProtocols(new String[] {protocol});
            return new RawClient(socket).exchangeHandshake(RawClient.createHello(purpose));
          }
        });
  }
}
