package org.baton.core.node.compare;

import java.util.List;
import java.util.Optional;
import org.baton.api.ModuleKind;
import org.baton.spi.codec.Since;

/**
 * The leader's questions to the nodes. They travel on the connections of the blocks, so their round
 * trips include those queues.
 */
sealed interface ComparisonMessage {
  /** {@code swapId} names the trial whose modules are the candidates, or is empty. */
  record Probe(long sentNanos, String swapId, List<ModuleKind> kinds)
      implements ComparisonMessage {}

  /** It has a usage for each requested module that runs on the node. */
  record Reply(long sentNanos, long epochMicros, List<Usage> live, List<Usage> trial)
      implements ComparisonMessage {}

  /** What the modules of one kind have done on one node, since its previous reply. */
  record Usage(
      ModuleKind kind,
      long elapsedNanos,
      long handlerNanos,
      long frameCount,
      long uploadBytes,
      long falseSuspicionCount,
      List<Arrival> arrivals,
      @Since(3) Optional<RunLosses> runLosses) {}

  /**
   * The batches of a node that its multicast module has appended or lost.
   *
   * @param missingNanos the age of the oldest batch that may yet count as lost, or 0
   */
  record RunLosses(long appendedCount, long lostCount, long missingNanos) {}

  /** A block's first new run. Each time is from the wall clock of the node where it was taken. */
  record Arrival(long writerId, long senderId, long sentEpochMicros, long arrivalEpochMicros) {}
}
