package org.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.assertj.core.api.Assertions.assertThatNoException;
import static org.baton.transport.TestCluster.GROUP;

import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Credentials;
import org.baton.testing.KnownIssue;
import org.baton.transport.security.CredentialGenerator;
import org.baton.transport.security.LoadedCredentials;
import org.baton.transport.security.ReloadingCredentials;
import org.baton.transport.security.Role;
import org.bouncycastle.asn1.ASN1Encodable;
import org.bouncycastle.asn1.ASN1ObjectIdentifier;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MemberCredentialsTest {
  @TempDir private Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void certificateForOnlyOneSideOfAHandshakeIsNeverLoaded(boolean isForServer) throws Exception {
    CredentialGenerator.generateAll(directory, GROUP, Duration.ofDays(1));
    Credentials files = Credentials.inDirectory(directory, "member");
    ReloadingCredentials running = MemberCredentials.loadCredentials(files, GROUP);
    LoadedCredentials previous = running.get();
    KeyPurposeId purpose =
        isForServer ? KeyPurposeId.id_kp_serverAuth : KeyPurposeId.id_kp_clientAuth;

    replaceExtension(files, Extension.extendedKeyUsage, new ExtendedKeyUsage(purpose));

    assertThat(running.get()).isSameAs(previous);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> MemberCredentials.loadCredentials(files, GROUP))
        .withMessageContainingAll("member.pem", "no TLS handshake succeeds");
  }

  @ParameterizedTest
  @ValueSource(ints = {10, 400, 900})
  void certificatesWithManyNamesConnect(int nameCount) throws Exception {
    CredentialGenerator.generateAll(directory, GROUP, Duration.ofDays(1));
    var operator = Optional.of(addNames(Role.OPERATOR, nameCount));

    try (var cluster = new TestCluster()) {
      cluster.credentials = Optional.of(addNames(Role.MEMBER, nameCount));
      TestNode server = cluster.addNode();
      var handlerEnd = new CompletableFuture<Void>();
      server.network.setAdminHandler(_ -> handlerEnd.join());
      try {
        cluster
            .pollDuring(
                () ->
                    AdminConnection.connect(
                        server.peer.address(), GROUP, operator, Duration.ofSeconds(8)))
            .close();
      } finally {
        handlerEnd.complete(null);
      }
      cluster.exchangeFrame(cluster.addNode(), server);
    }
  }

  @Test
  void certificateThatIsTooLargeForTlsIsNeverLoaded() throws Exception {
    CredentialGenerator.generateAll(directory, GROUP, Duration.ofDays(1));
    Credentials files = addNames(Role.MEMBER, 2500);

    assertThatIllegalArgumentException()
        .isThrownBy(() -> MemberCredentials.loadCredentials(files, GROUP))
        .withMessageContainingAll("member.pem", "a chain of over 20 kB");
  }

  @Test
  @KnownIssue(
      value = "H22: BoringSSL's default signature algorithms exclude P-521",
      failure = ".*NO_COMMON_SIGNATURE_ALGORITHMS.*")
  void certificateWithAP521KeyIsLoaded() throws Exception {
    Credentials files = createCredentials("secp521r1");

    assertThatNoException().isThrownBy(() -> MemberCredentials.loadCredentials(files, GROUP));
  }

  @Test
  void certificateWithAP384KeyIsLoaded() throws Exception {
    Credentials files = createCredentials("secp384r1");

    assertThatNoException().isThrownBy(() -> MemberCredentials.loadCredentials(files, GROUP));
  }

  private Credentials createCredentials(String curveName) throws Exception {
    CredentialGenerator.generateAll(directory, GROUP, Duration.ofDays(1));
    Credentials files = Credentials.inDirectory(directory, "member");
    X509Certificate template = LoadedCredentials.load(files).certificateChain().getFirst();
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec(curveName));
    KeyPair keys = generator.generateKeyPair();
    var builder =
        new JcaX509v3CertificateBuilder(
                template.getIssuerX500Principal(),
                template.getSerialNumber(),
                template.getNotBefore(),
                template.getNotAfter(),
                template.getSubjectX500Principal(),
                keys.getPublic())
            .copyAndAddExtension(Extension.subjectAlternativeName, false, template);
    TestCertificates.signAndWrite(
        builder, LoadedCredentials.load(Credentials.inDirectory(directory, "ca")), files);
    try (var writer = new JcaPEMWriter(Files.newBufferedWriter(directory.resolve("member.key")))) {
      writer.writeObject(new JcaPKCS8Generator(keys.getPrivate(), null));
    }
    return files;
  }

  private Credentials addNames(Role role, int nameCount) throws Exception {
    Credentials files = Credentials.inDirectory(directory, role.toString());
    GeneralName[] names = new GeneralName[nameCount];
    Arrays.setAll(
        names, index -> new GeneralName(GeneralName.dNSName, "gateway-" + index + ".example.com"));
    names[0] = new GeneralName(GeneralName.uniformResourceIdentifier, role.toUri(GROUP));
    replaceExtension(files, Extension.subjectAlternativeName, new GeneralNames(names));
    return files;
  }

  private void replaceExtension(Credentials files, ASN1ObjectIdentifier id, ASN1Encodable value)
      throws Exception {
    var authority = LoadedCredentials.load(Credentials.inDirectory(directory, "ca"));

    var builder =
        new JcaX509v3CertificateBuilder(
            LoadedCredentials.load(files).certificateChain().getFirst());
    TestCertificates.signAndWrite(builder.replaceExtension(id, false, value), authority, files);
  }
}
