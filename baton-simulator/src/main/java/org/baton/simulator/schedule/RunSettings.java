package org.baton.simulator.schedule;

import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.simulator.CountRange;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.platform.NetworkConditions;
import org.baton.simulator.platform.SeededRandom;

/**
 * The settings that a seed stands for. Each seed enables only some of the faults (swarm testing),
 * because a run with everything enabled rarely lets any one fault reach a deep state.
 *
 * @param network the conditions during the run; their error rates are lifted at its end
 * @param duration how long faults and swaps are injected
 * @param maxFaultMillis the longest duration of a fault
 * @param triggerRate the share of faults that wait for a milestone
 * @param protectsMajority no crash may leave the view without a running majority
 * @param hasSmallLogs each node's log holds less than a second of the traffic
 * @param hasClockFaults see {@link #withClocks}
 */
public record RunSettings(
    Profile profile,
    ClusterSettings cluster,
    NetworkConditions network,
    Workload.Settings workload,
    long maxTaskDelayNanos,
    Duration duration,
    List<FaultKind> faultKinds,
    Duration meanFaultInterval,
    double maxFaultMillis,
    double triggerRate,
    boolean protectsMajority,
    Duration meanSwapInterval,
    boolean hasSmallLogs,
    boolean hasClockFaults) {

  private static final CountRange SMALL_GROUPS = new CountRange(3, 30);

  /** Only a group of over 40 members has relays for the log, and these keep them after a crash. */
  private static final CountRange GROUPS_WITH_RELAYS = new CountRange(42, 50);

  /** Such a group is expensive, so only the multiples of this number draw one. */
  private static final int RELAY_SEED_INTERVAL = 20;

  private static final List<FaultKind> MILD_FAULTS =
      List.of(
          FaultKind.CRASH,
          FaultKind.SILENT_CRASH,
          FaultKind.RESTART,
          FaultKind.JOIN,
          FaultKind.LEAVE,
          FaultKind.PAUSE,
          FaultKind.GROUP_PAUSE);
  private static final List<FaultKind> CHURN_FAULTS =
      List.of(
          FaultKind.PAUSE,
          FaultKind.STARVE,
          FaultKind.DELAY,
          FaultKind.ISOLATE,
          FaultKind.PARTITION,
          FaultKind.ONE_WAY_PARTITION,
          FaultKind.BROKEN_LINK,
          FaultKind.BROKEN_LINK,
          FaultKind.BROKEN_LINKS,
          FaultKind.BROKEN_LINKS,
          FaultKind.MUTE);

  /** {@code requestedMemberCount} is 0 to draw the size from the seed. */
  public static RunSettings draw(long seed, int requestedMemberCount) {
    SeededRandom random = new SeededRandom(~seed);
    int drawnMemberCount =
        (seed % RELAY_SEED_INTERVAL == 0 ? GROUPS_WITH_RELAYS : SMALL_GROUPS).drawCount(random);
    int memberCount = requestedMemberCount > 0 ? requestedMemberCount : drawnMemberCount;
    Profile profile =
        random.choose(List.of(Profile.MILD, Profile.HARSH, Profile.HARSH, Profile.LEADER_CHURN));
    boolean isMild = profile == Profile.MILD;
    boolean isChurn = profile == Profile.LEADER_CHURN;
    return new RunSettings(
        profile,
        drawCluster(random, memberCount, isMild),
        drawNetwork(random, profile),
        drawWorkload(random, memberCount, isChurn),
        random.nextNanos(0.01, isMild ? 0.5 : 3),
        Duration.ofMillis(random.nextInt(4000, 10_000)),
        drawFaultKinds(random, profile),
        Duration.ofNanos(isChurn ? random.nextNanos(40, 200) : random.nextNanos(200, 2000)),
        isMild ? 1000 : random.nextLogUniform(isChurn ? 600 : 1000, isChurn ? 2000 : 8000),
        random.choose(List.of(0.1, 0.5, isChurn ? 0.5 : 0.9)),
        isMild || random.nextBoolean(0.95),
        Duration.ofNanos(random.nextNanos(300, 5000)),
        false,
        false);
  }

  /** Adds an archive and zones, whose settings are drawn from {@code seed}. */
  public RunSettings withArchive(long seed) {
    SeededRandom random = new SeededRandom(seed);
    return withCluster(
        cluster
            .withArchive(
                new ClusterSettings.Archive(
                    random.choose(List.of(1, 2, 3, 3, 3, 4, 5, 7, 7)),
                    (long) random.nextLogUniform(1 << 10, 1 << 20)))
            .withZoneCount(random.choose(List.of(0, 0, 0, 2, 3))));
  }

  /** Adds ticks, read barriers and a wrong wall clock. See {@link ClockSchedule}. */
  public RunSettings withClocks() {
    return new RunSettings(
        profile,
        cluster,
        network,
        workload,
        maxTaskDelayNanos,
        duration,
        faultKinds,
        meanFaultInterval,
        maxFaultMillis,
        triggerRate,
        protectsMajority,
        meanSwapInterval,
        hasSmallLogs,
        true);
  }

  /** Spreads the initial members over as few hosts as have {@code count} members at most. */
  public RunSettings withMembersPerHost(int count) {
    return withCluster(cluster.withHostCount(Math.ceilDiv(cluster.memberCount(), count)));
  }

  /**
   * Gives a harsh run slow applications, and traffic that fills half of {@code retentionBytes} in
   * about a second. Lagging members then drop their backlog and read it from the archives, or are
   * evicted.
   */
  public RunSettings withBacklog() {
    if (profile != Profile.HARSH) {
      return this;
    }
    return withLoad(
        cluster.withBuffers(2 << 20, 4 << 20),
        new Workload.Settings(200, 1, workload.skew(), 200_000, 0, workload.largeRate()),
        Stream.concat(
                faultKinds.stream(),
                Stream.of(
                    FaultKind.SLOW_CONSUMER,
                    FaultKind.BLOCKED_CONSUMER,
                    FaultKind.BLOCKED_CONSUMER))
            .toList(),
        hasSmallLogs);
  }

  /** Adds pauses, and traffic that overruns a paused member, whose stream then has a gap. */
  public RunSettings withGaps() {
    return withLoad(
        cluster,
        new Workload.Settings(400, 1, workload.skew(), 8000, workload.replyRate(), 0),
        Stream.concat(
                faultKinds.stream(),
                Stream.of(FaultKind.PAUSE, FaultKind.PAUSE, FaultKind.GROUP_PAUSE))
            .toList(),
        true);
  }

  private RunSettings withCluster(ClusterSettings newCluster) {
    return withLoad(newCluster, workload, faultKinds, hasSmallLogs);
  }

  private RunSettings withLoad(
      ClusterSettings newCluster,
      Workload.Settings newWorkload,
      List<FaultKind> newFaultKinds,
      boolean smallLogs) {
    return new RunSettings(
        profile,
        newCluster,
        network,
        newWorkload,
        maxTaskDelayNanos,
        duration,
        newFaultKinds,
        meanFaultInterval,
        maxFaultMillis,
        triggerRate,
        protectsMajority,
        meanSwapInterval,
        smallLogs,
        hasClockFaults);
  }

  private static ClusterSettings drawCluster(SeededRandom random, int memberCount, boolean isMild) {
    List<ModuleSpec> modules =
        Arrays.stream(ModuleKind.values())
            .map(kind -> SwapSchedule.drawModule(random, kind, memberCount))
            .toList();
    boolean hasSmallBuffers = !isMild && random.nextBoolean(0.3);
    return new ClusterSettings(
        memberCount,
        random.choose(List.of(1, Math.max(2, memberCount / 4), 4096, 4096)),
        modules,
        hasSmallBuffers ? 2 << 20 : 32 << 20,
        hasSmallBuffers ? 4 << 20 : 2L << 30,
        (int) random.nextLogUniform(1, random.nextBoolean(0.1) ? 2 << 20 : 20 << 10));
  }

  /** Long delays widen the window in which two rounds overlap. */
  private static NetworkConditions drawNetwork(SeededRandom random, Profile profile) {
    boolean isMild = profile == Profile.MILD;
    boolean isChurn = profile == Profile.LEADER_CHURN;
    double errorProbability = isMild ? 0 : 0.35;
    return new NetworkConditions(
        random.nextNanos(isChurn ? 2 : 0.05, isMild ? 2 : 15),
        random.nextNanos(isChurn ? 2 : 0.01, isMild ? 1 : 20),
        (long) random.nextLogUniform(isMild ? 100e6 : 20e6, 1e9),
        random.nextBoolean(errorProbability) ? random.nextLogUniform(0.001, 0.1) : 0,
        random.nextBoolean(errorProbability) ? random.nextLogUniform(0.001, 0.1) : 0,
        random.nextBoolean(errorProbability) ? random.nextLogUniform(0.001, 0.2) : 0,
        random.nextBoolean(0.5));
  }

  /** The rate falls with the group's size, because each burst costs a few frames per member. */
  private static Workload.Settings drawWorkload(
      SeededRandom random, int memberCount, boolean isChurn) {
    return new Workload.Settings(
        random.nextLogUniform(isChurn ? 300 : 100, 1000) / Math.clamp(memberCount, 5, 20),
        isChurn ? 1 : random.choose(List.of(1, 4, 20)),
        random.choose(List.of(1.0, 2.0, 6.0)),
        random.choose(List.of(32, 400, 2000)),
        random.choose(List.of(0.0, 0.05, 0.3)),
        random.nextBoolean(0.15) ? 0.003 : 0);
  }

  private static List<FaultKind> drawFaultKinds(SeededRandom random, Profile profile) {
    List<FaultKind> candidates =
        switch (profile) {
          case MILD -> MILD_FAULTS;
          case HARSH -> List.of(FaultKind.values());
          case LEADER_CHURN -> CHURN_FAULTS;
        };
    List<FaultKind> kinds =
        new ArrayList<>(random.sample(candidates, random.nextInt(2, candidates.size())));
    if (profile == Profile.LEADER_CHURN && random.nextBoolean(0.5)) {
      kinds.add(random.choose(List.of(FaultKind.CRASH, FaultKind.SILENT_CRASH, FaultKind.JOIN)));
    }
    return kinds.stream().sorted().toList();
  }
}
