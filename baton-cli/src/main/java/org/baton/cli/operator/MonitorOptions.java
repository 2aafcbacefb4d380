package org.baton.cli.operator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.cli.daemon.DaemonService;
import org.baton.monitor.Monitor;
import org.baton.monitor.MonitorConfig;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options for a member's {@link Monitor}. */
public final class MonitorOptions implements DaemonService.Factory {
  private record MonitorService(Monitor monitor) implements DaemonService {
    @Override
    public void attach(Member member) {
      monitor.attach(member);
    }

    @Override
    public void detach() {
      monitor.detach();
    }

    @Override
    public void close() {
      monitor.close();
    }
  }

  @Option(
      names = "--http-bind",
      paramLabel = "[HOST:]PORT",
      description =
          "Serve metrics, health probes and the web page there. HOST defaults to 127.0.0.1.")
  private @Nullable String bindAddress;

  @Option(
      names = "--http-token-file",
      paramLabel = "FILE",
      description = "The secret that HTTP clients present. Required unless HOST is loopback.")
  private @Nullable Path tokenFile;

  /** Returns the validated settings, or empty if nothing is to be served. */
  public Optional<MonitorConfig> findConfig() {
    if (bindAddress == null) {
      if (tokenFile != null) {
        throw new IllegalArgumentException("--http-token-file requires --http-bind");
      }
      return Optional.empty();
    }
    try {
      var config = new MonitorConfig(bindAddress, Optional.ofNullable(tokenFile));
      config.validate();
      return Optional.of(config);
    } catch (IOException e) {
      throw new IllegalArgumentException("--http-token-file is not readable: " + e, e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "check --http-bind and --http-token-file: " + e.getMessage(), e);
    }
  }

  @Override
  public void validate(MemberConfig config) {
    var _ = findConfig();
  }

  @Override
  public Optional<DaemonService> start(MemberConfig config) throws IOException {
    Optional<MonitorConfig> monitor = findConfig();
    return monitor.isEmpty()
        ? Optional.empty()
        : Optional.of(new MonitorService(Monitor.start(monitor.get())));
  }
}
