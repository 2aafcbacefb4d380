package org.baton.simulator.cluster;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.api.Peer;
import org.baton.api.Restart;
import org.baton.api.Roles;
import org.baton.api.Snapshot;
import org.baton.api.SwapRecord;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.checker.Invariant;
import org.baton.simulator.platform.SeededRandom;
import org.jspecify.annotations.Nullable;

/** The application of a simulated member. It keeps what its callbacks have told it. */
public final class SimulatedApplication implements Application {
  private static final String SNAPSHOT_FAILURE = "injected failure of takeSnapshot";

  private final Cluster cluster;
  private final SimulatedMember member;
  private final List<SwapRecord> swaps = new ArrayList<>();
  private final List<Restart> restarts = new ArrayList<>();
  private View view = new View(0, 0, List.of());
  private @Nullable Roles roles;
  private @Nullable Termination termination;
  private Consumer<Message> messageObserver = _ -> {};
  private long lastIndex;
  private long timestampMicros;
  private long tickCount;
  private long messageCostNanos;
  private boolean failsSnapshots;
  private boolean isSavingState;
  private long maxLatencyNanos;
  private long joinNanos = Long.MAX_VALUE;

  SimulatedApplication(Cluster cluster, SimulatedMember member) {
    this.cluster = cluster;
    this.member = member;
  }

  public boolean hasJoined() {
    return joinNanos != Long.MAX_VALUE;
  }

  long getJoinNanos() {
    return joinNanos;
  }

  public View getView() {
    return view;
  }

  /** Returns the leader and its standbys, or an empty list before the first report. */
  public List<Peer> getCoordinators() {
    return roles == null ? List.of() : roles.coordinators();
  }

  /** Returns every report of {@link #onSwap}, oldest first. */
  public List<SwapRecord> getSwaps() {
    return Collections.unmodifiableList(swaps);
  }

  /** Returns every report of {@link #onRestart}, oldest first. */
  public List<Restart> getRestarts() {
    return Collections.unmodifiableList(restarts);
  }

  public @Nullable Termination getTermination() {
    return termination;
  }

  public long getLastIndex() {
    return lastIndex;
  }

  /** Returns the timestamp of the last message or tick. */
  public long getTimestampMicros() {
    return timestampMicros;
  }

  public long getTickCount() {
    return tickCount;
  }

  /** Returns the longest time from send to delivery since the previous call. */
  public long takeMaxLatencyNanos() {
    long latencyNanos = maxLatencyNanos;
    maxLatencyNanos = 0;
    return latencyNanos;
  }

  /** A joiner must fail if its donors keep failing to take a snapshot. */
  public static boolean isUnexpectedFailure(@Nullable Termination termination) {
    return termination != null
        && termination.cause() == Termination.Cause.FAILED
        && !termination.detail().matches("\\d+ snapshot requests failed.*" + SNAPSHOT_FAILURE);
  }

  /** Returns the snapshot of {@code recorder}, which wraps this application, without any fault. */
  byte[] saveState(Application recorder) {
    isSavingState = true;
    byte[] state = SimulatedReader.saveState(recorder);
    isSavingState = false;
    return state;
  }

  public void setFailsSnapshots(boolean value) {
    failsSnapshots = value;
  }

  void setMessageCostNanos(long nanos) {
    messageCostNanos = nanos;
    member.getProcess().getDeliveryExecutor().cancelConsumedTime();
  }

  public void setMessageObserver(Consumer<Message> observer) {
    messageObserver = observer;
  }

  @Override
  public void onMessage(Message message) {
    messageObserver.accept(message);
    lastIndex = message.index();
    timestampMicros = message.timestampMicros();
    cluster.getWorld().getTrace().updateHash(message.sender().id() + 31 * lastIndex);
    member.getProcess().chargeDelivery();
    member.getProcess().getDeliveryExecutor().consumeTime(messageCostNanos);
    ByteBuffer payload = message.payload();
    if (payload.remaining() >= Long.BYTES) {
      long latencyNanos = cluster.getWorld().getNanos() - payload.getLong(payload.position());
      maxLatencyNanos = Math.max(maxLatencyNanos, latencyNanos);
    }
    cluster.getWorkload().onDelivery(member);
    if (message.sender().equals(member.getSelf())) {
      cluster.reportMilestone(Milestone.OWN_MESSAGE_DELIVERED, member);
    }
  }

  @Override
  public void onView(View newView) {
    view = newView;
    cluster.print(member, view);
    if (!hasJoined() && view.members().contains(member.getSelf())) {
      joinNanos = cluster.getWorld().getNanos();
      cluster.onJoined(member);
    }
    cluster.reportMilestone(Milestone.VIEW_INSTALLED, member);
  }

  @Override
  public void onSwap(SwapRecord swap) {
    swaps.add(swap);
    cluster.print(member, swap);
    cluster.reportMilestone(
        swap.state() == SwapRecord.State.PREPARING
            ? Milestone.SWAP_ORDERED
            : Milestone.SWAP_FINISHED,
        member);
  }

  @Override
  public void onRoles(Roles newRoles) {
    roles = newRoles;
    cluster.print(member, roles);
    cluster.reportMilestone(Milestone.ROLES_CHANGED, member);
  }

  @Override
  public void onTick(long micros) {
    timestampMicros = micros;
    tickCount++;
    cluster.getTotals().add("callbacks", "ticks", 1);
  }

  @Override
  public Optional<Duration> getTickInterval() {
    return cluster.getTickInterval();
  }

  @Override
  public void onRestart(Restart restart) {
    restarts.add(restart);
    cluster.print(member, restart);
  }

  @Override
  public Snapshot takeSnapshot() {
    if (failsSnapshots && !isSavingState) {
      throw new IllegalStateException(SNAPSHOT_FAILURE);
    }
    long index = lastIndex;
    if (!isSavingState) {
      cluster.print(member, "takes a snapshot at index " + index);
      cluster.reportMilestone(Milestone.SNAPSHOT_TAKEN, member);
    }
    return output -> output.write(createState(cluster, index));
  }

  @Override
  public void restore(long index, InputStream snapshot) throws IOException {
    lastIndex = index;
    cluster.print(member, "restores a snapshot at index " + index);
    if (!Arrays.equals(snapshot.readAllBytes(), createState(cluster, index))) {
      cluster.reportViolation(
          Invariant.REJOIN_AS_NEW_MEMBER.getKey(),
          member + " restored bytes that are not the state at index " + index);
    }
    cluster.reportMilestone(Milestone.SNAPSHOT_RESTORED, member);
  }

  @Override
  public void onTerminated(Termination cause) {
    termination = cause;
    cluster.print(member, cause);
    cluster.onTerminated(member, cause);
  }

  static byte[] createState(Cluster cluster, long index) {
    return new SeededRandom(index).nextBytes(cluster.getSettings().snapshotBytes());
  }
}
