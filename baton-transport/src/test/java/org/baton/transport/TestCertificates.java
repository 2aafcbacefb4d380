package org.baton.transport;

import java.nio.file.Files;
import org.baton.api.Credentials;
import org.baton.transport.security.LoadedCredentials;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** Writes certificates that {@code CredentialGenerator} does not issue. */
final class TestCertificates {
  private TestCertificates() {}

  static void signAndWrite(
      X509v3CertificateBuilder builder, LoadedCredentials authority, Credentials files)
      throws Exception {
    var signer = new JcaContentSignerBuilder(authority.signatureAlgorithm());
    try (var output = new JcaPEMWriter(Files.newBufferedWriter(files.certificateChain()))) {
      output.writeObject(builder.build(signer.build(authority.privateKey())));
    }
  }
}
