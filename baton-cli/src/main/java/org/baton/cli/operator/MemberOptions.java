package org.baton.cli.operator;

import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.Baton;
import org.baton.api.Compression;
import org.baton.api.MemberConfig;
import org.baton.cli.config.Units.DurationConverter;
import org.baton.cli.config.Units.SizeConverter;
import org.baton.cli.daemon.MemberDaemon;
import org.baton.runtime.BatonRuntime;
import org.baton.transport.MemberCredentials;
import org.baton.transport.security.Role;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The options of {@code baton member} that make up its {@link MemberConfig}. */
final class MemberOptions {
  /** Maps the patterns of a setting's name in the API's error messages to its option. */
  private static final Map<String, String> OPTIONS_BY_SETTING =
      Map.ofEntries(
          Map.entry("^group ", "--group "),
          Map.entry("^name ", "--name "),
          Map.entry("^zone ", "--zone "),
          Map.entry("^seed ", "--seed "),
          Map.entry("^bindAddress ", "--bind "),
          Map.entry("^advertisedAddress ", "--advertise "),
          Map.entry("^archiveMembers ", "--archive-members "),
          Map.entry("sendBufferBytes ", "--send-buffer "),
          Map.entry("^retentionBytes ", "--retention "),
          Map.entry("^batchInterval ", "--batch-interval "),
          Map.entry("^snapshotIntervalBytes ", "--snapshot-interval "));

  @Option(
      names = "--bind",
      paramLabel = "HOST:PORT",
      description = "The address to listen on. Port 0 selects a free port. Required.")
  private @Nullable String bindAddress;

  @Option(
      names = "--advertise",
      paramLabel = "HOST:PORT",
      description = "The address that other members connect to. Default: the bind address.")
  private @Nullable String advertisedAddress;

  @Option(
      names = {"--seed", "--seeds"},
      paramLabel = "HOST:PORT",
      split = "\\s*,\\s*",
      splitSynopsisLabel = ",",
      description = "Members to join through.")
  private List<String> seeds = new ArrayList<>();

  @Option(
      names = "--found",
      description =
          "Start a new group, unless the data directory or a seed knows one. It needs 'baton authorize-founding'.")
  private boolean found;

  @Option(
      names = "--founding-directory",
      paramLabel = "DIRECTORY",
      description = "With --found and --memory-only: the argument of 'baton authorize-founding'.")
  private @Nullable Path foundingDirectory;

  @Option(
      names = "--data-directory",
      paramLabel = "DIRECTORY",
      description = "Where the member keeps its views and archive. It is created if necessary.")
  private @Nullable Path dataDirectory;

  @Option(
      names = "--allow-volatile-data-directory",
      description = "Accept a data directory on tmpfs or ramfs, where a reboot loses messages.")
  private boolean allowsVolatileDataDirectory;

  @Option(
      names = "--memory-only",
      description = "Keep nothing on disk. The crash of a majority then loses everything.")
  private boolean memoryOnly;

