package org.baton.core.state;

import org.baton.api.ModuleSpec;

/**
 * The module that provides one swappable service.
 *
 * @param fallback what replaces {@code spec} if it fails
 * @param firstModuleId the id of the first instance of {@code spec}
 * @param moduleId the id of the current instance, which changes with the roster
 */
public record Installation(
    ModuleSpec spec, ModuleSpec fallback, long firstModuleId, long moduleId) {

  /** Tells whether a rollback would install different code or parameters. */
  public boolean hasFallback() {
    return !fallback.equals(spec);
  }
}
