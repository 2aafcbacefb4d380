package org.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;
import static org.baton.transport.TestCluster.GROUP;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.baton.api.Credentials;
import org.baton.transport.security.CredentialGenerator;
import org.baton.transport.security.LoadedCredentials;
import org.baton.transport.security.ReloadingCredentials;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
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
    var authority = LoadedCredentials.load(Credentials.inDirectory(directory, "ca"));
    var signer = new JcaContentSignerBuilder(authority.signatureAlgorithm());
    KeyPurposeId purpose =
        isForServer ? KeyPurposeId.id_kp_serverAuth : KeyPurposeId.id_kp_clientAuth;

    try (var output = new JcaPEMWriter(Files.newBufferedWriter(files.certificateChain()))) {
      output.writeObject(
          new JcaX509v3CertificateBuilder(previous.certificateChain().getFirst())
              .replaceExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purpose))
              .build(signer.build(authority.privateKey())));
    }

    assertThat(running.get()).isSameAs(previous);
    assertThatIllegalArgumentException()
        .isThrownBy(() -> MemberCredentials.loadCredentials(files, GROUP))
        .withMessageContainingAll("member.pem", "no TLS handshake succeeds");
  }
}
