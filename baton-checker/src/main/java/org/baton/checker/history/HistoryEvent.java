package org.baton.checker.history;

import java.util.List;
import org.baton.api.MessageId;
import org.baton.api.ModuleSpec;
import org.baton.api.Resolution;
import org.baton.api.SwapRecord;
import org.baton.api.Termination;

/** An infrequent entry of a history. */
public sealed interface HistoryEvent {
  /** The value of a field that histories of version 0.1.0 lack. */
  long NOT_RECORDED = -1;

  long timeNanos();

  record Started(long timeNanos, int memberIndex) implements HistoryEvent {}

  record Identified(long timeNanos, long id) implements HistoryEvent {}

  /**
   * The member restored a snapshot as {@code index}.
   *
   * @param snapshotIndex the index at which the donor really took the snapshot
   * @param generation that of the last restart which the snapshot includes, or 1
   * @param callbackCount the number of views, roles, swaps and restarts that it includes
   */
  record Restored(
      long timeNanos, long index, long snapshotIndex, long generation, long callbackCount)
      implements HistoryEvent {}

  /** {@code runningHash} is the member's own, at its last index {@code deliveredIndex}. */
  record Restarted(
      long timeNanos,
      long deliveredIndex,
      long runningHash,
      long generation,
      long recoveredIndex,
      boolean forced)
      implements HistoryEvent {}

  record SnapshotTaken(long timeNanos, long index) implements HistoryEvent {}

  /** {@code deliveredIndex} is the member's own last index at the callback. */
  record ViewInstalled(
      long timeNanos, long deliveredIndex, long viewId, long viewIndex, List<Long> memberIds)
      implements HistoryEvent {}

  /** {@code deliveredIndex} is the member's own last index at the callback. */
  record RolesChanged(
      long timeNanos, List<Long> coordinatorIds, List<Long> demotedIds, long deliveredIndex)
      implements HistoryEvent {}

  record SwapRequested(long timeNanos, String swapId) implements HistoryEvent {}

  /** {@code deliveredIndex} is the member's own last index at the callback. */
  record SwapReported(long timeNanos, long deliveredIndex, SwapRecord swap)
      implements HistoryEvent {}

  /** The future of a swap request completed. */
  record SwapReturned(long timeNanos, SwapRecord swap) implements HistoryEvent {}

  /** The member's status listed the outcome {@code swap}. */
  record SwapListed(long timeNanos, SwapRecord swap) implements HistoryEvent {}

  record Resolved(long timeNanos, MessageId id, Resolution resolution) implements HistoryEvent {}

  /** {@code deliveredIndex} is the member's own last index at the callback. */
  record Ticked(long timeNanos, long deliveredIndex, long timestampMicros)
      implements HistoryEvent {}

  /**
   * A message or tick after {@code deliveredIndex} had a lower timestamp than the one before it.
   */
  record TimeDecreased(long timeNanos, long deliveredIndex, long previousMicros, long actualMicros)
      implements HistoryEvent {}

  /**
   * A read barrier of {@code requestNanos} has completed, and the application had {@code index}.
   */
  record BarrierPassed(long timeNanos, long requestNanos, long index) implements HistoryEvent {}

  record LeaveRequested(long timeNanos) implements HistoryEvent {}

  record Terminated(long timeNanos, Termination termination) implements HistoryEvent {}

  /** A delivery had the index {@code actual} instead of {@code expected}. */
  record IndexSkipped(long timeNanos, long expected, long actual) implements HistoryEvent {}

  /** The delivery at {@code index} was {@code id}, not its sender's sequence {@code expected}. */
  record SequenceSkipped(long timeNanos, long index, MessageId id, long expected)
      implements HistoryEvent {}

  /** The opening of {@code name} has answered {@code number}. Its member counts {@code owner}. */
  record NameOpened(long timeNanos, long requestNanos, long owner, String name, long number)
      implements HistoryEvent {}

  record RetirementRequested(long timeNanos, String name) implements HistoryEvent {}

  /** A named send has started, or has got its result. Its payload is unique. */
  record NamedSend(long timeNanos, long owner, long number, long payloadHash, Stage stage)
      implements HistoryEvent {
    public enum Stage {
      STARTED,
      ACCEPTED,
      REPEATED,
      REFUSED,
      UNKNOWN
    }
  }

  record NamedDelivery(
      long timeNanos, long index, long senderId, String name, long number, long payloadHash)
      implements HistoryEvent {}

  /** The run ended while the member had {@code modules} bound. */
  record Finished(long timeNanos, List<ModuleSpec> modules) implements HistoryEvent {}
}
