package org.baton.simulator.cluster;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.baton.api.MessageId;

/**
 * Asks every running member for the latest unknown sends and for its swap history, also while it
 * joins, restarts the group or has no majority. The checker tests the final answers.
 */
public final class AnswerPoller {
  private static final long INTERVAL_NANOS = MILLISECONDS.toNanos(20);
  private static final int MAX_POLLED_IDS = 16;

  private final Cluster cluster;
  private final Set<SimulatedMember> stoppedMembers = new HashSet<>();
  private final List<MessageId> unknownIds = new ArrayList<>();
  private boolean isStopped;

  public AnswerPoller(Cluster cluster) {
    this.cluster = cluster;
  }

  public void start() {
    cluster.schedule(INTERVAL_NANOS, this::pollMembers);
  }

  public void stop() {
    isStopped = true;
  }

  private void pollMembers() {
    if (isStopped) {
      return;
    }
    for (SimulatedMember member : cluster.getIncarnations()) {
      if (!member.isRunning() && stoppedMembers.add(member)) {
        unknownIds.addAll(member.listUnknownSends());
      }
    }
    unknownIds.subList(0, Math.max(unknownIds.size() - MAX_POLLED_IDS, 0)).clear();
    cluster.getMembers().stream()
        .filter(SimulatedMember::canCall)
        .forEach(member -> member.recordFinalAnswers(unknownIds));
    start();
  }
}
