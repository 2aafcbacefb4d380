package org.baton.runtime.loader;

import static org.baton.transport.security.LoadedCredentials.getValidityStart;

import java.io.ByteArrayInputStream;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.Signature;
import java.security.cert.CertPath;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.baton.api.SwapRequest;
import org.baton.core.platform.ModuleLoader.Expired;
import org.baton.core.platform.ModuleLoader.Grant;
import org.baton.core.platform.ModuleLoader.Refused;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.transport.security.LoadedCredentials;
import org.baton.transport.security.Role;

/** Creates and verifies {@link SwapRequest#authorization()}. */
final class RequestSignature {
  /** Bounds how far a signer with a wrong clock can advance the expiries in the swap history. */
  private static final Duration MAX_VALIDITY = Duration.ofDays(1);

  private static final String CODE_SIGNING_OID = "1.3.6.1.5.5.7.3.3";

  private RequestSignature() {}

  static String sign(SwapRequest request, LoadedCredentials operator, String group, Instant expiry)
      throws GeneralSecurityException {
    byte[] chain =
        CertificateFactory.getInstance("X.509")
            .generateCertPath(operator.certificateChain())
            .getEncoded();
    Signature signature = Signature.getInstance(operator.signatureAlgorithm());
    signature.initSign(operator.privateKey());
    signature.update(Authorization.encodeSignedData(request, group, expiry.toEpochMilli(), chain));
    return new Authorization(expiry.toEpochMilli(), chain, signature.sign()).toText();
  }

  /** Checks that an operator of {@code group} signed {@code request}, and that it is valid now. */
  static Grant verify(SwapRequest request, LoadedCredentials trust, String group) throws Refused {
    Grant grant;
    try {
      grant = verify(request, trust, group, /* checksExpiry= */ true);
    } catch (Refused refusal) {
      verify(request, trust, group, /* checksExpiry= */ false);
      throw new Expired(refusal);
    }
    checkCodeSigning(request);
    return grant;
  }

  /**
   * A certificate without an extended key usage permits every use (RFC 5280, section 4.2.1.12).
   * {@link #verifyJar} omits this check, so that a jar that a group has installed always loads.
   */
  private static void checkCodeSigning(SwapRequest verified) throws Refused {
    try {
      X509Certificate signer =
          decodeChain(Authorization.parse(verified.authorization()).certificateChain()).getFirst();
      List<String> usages = signer.getExtendedKeyUsage();
      if (usages != null && !usages.contains(CODE_SIGNING_OID)) {
        throw new CertificateException(
            "certificate '%s' lacks the extended key usage codeSigning"
                .formatted(signer.getSubjectX500Principal()));
      }
    } catch (CertificateException e) {
      throw new Refused("the request is not signed by an operator: " + e.getMessage(), e);
    }
  }

  private static Grant verify(
      SwapRequest request, LoadedCredentials trust, String group, boolean checksExpiry)
      throws Refused {
    try {
      Authorization authorization = Authorization.parse(request.authorization());
      List<X509Certificate> chain = decodeChain(authorization.certificateChain());
      Instant now = Instant.now();
      trust.verifyChain(chain, Role.OPERATOR, group, checksExpiry ? now : getValidityStart(chain));

      PublicKey key = chain.getFirst().getPublicKey();
      Signature signature = Signature.getInstance(LoadedCredentials.getSignatureAlgorithm(key));
      signature.initVerify(key);
      signature.update(
          Authorization.encodeSignedData(
              request, group, authorization.expiryMillis(), authorization.certificateChain()));
      if (!signature.verify(authorization.signature())) {
        throw new Refused("the request was altered after signing, or signed for another group");
      }
      Instant expiry = Instant.ofEpochMilli(authorization.expiryMillis());
      if (checksExpiry && now.isAfter(expiry)) {
        throw new Refused("the request expired at " + expiry + "; the member's time is " + now);
      }
      if (checksExpiry && expiry.isAfter(now.plus(MAX_VALIDITY))) {
        throw new Refused(
            "the request expires at %s, over a day after the member's time, %s"
                .formatted(expiry, now));
      }
      return new Grant(
          LoadedCredentials.getCommonName(chain.getFirst()), authorization.expiryMillis());
    } catch (GeneralSecurityException e) {
      throw new Refused("the request is not signed by an operator: " + e.getMessage(), e);
    } catch (IllegalArgumentException | MalformedMessageException e) {
      throw new Refused("the request's authorization is malformed: " + e.getMessage(), e);
    }
  }

  /**
   * Checks that an operator of {@code group} signed one of {@code requests}, and that it names the
   * jar's {@code hash}. The request and its certificate may have expired, because a member may load
   * a jar long after its swap. An expired key still cannot start a swap.
   */
  static void verifyJar(
      String hash, List<SwapRequest> requests, LoadedCredentials trust, String group)
      throws Refused {
    String cause = "no request names its hash, " + hash;
    for (SwapRequest request : requests) {
      if (request.listParts().stream().anyMatch(spec -> spec.artifactHash().equals(hash))) {
        try {
          verify(request, trust, group, /* checksExpiry= */ false);
          return;
        } catch (Refused e) {
          cause = e.getMessage();
        }
      }
    }
    throw new Refused(
        "the jar is not signed by an operator (after a change of the authority, run 'baton sign-jars'): "
            + cause);
  }

  private static List<X509Certificate> decodeChain(byte[] encoded) throws CertificateException {
    CertPath path =
        CertificateFactory.getInstance("X.509").generateCertPath(new ByteArrayInputStream(encoded));
    return path.getCertificates().stream().map(X509Certificate.class::cast).toList();
  }
}
