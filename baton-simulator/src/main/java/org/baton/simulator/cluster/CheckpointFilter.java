package org.baton.simulator.cluster;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import java.util.Optional;
import java.util.function.BooleanSupplier;
import org.baton.api.Application;
import org.baton.api.Checkpoint;
import org.baton.api.MemberStatus;
import org.baton.api.View;
import org.jspecify.annotations.Nullable;

/**
 * Offers a member a checkpoint, and gives the replay after it to a {@link SimulatedReader}. The
 * member's own history then starts with that reader's state, as with a snapshot.
 */
final class CheckpointFilter {
  private static final long POLL_INTERVAL_NANOS = MICROSECONDS.toNanos(500);

  private final Cluster cluster;
  private final SimulatedMember member;
  private final Application application;
  private final BooleanSupplier isRestored;
  private @Nullable SimulatedReader replay;

  CheckpointFilter(
      Cluster cluster,
      SimulatedMember member,
      Application application,
      BooleanSupplier isRestored) {
    this.cluster = cluster;
    this.member = member;
    this.application = application;
    this.isRestored = isRestored;
  }

  Optional<Checkpoint> findCheckpoint() {
    return cluster
        .getReaders()
        .selectCheckpoint()
        .map(state -> new Checkpoint(state.position(), () -> startReplay(state)));
  }

  private void startReplay(SimulatedReader.SavedState state) {
    cluster.print(member, "loads its checkpoint at " + state.position());
    cluster.getTotals().add("readers", "checkpoints_loaded", 1);
    if (state.isAbandoned() && !cluster.getReaders().isAbandoned(state.position().generation())) {
      cluster.reportViolation(Readers.CHECK, member + " continues an abandoned history");
    }
    replay = cluster.getReaders().addReader(state);
    pollReplay();
  }

  /** The checker must know from when the group may promote the member. */
  private void pollReplay() {
    if (member.isRunning() && !selectTarget().equals(application)) {
      cluster.schedule(POLL_INTERVAL_NANOS, this::pollReplay);
    }
  }

  /** Returns the receiver of the next callback. */
  Application selectTarget() {
    SimulatedReader ended = replay;
    if (ended != null && isRestored.getAsBoolean()) {
      replay = null;
      cluster.getTotals().add("readers", "checkpoints_resumed", 1);
      byte[] state = SimulatedReader.saveState(ended.getCallbacks());
      SimulatedReader.restoreState(application, ended.getLastIndex(), state);
    }
    return replay == null ? application : replay.getCallbacks();
  }

  void deliverView(View view) {
    Application target = selectTarget();
    if (replay != null) {
      MemberStatus status = member.getStatus();
      if (status.view().id() < view.id() || status.modules().isEmpty()) {
        cluster.reportViolation(
            Readers.CHECK,
            "%s replays view %d, but its status has view %d and the modules %s"
                .formatted(member, view.id(), status.view().id(), status.modules()));
      }
    }
    target.onView(view);
  }

  /** A snapshot replaces the replayed state. */
  void abandonReplay() {
    replay = null;
  }
}
