package org.baton.simulator.overload;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.baton.api.Refusal;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.SeededRandom;

/**
 * Schedules messages for Zipf senders, however slow the group is. A sender retries on backpressure.
 */
final class OpenLoopLoad {
  /**
   * One simulated message stands for this many FIX messages, and has their size after compression.
   * Its bytes are real, because the protocol has limits in bytes. See
   * journal/decisions/simulator-costs.md.
   */
  static final int BATCH_SIZE = 32;

  static final int MESSAGE_BYTES = BATCH_SIZE * 140;

  private static final long QUIET_INTERVAL_NANOS = MILLISECONDS.toNanos(40);
  private static final long RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** One incarnation of a member, with the scheduled times of its messages. */
  private final class Sender {
    final SimulatedMember member;
    final ArrayDeque<Long> unsent = new ArrayDeque<>();
    final ArrayDeque<Long> unaccepted = new ArrayDeque<>();
    long sentCount;

    Sender(SimulatedMember member) {
      this.member = member;
    }

    void sendBacklog() {
      while (!unsent.isEmpty() && member.canCall() && !stopped) {
        long result = member.send(random.nextBytes(MESSAGE_BYTES));
        if (result == Refusal.BACKPRESSURE.code()) {
          cluster.schedule(RETRY_INTERVAL_NANOS, this::sendBacklog);
          return;
        }
        Long scheduledNanos = unsent.remove();
        if (result > 0) {
          sentCount++;
          unaccepted.add(scheduledNanos);
        } else {
          refusals.putIfAbsent(member, Refusal.fromCode(result));
        }
      }
      if (!unsent.isEmpty() && member.isRunning() && !stopped) {
        cluster.schedule(RETRY_INTERVAL_NANOS, this::sendBacklog);
      }
    }
  }

  private final Cluster cluster;
  private final SeededRandom random;
  private final List<Integer> nodesByRank;
  private final Map<SimulatedMember, Sender> senders = new HashMap<>();
  private final Map<SimulatedMember, Refusal> refusals = new HashMap<>();
  private final List<Long> quietLatencyNanos = new ArrayList<>();
  private final SimulatedMember quietMember;
  private final long warmUpEndNanos;
  private double messagesPerSecond;
  private boolean stopped;

  /** Starts the load. Rates are of FIX messages. {@code quietMember} sends 25 times a second. */
  OpenLoopLoad(Cluster cluster, double messagesPerSecond, SimulatedMember quietMember) {
    this.quietMember = quietMember;
    this.cluster = cluster;
    this.messagesPerSecond = messagesPerSecond;
    warmUpEndNanos =
        cluster.getWorld().getNanos() + MILLISECONDS.toNanos(OverloadSettings.WARM_UP_MILLIS);
    random = cluster.getWorld().splitRandom();
    List<Integer> nodes =
        cluster.getMembers().stream()
            .filter(it -> !it.equals(quietMember))
            .map(SimulatedMember::getIndex)
            .toList();
    nodesByRank = random.sample(nodes, nodes.size());
    cluster.schedule(0, this::scheduleMessage);
    cluster.schedule(0, this::scheduleQuietMessage);
  }

  void setRate(double newMessagesPerSecond) {
    messagesPerSecond = newMessagesPerSecond;
  }

  /** Also discards the messages that backpressure holds. */
  void stopSending() {
    stopped = true;
  }

  /** Returns how long the oldest message of {@code member} that is not accepted has waited. */
  long measureBacklogNanos(SimulatedMember member) {
    Sender sender = senders.computeIfAbsent(member, Sender::new);
    long unacceptedCount = sender.sentCount - member.getAcceptedSequence();
    while (sender.unaccepted.size() > unacceptedCount) {
      long scheduledNanos = sender.unaccepted.remove();
      if (scheduledNanos >= warmUpEndNanos && member.equals(quietMember)) {
        quietLatencyNanos.add(cluster.getWorld().getNanos() - scheduledNanos);
      }
    }
    Long oldestNanos = (sender.unaccepted.isEmpty() ? sender.unsent : sender.unaccepted).peek();
    return oldestNanos == null ? 0 : cluster.getWorld().getNanos() - oldestNanos;
  }

  /**
   * Returns the p99 time to acceptance that {@link #measureBacklogNanos} has seen for the quiet
   * member.
   */
  long computeQuietP99Nanos() {
    return quietLatencyNanos.stream()
        .sorted()
        .skip(quietLatencyNanos.size() * 99L / 100)
        .findFirst()
        .orElse(0L);
  }

  /** Returns the first refusal other than backpressure. */
  Optional<Refusal> findRefusal(SimulatedMember member) {
    return Optional.ofNullable(refusals.get(member));
  }

  private void scheduleMessage() {
    if (stopped) {
      return;
    }
    int rank = (int) random.nextLogUniform(1, nodesByRank.size() + 1) - 1;
    addMessage(cluster.getMembers().get(nodesByRank.get(rank)));
    cluster.schedule(
        random.nextExponential(1e9 * BATCH_SIZE / messagesPerSecond), this::scheduleMessage);
  }

  private void scheduleQuietMessage() {
    if (!stopped) {
      addMessage(quietMember);
      cluster.schedule(QUIET_INTERVAL_NANOS, this::scheduleQuietMessage);
    }
  }

  private void addMessage(SimulatedMember member) {
    if (member.isActive()) {
      Sender sender = senders.computeIfAbsent(member, Sender::new);
      sender.unsent.add(cluster.getWorld().getNanos());
      if (sender.unsent.size() == 1) {
        sender.sendBacklog();
      }
    }
  }
}
