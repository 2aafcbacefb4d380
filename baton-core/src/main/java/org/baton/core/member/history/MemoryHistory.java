package org.baton.core.member.history;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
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
 * A member's part of the history of a memory-only group: the latest slots with their compressed
 * blocks, within {@code retentionBytes}. Thread-safe.
 *
 * <p>The delegate and the standby of every node are <b>keepers</b>, and further members if that
 * makes fewer than three. Three keepers keep minutes. The others keep only what covers a tolerated
 * pause of those three.
 */
public final class MemoryHistory implements HistoryStore {
  static final int LONG_KEEPER_COUNT = 3;

  /** Covers the longest lag that the group tolerates, after the longest snapshot. */
  private static final long LONG_RETENTION_NANOS = SECONDS.toNanos(120);

  private static final long SHORT_RETENTION_NANOS =
      2 * TimingConfig.DEFAULT.getMaxHealthySilenceNanos();

  /** The most that one slot ages the history, so that nothing expires while the group stalls. */
  private static final long MAX_SLOT_NANOS = TimingConfig.DEFAULT.getHeartbeatIntervalNanos();

  /** The version of the archive's format that {@link ArchivedSlot#encode} writes. */
  private static final int FORMAT_VERSION = 4;

  /** {@code bytes} are the result of {@link EntryBatch#encodeEntry}. */
  private record KeptEntry(
      ArchivePosition previous, ArchivePosition position, ByteBuf bytes, long expiryNanos) {}

  private final LocalMember local;
  private final BooleanSupplier isDelegate;
  private final TreeMap<Long, KeptEntry> entriesBySlot = new TreeMap<>();
  private @Nullable GroupState state;
  private int keeperIndex = -1;
  private long keptBytes;
  private long lastSlotNanos;

  /** A clock that advances only with traffic. */
  private long trafficNanos;

  private boolean closed;

  /** {@code isDelegate} covers the slots between a takeover and its record in the state. */
  public MemoryHistory(LocalMember local, BooleanSupplier isDelegate) {
    this.local = local;
    this.isDelegate = isDelegate;
  }

  /**
   * Lists the keepers, starting with those that keep minutes. Those are on distinct hosts if
   * possible, and are standbys, whose copying delays no turn of their node.
   */
  static List<Long> listKeeperIds(Membership membership) {
    Set<Long> ids = new LinkedHashSet<>();
    Set<String> hosts = new HashSet<>();
    for (Node node : membership.nodes()) {
      if (hosts.add(node.delegate().host())) {
        ids.add(listCandidateIds(node).getFirst());
      }
    }
    membership.nodes().forEach(node -> ids.add(listCandidateIds(node).getFirst()));
    for (Node node : membership.nodes().stream().limit(LONG_KEEPER_COUNT).toList()) {
      listCandidateIds(node).stream()
          .takeWhile(_ -> ids.size() < LONG_KEEPER_COUNT)
          .forEach(ids::add);
    }
    membership.nodes().forEach(node -> ids.add(node.delegate().id()));
    return List.copyOf(ids);
  }

  /** Lists the standby first, and the delegate last. */
  private static List<Long> listCandidateIds(Node node) {
    List<Long> ids = new ArrayList<>(node.listSuccessorIds(node.delegate().id()));
    ids.add(node.delegate().id());
    return ids;
  }

  /** Takes each slot, and copies it if this member is a keeper. */
  @SuppressWarnings("ReferenceEquality") // The slots share one object until the state changes.
  public synchronized void append(ArchivePosition previous, LogEntry entry) {
    if (closed || entry.state().durability().isPresent() || !entry.slot().isArchived()) {
      return;
    }
    if (entry.state() != state) {
      state = entry.state();
      keeperIndex = listKeeperIds(state.membership()).indexOf(local.self().id());
    }
    long nowNanos = local.platform().nanoTime();
    trafficNanos += Math.clamp(nowNanos - lastSlotNanos, 0, MAX_SLOT_NANOS);
    lastSlotNanos = nowNanos;
    if (keeperIndex >= 0 || isDelegate.getAsBoolean()) {
      keepEntry(previous, entry);
    }
    while (!entriesBySlot.isEmpty()
        && (keptBytes > local.config().retentionBytes()
            || entriesBySlot.firstEntry().getValue().expiryNanos() < trafficNanos)) {
      removeOldestEntry();
    }
  }

  private void keepEntry(ArchivePosition previous, LogEntry entry) {
    ArchivedSlot slot = entry.toArchivedSlot();
    List<ByteBuffer> blocks = slot.listBlocks().stream().map(it -> it.sliceSmallestForm()).toList();
    ByteBuf bytes;
    try {
      // The allocator's pool reuses the memory of the removed entries.
      bytes =
          EntryBatch.encodeEntry(
              entry.getPosition(),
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
    boolean keepsLong = keeperIndex >= 0 && keeperIndex < LONG_KEEPER_COUNT;
    long expiryNanos = trafficNanos + (keepsLong ? LONG_RETENTION_NANOS : SHORT_RETENTION_NANOS);
    entriesBySlot.put(
        entry.slot().getSlotIndex(),
        new KeptEntry(previous, entry.getPosition(), bytes, expiryNanos));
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
    return entries;
  }
}
