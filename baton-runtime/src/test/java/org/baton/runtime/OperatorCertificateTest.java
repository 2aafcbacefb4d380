package org.baton.runtime;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.runtime.LocalGroup.waitUntil;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Base64;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.transport.TcpNetwork;
import org.baton.transport.security.CredentialGenerator;
import org.baton.transport.security.LoadedCredentials;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Certificates that name the operator role, but must not authorize a swap. */
class OperatorCertificateTest extends GroupTestBase {
  @TempDir private Path directory;
  private Credentials operator;
  private Member member;

  @BeforeEach
  void startMember() {
    Baton.createCredentials(directory, LocalGroup.NAME);
    operator = Credentials.inDirectory(directory, "operator");
    group.settings = builder -> builder.credentials(Credentials.inDirectory(directory, "member"));
    member = group.startMembers(1).getFirst().getMember();
  }

  @Test
  void removedAuthorityStaysRemovedDuringALaterRenewal(@TempDir Path rotated) throws IOException {
    SwapRequest request = signRequest();
    long initialExpiry = getCertificateExpiry();
    CredentialGenerator.generateAll(rotated, LocalGroup.NAME, Duration.ofDays(1));
    copyFiles(rotated, "ca.pem", "member.pem", "member.key", "operator.pem", "operator.key");
    waitUntil(() -> getCertificateExpiry() != initialExpiry);

    Files.writeString(directory.resolve("member.pem"), "");

    assertRejected(request, "no valid path to a trusted authority");
    assertThat(member.swap(signRequest()).join().state()).isEqualTo(SwapRecord.State.COMPLETED);
  }

  @Test
  void certificateWithoutCodeSigningCannotSwap() throws Exception {
    var authority = LoadedCredentials.load(Credentials.inDirectory(directory, "ca"));
    byte[] certificate =
        new JcaX509v3CertificateBuilder(
                LoadedCredentials.load(operator).certificateChain().getFirst())
            .replaceExtension(
                Extension.extendedKeyUsage,
                false,
                new ExtendedKeyUsage(KeyPurposeId.id_kp_clientAuth))
            .build(
                new JcaContentSignerBuilder(authority.signatureAlgorithm())
                    .build(authority.privateKey()))
            .getEncoded();
    Files.writeString(
        operator.certificateChain(),
        "-----BEGIN CERTIFICATE-----\n%s\n-----END CERTIFICATE-----\n"
            .formatted(Base64.getMimeEncoder().encodeToString(certificate)));

    assertRejected(signRequest(), "lacks the extended key usage codeSigning");
  }

  private void assertRejected(SwapRequest request, String expectedReason) {
    SwapRecord swap = member.swap(request).join();
    assertThat(swap.state()).isEqualTo(SwapRecord.State.REJECTED);
    assertThat(swap.reason()).contains(expectedReason);
  }

  private SwapRequest signRequest() {
    return operator.sign(
        LocalGroup.NAME, SwapRequest.of(ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "swim")));
  }

  private long getCertificateExpiry() {
    return member.getStatus().counters().get(TcpNetwork.CERTIFICATE_EXPIRY_GAUGE);
  }

  private void copyFiles(Path source, String... names) throws IOException {
    for (String name : names) {
      Files.copy(source.resolve(name), directory.resolve(name), REPLACE_EXISTING);
    }
  }
}
