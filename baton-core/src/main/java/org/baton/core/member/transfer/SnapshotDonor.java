package org.baton.core.member.transfer;

import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.Executor;
import org.baton.api.Application;
import org.baton.api.Peer;
import org.baton.api.Snapshot;
import org.baton.core.slot.EpochStart;
import org.baton.core.state.Membership;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/** Takes snapshots for joiners, and keeps each one while a joiner is reading it. */
final class SnapshotDonor {
  /** Longer than any pause that a joiner survives, and than its interval between retries. */
  static final long IDLE_TIMEOUT_NANOS = TimingConfig.DEFAULT.getProgressTimeoutNanos();

  private static final class Entry {
    final Content content;

    /** The slot that admitted each joiner that has requested the snapshot. */
    final Map<Peer, Long> entrySlots = new HashMap<>();

    /** The snapshot includes this slot. It is a lower bound until the snapshot is taken. */
    long slotIndex;

    long requestedNanos;
    boolean taken;
    volatile boolean expired;

    Entry(Content content, long slotIndex) {
      this.content = content;
      this.slotIndex = slotIndex;
    }
  }

  private final LocalMember local;
  private final ChunkTransfer transfer;
  private final SnapshotPort application;
  private final Executor protocolExecutor;
  private final Clock clock;
  private final Timer expiryTimer;
  private final Counters.Counter takenSnapshots;
  private final Map<Long, Entry> entries = new TreeMap<>();
  private long lastSnapshotId;
  private int maxChunkCount;
  private boolean hasCompletedSnapshot;

  SnapshotDonor(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      ChunkTransfer transfer,
      SnapshotPort application) {
    this.local = local;
    this.transfer = transfer;
    this.application = application;
    this.protocolExecutor = protocolExecutor;
    clock = context.require(Clock.SERVICE);
    expiryTimer = new Timer(context, this::expireIdleSnapshots);
    takenSnapshots = local.counters().register("snapshots_taken");
  }

  @Nullable Content findContent(Peer joiner, ContentKey key) {
    Entry entry =
        switch (key) {
          case ContentKey.AnySnapshot(long minSlot) -> {
            Entry found = findOrTakeSnapshot(minSlot);
            found.entrySlots.put(joiner, minSlot);
            yield found;
          }
          case ContentKey.Export(long id) -> entries.get(id);
          case ContentKey.Jar _, ContentKey.File _ -> null;
        };
    if (entry == null) {
      return null;
    }
    entry.requestedNanos = clock.getNanos();
    return entry.content;
  }

  /**
   * Tells whether {@code content} waits for a {@code takeSnapshot} that is slow, but does not hang.
   */
  boolean isPreparing(Content content) {
    return application.getSnapshotDelayNanos() > 0
        && !application.isSnapshotOverdue()
        && entries.values().stream()
            .anyMatch(
                entry ->
                    entry.content == content
                        && (!entry.taken
                            || (content.getStoredPrefix() == 0
                                && application.hasExternalSnapshotWork())));
  }

  /** See {@link StateTransfer#getFirstDonationProgress}. */
  OptionalLong getFirstDonationProgress() {
    entries.values().forEach(entry -> recordProgress(entry.content));
    return lastSnapshotId == 0 || hasCompletedSnapshot
        ? OptionalLong.empty()
        : OptionalLong.of(maxChunkCount);
  }

  void recordProgress(Content content) {
    maxChunkCount = Math.max(maxChunkCount, content.getStoredPrefix());
    hasCompletedSnapshot |= content.isComplete();
  }

  /** Deletes the snapshots whose joiners have all left the group. */
  void removeDepartedJoiners(EpochStart start) {
    Membership membership = start.state().membership();
    for (Entry entry : entries.values()) {
      entry
          .entrySlots
          .entrySet()
          .removeIf(it -> it.getValue() < start.slotIndex() && !membership.contains(it.getKey()));
    }
    expireIdleSnapshots();
  }

  /** A joiner queues every slot after {@code minSlot}, so any later snapshot suits it. */
  private Entry findOrTakeSnapshot(long minSlot) {
    for (Entry entry : entries.values()) {
      if (entry.slotIndex >= minSlot && entry.content.getFailure() == null) {
        return entry;
      }
    }
    lastSnapshotId++;
    Entry entry = new Entry(transfer.createContent(new ContentKey.Export(lastSnapshotId)), minSlot);
    entries.put(lastSnapshotId, entry);
    expiryTimer.scheduleIfIdle(IDLE_TIMEOUT_NANOS / 4);
    // A learner's state is as old as its restore took, and the joiner's restore would add to that.
    long slotIndex = Math.max(minSlot, application.getLearnerBacklogEnd());
    application.runBetweenSlots(
        slotIndex, (state, position) -> takeSnapshot(entry, state, position));
    return entry;
  }

  /** Runs on the delivery thread. A failure changes no state, so it does not end the donor. */
  private void takeSnapshot(Entry entry, Application state, SnapshotPosition position) {
    if (entry.expired) {
      return;
    }
    try {
      Snapshot snapshot = local.takeSnapshot(state);
      protocolExecutor.execute(() -> writeSnapshot(entry, position, snapshot));
    } catch (Throwable cause) {
      protocolExecutor.execute(() -> entry.content.failProduction(cause));
    }
  }

  private void writeSnapshot(Entry entry, SnapshotPosition position, Snapshot snapshot) {
    takenSnapshots.increment();
    entry.taken = true;
    entry.slotIndex = position.slotIndex();
    entry.content.produce(
        output -> {
          position.writeTo(output);
          snapshot.writeTo(output);
        });
  }

  private void expireIdleSnapshots() {
    for (Entry entry : entries.values()) {
      if (entry.entrySlots.isEmpty()
          || clock.getNanos() - entry.requestedNanos >= IDLE_TIMEOUT_NANOS) {
        entry.expired = true;
        entry.content.fail("the snapshot expired");
      }
    }
    entries.values().removeIf(entry -> entry.expired);
    if (!entries.isEmpty()) {
      expiryTimer.schedule(IDLE_TIMEOUT_NANOS / 4);
    }
  }
}
