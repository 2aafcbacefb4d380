package org.baton.core.platform;

import java.util.List;
import java.util.Optional;
import org.baton.api.Artifact;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRequest;
import org.baton.spi.ModuleFactory;
import org.jspecify.annotations.Nullable;

/** Verifies and loads swappable code. Both methods block, and are thread-safe. */
public interface ModuleLoader {
  /**
   * Returns the factory that {@code spec} names, with its classes loaded.
   *
   * @param artifact the jar with the spec's hash, or null for a module on the class path
   * @param requests the requests that name the jar. Unless security is disabled, an operator must
   *     have signed one of them
   */
  ModuleFactory load(ModuleSpec spec, @Nullable Artifact artifact, List<SwapRequest> requests)
      throws Refused;

  /**
   * Verifies the authorization of {@code request}, whose artifacts may be absent.
   *
   * @return the operator's name, or empty if security is disabled
   */
  Optional<String> authorize(SwapRequest request) throws Refused;

  /** The message names the cause for an operator. */
  final class Refused extends Exception {
    private static final long serialVersionUID = 1;

    public Refused(String message) {
      super(message);
    }

    public Refused(String message, Throwable cause) {
      super(message, cause);
    }
  }
}
