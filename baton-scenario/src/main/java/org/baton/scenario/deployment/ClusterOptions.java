package org.baton.scenario.deployment;

import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/**
 * The settings of a run on several machines. Only {@code hostIndex} differs between them.
 *
 * @param hosts the name or IPv4 address of each machine
 * @param startTime the earliest time 0 of the scenario, on the first machine's wall clock
 * @param firstPort the UDP port of the clock service; member index i listens on TCP port {@code
 *     firstPort + 1 + i}
 */
public record ClusterOptions(
    List<String> hosts,
    int hostIndex,
    Instant startTime,
    int firstPort,
    String group,
    Optional<Path> credentialsDirectory) {

  public ClusterOptions {
    hosts = hosts.stream().map(String::strip).filter(host -> !host.isEmpty()).toList();
    if (hostIndex < 0 || hostIndex >= hosts.size()) {
      throw new IllegalArgumentException(
          "host index " + hostIndex + " is outside the list of " + hosts.size() + " hosts");
    }
    if (firstPort < 1 || firstPort > 65_534) {
      throw new IllegalArgumentException("first port " + firstPort + " is not a port");
    }
  }
}
