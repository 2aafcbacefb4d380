package org.baton.cli.operator;

import java.time.Duration;
import java.time.Instant;

/** Warns an operator before a member's certificate expires. */
final class CertificateExpiry {
  private static final Duration WARNING_PERIOD = Duration.ofDays(30);

  private CertificateExpiry() {}

  static void warnIfDue(Console console, Instant expiry) {
    if (expiry.isBefore(Instant.now().plus(WARNING_PERIOD))) {
      console.printError(
          "warning: the member's certificate is valid only until %s, and its connections close then; renew it with 'baton credentials issue', or its authority if that expires first"
              .formatted(expiry));
    }
  }
}
