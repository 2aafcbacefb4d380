package org.baton.scenario.member;

import java.io.IOException;
import java.io.InputStream;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.baton.api.Application;
import org.baton.api.Checkpoint;
import org.baton.api.Message;
import org.baton.api.Peer;
import org.baton.api.Restart;
import org.baton.api.Roles;
import org.baton.api.Snapshot;
import org.baton.api.SwapRecord;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.scenario.control.MemberNames;
import org.baton.scenario.control.Report;

/** The callbacks of a member process. They run after those of the history recorder. */
final class ScenarioApplication implements Application {
  private final CompletableFuture<Peer> self = new CompletableFuture<>();
  private final AtomicLong deliveredIndex = new AtomicLong();
  private final Consumer<Report> reports;
  private final Load load;
  private final DeliveryThrottle throttle;
  private final SeededState state;
  private final CheckpointFile checkpoint;
  private LongSupplier currentGeneration = () -> 1;
  private long generation = 1;
  private long rolesIndex = -1;
  private int rolesOrdinal;

  ScenarioApplication(
      SeededState state,
      CheckpointFile checkpoint,
      Load load,
      DeliveryThrottle throttle,
      Consumer<Report> reports) {
    this.reports = reports;
    this.load = load;
    this.throttle = throttle;
    this.state = state;
    this.checkpoint = checkpoint;
  }

  /**
   * Sets the identity, which is known only after the callbacks may have started. A member that
   * joins after a restart gets no {@link #onRestart}, and asks for its generation.
   */
  void setSelf(Peer peer, LongSupplier memberGeneration) {
    currentGeneration = memberGeneration;
    self.complete(peer);
  }

  long getDeliveredIndex() {
    return deliveredIndex.get();
  }

  @Override
  public void onMessage(Message message) {
    deliveredIndex.setRelease(message.index());
    throttle.acquirePermit();
    load.sendFromCallback();
    checkpoint.onMessage(message);
  }

  @Override
  public void onView(View view) {
    var indexes = new BitSet();
    view.members().forEach(member -> indexes.set(MemberNames.parseIndex(member)));
    load.setView(indexes);
    boolean containsSelf = view.members().contains(self.join());
    if (containsSelf) {
      generation = Math.max(generation, currentGeneration.getAsLong());
    }
    reports.accept(
        new Report.ViewInstalled(generation, view.id(), indexes.toLongArray(), containsSelf));
  }

  @Override
  public void onSwap(SwapRecord swap) {
    reports.accept(new Report.SwapReported(swap, false));
  }

  @Override
  public void onRoles(Roles roles) {
    List<Integer> indexes = roles.coordinators().stream().map(MemberNames::parseIndex).toList();
    rolesOrdinal = rolesIndex == getDeliveredIndex() ? rolesOrdinal + 1 : 0;
    rolesIndex = getDeliveredIndex();
    reports.accept(new Report.RolesChanged(generation, rolesIndex, rolesOrdinal, indexes));
  }

  @Override
  public void onRestart(Restart restart) {
    generation = restart.generation();
    reports.accept(new Report.Restarted(restart));
  }

  @Override
  public Snapshot takeSnapshot() {
    long index = getDeliveredIndex();
    reports.accept(new Report.SnapshotTaken());
    return output -> state.writeState(index, output);
  }

  @Override
  public Optional<Checkpoint> findCheckpoint() {
    return checkpoint.findCheckpoint();
  }

  @Override
  public void restore(long index, InputStream snapshot) throws IOException {
    state.verifyState(index, snapshot);
    deliveredIndex.set(index);
  }

  @Override
  public void onTerminated(Termination termination) {
    load.stopAt(System.nanoTime());
    reports.accept(new Report.Terminated(termination));
  }
}
