package org.baton.core.member.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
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

  /** The version of the archive's format that {@link ArchivedSlot#encode} writes. */
  private static final int FORMAT_VERSION = 4;

  /** {@code bytes} are the result of {@link EntryBatch#encodeEntry}. */
  private record KeptEntry(ArchivePosition previous, ArchivePosition position, ByteBuf bytes) {}

  /** The slots after {@code afterSlot}, up to the archived {@code lastSlot}. */
  record Hole(long afterSlot, long lastSlot) {}

  private final LocalMember local;
  private final BooleanSupplier isDelegate;
  private final TreeMap<Long, KeptEntry> entriesBySlot = new TreeMap<>();
  private @Nullable GroupState state;
  private boolean isKeeper;
  private long keptBytes;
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
    while (keptBytes > local.config().retentionBytes()) {
      removeOldestEntry();
    }
  }

  /** Every member of the group has consumed the slots up to {@code lastSlot}. */
  public synchronized void releaseEntries(long lastSlot) {
    consumedSlot = Math.max(consumedSlot, lastSlot);
    while (!entriesBySlot.isEmpty()
        && entriesBySlot.firstKey() <= consumedSlot
        && local.platform().nanoTime() - holdEndNanos >= 0) {
      removeOldestEntry();
    }
  }

  private void holdEntries(long durationNanos) {
    holdEndNanos += Math.max(local.platform().nanoTime() + durationNanos - holdEndNanos, 0);
  }

  /** Returns the first unconsumed slots that this member lacks, unless it has no room for them. */
  synchronized Optional<Hole> findHole() {
    if (keptBytes > local.config().retentionBytes() / 4 * 3) {
      return Optional.empty();
    }
    long afterSlot = consumedSlot;
    for (KeptEntry entry : entriesBySlot.tailMap(consumedSlot, false).values()) {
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
    if (!closed && !entriesBySlot.containsKey(entry.position().slotIndex())) {
      keepEntry(entry.previous(), entry.position(), entry.slot());
    }
  }

  private void keepEntry(ArchivePosition previous, ArchivePosition position, ArchivedSlot slot) {
    List<ByteBuffer> blocks = slot.listBlocks().stream().map(it -> it.sliceSmallestForm()).toList();
    ByteBuf bytes;
    try {
      // The allocator's pool reuses the memory of the removed entries.
      bytes =
          EntryBatch.encodeEntry(
              position,
              blocks,
              ByteBuffer.wrap(slot.encode()),
              local.platform().getNetwork().getAllocator());
    } catch (OutOfMemoryError _) {
      // The application shares that memory. Readers get this entry from another keeper.
      for (long maxBytes = keptBytes / 2; keptBytes > maxBytes; ) {
        removeOldestEntry();
      }
      return;
    }

    entriesBySlot.put(position.slotIndex(), new KeptEntry(previous, position, bytes));
    keptBytes += bytes.readableBytes();
  }

  private void removeOldestEntry() {
    ByteBuf bytes = entriesBySlot.pollFirstEntry().getValue().bytes();
    keptBytes -= bytes.readableBytes();
    bytes.release();
  }

  public synchronized long getKeptBytes() {
    return keptBytes;
  }

  /** Frees the memory for good. */
  synchronized void close() {
    closed = true;
    while (!entriesBySlot.isEmpty()) {
      removeOldestEntry();
    }
  }

  @Override
  public boolean exportEntries(HistoryRequest.Entries request, DataOutputStream output)
      throws IOException {
    List<KeptEntry> entries = retainEntries(request);
    try {
      if (!entries.isEmpty()) {
        EntryBatch.writeHeader(
            entries.getFirst().previous(), entries.getLast().position(), FORMAT_VERSION, output);
      }
      for (KeptEntry entry : entries) {
        entry.bytes().duplicate().readBytes(output, entry.bytes().readableBytes());
      }
      return !entries.isEmpty();
    } finally {
      entries.forEach(it -> it.bytes().release());
    }
  }

  /** Returns the consecutive entries that follow the request's start. */
  private synchronized List<KeptEntry> retainEntries(HistoryRequest.Entries request) {
    List<KeptEntry> entries = new ArrayList<>();
    long remainingBytes = request.getLimitBytes();
    for (KeptEntry entry : entriesBySlot.tailMap(request.start().afterSlot(), false).values()) {
      if (request.start().skips(entry.position())) {
        continue;
      }
      boolean isNext =
          entries.isEmpty()
              ? request.start().skips(entry.previous())
              : entry.previous().equals(entries.getLast().position());
      if (!isNext || remainingBytes <= 0 || entry.position().slotIndex() > request.lastSlot()) {
        break;
      }
      entry.bytes().retain();
      entries.add(entry);
      remainingBytes -= entry.bytes().readableBytes();
    }
    if (!entries.isEmpty() && entries.getFirst().position().slotIndex() <= consumedSlot) {
      holdEntries(READER_HOLD_NANOS);
    }
    return entries;
  }
}
