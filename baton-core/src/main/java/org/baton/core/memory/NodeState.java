package org.baton.core.memory;

/**
 * What one compare-and-set publishes. A position counts the log's bytes from 0.
 *
 * @param term the number of takeovers
 * @param delegateId the member that holds the term, or 0 before the first takeover and after a
 *     resignation
 * @param start the position of the first record that a reader can still obtain
 * @param checkpoint the position that a writer last passed to {@link LogWriter#setCheckpoint}, or
 *     {@link NodeMemory#NO_POSITION}
 * @param end the position after the last published record
 * @param isClosed no term can be taken and nothing can be published any more
 */
public record NodeState(
    long term, long delegateId, long start, long checkpoint, long end, boolean isClosed) {
  static final NodeState INITIAL = new NodeState(0, 0, 0, NodeMemory.NO_POSITION, 0, false);

  NodeState withDelegate(long newTerm, long newDelegateId) {
    return new NodeState(newTerm, newDelegateId, start, checkpoint, end, isClosed);
  }

  NodeState toClosed() {
    return new NodeState(term, 0, start, checkpoint, end, true);
  }
}
