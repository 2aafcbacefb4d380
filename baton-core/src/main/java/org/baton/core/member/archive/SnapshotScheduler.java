package org.baton.core.member.archive;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.Executor;
import org.baton.api.Application;
import org.baton.api.Snapshot;
import org.baton.core.member.service.DurabilityGate;
import org.baton.core.member.transfer.SnapshotPort;
import org.baton.core.member.transfer.SnapshotPosition;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Durability;
import org.baton.core.storage.record.SnapshotHeader;
import org.baton.core.system.LocalMember;

/**
 * Takes the application's snapshots for the archive. It holds the group's snapshot turn until the
 * application has caught up again and the snapshot is written, so a snapshot delays one member and
 * one disk at a time. Only first snapshots are written together, because a restart needs them.
 *
 * <p>An application that is already far behind needs no turn. Nor does a learner, for which no
 * sender waits, or an archive that cannot continue without the snapshot.
 */
final class SnapshotScheduler {
  /** The application consumes its backlog, and then what has arrived meanwhile. */
  private static final int CATCH_UP_ROUNDS = 2;

  private enum Phase {
    IDLE,
    CATCHING_UP,
    WRITING,
    RETURNING_TURN
  }

  private final LocalMember local;
  private final Executor protocolExecutor;
  private final SnapshotPort application;

  private final Map<Long, Long> senderSequences = new HashMap<>();
  private boolean hasTurn;
  private boolean isLearner;

  private Phase phase = Phase.IDLE;

  SnapshotScheduler(LocalMember local, Executor protocolExecutor, SnapshotPort application) {
    this.local = local;
    this.protocolExecutor = protocolExecutor;
    this.application = application;
  }

  /**
   * Follows the senders' last messages, starting from {@code knownSequences} unless that is empty.
   */
  void recordSlot(ExecutedSlot slot, Map<Long, Long> knownSequences) {
    if (knownSequences.isEmpty()) {
      slot.getRuns().forEach(run -> senderSequences.put(run.sender().id(), run.getLastSequence()));
    } else {
      senderSequences.clear();
      senderSequences.putAll(knownSequences);
    }
  }

  void setTurn(boolean value) {
    hasTurn = value;
  }

  /** Returns false at least once after each turn, so that the next member in the queue gets it. */
  boolean needsTurn(ArchiveSession session) {
    return application.isRestored()
        && !isExemptFromTurns(session)
        && (phase == Phase.IDLE ? session.isSnapshotDue() : phase != Phase.RETURNING_TURN);
  }

  /**
   * Starts a due snapshot at the durable position, which the application can reach even while no
   * archive has room for another slot.
   */
  void reconcile(ArchiveSession session, DurabilityGate gate, Durability durability) {

    isLearner = gate.getState().membership().learners().contains(local.self());
    if (phase == Phase.WRITING && !session.isReplacingSnapshot()) {
      phase = Phase.RETURNING_TURN;
    }
    if (phase == Phase.RETURNING_TURN && !hasTurn) {
      phase = Phase.IDLE;
    }
    if (phase == Phase.IDLE
        && application.isRestored()
        && session.isSnapshotDue()
        && !gate.holdsGap()
        && (!durability.established() || hasTurn || isExemptFromTurns(session))) {
      phase = Phase.CATCHING_UP;
      session.beginSnapshot();
      ArchivePosition position = gate.getPosition();
      SnapshotHeader header =
          gate.createSnapshotHeader(senderId -> senderSequences.getOrDefault(senderId, 0L));
      application.runBetweenSlots(
          position.slotIndex(),
          (state, actual) -> {
            Runnable result = takeSnapshot(session, position, header, state, actual);
            protocolExecutor.execute(
                () -> {
                  awaitCatchUp(gate, CATCH_UP_ROUNDS);
                  result.run();
                });
          });
    }
  }

  private boolean isExemptFromTurns(ArchiveSession session) {
    return isLearner || application.isFarBehind() || session.isFull();
  }

  private void awaitCatchUp(DurabilityGate gate, int remainingRounds) {
    if (remainingRounds == 0) {
      phase = Phase.WRITING;
      return;
    }
    application.runBetweenSlots(
        gate.getPosition().slotIndex(),
        (_, _) -> protocolExecutor.execute(() -> awaitCatchUp(gate, remainingRounds - 1)));
  }

  /** Runs on the delivery thread, and returns what the protocol thread does next. */
  private Runnable takeSnapshot(
      ArchiveSession session,
      ArchivePosition position,
      SnapshotHeader header,
      Application state,
      SnapshotPosition actual) {
    try {
      if (actual.slotIndex() != position.slotIndex()) {
        throw new IllegalStateException("the application is at " + actual + ", not at " + position);
      }
      Snapshot snapshot = local.takeSnapshot(state);
      return () ->
          session.writeSnapshot(new ArchiveFiles.PendingSnapshot(position, header, snapshot));
    } catch (Throwable cause) {
      return () -> session.abortSnapshot(cause);
    }
  }
}
