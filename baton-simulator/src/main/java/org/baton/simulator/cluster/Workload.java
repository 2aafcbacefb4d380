package org.baton.simulator.cluster;

import java.util.Arrays;
import java.util.List;
import org.baton.api.Member;
import org.baton.simulator.platform.SeededRandom;
import org.jspecify.annotations.Nullable;

/** Sends bursts of messages from uneven senders, whatever state they are in. */
public final class Workload {
  /**
   * The shape of the traffic.
   *
   * @param burstsPerSecond the mean for the whole group
   * @param skew 1 for even senders; larger values concentrate the traffic on low node indexes
   * @param replyRate the share of messages that some member answers from its delivery callback
   * @param largeRate the share of messages of 32 KiB up to just above the size limit
   */
  public record Settings(
      double burstsPerSecond,
      int maxBurstLength,
      double skew,
      int maxPayloadBytes,
      double replyRate,
      double largeRate) {

    /** Single messages of up to 500 bytes from all members. */
    public static Settings steady(double messagesPerSecond) {
      return new Settings(messagesPerSecond, 1, 1, 500, 0, 0);
    }
  }

  private final Cluster cluster;
  private final SeededRandom random;
  private @Nullable Settings settings;
  private @Nullable NamedGateways gateways;
  private int generation;

  Workload(Cluster cluster) {
    this.cluster = cluster;
    this.random = cluster.getWorld().splitRandom();
  }

  public void start(Settings newSettings) {
    settings = newSettings;
    generation++;
    scheduleBurst(newSettings, generation);
  }

  /** From now on, half of the bursts are those of gateways with names. */
  public void useNames() {
    gateways = new NamedGateways(cluster, random);
  }

  public void stop() {
    settings = null;
    generation++;
  }

  void onDelivery(SimulatedMember member) {
    if (settings != null
        && random.nextBoolean(settings.replyRate() / cluster.getMembers().size())) {
      member.send(createPayload(settings));
    }
  }

  private void scheduleBurst(Settings load, int scheduledGeneration) {
    cluster.schedule(
        random.nextExponential(1e9 / load.burstsPerSecond()),
        () -> {
          if (generation == scheduledGeneration) {
            sendBurst(load);
            scheduleBurst(load, scheduledGeneration);
          }
        });
  }

  private void sendBurst(Settings load) {
    List<SimulatedMember> members = cluster.getMembers();
    double position = StrictMath.pow(random.getGenerator().nextDouble(), load.skew());
    SimulatedMember sender = members.get((int) (position * members.size()));
    if (gateways != null && random.nextBoolean(0.5)) {
      gateways.runStep(load.maxBurstLength(), () -> createPayload(load));
    } else if (sender.canCall()) {
      for (int count = random.nextInt(1, load.maxBurstLength()); count > 0; count--) {
        sender.send(createPayload(load));
      }
    }
  }

  private byte[] createPayload(Settings load) {
    int byteCount = random.nextInt(0, load.maxPayloadBytes());
    if (random.nextBoolean(load.largeRate())) {
      byteCount =
          random.nextBoolean(0.2)
              ? Member.MAX_MESSAGE_BYTES + random.nextInt(0, 1)
              : (int) random.nextLogUniform(32 << 10, Member.MAX_MESSAGE_BYTES);
    }
    // The zeros after the random prefix make some payloads compressible.
    int randomByteCount = random.nextBoolean(0.5) ? byteCount : Math.min(byteCount, 16);
    return Arrays.copyOf(random.nextBytes(randomByteCount), byteCount);
  }
}
