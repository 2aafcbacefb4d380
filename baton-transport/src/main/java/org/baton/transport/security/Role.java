package org.baton.transport.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.net.URLEncoder;
import java.security.cert.CertificateException;
import java.security.cert.X509Certificate;
import java.util.Collection;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * What a certificate permits in one group. A certificate states it as the subject alternative name
 * {@code URI:urn:baton:ROLE:GROUP}.
 */
public enum Role {
  MEMBER,
  OPERATOR,
  /** May only read the durable messages, which the other roles may too. */
  SUBSCRIBER;

  private static final String URI_PREFIX = "urn:baton:";

  /** The tag of a URI among subject alternative names (RFC 5280, section 4.2.1.6). */
  private static final Integer URI_NAME_TAG = 6;

  /** Returns the URI that grants this role in {@code group}, whose name is percent-encoded. */
  public String toUri(String group) {
    return URI_PREFIX + this + ":" + URLEncoder.encode(group, UTF_8).replace("+", "%20");
  }

  /** Checks that {@code certificate} states this role. Does not check who issued it. */
  public void checkGranted(X509Certificate certificate, String group) throws CertificateException {
    List<String> grants = getGrants(certificate);
    Stream<Role> sufficientRoles = this == SUBSCRIBER ? Stream.of(values()) : Stream.of(this);
    if (sufficientRoles.noneMatch(role -> grants.contains(role.toUri(group)))) {
      throw new CertificateException(
          "certificate '%s' lacks the %s role in group '%s': expected the URI name %s, found %s"
              .formatted(certificate.getSubjectX500Principal(), this, group, toUri(group), grants));
    }
  }

  private static List<String> getGrants(X509Certificate certificate) throws CertificateException {
    Collection<List<?>> names = certificate.getSubjectAlternativeNames();
    if (names == null) {
      return List.of();
    }
    return names.stream()
        .filter(name -> URI_NAME_TAG.equals(name.get(0)))
        .map(name -> String.valueOf(name.get(1)))
        .filter(uri -> uri.startsWith(URI_PREFIX))
        .toList();
  }

  @Override
  public String toString() {
    return name().toLowerCase(Locale.ROOT);
  }
}
