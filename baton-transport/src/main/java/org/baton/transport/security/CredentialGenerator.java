package org.baton.transport.security;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigInteger;
import java.nio.channels.Channels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.cert.X509Certificate;
import java.security.spec.ECGenParameterSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.baton.api.Credentials;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x500.X500NameBuilder;
import org.bouncycastle.asn1.x500.style.BCStyle;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/**
 * Creates a certificate authority and the credentials that it issues, with P-256 keys. Never
 * overwrites a file. Only their owner can read the private keys.
 */
public final class CredentialGenerator {
  private static final String AUTHORITY_NAME = "ca";
  private static final Duration MIN_AUTHORITY_VALIDITY = Duration.ofDays(3650);
  private static final Duration MAX_VALIDITY = Duration.ofDays(36_500);

  /** A certificate is valid at once, however far behind the clock of a host is. */
  private static final Instant VALIDITY_START = Instant.EPOCH;

  private static final SecureRandom RANDOM = new SecureRandom();

  private CredentialGenerator() {}

  /** Writes {@code ca} and a credential for each role, each as a .pem and a .key file. */
  public static void generateAll(Path directory, String group, Duration validity) {
    checkArguments(group, validity);
    Stream.concat(Stream.of(AUTHORITY_NAME), Stream.of(Role.values()).map(Role::toString))
        .forEach(name -> checkAbsent(Credentials.inDirectory(directory, name)));
    try {
      Files.createDirectories(directory);
      createAuthority(Credentials.inDirectory(directory, AUTHORITY_NAME), validity);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot create a certificate authority", e);
    }
    for (Role role : Role.values()) {
      issue(directory, role.toString(), role, group, validity);
    }
  }

  /** Writes {@code NAME.pem} and {@code NAME.key}, signed by the authority in {@code directory}. */
  public static Credentials issue(
      Path directory, String name, Role role, String group, Duration validity) {
    checkArguments(group, validity);
    if (!name.matches("\\w[\\w.@-]{0,63}")) {
      throw new IllegalArgumentException(
          "name '" + name + "' must be 1 to 64 letters, digits or any of _ . @ -");
    }
    Credentials files = Credentials.inDirectory(directory, name);
    checkAbsent(files);
    var authority = LoadedCredentials.load(Credentials.inDirectory(directory, AUTHORITY_NAME));
    try {
      createHolder(files, authority, createName(name), role, group, validity);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    } catch (GeneralSecurityException | OperatorCreationException e) {
      throw new IllegalStateException("cannot issue the certificate '" + name + "'", e);
    }
    return files;
  }

  private static void createAuthority(Credentials files, Duration holderValidity)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = generateKeyPair();
    // A unique name tells the old and the new authority apart during a rotation.
    X500Name name = createName("Baton CA %08x".formatted(RANDOM.nextInt()));
    X509v3CertificateBuilder certificate =
        createBuilder(name, name, keys, holderValidity.plus(MIN_AUTHORITY_VALIDITY))
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign));
    signAndWrite(files, certificate, keys.getPrivate(), keys.getPrivate());
  }

  private static void createHolder(
      Credentials files,
      LoadedCredentials authority,
      X500Name name,
      Role role,
      String group,
      Duration validity)
      throws IOException, GeneralSecurityException, OperatorCreationException {
    KeyPair keys = generateKeyPair();
    X509Certificate issuer = authority.certificateChain().getFirst();
    KeyPurposeId client = KeyPurposeId.id_kp_clientAuth;
    KeyPurposeId[] purposes =
        switch (role) {
          case MEMBER -> new KeyPurposeId[] {client, KeyPurposeId.id_kp_serverAuth};
          case OPERATOR -> new KeyPurposeId[] {client, KeyPurposeId.id_kp_codeSigning};
          case SUBSCRIBER -> new KeyPurposeId[] {client};
        };
    var grant = new GeneralName(GeneralName.uniformResourceIdentifier, role.toUri(group));
    X500Name issuerName = X500Name.getInstance(issuer.getSubjectX500Principal().getEncoded());
    X509v3CertificateBuilder certificate =
        createBuilder(issuerName, name, keys, validity)
            .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
            .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.digitalSignature))
            .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
            .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(grant))
            .addExtension(
                Extension.authorityKeyIdentifier,
                false,
                new JcaX509ExtensionUtils().createAuthorityKeyIdentifier(issuer));
    signAndWrite(files, certificate, authority.privateKey(), keys.getPrivate());
  }

  private static X509v3CertificateBuilder createBuilder(
      X500Name issuer, X500Name subject, KeyPair keys, Duration validity)
      throws IOException, GeneralSecurityException {
    Instant now = Instant.now();
    return new JcaX509v3CertificateBuilder(
            issuer,
            new BigInteger(127, RANDOM),
            Date.from(VALIDITY_START),
            Date.from(now.plus(validity)),
            subject,
            keys.getPublic())
        .addExtension(
            Extension.subjectKeyIdentifier,
            false,
            new JcaX509ExtensionUtils().createSubjectKeyIdentifier(keys.getPublic()));
  }

  private static void signAndWrite(
      Credentials files, X509v3CertificateBuilder builder, PrivateKey issuerKey, PrivateKey key)
      throws IOException, OperatorCreationException {
    var signer = new JcaContentSignerBuilder(LoadedCredentials.getSignatureAlgorithm(issuerKey));
    byte[] certificate = builder.build(signer.build(issuerKey)).getEncoded();
    writeFile(files.privateKey(), "rw-------", "PRIVATE KEY", key.getEncoded());
    writeFile(files.certificateChain(), "rw-r--r--", "CERTIFICATE", certificate);
  }

  private static void writeFile(Path path, String permissions, String label, byte[] content)
      throws IOException {
    var mode = PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(permissions));
    try (var output =
        Channels.newOutputStream(Files.newByteChannel(path, Set.of(CREATE_NEW, WRITE), mode))) {
      output.write(PemFile.encodeBlock(label, content).getBytes(US_ASCII));
    }
  }

  private static KeyPair generateKeyPair() throws GeneralSecurityException {
    KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
    generator.initialize(new ECGenParameterSpec("secp256r1"));
    return generator.generateKeyPair();
  }

  private static X500Name createName(String commonName) {
    return new X500NameBuilder().addRDN(BCStyle.CN, commonName).build();
  }

  private static void checkArguments(String group, Duration validity) {
    if (group.isBlank()) {
      throw new IllegalArgumentException("group is blank");
    }
    if (!validity.isPositive() || validity.compareTo(MAX_VALIDITY) > 0) {
      throw new IllegalArgumentException(
          "validity of %d days must be positive and at most %d days"
              .formatted(validity.toDays(), MAX_VALIDITY.toDays()));
    }
  }

  private static void checkAbsent(Credentials files) {
    for (Path path : List.of(files.certificateChain(), files.privateKey())) {
      if (Files.exists(path, NOFOLLOW_LINKS)) {
        throw new IllegalArgumentException(path + " already exists, and is never overwritten");
      }
    }
  }
}
