package org.baton.monitor;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.baton.transport.Addresses;

/**
 * The settings of a {@link Monitor}.
 *
 * @param bindAddress {@code host:port}, or only a port for 127.0.0.1. Port 0 selects a free one.
 * @param tokenFile holds the secret that clients present; required unless the host is loopback
 */
public record MonitorConfig(String bindAddress, Optional<Path> tokenFile) {
  public MonitorConfig {
    bindAddress = bindAddress.matches("\\d+") ? "127.0.0.1:" + bindAddress : bindAddress;
    Addresses.parse(bindAddress);
  }

  public static MonitorConfig onLoopback(int port) {
    return new MonitorConfig(Integer.toString(port), Optional.empty());
  }

  /**
   * Checks what {@link Monitor#start} checks, but resolves and binds nothing.
   *
   * @throws IllegalArgumentException if the token file is invalid, or is required and absent
   */
  public void validate() throws IOException {
    var _ = new AccessPolicy(bindAddress, tokenFile);
  }
}
