package org.baton.scenario.format;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import org.baton.api.ModuleKind;

/**
 * A scenario file, with defaults applied.
 *
 * @param zoneCount 0 if the members name no zone
 * @param modules the initial implementations; an absent kind has the product's default
 * @param archiveMembers empty if the default applies, which depends on the number of machines
 * @param rate ordered by start time; the first segment starts at 0
 */
public record Scenario(
    String name,
    int members,
    Duration duration,
    long seed,
    int membersPerHost,
    int zoneCount,
    Map<ModuleKind, String> modules,
    boolean tls,
    OptionalInt archiveMembers,
    List<RateSegment> rate,
    Arrivals arrivals,
    Payload payload,
    Network network,
    ApplicationSettings application,
    Subscribers subscribers,
    List<Event> events,
    Limits limits) {

  /**
   * The load of the whole group from {@code start} until the next segment. For the first {@code
   * drain} of it, a burst queues or drains.
   */
  public record RateSegment(
      Duration start, double messagesPerSecond, Size size, Senders senders, Duration drain) {}

  /** The arrival process of messages. */
  public sealed interface Arrivals {
    record Poisson() implements Arrivals {}

    /** Bursts that are synchronized across senders, at the same mean rate. */
    record Microburst(double multiplier, Duration burstDuration, Duration meanBurstInterval)
        implements Arrivals {}
  }

  /** The distribution of the load over members. */
  public sealed interface Senders {
    record Uniform() implements Senders {}

    record Single() implements Senders {}

    record Zipf(double exponent, Optional<Duration> reshuffleInterval) implements Senders {}
  }

  /** The distribution of payload sizes. Bounds are inclusive. */
  public sealed interface Size {
    record Fixed(int bytes) implements Size {}

    record Uniform(int minBytes, int maxBytes) implements Size {}

    record LogUniform(int minBytes, int maxBytes) implements Size {}

    record Mixture(List<Component> components) implements Size {}

    /** The payloads' own sizes. */
    record Corpus() implements Size {}

    /** One part of a mixture. Weights are relative. */
    record Component(double weight, Size size) {}
  }

  public enum Payload {
    RANDOM,
    FIX
  }

  /**
   * One-way conditions per packet between hosts, and the bandwidth of a host, which can be
   * infinite.
   */
  public record Network(
      Duration delay, Duration jitter, double lossPercent, double bandwidthMbPerS) {
    public static final Network IDEAL =
        new Network(Duration.ZERO, Duration.ZERO, 0, Double.POSITIVE_INFINITY);

    public boolean hasBandwidthCap() {
      return Double.isFinite(bandwidthMbPerS);
    }
  }

  /** With {@code checkpointTime}, each member saves its state then, and offers it at a restart. */
  public record ApplicationSettings(
      long stateBytes,
      int senderThreadCount,
      double sendFromCallbackFraction,
      Optional<Duration> checkpointTime) {}

  /** The first of them is stopped from {@code stopAt} for {@code stopDuration}, which may be 0. */
  public record Subscribers(int count, Duration stopAt, Duration stopDuration) {
    public static final Subscribers NONE = new Subscribers(0, Duration.ZERO, Duration.ZERO);

    public Duration getResumeTime() {
      return stopAt.plus(stopDuration);
    }
  }

  /** Applies the command line's overrides. */
  public Scenario withOverrides(long newSeed, double rateFactor, OptionalInt newArchiveMembers) {
    List<RateSegment> scaledRate =
        rate.stream()
            .map(
                s ->
                    new RateSegment(
                        s.start(),
                        s.messagesPerSecond() * rateFactor,
                        s.size(),
                        s.senders(),
                        s.drain()))
            .toList();
    return new Scenario(
        name,
        members,
        duration,
        newSeed,
        membersPerHost,
        zoneCount,
        modules,
        tls,
        newArchiveMembers,
        scaledRate,
        arrivals,
        payload,
        network,
        application,
        subscribers,
        events,
        limits);
  }
}
