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

/** The options of {@code baton member} for its {@link Monitor}. */
final class MonitorOptions implements DaemonService.Factory {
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

  @Override
  public void validate(MemberConfig config) {
    if (bindAddress == null) {
      if (tokenFile != null) {
        throw new IllegalArgumentException("--http-token-file requires --http-bind");
      }
      return;
    }
    try {
      createConfig(bindAddress).validate();
    } catch (IOException e) {
      throw new IllegalArgumentException("--http-token-file is not readable: " + e, e);
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "check --http-bind and --http-token-file: " + e.getMessage(), e);
    }
  }

  @Override
  public Optional<DaemonService> start(MemberConfig config) throws IOException {
    return bindAddress == null
        ? Optional.empty()
        : Optional.of(new MonitorService(Monitor.start(createConfig(bindAddress))));
  }

  private MonitorConfig createConfig(String address) {
    return new MonitorConfig(address, Optional.ofNullable(tokenFile));
  }
}
