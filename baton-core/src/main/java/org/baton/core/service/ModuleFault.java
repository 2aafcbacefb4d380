package org.baton.core.service;

import org.baton.core.state.Installation;

/**
 * A recent fault of an installation on one member.
 *
 * @param stopped the member has not yet started another instance
 */
public record ModuleFault(long installationId, boolean stopped, String reason) {
  public boolean hasStopped(Installation installation) {
    return stopped && installationId == installation.installationId();
  }
}
