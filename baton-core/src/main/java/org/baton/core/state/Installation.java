package org.baton.core.state;

import org.baton.api.ModuleSpec;

/**
 * The module that provides one swappable service.
 *
 * @param fallback what replaces {@code spec} if it fails
 * @param installationId identifies this installation of {@code spec}; the id of its first instance
 * @param instanceId the id of the current instance, which changes with the roster
 */
public record Installation(
    ModuleSpec spec, ModuleSpec fallback, long installationId, long instanceId) {

  /** Tells whether a rollback would install different code or parameters. */
  public boolean hasFallback() {
    return !fallback.equals(spec);
  }
}
