package org.baton.transport;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.APPEND;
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
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Date;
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
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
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
    pollUntilTime(getNotAfter(operator).plusMillis(10), () -> {});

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
  void memberConnectionEndsWhenItsCertificateExpires() throws IOException {
    TestNode valid = cluster.addNode();
    Credentials shortLived = issueShortLived(Role.MEMBER);
    cluster.credentials = Optional.of(shortLived);
    TestNode expired = cluster.addNode();
    cluster.exchangeFrame(expired, valid);

    // The holder of an expired certificate need not cooperate.
    expired.paused = true;
    cluster.pollUntil(() -> valid.getCounter("open_connections") == 0);
    expired.paused = false;
    cluster.pollUntil(() -> expired.getCounter("open_connections") == 0);

    assertRefused(expired, valid);
    renewCertificate(shortLived);
    pollUntilReconnected(expired, valid);
  }

  @Test
  void memberConnectionEndsWhenItsAuthorityExpires() throws Exception {
    Instant expiry = shortenAuthority(Duration.ofSeconds(4));
    TestNode client = cluster.addNode();
    TestNode server = cluster.addNode();
    cluster.exchangeFrame(client, server);
    assertThat(client.getCounter(TcpNetwork.CERTIFICATE_EXPIRY_GAUGE))
        .isEqualTo(expiry.getEpochSecond());

    cluster.pollUntil(
        () -> client.getCounter("open_connections") + server.getCounter("open_connections") == 0);

    assertRefused(client, server);
    assertThat(client.refusals.getFirst()).contains("authority", "expired");
    renewAuthority();
    pollUntilReconnected(client, server);
  }

  @Test
  void authorityRenewedInTimeKeepsItsConnections() throws Exception {
    Instant expiry = shortenAuthority(Duration.ofSeconds(4));
    TestNode client = cluster.addNode();
    TestNode server = cluster.addNode();
    cluster.exchangeFrame(client, server);

    renewAuthority();
    cluster.pollFor(Duration.between(Instant.now(), expiry.plusSeconds(3)));

    cluster.exchangeFrame(client, server);
    assertThat(server.getCounter("connections_established")).isOne();
  }

  @Test
  void certificateRenewedInTimeLosesNoFrame() throws IOException {
    Credentials files =
        CredentialGenerator.issue(directory, "short", Role.MEMBER, GROUP, Duration.ofSeconds(10));
    Instant expiry = getNotAfter(files);
    TestNode other = cluster.addNode();
    cluster.credentials = Optional.of(files);
    TestNode renewed = cluster.addNode();
    List<String> expected = new ArrayList<>();
    Runnable sendFrames =
        () -> {
          expected.add("frame " + expected.size());
          renewed.sendText(other.peer, expected.getLast());
          other.sendText(renewed.peer, expected.getLast());
        };
    sendFrames.run();
    cluster.pollUntil(() -> renewed.getCounter("connections_established") == 2);

    renewCertificate(files);
    pollUntilTime(expiry.minusMillis(100), sendFrames);
    long connectionCount = renewed.getCounter("connections_established");
    pollUntilTime(expiry.plusMillis(1500), sendFrames);

    assertThat(connectionCount).as("connections before the expiry").isEqualTo(3);
    assertThat(renewed.getCounter("connections_established")).isEqualTo(3);
    for (TestNode node : List.of(renewed, other)) {
      cluster.pollUntil(() -> node.frames.size() >= expected.size());
      assertThat(node.getTexts()).containsExactlyInAnyOrderElementsOf(expected);
      assertThat(node.getCounter("open_connections")).isOne();
      assertThat(node.refusals).isEmpty();
    }
  }

  /** The certificates of the former authority stay valid for a day after it has expired. */
  @Test
  void authorityReplacedInTimeEndsItsConnectionsBeforeItsExpiry(@TempDir Path rotated)
      throws Exception {
    CredentialGenerator.generateAll(rotated, GROUP, Duration.ofDays(1));
    Instant expiry = shortenAuthority(Duration.ofSeconds(10));
    Files.write(directory.resolve("ca.pem"), Files.readAllBytes(rotated.resolve("ca.pem")), APPEND);
    TestNode client = cluster.addNode();
    TestNode server = cluster.addNode();
    cluster.exchangeFrame(client, server);

    for (String name : List.of("member.pem", "member.key")) {
      Files.copy(rotated.resolve(name), directory.resolve(name), REPLACE_EXISTING);
    }
    pollUntilTime(expiry.minusMillis(100), () -> client.sendText(server.peer, "frame"));

    assertThat(server.getCounter("connections_established")).isGreaterThan(1);
  }

  private void assertRefused(TestNode source, TestNode destination) {
    int frameCount = destination.frames.size();
    source.sendText(destination.peer, "refused");
    cluster.pollUntil(() -> !source.refusals.isEmpty());
    assertThat(destination.frames).hasSize(frameCount);
  }

  private void pollUntilReconnected(TestNode source, TestNode destination) {
    cluster.pollUntil(
        () -> {
          source.sendText(destination.peer, "renewed");
          return destination.getTexts().contains("renewed");
        });
    assertThat(source.downPeers).isEmpty();
    assertThat(destination.downPeers).isEmpty();
  }

  private void renewCertificate(Credentials files) throws IOException {
    Files.copy(directory.resolve("member.pem"), files.certificateChain(), REPLACE_EXISTING);
    Files.copy(directory.resolve("member.key"), files.privateKey(), REPLACE_EXISTING);
  }

  private void renewAuthority() throws IOException {
    Files.write(
        directory.resolve("ca.pem"), Files.readAllBytes(directory.resolve("renewed.pem")), APPEND);
  }

  /** Replaces the authority's certificate with one for the same key, and returns its expiry. */
  private Instant shortenAuthority(Duration validity) throws Exception {
    Credentials files = Credentials.inDirectory(directory, "ca");
    Files.copy(files.authorities(), directory.resolve("renewed.pem"));
    LoadedCredentials authority = LoadedCredentials.load(files);
    X509Certificate original = authority.certificateChain().getFirst();
    TestCertificates.signAndWrite(
        new JcaX509v3CertificateBuilder(
                original,
                original.getSerialNumber(),
                original.getNotBefore(),
                Date.from(Instant.now().plus(validity)),
                original.getSubjectX500Principal(),
                original.getPublicKey())
            .copyAndAddExtension(Extension.basicConstraints, true, original)
            .copyAndAddExtension(Extension.subjectKeyIdentifier, false, original),
        authority,
        files);
    return getNotAfter(files);
  }

  private static Instant getNotAfter(Credentials files) {
    return LoadedCredentials.load(files).certificateChain().getFirst().getNotAfter().toInstant();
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

  private void pollUntilTime(Instant end, Runnable action) {
    while (Instant.now().isBefore(end)) {
      action.run();
      cluster.pollFor(Duration.ofMillis(10));
    }
  }
}
