package org.baton.core.memory;

/**
 * What one compare-and-set publishes. A position counts the log's bytes from 0.
 *
 * @param term the number of takeovers
 * @param delegateId the member that holds the term, or 0 before the first takeover and after a
 *     resignation
 * @param start the position of the first record that a member can still pin
 * @param checkpoint the position that a writer last passed to {@link LogWriter#setCheckpoint}, or
 *     {@link NodeMemory#NO_POSITION}
 * @param floor no record after {@code end} refers to one before this position
 * @param end the position after the last published record
 */
public record NodeState(
    long term, long delegateId, long start, long checkpoint, long floor, long end) {
  static final NodeState INITIAL = new NodeState(0, 0, 0, NodeMemory.NO_POSITION, 0, 0);

  NodeState withDelegate(long newTerm, long newDelegateId) {
    return new NodeState(newTerm, newDelegateId, start, checkpoint, floor, end);
  }
}
