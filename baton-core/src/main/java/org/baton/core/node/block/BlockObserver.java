package org.baton.core.node.block;

import org.baton.core.block.Block;
import org.baton.core.block.RunBatch;

/** Sees what a multicast module makes of a store's traffic. No argument outlasts its call. */
public interface BlockObserver {
  BlockObserver NONE = new BlockObserver() {};

  /** The module gets runs of this node. */
  default void onOffered(RunBatch batch) {}

  /** The module has passed runs on, which may have been released meanwhile. */
  default void onPassedOn(RunBatch batch) {}

  /** The module has chosen a writer for runs of this node. */
  default void onAppended(RunBatch batch) {}

  default void onSent(Block block, int copyCount) {}

  /** {@code arrivalNanos} is platform time. */
  default void onStored(Block block, long arrivalNanos) {}
}
