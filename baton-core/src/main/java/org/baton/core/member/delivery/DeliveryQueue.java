package org.baton.core.member.delivery;

import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.baton.api.Application;
import org.baton.api.Checkpoint;
import org.baton.api.Message;
import org.baton.api.MessagePosition;
import org.baton.api.Peer;
import org.baton.api.Restart;
import org.baton.api.Roles;
import org.baton.api.SwapRecord;
import org.baton.api.Termination;
import org.baton.api.View;
import org.baton.core.block.BlockReader;
import org.baton.core.member.history.CheckpointPort;
import org.baton.core.member.restart.ReplayPort;
import org.baton.core.member.send.CallbackWaits;
import org.baton.core.member.transfer.SnapshotDelay;
import org.baton.core.member.transfer.SnapshotPort;
import org.baton.core.member.transfer.SnapshotPosition;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.ArchivePosition;
import org.baton.core.timing.TickInterval;
import org.jspecify.annotations.Nullable;

/** Runs every callback of the application, in order, on the delivery executor. Thread-safe. */
public final class DeliveryQueue implements SnapshotPort, ReplayPort, CheckpointPort {
  /** What the member learns from the delivery thread. */
  public interface Observer {
    /** The application is about to receive the first view that contains this member. */
    void onJoining();

    /** The application has received that view. */
    void onJoined(View view);

    void onCallbackFailed(Throwable cause);
  }

  /** Runs on the delivery thread, without a lock. */
  public interface ActivityListener {
    ActivityListener NONE = new ActivityListener() {};

    /** A step may follow, whose callbacks can block. */
    default void beforeStep() {}

    /** No step is left. */
    default void onIdle() {}
  }

  private record SnapshotRequest(long minSlot, BiConsumer<Application, SnapshotPosition> task) {}

  private record SlotTask(long minSlot, LongConsumer task) {}

  @FunctionalInterface
  private interface Step {
    void run() throws IOException;
  }

  private final Peer self;
  private final Application application;
  private final long tickIntervalNanos;
  private final Optional<Checkpoint> checkpoint;
  private final Executor executor;
  private final SnapshotDelay snapshotDelay;
  private final Observer observer;
  private final Application filter = new CallbackFilter();
  private final Runnable stepTask = this::runNextStep;
  private final AtomicLong consumedIndex = new AtomicLong();

  private final SlotBacklog backlog;
  private final List<SnapshotRequest> snapshotRequests = new ArrayList<>();
  private final ArrayDeque<SlotTask> slotTasks = new ArrayDeque<>();
  private Consumer<Message> messageListener = _ -> {};
  private @Nullable Step restoreStep;
  private @Nullable Step finalStep;
  private volatile boolean running;
  private volatile ActivityListener activityListener = ActivityListener.NONE;

  private volatile MessagePosition origin = MessagePosition.NONE;
  private volatile boolean restored;
  private volatile boolean joined;
  private long lastAddedSlot;
  private volatile boolean stopped;
  private boolean isLeaveRequested;
  private @Nullable Termination stopCause;
  private volatile @Nullable Termination reportedCause;

  // Confined to the delivery thread.
  private final BlockReader reader = new BlockReader();
  private long nextIndex = 1;
  private boolean hasDroppedCallback;

  /** The node's log can overrun the backlog of a member that has terminated. */
  private boolean endsInGap;

  public DeliveryQueue(
      Peer self,
      Application application,
      Executor executor,
      SnapshotDelay snapshotDelay,
      Observer observer) {
    this.self = self;
    this.backlog = new SlotBacklog(self, this::wakeIfIdle);

    this.application = application;
    this.tickIntervalNanos =
        application
            .getTickInterval()
            .map(TickInterval::requireValid)
            .map(Duration::toNanos)
            .orElse(0L);
    this.checkpoint = application.findCheckpoint();
    this.executor = executor;
    this.snapshotDelay = snapshotDelay;
    this.observer = observer;
  }

  /** {@code listener} precedes each message's callback. Called before the first slot. */
  public synchronized void setMessageListener(Consumer<Message> listener) {
    messageListener = listener;
  }

  synchronized void addSlots(List<ExecutedSlot> newSlots) {
    backlog.addSlots(newSlots);
    if (!joined && !newSlots.isEmpty()) {
      lastAddedSlot = newSlots.getLast().getSlotIndex();
    }
    if (restored) {
      wakeIfIdle();
    }
  }

  /** See {@link SlotBacklog#skipSlots}. */
  synchronized void skipSlots(long lastSlot, long lastArchivedSlot) {
    backlog.skipSlots(lastSlot, lastArchivedSlot);
    if (restored) {
      wakeIfIdle();
    }
  }

  public void setActivityListener(ActivityListener listener) {
    activityListener = listener;
  }

  /** Returns {@link Application#getTickInterval}, or 0. */
  public long getTickIntervalNanos() {
    return tickIntervalNanos;
  }

