package org.baton.simulator.overload;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.api.MemberConfig;
import org.baton.api.ModuleKind;
import org.baton.simulator.CountRange;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cost.Host;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.simulator.platform.SeededRandom;

/**
 * A group with default settings, its hosts and what happens to it. Rates are of FIX messages.
 *
 * @param messagesPerSecond the offered load outside bursts
 */
public record OverloadSettings(
    int memberCount,
    List<Host.Capacity> hosts,
    boolean hasArchive,
    int messagesPerSecond,
    List<Incident> incidents) {
  /** Lets the send windows open before the first incident, and before any check. */
  static final int WARM_UP_MILLIS = 2000;

  private static final int AFTERMATH_MILLIS = 5000;
  private static final int MIN_HOSTS = 3;
  private static final CountRange MEMBER_COUNTS = new CountRange(6, 60);

  /** The simulated disks are on the heap. This covers a lag of several seconds. */
  private static final long HISTORY_BYTES = 256 << 20;

  /** Below the default, because simulated disks are on the heap. */
  private static final long SNAPSHOT_INTERVAL_BYTES = 8 << 20;

  /**
   * Returns the settings that {@code seed} stands for.
   *
   * @param requestedMemberCount 0 to draw 6 to 60
   * @param requestedMembersPerHost 0 to draw 1 to 10
   */
  public static OverloadSettings draw(
      long seed, int requestedMemberCount, int requestedMembersPerHost) {
    var random = new SeededRandom(~seed);
    int drawnMemberCount = MEMBER_COUNTS.drawCount(random);
    int memberCount = requestedMemberCount > 0 ? requestedMemberCount : drawnMemberCount;
    int drawnMembersPerHost =
        Math.clamp(memberCount / MIN_HOSTS, 1, random.choose(List.of(1, 2, 4, 10)));
    int hostCount =
        Math.ceilDiv(
            memberCount,
            requestedMembersPerHost > 0 ? requestedMembersPerHost : drawnMembersPerHost);

    return new OverloadSettings(
        memberCount,
        drawHosts(random.split(), hostCount),
        random.nextBoolean(0.75),
        (int) random.nextLogUniform(100_000, 300_000),
        drawIncidents(random, memberCount, hostCount));
  }

  /**
   * Returns the heap that one seed can need, with {@code requestedMemberCount} as in {@link #draw}.
   */
  public static long estimateHeapBytes(int requestedMemberCount) {
    return (2L << 30) + (25L << 20) * Math.max(requestedMemberCount, MEMBER_COUNTS.max());
  }

  /** Real machines of one type differed in speed up to twofold. */
  static List<Host.Capacity> drawHosts(SeededRandom random, int hostCount) {
    return Stream.generate(() -> Host.Capacity.withSpeed(random.nextLogUniform(0.5, 1)))
        .limit(hostCount)
        .toList();
  }

  /** Some seeds have no incident, and show that the checks can pass. */
  private static List<Incident> drawIncidents(SeededRandom random, int memberCount, int hostCount) {
    List<Incident> incidents = new ArrayList<>();
    IntSupplier startMillis = () -> WARM_UP_MILLIS + random.nextInt(2000, 5000);
    if (random.nextBoolean(0.6)) {
      int rate = (int) random.nextLogUniform(400_000, 3_000_000);
      // At most 10 million messages, which the links carry in 15 s.
      int durationMillis = Math.min(random.nextInt(3000, 12_000), (int) (1e10 / rate));
      incidents.add(new Incident.Burst(startMillis.getAsInt(), durationMillis, rate));
    }
    int slowHostCount = random.nextInt(1, Math.max(1, hostCount / 10));
    boolean leavesMajority = 2 * slowHostCount * Math.ceilDiv(memberCount, hostCount) < memberCount;
    if (random.nextBoolean(0.7) && leavesMajority) {
      for (int host :
          random.sample(IntStream.range(0, hostCount).boxed().toList(), slowHostCount)) {
        incidents.add(
            new Incident.SlowHost(
                startMillis.getAsInt(),
                random.nextInt(3000, 15_000),
                host,
                random.choose(List.of(Incident.Resource.values())),
                Math.round(random.nextLogUniform(20, 900)) / 1000.0));
      }
    }
    if (random.nextBoolean(0.25)) {
      ModuleKind kind = random.choose(List.of(ModuleKind.values()));
      incidents.add(
          new Incident.Swap(
              startMillis.getAsInt() + 2000,
              random.choose(ModuleCatalog.listBuiltIn(kind, memberCount))));
    }
    if (random.nextBoolean(0.15)
        && 2 * (slowHostCount * Math.ceilDiv(memberCount, hostCount) + 1) < memberCount) {
      // Node 0 founds the group, and is its first leader.
      int nodeIndex = random.nextBoolean(0.5) ? 0 : random.nextInt(0, memberCount - 1);
      incidents.add(
          new Incident.Crash(startMillis.getAsInt() + 2000, nodeIndex, random.nextBoolean(0.5)));
    }
    return List.copyOf(incidents);
  }

  Duration getDuration() {
    int endMillis =
        incidents.stream()
            .mapToInt(it -> it.startMillis() + it.durationMillis())
            .reduce(WARM_UP_MILLIS, Math::max);
    return Duration.ofMillis(endMillis + AFTERMATH_MILLIS);
  }

  /**
   * Returns whether no incident crashes the member at {@code nodeIndex} or slows or isolates its
   * host.
   */
  boolean isHealthy(int nodeIndex) {
    return incidents.stream()
        .noneMatch(
            it ->
                (it instanceof Incident.SlowHost slow
                        && slow.hostIndex() == nodeIndex % hosts.size())
                    || (it instanceof Incident.Partition partition
                        && nodeIndex % hosts.size() < partition.hostCount())
                    || (it instanceof Incident.Crash crash && crash.nodeIndex() == nodeIndex));
  }

  ClusterSettings createClusterSettings() {
    ClusterSettings settings = ClusterSettings.of(memberCount).withHostCount(hosts.size());

    return hasArchive
        ? settings
            .withBuffers(settings.sendBufferBytes(), 4 * settings.retentionBytes())
            .withArchive(
                new ClusterSettings.Archive(
                    MemberConfig.AUTOMATIC_ARCHIVE_MEMBERS, SNAPSHOT_INTERVAL_BYTES, HISTORY_BYTES))
        : settings;
  }

  @Override
  public String toString() {
    return "%d members on %d hosts, %s, %d messages/s, %s"
        .formatted(
            memberCount,
            hosts.size(),
            hasArchive ? "archive" : "memory only",
            messagesPerSecond,
            incidents);
  }
}
