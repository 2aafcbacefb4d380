package org.baton.runtime.loader;

import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import org.baton.api.Credentials;
import org.baton.api.SwapRequest;
import org.baton.transport.security.LoadedCredentials;

/** Implements {@link Credentials#sign}. */
public final class SwapSigner {
  /** How long members accept a signed request. It includes the skew between the clocks. */
  private static final Duration REQUEST_VALIDITY = Duration.ofMinutes(15);

  private SwapSigner() {}

  /**
   * Signs {@code request}, and thereby the jars whose hashes it names. Whether {@code operator} is
   * an operator of {@code group} is for the members to decide.
   *
   * @throws IllegalArgumentException if a credential file is invalid
   */
  public static SwapRequest sign(Credentials operator, String group, SwapRequest request) {
    return sign(operator, group, request, Instant.now().plus(REQUEST_VALIDITY));
  }

  static SwapRequest sign(Credentials files, String group, SwapRequest request, Instant expiry) {
    LoadedCredentials operator = LoadedCredentials.load(files);
    try {
      return request.withAuthorization(RequestSignature.sign(request, operator, group, expiry));
    } catch (GeneralSecurityException e) {
      throw new IllegalArgumentException(
          "cannot sign with " + files.privateKey() + ": " + e.getMessage(), e);
    }
  }
}