  /** Returns {@link Application#findCheckpoint}. */
  public Optional<Checkpoint> getCheckpoint() {
    return checkpoint;
  }

  public SlotBacklog getBacklog() {
    return backlog;
  }

  public long getConsumedSlot() {
    return backlog.getConsumedSlot();
  }

  /** Returns a value that changes when a callback has returned for a message or a slot. */
  public long getCallbackPosition() {
    return running ? getConsumedSlot() + getConsumedIndex() : CallbackWaits.NO_CALLBACK;
  }

  public long getConsumedIndex() {
    return consumedIndex.getOpaque();
  }

  @Override
  public void setOrigin(MessagePosition value) {
    origin = value;
  }

  @Override
  public boolean isFarBehind() {
    return backlog.isReadingHistory();
  }

  @Override
  public synchronized long getLearnerBacklogEnd() {
    return joined ? 0 : lastAddedSlot;
  }

  @Override
  public boolean isRestored() {
    return restored;
  }

  @Override
  public synchronized void runBetweenSlots(
      long minSlot, BiConsumer<Application, SnapshotPosition> task) {
    snapshotRequests.add(new SnapshotRequest(minSlot, task));
    wakeIfIdle();
  }

  /**
   * Passes the index of the last message to {@code task}, once the application has received all of
   * {@code minSlot}. It never runs after a dropped callback. Tasks run in the order of the calls.
   */
  synchronized void runAfterSlot(long minSlot, LongConsumer task) {
    slotTasks.add(new SlotTask(minSlot, task));
    wakeIfIdle();
  }

  @Override
  public long getSnapshotDelayNanos() {
    return snapshotDelay.getNanos();
  }

  @Override
  public boolean hasExternalSnapshotWork() {
    return snapshotDelay.hasExternalWork();
  }

  @Override
  public boolean isSnapshotOverdue() {
    return snapshotDelay.isOverdue();
  }

  @Override
  public synchronized void restore(SnapshotPosition snapshotPosition, InputStream snapshot) {
    restoreStep =
        () -> {
          try (snapshot) {
            filter.restore(snapshotPosition.lastIndex(), snapshot);
          }
          backlog.setPosition(snapshotPosition);
          restored = true;
        };
    wakeIfIdle();
  }

  @Override
  public synchronized void runReplayStep(long lastIndex, Consumer<Application> step) {
    restoreStep =
        () -> {
          nextIndex = lastIndex + 1;
          consumedIndex.setOpaque(lastIndex);
          step.accept(filter);
        };
    wakeIfIdle();
  }

  @Override
  public synchronized void finishReplay(ArchivePosition position) {
    restoreStep =
        () -> {
          backlog.setPosition(new SnapshotPosition(position.slotIndex(), position.lastIndex()));
          restored = true;
        };
    wakeIfIdle();
  }

  @Override
  public void skipRestore() {
    backlog.setPosition(new SnapshotPosition(0, 0));
    restored = true;
  }

  @Override
  public synchronized void replay(Replay replay, Runnable onRestored) {
    restoreStep =
        () -> {
          backlog.setPosition(new SnapshotPosition(0, replay.replayTo(filter)));
          restored = true;
          onRestored.run();
        };
    wakeIfIdle();
  }

  /**
   * Suppresses every callback that has not started, except {@link Application#onTerminated}. If
   * that drops any, it receives {@code cause} instead of the one of {@link #finish}, which may
   * promise that all ordered messages were delivered.
   */
  public synchronized void stop(Termination cause) {
    stopped = true;
    if (stopCause == null) {
      stopCause = cause;
    }
  }

  /** The application has asked to leave, so no termination tells it to rejoin. */
  public synchronized void recordLeaveRequest() {
    isLeaveRequested = true;
  }

  /** Returns the argument of {@link Application#onTerminated}, or null before that callback. */
  public @Nullable Termination getReportedCause() {
    return reportedCause;
  }

  /**
   * Delivers the queued slots unless the queue is stopped. Then runs {@code releaseBlocks}, {@link
   * Application#onTerminated} and {@code onFinished}. Called once, after the last slot was added.
   */
  public synchronized void finish(
      Termination termination, Runnable releaseBlocks, Runnable onFinished) {
    restoreStep = null;
    snapshotRequests.clear();
    backlog.keepCompressedSlots();
    finalStep =
        () -> {
          Termination cause = selectCause(termination);
          reportedCause = cause;
          try {
            reader.close();
            releaseBlocks.run();
          } finally {
            try {
              application.onTerminated(cause);
            } finally {
              onFinished.run();
            }
          }
        };
    wakeIfIdle();
  }

  /** Returns the end of a member that may lack the last messages of a group's shutdown. */
  public static Termination createIncompleteShutdown(String detail) {
    return new Termination(
        Termination.Cause.SHUT_DOWN,
        "it ended before the group's shutdown was complete: " + detail);
  }

