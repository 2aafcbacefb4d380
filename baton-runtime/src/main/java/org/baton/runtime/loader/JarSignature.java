package org.baton.runtime.loader;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.CodeSigner;
import java.security.cert.CertPath;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarInputStream;
import java.util.regex.Pattern;
import java.util.zip.ZipFile;
import jdk.security.jarsigner.JarSigner;
import org.baton.core.platform.ModuleLoader.Refused;
import org.baton.transport.security.LoadedCredentials;
import org.baton.transport.security.Role;

/** Signs and verifies jars in the JDK's standard format. */
final class JarSignature {
  /** The files that hold a signature, and therefore cannot be covered by one. */
  private static final Pattern SIGNATURE_FILE = Pattern.compile("META-INF/[^/]+\\.(SF|EC|RSA|DSA)");

  private JarSignature() {}

  static boolean isSigned(JarContents contents) {
    return contents.files().keySet().stream().anyMatch(SIGNATURE_FILE.asMatchPredicate());
  }

  static byte[] sign(byte[] jar, LoadedCredentials operator)
      throws IOException, CertificateException {
    CertPath chain =
        CertificateFactory.getInstance("X.509").generateCertPath(operator.certificateChain());
    JarSigner signer =
        new JarSigner.Builder(operator.privateKey(), chain).signerName("OPERATOR").build();
    var signed = new ByteArrayOutputStream();
    // JarSigner reads only files.
    Path file = Files.createTempFile("baton-module", ".jar");
    try (var unsigned = new ZipFile(Files.write(file, jar).toFile())) {
      signer.sign(unsigned, signed);
    } finally {
      Files.delete(file);
    }
    return signed.toByteArray();
  }

  /**
   * Checks that an operator of {@code group} signed exactly the files of {@code jar}.
   *
   * @param contents the result of reading {@code jar}, which has bounded its expanded size
   */
  static void verify(byte[] jar, JarContents contents, LoadedCredentials trust, String group)
      throws Refused {
    if (!isSigned(contents)) {
      throw new Refused("the jar is not signed by an operator");
    }
    for (String name : contents.manifest().getEntries().keySet()) {
      if (!name.endsWith("/") && !contents.files().containsKey(name)) {
        throw new Refused("the jar was altered after signing: entry " + name + " was removed");
      }
    }
    Set<CodeSigner> operators = new HashSet<>();
    try (var input = new JarInputStream(new ByteArrayInputStream(jar), /* verify= */ true)) {
      for (JarEntry entry; (entry = input.getNextJarEntry()) != null; ) {
        // The digest is checked, and the signers are known, at the end of the entry.
        input.transferTo(OutputStream.nullOutputStream());
        if (!entry.isDirectory() && !SIGNATURE_FILE.matcher(entry.getName()).matches()) {
          requireOperator(entry, operators, trust, group);
        }
      }
    } catch (IOException | SecurityException e) {
      throw new Refused("the jar was altered after signing: " + e.getMessage(), e);
    }
  }

  /** {@code operators} caches the signers that have been verified. */
  private static void requireOperator(
      JarEntry entry, Set<CodeSigner> operators, LoadedCredentials trust, String group)
      throws Refused {
    String cause = "it has no signature";
    for (CodeSigner signer :
        Objects.requireNonNullElse(entry.getCodeSigners(), new CodeSigner[0])) {
      try {
        if (!operators.contains(signer)) {
          verifySigner(signer, trust, group);
          operators.add(signer);
        }
        return;
      } catch (CertificateException e) {
        cause = e.getMessage();
      }
    }
    throw new Refused(
        "entry " + entry.getName() + " of the jar is not signed by an operator: " + cause);
  }

  /**
   * Verifies the chain at the start of its validity, because joiners and rollbacks load a jar long
   * after its signer's certificate has expired. An expired key still cannot deploy code: the
   * request that names the jar's hash needs a certificate that is valid now.
   */
  private static void verifySigner(CodeSigner signer, LoadedCredentials trust, String group)
      throws CertificateException {
    List<X509Certificate> chain = RequestSignature.getCertificates(signer.getSignerCertPath());
    Instant validityStart =
        Collections.max(chain.stream().map(link -> link.getNotBefore().toInstant()).toList());
    trust.verifyChain(chain, Role.OPERATOR, group, validityStart);
  }
}
