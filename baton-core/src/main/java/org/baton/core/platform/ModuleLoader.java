package org.baton.core.platform;

import java.util.List;
import java.util.Optional;
import org.baton.api.Artifact;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.spi.ModuleFactory;
import org.jspecify.annotations.Nullable;

/** Verifies and loads swappable code. The methods block, and are thread-safe. */
public interface ModuleLoader {
  /**
   * Returns the factory that {@code spec} names, with its classes loaded.
   *
   * @param artifact the jar with the spec's hash, or null for a module on the class path
   */
  ModuleFactory load(ModuleSpec spec, @Nullable Artifact artifact) throws Refused;

  /**
   * Verifies that an operator has signed one of {@code requests}, and that it names the jar with
   * {@code hash}. Does nothing if security is disabled.
   */
  void verifyJar(String hash, List<SwapRequest> requests) throws Refused;

  /**
   * Verifies the authorization of {@code request}, whose artifacts may be absent.
   *
   * @return empty if security is disabled
   * @throws Expired if the signature is valid, but not at this member's time
   */
  Optional<Grant> authorize(SwapRequest request) throws Refused;

  /** Who signed a request, and when it expires, in milliseconds since 1970. */
  record Grant(String operator, long expiryMillis) {}

  /** The message names the cause for an operator. */
  sealed class Refused extends Exception {
    private static final long serialVersionUID = 1;

    public Refused(String message) {
      super(message);
    }

    public Refused(String message, Throwable cause) {
      super(message, cause);
    }
  }

  /** A refusal that depends on this member's wall clock, which may be wrong. */
  final class Expired extends Refused {
    private static final long serialVersionUID = 1;

    public Expired(Refused cause) {
      super(String.valueOf(cause.getMessage()), cause);
    }
  }
}
