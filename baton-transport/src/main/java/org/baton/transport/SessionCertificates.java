package org.baton.transport;

import io.netty.channel.Channel;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;
import org.baton.transport.security.LoadedCredentials;
import org.baton.transport.security.Role;

/** The certificates of one handshake between members. A plaintext connection has none. */
final class SessionCertificates {
  private final List<X509Certificate> ownChain;
  private final List<X509Certificate> peerChain;
  private final Instant expiry;
  private List<X509Certificate> verifiedAuthorities = List.of();
  private boolean isVerificationStarted;
  private volatile boolean isRevoked;
  private Instant replacementTime = Instant.MAX;
  private boolean isReplacementDue;

  SessionCertificates(Channel channel) {
    ownChain = TlsContexts.getOwnCertificates(channel);
    peerChain = TlsContexts.getPeerCertificates(channel);
    expiry =
        LoadedCredentials.getExpiry(Stream.concat(ownChain.stream(), peerChain.stream()).toList());
  }

  boolean hasExpired() {
    return LoadedCredentials.hasExpired(expiry);
  }

  /** Tells whether the peer's chain has ceased to lead to an unexpired authority. */
  boolean isRevoked() {
    return isRevoked;
  }

  /** Verifies the peer's chain unless {@code authorities} are those of the previous call. */
  void verifyInBackground(TlsContexts tls, List<X509Certificate> authorities, String group) {
    if (!isVerificationStarted || !authorities.equals(verifiedAuthorities)) {
      isVerificationStarted = true;
      verifiedAuthorities = authorities;
      tls.closeUnlessTrusted(
          trust -> trust.verifyChain(peerChain, Role.MEMBER, group), () -> isRevoked = true);
    }
  }

  /**
   * Once this member has another chain, the connection is replaced at a random time in the first
   * half of its remaining validity, which the former authority also limits. A group that renews all
   * certificates at once thus has no burst of handshakes.
   */
  void checkRenewal(LoadedCredentials current) {
    Instant now = Instant.now();
    if (replacementTime.equals(Instant.MAX) && !current.certificateChain().equals(ownChain)) {
      Instant end = Collections.min(List.of(expiry, current.getTrustExpiry(ownChain)));
      long remainingMillis = Duration.between(now, end).toMillis();
      replacementTime =
          now.plusMillis((long) (remainingMillis * ThreadLocalRandom.current().nextDouble(0.5)));
    }
    isReplacementDue |= now.isAfter(replacementTime);
  }

  boolean isReplacementDue() {
    return isReplacementDue;
  }
}
