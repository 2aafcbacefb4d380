package org.baton.simulator.cluster;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.baton.api.Compression;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleSpec;
import org.baton.core.platform.Release;
import org.baton.simulator.platform.SimulatedNetwork;

/**
 * How the members of a simulated group are configured.
 *
 * @param memberCount the size of the initial view
 * @param hostCount the number of failure domains over which members are spread
 * @param modules the initial modules; a kind that is missing gets its default
 * @param snapshotBytes the size of the application's state
 * @param archive empty for a memory-only group
 * @param zoneCount the number of zones to which the hosts are dealt in turn, or 0
 * @param release what a node runs until another is installed
 */
public record ClusterSettings(
    int memberCount,
    int hostCount,
    List<ModuleSpec> modules,
    int sendBufferBytes,
    long retentionBytes,
    int snapshotBytes,
    Optional<Archive> archive,
    int zoneCount,
    Release release) {

  /** The archive's settings in {@link MemberConfig}. */
  public record Archive(int memberCount, long snapshotIntervalBytes, long historyBytes) {
    public Archive(int memberCount, long snapshotIntervalBytes) {
      this(memberCount, snapshotIntervalBytes, MemberConfig.AUTOMATIC_HISTORY_BYTES);
    }
  }

  /** Describes a memory-only group. */
  public ClusterSettings(
      int memberCount,
      int hostCount,
      List<ModuleSpec> modules,
      int sendBufferBytes,
      long retentionBytes,
      int snapshotBytes) {
    this(
        memberCount,
        hostCount,
        modules,
        sendBufferBytes,
        retentionBytes,
        snapshotBytes,
        Optional.empty(),
        0,
        Release.CURRENT);
  }

  /** One member per host, with the default modules. */
  public static ClusterSettings of(int memberCount) {
    return new ClusterSettings(memberCount, Integer.MAX_VALUE, List.of(), 32 << 20, 2L << 30, 1000);
  }

  public ClusterSettings withModules(List<ModuleSpec> newModules) {
    return new ClusterSettings(
        memberCount,
        hostCount,
        newModules,
        sendBufferBytes,
        retentionBytes,
        snapshotBytes,
        archive,
        zoneCount,
        release);
  }

  public ClusterSettings withHostCount(int newHostCount) {
    return new ClusterSettings(
        memberCount,
        newHostCount,
        modules,
        sendBufferBytes,
        retentionBytes,
        snapshotBytes,
        archive,
        zoneCount,
        release);
  }

  public ClusterSettings withBuffers(int newSendBufferBytes, long newRetentionBytes) {
    return new ClusterSettings(
        memberCount,
        hostCount,
        modules,
        newSendBufferBytes,
        newRetentionBytes,
        snapshotBytes,
        archive,
        zoneCount,
        release);
  }

  public ClusterSettings withSnapshotBytes(int newSnapshotBytes) {
    return new ClusterSettings(
        memberCount,
        hostCount,
        modules,
        sendBufferBytes,
        retentionBytes,
        newSnapshotBytes,
        archive,
        zoneCount,
        release);
  }

  public ClusterSettings withArchive(Archive newArchive) {
    return new ClusterSettings(
        memberCount,
        hostCount,
        modules,
        sendBufferBytes,
        retentionBytes,
        snapshotBytes,
        Optional.of(newArchive),
        zoneCount,
        release);
  }

  public ClusterSettings withZoneCount(int newZoneCount) {
    return new ClusterSettings(
        memberCount,
        hostCount,
        modules,
        sendBufferBytes,
        retentionBytes,
        snapshotBytes,
        archive,
        newZoneCount,
        release);
  }

  public ClusterSettings withRelease(Release newRelease) {
    return new ClusterSettings(
        memberCount,
        hostCount,
        modules,
        sendBufferBytes,
        retentionBytes,
        snapshotBytes,
        archive,
        zoneCount,
        newRelease);
  }

  MemberConfig createConfig(int nodeIndex, List<String> seeds) {
    MemberConfig.Builder builder =
        MemberConfig.builder("simulation", SimulatedNetwork.getAddress(nodeIndex))
            .name("m" + nodeIndex)
            .host(hostCount == 1 ? "localhost" : "host" + nodeIndex % hostCount)
            .seeds(seeds)
            .sendBufferBytes(sendBufferBytes)
            .retentionBytes(retentionBytes)
            // A group on one host stands for a machine with more members than cores.
            .batchInterval(Duration.ofMillis(hostCount == 1 ? Math.min(memberCount, 50) : 0))
            .compression(Compression.values()[(nodeIndex + 1) % Compression.values().length])
            .disableSecurity();
    if (zoneCount > 0) {
      builder.zone("zone" + nodeIndex % hostCount % zoneCount);
    }
    modules.forEach(builder::module);
    archive.ifPresentOrElse(
        it ->
            builder
                .dataDirectory(Path.of("m" + nodeIndex))
                .snapshotIntervalBytes(it.snapshotIntervalBytes())
                .historyBytes(it.historyBytes()),
        builder::memoryOnly);
    archive
        .map(Archive::memberCount)
        .filter(count -> count != MemberConfig.AUTOMATIC_ARCHIVE_MEMBERS)
        .ifPresent(builder::archiveMembers);
    return builder.build();
  }
}
