package org.baton.core.node.skip;

import java.util.List;
import org.baton.core.block.Block;
import org.baton.core.node.block.BlockStoreModule;
import org.baton.core.node.durability.DurabilityModule;
import org.baton.core.node.execution.DeliveryModule;
import org.baton.core.node.execution.SavedExecution;
import org.baton.core.node.log.ReplicatedLog;
import org.baton.spi.Roster;

/** The modules whose state follows from the log. The stack must be idle during each call. */
public record ReplicatedModules(
    BlockStoreModule store,
    ReplicatedLog log,
    DeliveryModule delivery,
    DurabilityModule durability) {

  public NodeSnapshot takeSnapshot() {
    return new NodeSnapshot(delivery.saveState(), saveResults());
  }

  public NodeSnapshot.Results saveResults() {
    return new NodeSnapshot.Results(delivery.saveExecution(), durability.save());
  }

  /**
   * Continues the execution at {@code snapshot}, after a takeover or a skip. The caller restores
   * the log next.
   *
   * @param blocks the store takes ownership of them
   */
  public void restore(NodeSnapshot snapshot, Roster roster, List<Block> blocks) {
    SavedExecution execution = snapshot.results().execution();
    store.restore(roster, execution.lanePositions(), blocks);
    durability.restore(snapshot.results().durability(), snapshot.state().state());
    delivery.restore(snapshot.state(), execution, roster, store.listBlockIds());
  }
}
