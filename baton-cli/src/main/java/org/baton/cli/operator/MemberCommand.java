package org.baton.cli.operator;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.cli.config.ConfigFile;
import org.baton.cli.config.Units.DurationConverter;
import org.baton.cli.daemon.DaemonService;
import org.baton.cli.daemon.MemberDaemon;
import org.baton.cli.daemon.SocketOptions;
import org.baton.cli.daemon.SyntheticLoad;
import org.baton.core.platform.Release;
import org.baton.core.storage.record.MemberRecord;
import org.baton.core.storage.segment.CorruptFileException;
import org.baton.core.text.PlainTextLogger;
import org.baton.runtime.disk.FileDisk;
import org.baton.transport.security.LoadedCredentials;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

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
      "0:The member stopped on request, or the settings are valid.",
      "1:The group refused or would refuse the member, or it failed.",
      AdminCommand.EXIT_BAD_INPUT_HELP
    })
public final class MemberCommand implements Callable<Integer> {
  private static final List<String> COMMAND_LINE_OPTIONS = List.of("--config", "--check", "--help");

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description = "A TOML file whose keys are the options below. The command line overrides it.")
  private @Nullable Path configFile;

  @Option(
      names = "--check",
      description =
          "Validate the settings, credentials and feature level, print the settings, and exit.")
  private boolean checkOnly;

  @Mixin private MemberOptions options;
  @Mixin private SocketOptions socket;

  @SuppressWarnings("UnusedVariable") // listServiceFactories finds it.
  @Mixin
  private MonitorOptions monitorOptions;

  @Option(
      names = "--leave-timeout",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      defaultValue = "10s",
      description = "How long a stop waits for the graceful leave. Default: ${DEFAULT-VALUE}.")
  private Duration leaveTimeout;

  @Option(
      names = "--rate",
      paramLabel = "RATE",
      description = "Multicast this many synthetic messages per second. Default: 0.")
  private double rate;

  /**
   * Spares a member seconds of lag when it joins at full load. It is off by default, because it
   * delays every start, after an outage too, by about 10 s. Turn it on if the group carries tens of
   * thousands of messages per second. See journal/decisions/member-jvm.md.
   */
  @Option(
      names = "--warm-up",
      description = "Compile the member's code in a private group first, for about 10 s.")
  private boolean warmsUp;

  @Mixin private Console console;
  @Spec private CommandSpec command;

  @Override
  public Integer call() throws IOException, InterruptedException {
    MemberConfig config = loadSettings();
    config
        .credentials()
        .map(files -> LoadedCredentials.load(files).getExpiry())
        .ifPresent(expiry -> CertificateExpiry.warnIfDue(console, expiry));
    if (checkOnly) {
      if (config.dataDirectory().isPresent() && !config.allowsVolatileDataDirectory()) {
        FileDisk.requirePersistence(config.dataDirectory().get());
      }
      Optional<String> conflict = findLevelConflict(config);
      if (conflict.isPresent()) {
        console.printError(conflict.get());
        return AdminCommand.EXIT_FAILED;
      }
      printSettings();
      return ExitCode.OK;
    }
    return runDaemon(config);
  }

  /** Reads the level in the data directory, which a running member may have locked. */
  private static Optional<String> findLevelConflict(MemberConfig config) throws IOException {
    Path directory = config.dataDirectory().filter(Files::isDirectory).orElse(null);
    if (directory == null) {
      return Optional.empty();
    }
    try (FileDisk disk = FileDisk.openReadOnly(directory)) {
      return MemberRecord.read(disk).flatMap(it -> Release.CURRENT.findConflict(it.level()));
    } catch (CorruptFileException e) {
      // A member recovers a damaged record, and then learns the level from the group.
      return Optional.ofNullable(e.hasUnknownVersion() ? e.getMessage() : null);
    }
  }

  private int runDaemon(MemberConfig config) throws IOException, InterruptedException {
    var daemon = new MemberDaemon(config, rate, leaveTimeout, this::printJoined);
    var exitCode = new CompletableFuture<Integer>();
    // Without halt, the JVM would report a graceful stop as exit code 143.
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(
                () -> {
                  if (!exitCode.isDone()) {
                    daemon.requestStop();
                    int finalExitCode = exitCode.join();
                    PlainTextLogger.flush();
                    Runtime.getRuntime().halt(finalExitCode);
                  }
                }));
    boolean hasFailed = true;
    try (daemon) {
      for (DaemonService.Factory factory : listServiceFactories()) {
        factory.start(config).ifPresent(daemon::addService);
      }
      if (warmsUp) {
        daemon.warmUp();
      }
      Optional<String> failure = daemon.run(options.createFounderStarter());
      failure.ifPresent(console::printError);
      hasFailed = failure.isPresent();
    } finally {
      exitCode.complete(hasFailed ? AdminCommand.EXIT_FAILED : ExitCode.OK);
    }
    return exitCode.join();
  }

  private MemberConfig loadSettings() throws IOException {
    if (configFile == null) {
      return validateSettings();
    }
    ConfigFile file = ConfigFile.applyTo(command, configFile, COMMAND_LINE_OPTIONS);
    try {
      return validateSettings();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(file.addLocations(String.valueOf(e.getMessage())), e);
    }
  }

  private MemberConfig validateSettings() {
    SyntheticLoad.checkRate(rate);
    if (rate > 0 && socket.isEnabled()) {
      throw new IllegalArgumentException(
          "--rate conflicts with --socket, whose client must be the member's only sender");
    }
    MemberConfig config = options.createConfig();
    listServiceFactories().forEach(factory -> factory.validate(config));
    return config;
  }

  private List<DaemonService.Factory> listServiceFactories() {
    return command.mixins().values().stream()
        .map(CommandSpec::userObject)
        .filter(DaemonService.Factory.class::isInstance)
        .map(DaemonService.Factory.class::cast)
        .toList();
  }

  /** Prints the settings that have a value, wherever it came from. */
  private void printSettings() {
    Map<String, String> settings = new LinkedHashMap<>();
    for (OptionSpec option : command.options()) {
      Object value = option.getValue();
      if (value != null && !COMMAND_LINE_OPTIONS.contains(option.longestName())) {
        settings.put(option.longestName().substring(2), value.toString());
      }
    }
    List<List<?>> rows = new ArrayList<>();
    settings.forEach((key, value) -> rows.add(List.of(key, value)));
    console.printResult(settings, Console.formatTable(rows));
  }

  private void printJoined(Peer self) {
    console.printResult(self, List.of("joined as " + self + " at " + self.address()));
  }
}
