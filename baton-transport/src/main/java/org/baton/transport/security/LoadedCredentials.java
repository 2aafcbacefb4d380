package org.baton.transport.security;

import java.security.GeneralSecurityException;
import java.security.Key;
import java.security.PrivateKey;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertPathBuilder;
import java.security.cert.CertStore;
import java.security.cert.CertificateException;
import java.security.cert.CollectionCertStoreParameters;
import java.security.cert.PKIXBuilderParameters;
import java.security.cert.TrustAnchor;
import java.security.cert.X509CertSelector;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.Collections;
import java.util.Date;
import java.util.List;
import java.util.stream.Collectors;
import javax.naming.InvalidNameException;
import javax.naming.ldap.LdapName;
import org.baton.api.Credentials;

/**
 * The parsed content of {@link Credentials}.
 *
 * @param certificateChain the holder's certificate, then any intermediates
 */
public record LoadedCredentials(
    List<X509Certificate> authorities,
    List<X509Certificate> certificateChain,
    PrivateKey privateKey) {

  /**
   * Reads the files, and checks that the key belongs to the certificate.
   *
   * @throws IllegalArgumentException naming the file that is missing or invalid
   */
  public static LoadedCredentials load(Credentials files) {
    return parse(readFiles(files));
  }

  record PemFiles(PemFile authorities, PemFile certificateChain, PemFile privateKey) {}

  static PemFiles readFiles(Credentials files) {
    return new PemFiles(
        PemFile.read(files.authorities()),
        PemFile.read(files.certificateChain()),
        PemFile.read(files.privateKey()));
  }

  static LoadedCredentials parse(PemFiles files) {
    List<X509Certificate> authorities = files.authorities().parseCertificates();
    List<X509Certificate> chain = files.certificateChain().parseCertificates();
    PublicKey publicKey = chain.getFirst().getPublicKey();
    PrivateKey privateKey = files.privateKey().parsePrivateKey(publicKey.getAlgorithm());
    if (!isKeyPair(privateKey, publicKey)) {
      throw new IllegalArgumentException(
          files.privateKey() + " is not the key of the certificate in " + files.certificateChain());
    }
    return new LoadedCredentials(authorities, chain, privateKey);
  }

  /** Returns the name of the {@link Signature} algorithm to use with {@code key}. */
  public static String getSignatureAlgorithm(Key key) {
    return switch (key.getAlgorithm()) {
      case "EC" -> "SHA256withECDSA";
      case "RSA" -> "SHA256withRSA";
      default ->
          throw new IllegalArgumentException(
              "key algorithm " + key.getAlgorithm() + " is not supported; use EC or RSA");
    };
  }

  /** Returns the holder's common name, or the whole subject if it has none. */
  public static String getCommonName(X509Certificate certificate) {
    String subject = certificate.getSubjectX500Principal().getName();
    try {
      return new LdapName(subject)
          .getRdns().reversed().stream()
              .filter(part -> part.getType().equalsIgnoreCase("CN"))
              .map(part -> part.getValue().toString())
              .findFirst()
              .orElse(subject);
    } catch (InvalidNameException _) {
      return subject;
    }
  }

  /** Returns the earliest expiry in {@code chain}, or {@link Instant#MAX} if it is empty. */
  public static Instant getExpiry(List<X509Certificate> chain) {
    return chain.stream()
        .map(it -> it.getNotAfter().toInstant())
        .min(Instant::compareTo)
        .orElse(Instant.MAX);
  }

  /** Returns when the holder's chain, or the last authority that it leads to, expires. */
  public Instant getExpiry() {
    return getTrustExpiry(certificateChain);
  }

  /** Returns when {@code chain}, or the last of {@link #authorities} that it leads to, expires. */
  public Instant getTrustExpiry(List<X509Certificate> chain) {
    return Collections.min(List.of(getExpiry(chain), getAuthorityExpiry(chain)));
  }

  /** A renewed authority has several certificates for one key, of which the last counts. */
  private Instant getAuthorityExpiry(List<X509Certificate> chain) {
    return authorities.stream()
        .filter(authority -> chain.stream().anyMatch(it -> isIssuedBy(it, authority)))
        .map(authority -> authority.getNotAfter().toInstant())
        .max(Instant::compareTo)
        .orElse(Instant.MAX);
  }

  private static boolean isIssuedBy(X509Certificate certificate, X509Certificate issuer) {
    if (!certificate.getIssuerX500Principal().equals(issuer.getSubjectX500Principal())) {
      return false;
    }
    try {
      certificate.verify(issuer.getPublicKey());
      return true;
    } catch (GeneralSecurityException _) {
      return false;
    }
  }

  /** Returns the authorities that have not expired at {@code time}. PKIX does not check that. */
  public List<X509Certificate> getUnexpiredAuthorities(Instant time) {
    return authorities.stream().filter(it -> !time.isAfter(it.getNotAfter().toInstant())).toList();
  }

  /** Returns the first time at which all of {@code chain} is valid. */
  public static Instant getValidityStart(List<X509Certificate> chain) {
    return chain.stream()
        .map(certificate -> certificate.getNotBefore().toInstant())
        .max(Instant::compareTo)
        .orElse(Instant.EPOCH);
  }

  public String signatureAlgorithm() {
    return getSignatureAlgorithm(privateKey);
  }

  /**
   * Checks that {@code chain} is valid now, leads to one of {@link #authorities}, and starts with a
   * certificate that grants {@code role} in {@code group}.
   */
  public void verifyChain(List<X509Certificate> chain, Role role, String group)
      throws CertificateException {
    verifyChain(chain, role, group, Instant.now());
  }

  /**
   * Like {@link #verifyChain(List, Role, String)}, with validity periods checked at {@code time}.
   */
  public void verifyChain(List<X509Certificate> chain, Role role, String group, Instant time)
      throws CertificateException {
    if (chain.isEmpty()) {
      throw new CertificateException("the certificate chain is empty");
    }
    X509Certificate holder = chain.getFirst();
    checkValidityPeriod(holder, time);
    checkAuthorityExpiry(chain, time);
    try {
      buildTrustedPath(holder, chain, time);
    } catch (GeneralSecurityException e) {
      throw new CertificateException(
          "certificate '%s', issued by '%s', has no valid path to a trusted authority"
              .formatted(holder.getSubjectX500Principal(), holder.getIssuerX500Principal()),
          e);
    }
    role.checkGranted(holder, group);
  }

  private void buildTrustedPath(X509Certificate holder, List<X509Certificate> chain, Instant time)
      throws GeneralSecurityException {
    var target = new X509CertSelector();
    target.setCertificate(holder);
    var parameters =
        new PKIXBuilderParameters(
            getUnexpiredAuthorities(time).stream()
                .map(authority -> new TrustAnchor(authority, null))
                .collect(Collectors.toSet()),
            target);
    parameters.setDate(Date.from(time));
    parameters.setRevocationEnabled(false);
    parameters.addCertStore(
        CertStore.getInstance("Collection", new CollectionCertStoreParameters(chain)));
    CertPathBuilder.getInstance("PKIX").build(parameters);
  }

  /** Checks only the validity periods of {@code chain}, and the expiry of its authority. */
  public void checkValidNow(List<X509Certificate> chain) throws CertificateException {
    Instant now = Instant.now();
    for (X509Certificate certificate : chain) {
      checkValidityPeriod(certificate, now);
    }
    checkAuthorityExpiry(chain, now);
  }

  /** Verifies no signature unless one of the authorities has expired. */
  private void checkAuthorityExpiry(List<X509Certificate> chain, Instant time)
      throws CertificateException {
    if (getUnexpiredAuthorities(time).size() == authorities.size()) {
      return;
    }
    Instant expiry = getAuthorityExpiry(chain);
    if (time.isAfter(expiry)) {
      throw new CertificateException(
          "the authority of certificate '%s' expired at %s"
              .formatted(chain.getFirst().getSubjectX500Principal(), expiry));
    }
  }

  public static boolean hasExpired(Instant expiry) {
    return Instant.now().isAfter(expiry);
  }

  private static void checkValidityPeriod(X509Certificate certificate, Instant time)
      throws CertificateException {
    Instant start = certificate.getNotBefore().toInstant();
    Instant end = certificate.getNotAfter().toInstant();
    if (time.isBefore(start) || time.isAfter(end)) {
      throw new CertificateException(
          "certificate '%s' is valid only from %s to %s"
              .formatted(certificate.getSubjectX500Principal(), start, end));
    }
  }

  private static boolean isKeyPair(PrivateKey privateKey, PublicKey publicKey) {
    try {
      Signature signature = Signature.getInstance(getSignatureAlgorithm(privateKey));
      signature.initSign(privateKey);
      byte[] signed = signature.sign();
      signature.initVerify(publicKey);
      return signature.verify(signed);
    } catch (GeneralSecurityException e) {
      return false;
    }
  }

  /** Omits the private key. */
  @Override
  public String toString() {
    return certificateChain.getFirst().getSubjectX500Principal().toString();
  }
}