  private synchronized Termination selectCause(Termination requested) {
    Termination selected = hasDroppedCallback && stopCause != null ? stopCause : requested;
    if (endsInGap && selected.cause() == Termination.Cause.SHUT_DOWN) {
      return createIncompleteShutdown(
          "it has not received the messages after index " + (nextIndex - 1));
    }
    return isLeaveRequested && selected.shouldRejoin()
        ? new Termination(selected.cause(), selected.detail(), false)
        : selected;
  }

  private synchronized void wakeIfIdle() {
    if (!running) {
      running = true;
      try {
        executor.execute(stepTask);
      } catch (OutOfMemoryError e) {
        running = false;
        throw e;
      }
    }
  }

  /** One step per task lets the simulator pass virtual time between two slots. */
  private void runNextStep() {
    while (runStep()) {
      try {
        executor.execute(stepTask);
        return;
      } catch (OutOfMemoryError _) {
        // No task was queued, so this one continues.
      }
    }
  }

  /** Returns false if there was no step. */
  private boolean runStep() {
    try {
      snapshotDelay.setTakingSnapshot(false);
      activityListener.beforeStep();
      Step step = pollStep();
      if (step == null) {
        activityListener.onIdle();
        return false;
      }
      step.run();
    } catch (Throwable failure) {
      stopped = true;
      hasDroppedCallback = true;
      observer.onCallbackFailed(failure);
    }
    return true;
  }

  private synchronized @Nullable Step pollStep() {
    Step step = stopped ? null : pollCallbackStep();
    if (step == null && finalStep != null) {
      hasDroppedCallback =
          hasDroppedCallback
              || (stopped && restored && (backlog.takeSlot() != null || backlog.hasGap()));
      endsInGap = backlog.hasGap();
      stopped = true;
      backlog.clear();
      step = finalStep;
      finalStep = null;
    }
    running = step != null;
    return step;
  }

  private @Nullable Step pollCallbackStep() {
    if (!restored) {
      Step step = restoreStep;
      restoreStep = null;
      return step;
    }
    long nextSnapshotSlot = Long.MAX_VALUE;
    for (SnapshotRequest request : snapshotRequests) {
      nextSnapshotSlot = Math.min(nextSnapshotSlot, request.minSlot());
    }
    SnapshotPosition position = backlog.skipEmptySlots(nextSnapshotSlot);
    if (!slotTasks.isEmpty() && slotTasks.element().minSlot() <= position.slotIndex()) {
      LongConsumer task = slotTasks.remove().task();
      return () -> task.accept(position.lastIndex());
    }
    for (int i = 0; i < snapshotRequests.size(); i++) {
      if (snapshotRequests.get(i).minSlot() <= position.slotIndex()) {
        SnapshotRequest request = snapshotRequests.remove(i);
        snapshotDelay.setTakingSnapshot(true);
        return () -> request.task().accept(application, position);
      }
    }
    ExecutedSlot slot = backlog.takeSlot();
    if (slot != null) {
      return () -> consumeSlot(slot);
    }
    if (backlog.isCacheReadable()) {
      return backlog::readCachedSlot;
    }
    if (!backlog.hasGap()) {
      snapshotDelay.reset();
    }
    return null;
  }

  private void consumeSlot(ExecutedSlot slot) {
    slot.deliverTo(filter, origin, reader);
    backlog.setPosition(new SnapshotPosition(slot.getSlotIndex(), slot.getLastIndex()));
  }

  /** Detects the join, and lets {@link #stop} take effect in the middle of a slot. */
  private final class CallbackFilter implements Application {
    private boolean dropIfStopped() {
      boolean isDropped = stopped;
      hasDroppedCallback |= isDropped;
      return isDropped;
    }

    @Override
    public void restore(long index, InputStream snapshot) throws IOException {
      nextIndex = index + 1;
      application.restore(index, snapshot);
      consumedIndex.setOpaque(index);
    }

    @Override
    public void onMessage(Message message) {
      if (!dropIfStopped()) {
        if (message.index() != nextIndex) {
          throw new IllegalStateException(
              "the next message has index " + message.index() + ", not " + nextIndex);
        }
        nextIndex++;
        messageListener.accept(message);
        application.onMessage(message);
        consumedIndex.setOpaque(message.index());
      }
    }

    @Override
    public void onView(View view) {
      if (dropIfStopped()) {
        return;
      }
      if (joined || !view.members().contains(self)) {
        application.onView(view);
        return;
      }
      joined = true;
      observer.onJoining();
      application.onView(view);
      observer.onJoined(view);
    }

    @Override
    public void onRestart(Restart restart) {
      if (!dropIfStopped()) {
        application.onRestart(restart);
      }
    }

    @Override
    public void onSwap(SwapRecord swap) {
      if (!dropIfStopped()) {
        application.onSwap(swap);
      }
    }

    @Override
    public void onTick(long timestampMicros) {
      if (!dropIfStopped()) {
        application.onTick(timestampMicros);
      }
    }

    @Override
    public void onRoles(Roles roles) {
      if (!dropIfStopped()) {
        application.onRoles(roles);
      }
    }
  }
}
