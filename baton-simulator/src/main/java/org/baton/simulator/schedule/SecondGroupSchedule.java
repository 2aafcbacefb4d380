package org.baton.simulator.schedule;

import java.util.List;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SecondGroup;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.SeededRandom;

/** Lets a {@link SecondGroup} take addresses of the cluster, restart, and misdirect its frames. */
final class SecondGroupSchedule {
  private static final double MISDIRECTED_SHARE = 0.1;
  private static final double RESTART_SHARE = 0.03;
  private static final int SEED_COUNT = 3;

  private final Cluster cluster;
  private final SecondGroup group;
  private final SeededRandom random;

  /** Of the nodes that are always seeds, it takes only this one, or all seeds might refuse. */
  private final int seedIndex;

  private boolean isStopped;

  SecondGroupSchedule(Cluster cluster) {
    this.cluster = cluster;
    this.group = cluster.createSecondGroup();
    this.random = cluster.getWorld().splitRandom();
    this.seedIndex = random.nextInt(0, SEED_COUNT - 1);
  }

  /** Runs {@code script} beside the second group. */
  void run(Runnable script) {
    cluster.getTotals().add("faults", "second_group", 1);
    group.foundGroup();
    group.misdirectFrames(MISDIRECTED_SHARE);
    runStep();
    try {
      script.run();
    } finally {
      isStopped = true;
      group.stopMembers();
      group.checkSeparation();
    }
  }

  private void runStep() {
    if (isStopped) {
      return;
    }
    if (cluster.getSettings().archive().isPresent() && random.nextBoolean(RESTART_SHARE)) {
      group.restartMembers();
    } else if (group.listSharedIndexes().isEmpty()) {
      takeUnusedAddress();
    }
    cluster.schedule(random.nextNanos(20, 500), this::runStep);
  }

  /** A new member whose seed leads to the second group would be right to join that. */
  private void takeUnusedAddress() {
    List<SimulatedMember> stopped =
        cluster.getMembers().stream()
            .filter(it -> !it.getProcess().isListening())
            .filter(it -> it.getIndex() == seedIndex || it.getIndex() >= SEED_COUNT)
            .toList();
    if (!stopped.isEmpty()
        && cluster.listRunning().stream()
            .allMatch(it -> it.getProcess().getGroupTag().groupId() != 0)) {
      cluster.getTotals().add("faults", "reused_address", 1);
      group.joinAt(random.choose(stopped).getIndex());
    }
  }
}
