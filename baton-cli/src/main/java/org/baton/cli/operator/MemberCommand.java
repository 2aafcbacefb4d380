package org.baton.cli.operator;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Baton;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.transport.security.Role;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baton member}. */
@Command(
    name = "member",
    description = {
      "Run one member in the foreground.",
      "It leaves the group on SIGTERM, and rejoins as a new member after an eviction."
    },
    sortOptions = false,
    abbreviateSynopsis = true,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:The member stopped on request.",
      "1:The group refused the member, or it failed.",
      AdminCommand.EXIT_BAD_INPUT_HELP
    })
public final class MemberCommand implements Callable<Integer> {
  @Option(
      names = "--bind",
      paramLabel = "HOST:PORT",
      required = true,
      description = "The address to listen on. Port 0 selects a free port.")
  private String bindAddress;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "The address that other members connect to. Default: the bind address.")
  private @Nullable String advertisedAddress;

  @Option(
      names = "--seed",
      paramLabel = "HOST:PORT",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      description = "Members to join through.")
  private List<String> seeds = new ArrayList<>();

  @Option(
      names = "--found",
      description = "Start a new group, unless the data directory has been used.")
  private boolean found;

  @Option(
      names = "--data-directory",
      paramLabel = "DIRECTORY",
      description = "Where the member keeps its views and archive. It is created if necessary.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--memory-only",
      description = "Keep nothing on disk. The crash of a majority then loses everything.")
  private boolean memoryOnly;

  @Option(
      names = "--archive-members",
      paramLabel = "N",
      description = "With --found: how many members archive the messages. Default: 3.")
  private @Nullable Integer archiveMembers;

  @Option(
      names = "--name",
      paramLabel = "NAME",
      description = "The member's label. Default: the advertised address.")
  private @Nullable String name;

  @Option(
      names = "--host",
      paramLabel = "NAME",
      description = "The failure domain. Default: the host of the advertised address.")
  private @Nullable String host;

  @Option(
      names = "--module",
      paramLabel = "NAME",
      description = "With --found: a built-in module that replaces the default of its kind.")
  private List<String> moduleNames = new ArrayList<>();

  @Option(
      names = "--rate",
      paramLabel = "RATE",
      description = "Multicast this many synthetic messages per second. Default: 0.")
  private double rate;

  @Mixin private SecurityOptions security;
  @Mixin private Console console;

  @Override
  public Integer call() {
    checkOptions();
    SyntheticLoad.checkRate(rate);
    var daemon = new MemberDaemon(createConfig(), rate, this::printJoined);
    var exitCode = new CompletableFuture<Integer>();
    // Without halt, the JVM would report a graceful stop as exit code 143.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  if (!exitCode.isDone()) {
                    daemon.requestStop();
                    Runtime.getRuntime().halt(exitCode.join());
                  }
                }));
    try {
      Optional<String> failure = daemon.run(found);
      failure.ifPresent(console::printError);
      exitCode.complete(failure.isEmpty() ? ExitCode.OK : AdminCommand.EXIT_FAILED);
    } finally {
      exitCode.complete(AdminCommand.EXIT_FAILED);
    }
    return exitCode.join();
  }

  private void checkOptions() {
    if (memoryOnly == (dataDirectory != null)) {
      throw new IllegalArgumentException(
          "exactly one of --data-directory and --memory-only is required");
    }
    // A used data directory replaces the seeds.
    if (found ? !seeds.isEmpty() : seeds.isEmpty() && memoryOnly) {
      throw new IllegalArgumentException("exactly one of --found and --seed is required");
    }
    if (!found && (!moduleNames.isEmpty() || archiveMembers != null)) {
      throw new IllegalArgumentException(
          "--module and --archive-members need --found; a joiner adopts the group's settings");
    }
  }

  private MemberConfig createConfig() {
    MemberConfig.Builder config = MemberConfig.builder(security.getGroup(), bindAddress);
    Optional.ofNullable(dataDirectory).ifPresentOrElse(config::dataDirectory, config::memoryOnly);
    Optional.ofNullable(archiveMembers).ifPresent(config::archiveMembers);
    security
        .getCredentials(Role.MEMBER)
        .ifPresentOrElse(config::credentials, config::disableSecurity);
    Optional.ofNullable(advertisedAddress).ifPresent(config::advertisedAddress);
    Optional.ofNullable(name).ifPresent(config::name);
    Optional.ofNullable(host).ifPresent(config::host);
    ModuleNames.select(moduleNames, Baton.listModules(), "the class path")
        .forEach(module -> config.module(ModuleSpec.of(module.kind(), module.name())));
    return config.seeds(seeds).build();
  }

  private void printJoined(Peer self) {
    console.printResult(self, List.of("joined as " + self + " at " + self.address()));
  }
}