  @Option(
      names = "--archive-members",
      paramLabel = "N",
      description =
          "With --found: how many members archive the messages. Default: one per host, from 3 to 7.")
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
      names = "--zone",
      paramLabel = "NAME",
      description = "The host's zone. Archives and coordinators are spread over zones.")
  private @Nullable String zone;

  @Option(
      names = {"--module", "--modules"},
      paramLabel = "NAME",
      description = "With --found: a built-in module that replaces the default of its kind.")
  private List<String> moduleNames = new ArrayList<>();

  @Option(
      names = "--send-buffer",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "The limit on bytes sent but not yet accepted. Default: 32MiB.")
  private @Nullable Long sendBufferBytes;

  @Option(
      names = "--retention",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "The limit on bytes retained for a lagging member. Default: 2GiB.")
  private @Nullable Long retentionBytes;

  @Option(
      names = "--snapshot-interval",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "The archived bytes between two snapshots. Default: 256MiB.")
  private @Nullable Long snapshotIntervalBytes;

  @Option(
      names = "--history-size",
      paramLabel = "SIZE",
      converter = SizeConverter.class,
      description = "The limit on archived history. Default: a quarter of the free disk space.")
  private @Nullable Long historyBytes;

  @Option(
      names = "--history-age",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "How long archived history is kept. Default: 168h.")
  private @Nullable Duration historyAge;

  @Option(
      names = "--compression",
      paramLabel = "KIND",
      description = "How this member compresses its blocks: zstd, lz4 or none. Default: zstd.")
  private @Nullable Compression compression;

  @Option(
      names = "--shared-memory-directory",
      paramLabel = "DIRECTORY",
      description = "Where members of one host share blocks. Default: /dev/shm, if it exists.")
  private @Nullable Path sharedMemoryDirectory;

  @Option(names = "--disable-shared-memory", description = "Receive every block over the network.")
  private boolean sharedMemoryDisabled;

  @Option(
      names = "--batch-interval",
      paramLabel = "DURATION",
      converter = DurationConverter.class,
      description = "Work in ticks this long, if members outnumber cores. Default: 0ms.")
  private @Nullable Duration batchInterval;

  @Mixin private SecurityOptions security;

  /** Returns the call that starts this member as a founder, or empty without {@code --found}. */
  Optional<MemberDaemon.Starter> createFounderStarter() {
    Path directory = foundingDirectory;
    MemberDaemon.Starter starter =
        directory == null
            ? Baton::found
            : (config, application) -> Baton.found(config, application, directory);
    return found ? Optional.of(starter) : Optional.empty();
  }

  /** Returns a validated configuration. An error's message names the options that caused it. */
  MemberConfig createConfig() {
    checkOptions();
    try {
      MemberConfig config = buildConfig();
      BatonRuntime.checkAdvertisedAddress(config);
      runForOption(
          "--credentials",
          () ->
              config
                  .credentials()
                  .ifPresent(files -> MemberCredentials.loadCredentials(files, config.group())));
      return config;
    } catch (IllegalArgumentException e) {
      String message = String.valueOf(e.getMessage());
      for (Map.Entry<String, String> entry : OPTIONS_BY_SETTING.entrySet()) {
        message = message.replaceFirst(entry.getKey(), entry.getValue());
      }
      throw new IllegalArgumentException(message, e);
    }
  }

  private void checkOptions() {
    if (memoryOnly == (dataDirectory != null)) {
      throw new IllegalArgumentException(
          "exactly one of --data-directory and --memory-only is required");
    }
    // A used data directory replaces the seeds.
    if (!found && seeds.isEmpty() && memoryOnly) {
      throw new IllegalArgumentException("at least one of --found and --seed is required");
    }
    if (!found && (!moduleNames.isEmpty() || archiveMembers != null)) {
      throw new IllegalArgumentException(
          "--module and --archive-members need --found; a joiner adopts the group's settings");
    }
    if (foundingDirectory != null && !(found && memoryOnly)) {
      throw new IllegalArgumentException(
          "--founding-directory needs --found and --memory-only; a data directory holds the authorization itself");
    }
    if (sendBufferBytes != null && sendBufferBytes > Integer.MAX_VALUE) {
      throw new IllegalArgumentException("--send-buffer " + sendBufferBytes + " is not below 2GiB");
    }
  }

  private MemberConfig buildConfig() {
    if (bindAddress == null) {
      throw new IllegalArgumentException("--bind is required");
    }
    MemberConfig.Builder config = MemberConfig.builder(security.getGroup(), bindAddress);
    Optional.ofNullable(dataDirectory).ifPresentOrElse(config::dataDirectory, config::memoryOnly);
    if (allowsVolatileDataDirectory) {
      config.allowVolatileDataDirectory();
    }
    Optional.ofNullable(archiveMembers).ifPresent(config::archiveMembers);
    security
        .getCredentials(Role.MEMBER)
        .ifPresentOrElse(config::credentials, config::disableSecurity);
    Optional.ofNullable(advertisedAddress).ifPresent(config::advertisedAddress);
    Optional.ofNullable(name).ifPresent(config::name);
    Optional.ofNullable(host).ifPresent(config::host);
    Optional.ofNullable(zone).ifPresent(config::zone);
    Optional.ofNullable(sendBufferBytes).map(Math::toIntExact).ifPresent(config::sendBufferBytes);
    Optional.ofNullable(retentionBytes).ifPresent(config::retentionBytes);
    Optional.ofNullable(snapshotIntervalBytes).ifPresent(config::snapshotIntervalBytes);
    Optional.ofNullable(historyBytes).ifPresent(config::historyBytes);
    Optional.ofNullable(historyAge).ifPresent(config::historyAge);
    Optional.ofNullable(compression).ifPresent(config::compression);
    Optional.ofNullable(batchInterval).ifPresent(config::batchInterval);
    Optional.ofNullable(sharedMemoryDirectory).ifPresent(config::sharedMemoryDirectory);
    if (sharedMemoryDisabled) {
      config.disableSharedMemory();
    }
    runForOption(
        "--modules",
        () ->
            ModuleNames.createSpecs(
                    ModuleNames.selectBuiltIns(moduleNames, Baton.listModules()),
                    Map.of(),
                    List.of(),
                    List.of())
                .forEach(config::module));
    return config.seeds(seeds).build();
  }

  private static void runForOption(String optionName, Runnable action) {
    try {
      action.run();
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(optionName + ": " + e.getMessage(), e);
    }
  }
}
