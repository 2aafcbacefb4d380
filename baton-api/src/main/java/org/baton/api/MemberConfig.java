package org.baton.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one member. Create it with {@link #builder}.
 *
 * @param group the group's name; traffic from any other group is refused
 * @param name the member's label
 * @param host the member's failure domain
 * @param bindAddress where the member listens, as {@code host:port}; port 0 selects a free port
 * @param advertisedAddress where other members connect; port 0 stands for the bound port
 * @param seeds addresses of members to join through
 * @param modules the initial modules of a new group; a joiner adopts the group's, and is refused if
 *     it sets others before the group's first swap
 * @param credentials empty if TLS and operator authorization are disabled
 * @param sendBufferBytes the limit on bytes sent but not yet accepted. While this member lags,
 *     those that the others have delivered do not count
 * @param retentionBytes the limit on the memory for lagging members. In a memory-only group, each
 *     delegate and standby keeps up to this much history, and a member that lags by three quarters
 *     of it is evicted
 * @param dataDirectory where this member keeps its views and its archive; empty if memory-only
 * @param archiveMembers how many members of a new group archive, or {@link
 *     #AUTOMATIC_ARCHIVE_MEMBERS}; a joiner that sets another number than the group's is refused. A
 *     forced restart applies it
 * @param snapshotIntervalBytes the archived bytes after which an archive member takes a snapshot
 * @param historyBytes the limit on the archived messages that no restart needs, or {@link
 *     #AUTOMATIC_HISTORY_BYTES}
 * @param historyAge how long those messages are kept, counted while a member runs
 * @param compression how this member compresses the blocks that it writes
 * @param sharedMemoryDirectory where members of one host share blocks; empty if this one does not
 * @param batchInterval the least time between two slots that this member proposes, or two of its
 *     sends
 * @param learnedSeeds those of {@code seeds} that {@link #createRejoinConfig} has added. No restart
 *     waits for them, because they may have left for good
 * @param allowsVolatileDataDirectory see {@link Builder#allowVolatileDataDirectory}
 * @param zone see {@link Builder#zone}; empty if the member names none
 * @param previousMembership set by {@link #createRejoinConfig}; this member joins no other group
 */
public record MemberConfig(
    String group,
    String name,
    String host,
    String bindAddress,
    String advertisedAddress,
    List<String> seeds,
    List<ModuleSpec> modules,
    Optional<Credentials> credentials,
    int sendBufferBytes,
    long retentionBytes,
    Optional<Path> dataDirectory,
    int archiveMembers,
    long snapshotIntervalBytes,
    long historyBytes,
    Duration historyAge,
    Compression compression,
    Optional<Path> sharedMemoryDirectory,
    Duration batchInterval,
    List<String> learnedSeeds,
    boolean allowsVolatileDataDirectory,
    String zone,
    Optional<PreviousMembership> previousMembership) {
  /**
   * The last incarnation that was admitted.
   *
   * @param groupId see {@link Member#getGroupId}; if it is 0, the group must list {@code memberId}
   */
  public record PreviousMembership(long groupId, long memberId) {}

  /** One archive member per host, but at least 3 and at most 7. Zones can lower that number. */
  public static final int AUTOMATIC_ARCHIVE_MEMBERS = 0;

  /** A quarter of the disk space that is free or has this history, and half for the last 60 s. */
  public static final long AUTOMATIC_HISTORY_BYTES = -1;

  /** The modules of a new group whose founder sets none. */
  public static final List<ModuleSpec> DEFAULT_MODULES =
      List.of(
          ModuleSpec.of(ModuleKind.FAILURE_DETECTOR, "heartbeat"),
          ModuleSpec.of(ModuleKind.RELIABLE_MULTICAST, "striped-tree"),
          ModuleSpec.of(ModuleKind.TOTAL_ORDER, "sequencer"));

  private static final Duration MAX_BATCH_INTERVAL = Duration.ofMillis(100);

  public MemberConfig {
    seeds = List.copyOf(seeds);
    learnedSeeds = List.copyOf(learnedSeeds);
    modules = List.copyOf(modules);
    require(!group.isBlank(), "group is blank");
    require(!name.isBlank(), "name is blank");
    Stream.of(group, name, host, advertisedAddress, modules.toString())
        .forEach(
            text ->
                require(
                    UTF_8.newEncoder().canEncode(text),
                    "'" + text + "' has an unpaired surrogate"));
    requireAddress("bindAddress", bindAddress);
    requireAddress("advertisedAddress", advertisedAddress);
    seeds.forEach(seed -> requireAddress("seed", seed));
    require(
        sendBufferBytes >= 2 * Member.MAX_MESSAGE_BYTES,
        "sendBufferBytes " + sendBufferBytes + " is below " + 2 * Member.MAX_MESSAGE_BYTES);
    require(
        retentionBytes >= sendBufferBytes,
        "retentionBytes " + retentionBytes + " is below sendBufferBytes " + sendBufferBytes);
    require(
        !batchInterval.isNegative() && batchInterval.compareTo(MAX_BATCH_INTERVAL) <= 0,
        "batchInterval "
            + batchInterval.toMillis()
            + " ms is outside 0 to "
            + MAX_BATCH_INTERVAL.toMillis()
            + " ms");
    require(archiveMembers >= 0, "archiveMembers " + archiveMembers + " is negative");
    require(
        dataDirectory.isPresent() || archiveMembers == AUTOMATIC_ARCHIVE_MEMBERS,
        "archiveMembers " + archiveMembers + " is set, but a memory-only group has no archive");
    require(
        snapshotIntervalBytes > 0,
        "snapshotIntervalBytes " + snapshotIntervalBytes + " is not positive");
    require(
        historyBytes >= AUTOMATIC_HISTORY_BYTES, "historyBytes " + historyBytes + " is negative");
    require(!historyAge.isNegative(), "historyAge " + historyAge + " is negative");
  }

  public static Builder builder(String group, String bindAddress) {
    return new Builder(group, bindAddress);
  }

  /**
   * Returns the settings for the next incarnation of {@code previous}, which ran with these. They
   * keep the group, and the port that was selected for port 0. The last view precedes the seeds,
   * because a founder may have none, and the configured ones may have left.
   */
  public MemberConfig createRejoinConfig(Member previous) {
    String address = previous.getSelf().address();
    String port = address.substring(address.lastIndexOf(':'));
    Stream<String> lastView = previous.getStatus().view().members().stream().map(Peer::address);
    List<String> nextSeeds =
        Stream.concat(lastView, seeds.stream())
            .filter(seed -> !seed.equals(address))
            .distinct()
            .toList();
    return new MemberConfig(
        group,
        name.equals(advertisedAddress) ? address : name,
        host,
        bindAddress.replaceFirst(":0+$", port),
        address,
        nextSeeds,
        modules,
        credentials,
        sendBufferBytes,
        retentionBytes,
        dataDirectory,
        archiveMembers,
        snapshotIntervalBytes,
        historyBytes,
        historyAge,
        compression,
        sharedMemoryDirectory,
        batchInterval,
        nextSeeds.stream()
            .filter(seed -> !seeds.contains(seed) || learnedSeeds.contains(seed))
            .toList(),
        allowsVolatileDataDirectory,
        zone,
        findMembership(previous).or(() -> previousMembership));
  }

  private Optional<PreviousMembership> findMembership(Member member) {
    boolean wasAdmitted =
        member.getGroupId() != 0
            || (dataDirectory.isEmpty() && !member.getStatus().view().members().isEmpty());
    return wasAdmitted
        ? Optional.of(new PreviousMembership(member.getGroupId(), member.getSelf().id()))
        : Optional.empty();
  }

  static void requireAddress(String setting, String address) {
    String port = address.substring(address.lastIndexOf(':') + 1);
    require(
        address.matches("[^\\s/]+:\\d{1,5}") && Integer.parseInt(port) <= 65_535,
        setting + " '" + address + "' is not host:port");
  }

  private static void require(boolean condition, String message) {
    if (!condition) {
      throw new IllegalArgumentException(message);
    }
  }

  /**
   * Collects settings. It requires either {@link #credentials} or {@link #disableSecurity}, and
   * either {@link #dataDirectory} or {@link #memoryOnly}.
   */
  public static final class Builder {
    private final String group;
    private final String bindAddress;
    private final Map<ModuleKind, ModuleSpec> modules = new EnumMap<>(ModuleKind.class);
    private String advertisedAddress;
    private @Nullable String name;
    private @Nullable String host;
    private String zone = "";
    private List<String> seeds = List.of();
    private @Nullable Credentials credentials;
    private boolean securityDisabled;
    private int sendBufferBytes = 32 << 20;
    private long retentionBytes = 2L << 30;
    private @Nullable Path dataDirectory;
    private boolean memoryOnly;
    private boolean allowsVolatileDataDirectory =
        Boolean.parseBoolean(System.getenv("BATON_ALLOW_VOLATILE_DATA_DIRECTORY"));
    private int archiveMembers = AUTOMATIC_ARCHIVE_MEMBERS;
    private long snapshotIntervalBytes = 256 << 20;
    private long historyBytes = AUTOMATIC_HISTORY_BYTES;
    private Duration historyAge = Duration.ofDays(7);
    private Duration batchInterval = Duration.ZERO;
    private Compression compression = Compression.ZSTD;
    private Optional<Path> sharedMemoryDirectory =
        Optional.of(Path.of("/dev/shm")).filter(Files::isDirectory);

    private Builder(String group, String bindAddress) {
      requireAddress("bindAddress", bindAddress);
      this.group = group;
      this.bindAddress = bindAddress;
      advertisedAddress = bindAddress;
      DEFAULT_MODULES.forEach(this::module);
    }

    /** Default: the advertised address. */
    public Builder name(String value) {
      name = value;
      return this;
    }

    /** Default: the host part of the advertised address. */
    public Builder host(String value) {
      host = value;
      return this;
    }

    /**
     * A set of hosts that can fail together, such as an availability zone. The group spreads its
     * archives and coordinators over the zones. Give all members of a host the same one.
     *
     * @param value 1 to 64 ASCII letters, digits, dots, hyphens or underscores, in any letter case
     */
    public Builder zone(String value) {
      require(
          value.matches("[\\w.-]{1,64}"),
          "zone '"
              + value
              + "' is not 1 to 64 ASCII letters, digits, dots, hyphens or underscores");
      zone = value.toLowerCase(Locale.ROOT);
      return this;
    }

    /** Default: the bind address. */
    public Builder advertisedAddress(String value) {
      requireAddress("advertisedAddress", value);
      advertisedAddress = value;
      return this;
    }

    public Builder seeds(List<String> value) {
      seeds = value;
      return this;
    }

    /** Replaces the default module of the same kind. */
    public Builder module(ModuleSpec value) {
      modules.put(value.kind(), value);
      return this;
    }

    public Builder credentials(Credentials value) {
      credentials = value;
      return this;
    }

    /** Disables TLS and authorization: any process that can connect can run code on the group. */
    public Builder disableSecurity() {
      securityDisabled = true;
      return this;
    }

    /** Default: 32 MiB. */
    public Builder sendBufferBytes(int value) {
      sendBufferBytes = value;
      return this;
    }

    /** Default: 2 GiB. */
    public Builder retentionBytes(long value) {
      retentionBytes = value;
      return this;
    }

    /** One running member uses a directory at a time. It is created if it does not exist. */
    public Builder dataDirectory(Path value) {
      dataDirectory = value;
      return this;
    }

    /**
     * Accepts a data directory on tmpfs or ramfs, where a reboot loses accepted messages. Use it
     * for tests. Default: whether the environment has {@code
     * BATON_ALLOW_VOLATILE_DATA_DIRECTORY=true}. See journal/bugs/archive/W23-unverified-files.md.
     */
    public Builder allowVolatileDataDirectory() {
      allowsVolatileDataDirectory = true;
      return this;
    }

    /**
     * Disables the archive, on every member of a group or on none. A message is then accepted one
     * disk sync and one ordering round earlier, but the crash of a majority ends the group and
     * loses everything. Use it only if the messages can be recreated. See
     * journal/decisions/archive-acceptance.md.
     */
    public Builder memoryOnly() {
      memoryOnly = true;
      return this;
    }

    /** Default: one per host, but at least 3 and at most 7. */
    public Builder archiveMembers(int value) {
      require(value > 0, "archiveMembers " + value + " is not positive");
      archiveMembers = value;
      return this;
    }

    /** Default: 256 MiB. */
    public Builder snapshotIntervalBytes(long value) {
      snapshotIntervalBytes = value;
      return this;
    }

    /** Default: see {@link MemberConfig#AUTOMATIC_HISTORY_BYTES}. */
    public Builder historyBytes(long value) {
      historyBytes = value;
      return this;
    }

    /** Default: 7 days. */
    public Builder historyAge(Duration value) {
      historyAge = value;
      return this;
    }

    /** Default: {@link Compression#ZSTD}. */
    public Builder compression(Compression value) {
      compression = value;
      return this;
    }

    /**
     * A directory on a memory file system. Members share blocks there if they have the same group,
     * host and user. Default: /dev/shm, where it exists.
     */
    public Builder sharedMemoryDirectory(Path value) {
      sharedMemoryDirectory = Optional.of(value);
      return this;
    }

    /** Makes this member receive every block over the network. */
    public Builder disableSharedMemory() {
      sharedMemoryDirectory = Optional.empty();
      return this;
    }

    /**
     * Makes this member work in ticks, which adds about two intervals of latency and saves most of
     * its wake-ups. It is off by default, and lets a dozen nodes share each core; allow 4 ms for
     * each node per core. See journal/decisions/dense-machines.md.
     */
    public Builder batchInterval(Duration value) {
      batchInterval = value;
      return this;
    }

    public MemberConfig build() {
      require(
          memoryOnly == (dataDirectory == null),
          "call exactly one of dataDirectory(...) and memoryOnly()");
      require(
          securityDisabled == (credentials == null),
          "call exactly one of credentials(...) and disableSecurity()");
      return new MemberConfig(
          group,
          name != null ? name : advertisedAddress,
          host != null ? host : advertisedAddress.substring(0, advertisedAddress.lastIndexOf(':')),
          bindAddress,
          advertisedAddress,
          seeds,
          List.copyOf(modules.values()),
          Optional.ofNullable(credentials),
          sendBufferBytes,
          retentionBytes,
          Optional.ofNullable(dataDirectory),
          archiveMembers,
          snapshotIntervalBytes,
          historyBytes,
          historyAge,
          compression,
          sharedMemoryDirectory,
          batchInterval,
          List.of(),
          allowsVolatileDataDirectory,
          zone,
          Optional.empty());
    }
  }
}
