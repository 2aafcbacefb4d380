package org.baton.core.member.history;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.baton.api.Application;
import org.baton.api.Checkpoint;
import org.baton.api.Peer;
import org.baton.api.SubscriptionException;
import org.baton.core.member.service.OwnNode;
import org.baton.core.slot.EpochStart;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Durability;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.Backoff;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Brings a joiner's application from its own checkpoint to the member's admission, from the
 * history. It replaces the state transfer, which takes over if that fails at any point.
 */
final class CheckpointReplay implements OwnNode.Events {
  private static final Logger LOG = PlainTextLogger.getLogger(CheckpointReplay.class);
  private static final TimingConfig TIMING = TimingConfig.DEFAULT;

  /** What the replay uses. {@code requestSnapshot} starts the state transfer. */
  record Ports(
      CheckpointPort application,
      HistoryFeed feed,
      HistoryReader reader,
      Consumer<ArchivedSlot> slotObserver,
      Runnable requestSnapshot) {}

  private final Peer self;
  private final Checkpoint checkpoint;
  private final Ports ports;
  private final Executor protocolExecutor;
  private final Clock clock;
  private final Timer timer;
  private final Backoff backoff = new Backoff(TIMING.getGracePeriodNanos());
  private final Counters.Counter resumeCount;

  /** The batch that waits for the delivery thread, which drops its steps at the termination. */
  private final AtomicReference<List<HistoryEntry>> waitingEntries =
      new AtomicReference<>(List.of());

  private HistoryCursor cursor;
  private @Nullable EpochStart admission;
  private @Nullable HistoryExtent extent;
  private long progressNanos;

  /** Confined to the delivery thread. */
  private boolean loaded;

  CheckpointReplay(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      Checkpoint checkpoint,
      Ports ports) {
    this.self = local.self();
    this.protocolExecutor = protocolExecutor;
    this.checkpoint = checkpoint;
    this.ports = ports;
    clock = context.require(Clock.SERVICE);
    timer = new Timer(context, this::fetchEntries);
    resumeCount = local.counters().register("local_checkpoints_resumed");
    cursor = HistoryCursor.after(checkpoint.position());
    context.subscribe(OwnNode.SERVICE, this);
  }

  /** Called when the member terminates. */
  void close() {
    waitingEntries.getAndSet(List.of()).forEach(HistoryEntry::release);
  }

  @Override
  public void onEpoch(EpochStart start) {
    if (admission == null) {
      admission = start;
      // A member that founds or restarts the group has its state.
      if (!ports.application().isRestored()) {
        timer.schedule(0);
      }
    }
  }

  private void fetchEntries() {
    EpochStart start = requireNonNull(admission);
    Durability durability = start.state().durability().orElse(null);
    if (durability == null || checkpoint.position().index() == 0) {
      requestSnapshot(durability == null ? "the group is memory-only" : "it has no message");
      return;
    }
    if (extent == null) {
      extent = findExtent(start, durability);
      progressNanos = getUnqueuedNanos();
    }
    if (extent == null) {
      timer.schedule(TIMING.getTickIntervalNanos());
      return;
    }
    HistoryCursor.Range range;
    try {
      range = cursor.findRange(extent);
    } catch (SubscriptionException e) {
      requestSnapshot(e.getDetail());
      return;
    }
    if (range.isEmpty()) {
      finishReplay(start, extent.end());
      return;
    }
    ports
        .reader()
        .fetchEntries(
            range.generation(),
            range.getStart(),
            range.lastSlot(),
            entries -> queueEntries(range, entries),
            this::onFetchFailed);
  }

  /** Returns the history up to the admission or a later slot, or null until that is durable. */
  private @Nullable HistoryExtent findExtent(EpochStart start, Durability durability) {
    if (durability.established() && start.restartNotice().isEmpty()) {
      return ports
          .feed()
          .findHead()
          .map(it -> new HistoryExtent(durability, it.end()))
          .orElse(null);
    }
    // This generation has made no callback so far.
    return new HistoryExtent(durability, new ArchivePosition(0, start.orderedIndex()));
  }

  private void queueEntries(HistoryCursor.Range range, List<HistoryEntry> entries) {
    waitingEntries.set(entries);
    cursor = range.advanceTo(entries.getLast().position());
    ports
        .application()
        .runReplayStep(range.cursor().position().index(), target -> replayEntries(range, target));
  }

  /** Runs on the delivery thread. */
  private void replayEntries(HistoryCursor.Range range, Application target) {
    List<HistoryEntry> entries = waitingEntries.getAndSet(List.of());
    try {
      if (!entries.isEmpty() && tryLoad()) {
        for (HistoryEntry entry : entries) {
          ports.slotObserver().accept(entry.slot());
          range.replayEntry(entry, target::onMessage, event -> event.deliverTo(target));
        }
        protocolExecutor.execute(this::onReplayed);
      }
    } finally {
      entries.forEach(HistoryEntry::release);
    }
  }

  private boolean tryLoad() {
    try {
      if (!loaded) {
        checkpoint.loader().load();
        loaded = true;
      }
    } catch (IOException | RuntimeException e) {
      protocolExecutor.execute(() -> requestSnapshot("its loader has thrown " + e));
    }
    return loaded;
  }

  /** Reads a clock that stops while a busy archive has this member in its queue. */
  private long getUnqueuedNanos() {
    return clock.getNanos() - ports.reader().getQueuedNanos();
  }

  private void onReplayed() {
    progressNanos = getUnqueuedNanos();
    backoff.reset();
    timer.schedule(0);
  }

  private void onFetchFailed(HistoryFailure failure) {
    boolean isGone = failure == HistoryFailure.NOT_RETAINED;
    if (getUnqueuedNanos() - progressNanos
        < (isGone ? TIMING.toleratedPauseNanos() : TIMING.getProgressTimeoutNanos())) {
      timer.schedule(backoff.recordAttempt(TIMING.getResponseTimeoutNanos()));
    } else {
      requestSnapshot(
          (isGone ? "no archive retains" : "no archive has sent")
              + " the history after index "
              + cursor.position().index());
    }
  }

  private void finishReplay(EpochStart start, ArchivePosition end) {
    LOG.info(
        "{} has resumed from its checkpoint at index {}, and replayed {} messages",
        self,
        checkpoint.position().index(),
        end.lastIndex() - checkpoint.position().index());
    resumeCount.increment();
    ports.reader().discardBatches();
    long slotIndex = Math.max(end.slotIndex(), start.slotIndex());
    ports.application().finishReplay(new ArchivePosition(slotIndex, end.lastIndex()));
  }

  private void requestSnapshot(String cause) {
    LOG.warn(
        "{} restores a snapshot instead of its checkpoint at {}: {}",
        self,
        checkpoint.position(),
        cause);
    ports.reader().discardBatches();
    ports.requestSnapshot().run();
  }
}
