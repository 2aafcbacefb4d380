package org.baton.core.member.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.DataOutputStream;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.core.state.Node;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.core.storage.record.LogEntry;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.TimingConfig;
import org.jspecify.annotations.Nullable;

/**
 * A member's part of the history of a memory-only group: the slots that some member has yet to
 * consume, with their compressed blocks, within {@code retentionBytes}. Thread-safe.
 *
 * <p>Every delegate and standby keeps those of its own stream, so that they outlive any other
 * nodes. Three <b>long keepers</b> also copy what they lack, and are asked first.
 */
public final class MemoryHistory implements HistoryStore {
  private static final int LONG_KEEPER_COUNT = 3;

  /** The leader gets no reports from a member that has left, but it may still need its gap. */
  private static final long DEPARTURE_HOLD_NANOS = TimingConfig.DEFAULT.getProgressTimeoutNanos();

  /** Such a member reads its next batch only when its application has consumed the last ones. */
  private static final long READER_HOLD_NANOS = SECONDS.toNanos(60);

  /** The slots after {@code afterSlot}, up to the archived {@code lastSlot}. */
  record Hole(long afterSlot, long lastSlot) {}

  private final LocalMember local;
  private final BooleanSupplier isDelegate;
  private final KeptEntries entries = new KeptEntries();
  private @Nullable GroupState state;
  private boolean isKeeper;

  private long consumedSlot;
  private long lastArchivedSlot;

  /** Until this time, the entries up to {@link #consumedSlot} stay. */
  private long holdEndNanos;

  private boolean closed;

  /** {@code isDelegate} covers the slots between a takeover and its record in the state. */
  public MemoryHistory(LocalMember local, BooleanSupplier isDelegate) {
    this.local = local;
    this.isDelegate = isDelegate;
    holdEndNanos = local.platform().nanoTime();
  }

  /**
   * Selects the long keepers among the voters, on distinct hosts if possible. A takeover does not
   * change them. They are rarely delegates, whose copying would delay the turns of their node.
   */
  static Set<Long> selectLongKeeperIds(Membership membership) {
    Set<String> hosts = new HashSet<>();
    List<Node> nodes = membership.nodes();
    List<Node> firstNodes = nodes.stream().filter(it -> hosts.add(it.delegate().host())).toList();
    return Stream.concat(
            Stream.concat(firstNodes.stream(), nodes.stream())
                .flatMap(it -> streamCandidateIds(it).limit(1)),
            nodes.stream().flatMap(MemoryHistory::streamCandidateIds))
        .distinct()
        .limit(LONG_KEEPER_COUNT)
        .collect(Collectors.toSet());
  }

  /** The node's creator comes last, because it is the first delegate. */
  private static Stream<Long> streamCandidateIds(Node node) {
    return node.voterIds().stream().sorted(Comparator.comparing(id -> id == node.id()));
  }

  /** Takes each slot, and copies it if this member is a keeper. */
  @SuppressWarnings("ReferenceEquality") // The slots share one object until the state changes.
  public synchronized void append(ArchivePosition previous, LogEntry entry) {
    if (closed || entry.state().durability().isPresent() || !entry.slot().isArchived()) {
      return;
    }
    if (entry.state() != state) {
      if (state != null
          && !state.membership().departures().equals(entry.state().membership().departures())) {
        holdEntries(DEPARTURE_HOLD_NANOS);
      }
      state = entry.state();
      long selfId = local.self().id();
      isKeeper =
          selectLongKeeperIds(state.membership()).contains(selfId)
              || state
                  .membership()
                  .findNodeOf(selfId)
                  .filter(it -> it.isDelegateOrStandby(selfId))
                  .isPresent();
    }
    lastArchivedSlot = entry.slot().getSlotIndex();
    if (isKeeper || isDelegate.getAsBoolean()) {
      keepEntry(previous, entry.getPosition(), entry.toArchivedSlot());
    }
    entries.trimTo(local.config().retentionBytes());
  }

  /** Every member of the group has consumed the slots up to {@code lastSlot}. */
  public synchronized void releaseEntries(long lastSlot) {
    consumedSlot = Math.max(consumedSlot, lastSlot);
    if (local.platform().nanoTime() - holdEndNanos >= 0) {
      entries.removeEntries(consumedSlot);
    }
  }

  private void holdEntries(long durationNanos) {
    holdEndNanos += Math.max(local.platform().nanoTime() + durationNanos - holdEndNanos, 0);
  }

  /** Returns the first unconsumed slots that this member lacks, unless it has no room for them. */
  synchronized Optional<Hole> findHole() {
    if (entries.getByteCount() > local.config().retentionBytes() / 4 * 3) {
      return Optional.empty();
    }
    long afterSlot = consumedSlot;
    for (KeptEntries.Entry entry : entries.listEntriesAfter(consumedSlot)) {
      if (entry.previous().slotIndex() > afterSlot) {
        return Optional.of(new Hole(afterSlot, entry.previous().slotIndex()));
      }
      afterSlot = entry.position().slotIndex();
    }
    return lastArchivedSlot > afterSlot
        ? Optional.of(new Hole(afterSlot, lastArchivedSlot))
        : Optional.empty();
  }

  /** Copies an entry of a {@link Hole}. */
  synchronized void addCopy(HistoryEntry entry) {
    if (!closed && !entries.containsSlot(entry.position().slotIndex())) {
      keepEntry(entry.previous(), entry.position(), entry.slot());
    }
  }

  private void keepEntry(ArchivePosition previous, ArchivePosition position, ArchivedSlot slot) {
    entries.addEntry(previous, position, slot, local.platform().getNetwork().getAllocator());
  }

  public synchronized long getKeptBytes() {
    return entries.getByteCount();
  }

  /** Frees the memory for good. */
  synchronized void close() {
    closed = true;
    entries.trimTo(0);
  }

  @Override
  public boolean exportEntries(HistoryRequest.Entries request, DataOutputStream output)
      throws IOException {
    List<KeptEntries.Entry> batch = retainEntries(request);
    try {
      if (!batch.isEmpty()) {
        KeptEntries.writeHeader(batch, output);
      }
      for (KeptEntries.Entry entry : batch) {
        entry.bytes().duplicate().readBytes(output, entry.bytes().readableBytes());
      }
      return !batch.isEmpty();
    } finally {
      batch.forEach(it -> it.bytes().release());
    }
  }

  private synchronized List<KeptEntries.Entry> retainEntries(HistoryRequest.Entries request) {
    List<KeptEntries.Entry> batch = entries.retainEntries(request);
    if (!batch.isEmpty() && batch.getFirst().position().slotIndex() <= consumedSlot) {
      holdEntries(READER_HOLD_NANOS);
    }
    return batch;
  }
}
