package org.baton.transport.security;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.PrivateKey;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.regex.Pattern;

/** The content of a PEM file (RFC 7468). Text outside the blocks is ignored. */
record PemFile(Path path, String text) {
  private static final int MAX_FILE_BYTES = 4 << 20;

  static PemFile read(Path path) {
    try {
      if (Files.size(path) > MAX_FILE_BYTES) {
        throw new IllegalArgumentException(path + " is larger than " + MAX_FILE_BYTES + " bytes");
      }
      return new PemFile(path, Files.readString(path, ISO_8859_1));
    } catch (NoSuchFileException e) {
      throw new IllegalArgumentException(path + " does not exist", e);
    } catch (IOException e) {
      throw new IllegalArgumentException(path + " is not readable: " + e, e);
    }
  }

  static String encodeBlock(String label, byte[] content) {
    String base64 = Base64.getMimeEncoder(64, new byte[] {'\n'}).encodeToString(content);
    return "-----BEGIN " + label + "-----\n" + base64 + "\n-----END " + label + "-----\n";
  }

  List<X509Certificate> parseCertificates() {
    List<X509Certificate> certificates = new ArrayList<>();
    try {
      CertificateFactory factory = CertificateFactory.getInstance("X.509");
      for (byte[] block : decodeBlocks("CERTIFICATE")) {
        certificates.add(
            (X509Certificate) factory.generateCertificate(new ByteArrayInputStream(block)));
      }
    } catch (CertificateException e) {
      throw new IllegalArgumentException(
          path + " contains a malformed certificate: " + e.getMessage(), e);
    }
    return List.copyOf(certificates);
  }

  PrivateKey parsePrivateKey(String algorithm) {
    if (Pattern.compile("BEGIN (ENCRYPTED|RSA|EC) PRIVATE KEY").matcher(text).find()) {
      throw new IllegalArgumentException(
          path + " is not an unencrypted PKCS #8 key; convert it with 'openssl pkey'");
    }
    try {
      return KeyFactory.getInstance(algorithm)
          .generatePrivate(new PKCS8EncodedKeySpec(decodeBlocks("PRIVATE KEY").getFirst()));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          path + " is not a private key of the certificate's algorithm, " + algorithm, e);
    }
  }

  private List<byte[]> decodeBlocks(String label) {
    List<String> blocks =
        Pattern.compile("-----BEGIN " + label + "-----([^-]*)(-----END " + label + "-----)?")
            .matcher(text)
            .results()
            .map(block -> block.group(2) == null ? "" : block.group(1))
            .toList();
    if (blocks.isEmpty()) {
      throw new IllegalArgumentException(path + " contains no PEM block 'BEGIN " + label + "'");
    }
    if (blocks.contains("")) {
      throw new IllegalArgumentException(path + " contains a truncated " + label + " block");
    }
    try {
      return blocks.stream().map(Base64.getMimeDecoder()::decode).toList();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(path + " contains invalid Base64: " + e.getMessage(), e);
    }
  }

  /** Omits the text, which may be a private key. */
  @Override
  public String toString() {
    return path.toString();
  }
}
