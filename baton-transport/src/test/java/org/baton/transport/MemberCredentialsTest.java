package org.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.baton.transport.TestCluster.GROUP;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Optional;
import org.baton.api.Credentials;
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
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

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

  @Test
  void membersWithTenNamesInTheirCertificateConnect() throws Exception {
    assertMembersConnect(10);
  }

  @Test
  @ExpectedToFail(
      value = "O19: no frame passes with a certificate of about 10 kB",
      withExceptions = AssertionError.class)
  void membersWith400NamesInTheirCertificateConnect() throws Exception {
    assertMembersConnect(400);
  }

  private void assertMembersConnect(int nameCount) throws Exception {
    CredentialGenerator.generateAll(directory, GROUP, Duration.ofDays(1));
    Credentials files = Credentials.inDirectory(directory, "member");
    GeneralName[] names = new GeneralName[nameCount];
    Arrays.setAll(
        names, index -> new GeneralName(GeneralName.dNSName, "gateway-" + index + ".example.com"));
    names[0] = new GeneralName(GeneralName.uniformResourceIdentifier, Role.MEMBER.toUri(GROUP));
    replaceExtension(files, Extension.subjectAlternativeName, new GeneralNames(names));

    try (var cluster = new TestCluster()) {
      cluster.credentials = Optional.of(files);
      cluster.exchangeFrame(cluster.addNode(), cluster.addNode());
    }
  }

  private void replaceExtension(Credentials files, ASN1ObjectIdentifier id, ASN1Encodable value)
      throws Exception {
    var authority = LoadedCredentials.load(Credentials.inDirectory(directory, "ca"));
    var signer = new JcaContentSignerBuilder(authority.signatureAlgorithm());
    var builder =
        new JcaX509v3CertificateBuilder(
            LoadedCredentials.load(files).certificateChain().getFirst());
    try (var output = new JcaPEMWriter(Files.newBufferedWriter(files.certificateChain()))) {
      output.writeObject(
          builder.replaceExtension(id, false, value).build(signer.build(authority.privateKey())));
    }
  }
}
