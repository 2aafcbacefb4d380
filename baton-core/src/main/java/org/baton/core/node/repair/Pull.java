package org.baton.core.node.repair;

import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.baton.api.Peer;

/** The attempts to get one missing thing, which a {@link PullScheduler} spaces and directs. */
public final class Pull {
  final Consumer<Peer> requestSender;
  final Set<Peer> askedSources = new HashSet<>();
  int attemptCount;
  long holderId;
  long originId;
  long deadlineNanos;

  /** {@code requestSender} asks the source that it is given. */
  public Pull(Consumer<Peer> requestSender) {
    this.requestSender = requestSender;
  }

  /** Names a node that is known to have had the data. */
  public void setHolderId(long nodeId) {
    holderId = nodeId;
  }

  /** Names the node that created the data. */
  public void setOriginId(long nodeId) {
    originId = nodeId;
  }

  /** Some of the data has arrived, so the next attempt counts as the first. */
  public void resetAttempts() {
    attemptCount = 0;
    askedSources.clear();
  }

  /** Tells whether every kind of source has been asked in vain. */
  boolean hasFailedFirstCycle() {
    return attemptCount > RepairSources.CYCLE_LENGTH;
  }
}
