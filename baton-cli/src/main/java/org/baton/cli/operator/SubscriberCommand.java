package org.baton.cli.operator;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import org.baton.api.SubscriberConfig;
import org.baton.cli.daemon.SocketOptions;
import org.baton.socket.SubscriberSocketServer;
import org.baton.transport.security.LoadedCredentials;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baton subscriber}. */
@Command(
    name = "subscriber",
    description = {
      "Let programs in other languages subscribe, through a Unix domain socket.",
      "This daemon is no member. Each of its clients names its own start. It runs until SIGTERM."
    },
    sortOptions = false)
public final class SubscriberCommand implements Callable<Integer> {
  @Option(names = "--socket", paramLabel = "FILE", required = true, description = "The socket.")
  private Path path;

  @Option(
      names = "--socket-users",
      paramLabel = "USER",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      description = "Who may connect to the socket. Default: the user of this process.")
  private List<String> userNames = new ArrayList<>();

  @Option(
      names = "--address",
      paramLabel = "HOST:PORT",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      required = true,
      defaultValue = "${env:BATON_ADDRESS}",
      description = "Any members. Default: $BATON_ADDRESS.")
  private List<String> addresses;

  @Mixin private SecurityOptions security;
  @Mixin private Console console;

  @Override
  public Integer call() throws IOException, InterruptedException {
    var config =
        new SubscriberConfig(
            security.getGroup(), "unnamed", addresses, security.getSubscriberCredentials());
    config.credentials().ifPresent(LoadedCredentials::load);
    try (var server =
        new SubscriberSocketServer(path, SocketOptions.lookUpUsers(userNames), config)) {
      Runtime.getRuntime().addShutdownHook(new Thread(() -> stopProcess(server)));
      console.printProgress("waiting for subscribers on " + path);
      Thread.currentThread().join();
    }
    return ExitCode.OK;
  }

  /** Without halt, the JVM would report a graceful stop as exit code 143. */
  private void stopProcess(SubscriberSocketServer server) {
    try {
      server.close();
      Runtime.getRuntime().halt(ExitCode.OK);
    } catch (IOException e) {
      console.printError("cannot close the socket: " + e.getMessage());
    }
  }
}
