package org.baton.simulator.cluster;

import java.util.HashMap;
import java.util.Map;
import org.baton.core.node.log.SavedReplica;

/**
 * Reports a node that takes back what its peers may have heard. That splits the order only together
 * with crashes and an election at the right moment, which few seeds have.
 */
public final class RegressionCheck {
  public static final String NAME = "node_regressed";

  private final Cluster cluster;
  private final Map<Long, SavedReplica> replicasByNodeId = new HashMap<>();

  RegressionCheck(Cluster cluster) {
    this.cluster = cluster;
  }

  void checkReplica(long nodeId, SavedReplica replica) {
    SavedReplica previous = replicasByNodeId.put(nodeId, replica);
    if (previous != null && hasRegressed(previous, replica)) {
      cluster.reportViolation(
          NAME, "node %x went from %s to %s".formatted(nodeId, previous, replica));
    }
  }

  /** A new epoch voids the slots after its start, and a later round may replace undecided ones. */
  private static boolean hasRegressed(SavedReplica previous, SavedReplica next) {
    boolean isSameEpoch = previous.promisedRound().epoch() == next.promisedRound().epoch();
    boolean isVoteBinding =
        previous.held().round().equals(previous.promisedRound())
            && next.promisedRound().equals(previous.promisedRound());
    return previous.promisedRound().isAfter(next.promisedRound())
        || previous.executed().index() > next.executed().index()
        || (isSameEpoch && previous.decidedIndex() > next.decidedIndex())
        || (isVoteBinding && previous.held().isAfter(next.held()));
  }
}
