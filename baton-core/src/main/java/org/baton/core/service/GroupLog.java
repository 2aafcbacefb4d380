package org.baton.core.service;

import java.util.List;
import java.util.Optional;
import org.baton.api.Peer;
import org.baton.core.slot.EndorsedRuns;
import org.baton.core.slot.Position;
import org.baton.core.slot.Slot;
import org.baton.core.state.Command;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.baton.spi.service.Round;

/** The side of the replicated log that only fixed modules use. */
public interface GroupLog {

  Service<GroupLog, Service.None, Events> SERVICE =
      Service.of(GroupLog.class, Service.None.class, Events.class);

  /** Starts an epoch after the executed slot {@code boundary}, and discards any later slots. */
  void enterEpoch(long epoch, Position boundary, Roster roster);

  /** The slots up to {@code position} were executed, and {@code roster} is now in force. */
  void markExecuted(Position position, Roster roster);

  /** Returns the highest {@link Command.Checkpoint#stableSlot} that has arrived. */
  long getStableSlot();

  /** Asks {@code source} for the slots and blocks that this node lacks. */
  void catchUpFrom(Peer source);

  /** Sends a command to the proposer, once. */
  void submit(Command command);

  /** Queues runs for this member's next slots, unless it has stopped proposing in {@code round}. */
  void submitRuns(Round round, List<EndorsedRuns> runs);

  /**
   * Lets this member propose {@code byteCount} bytes of blocks after {@code slotIndex}, until the
   * next call for {@code limitId}. Long.MAX_VALUE removes the limit. Commands never wait.
   */
  void limitOrdering(long limitId, long slotIndex, long byteCount);

  /** Adds no further block to a slot of this member that has {@code byteCount} bytes. */
  void limitSlotSize(long byteCount);

  /**
   * Opens a round, in a term above {@code minimumTerm}, whose first slot has {@code command}. No
   * swappable module takes part. The caller repeats the request for as long as the log is stalled.
   * A request interrupts the current round, so the caller must reach a majority.
   */
  void recover(Command.Recover command, long minimumTerm);

  /** Returns a slot if it is decided and this member holds its blocks. */
  Optional<Slot> findExecutableSlot(long slotIndex);

  Progress getProgress();

  long getDecidedIndex();

  /**
   * What this member knows of the log's liveness.
   *
   * @param promisedRound this member votes in no earlier round
   * @param decidedRound the round of the last decided slot, or the first round of the epoch
   * @param responsibleId who must act next: the leader, or the owner of an election
   * @param lastProgressNanos the time of the last decision
   * @param lastRecoveryNanos when another member's recovery last entered a new phase
   * @param isLeaderWithoutRound this member leads, but cannot propose until it opens a round
   * @param isLagging this member has long lacked the blocks of a decided slot, so it could not
   *     propose
   */
  record Progress(
      Round promisedRound,
      Round decidedRound,
      long responsibleId,
      long lastProgressNanos,
      long lastRecoveryNanos,
      boolean isLeaderWithoutRound,
      boolean isLagging) {}

  /** The notifications. */
  interface Events {
    /** More slots may be executable. */
    void onExecutable();

    /**
     * This member has started to propose in {@code round}, or has stopped. Runs that it submitted
     * earlier may be lost.
     */
    default void onProposingRound(Optional<Round> round) {}
  }
}
