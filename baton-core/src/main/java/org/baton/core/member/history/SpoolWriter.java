package org.baton.core.member.history;

import io.netty.buffer.ByteBufAllocator;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.baton.core.block.Block;
import org.baton.core.memory.MemberSlot;
import org.baton.core.memory.NodeMemory;
import org.baton.core.memory.NodeSpool;
import org.baton.core.node.stream.ReportCodec;
import org.baton.core.platform.Platform;
import org.baton.core.service.MemberReport;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.core.storage.record.LogEntry;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TimingConfig;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Keeps the durable slots on the host until its members have consumed them, so that no laggard
 * fetches what its node has received. A delegate retains the compressed blocks of each slot, which
 * copies nothing. It writes them to the {@link NodeSpool} only if a member lags by half of the log,
 * or has dropped them. See journal/decisions/spool.md. Thread-safe.
 */
public final class SpoolWriter implements HistoryStore {
  private static final Logger LOG = PlainTextLogger.getLogger(SpoolWriter.class);

  /** Bounds both the size of a batch's file, and the objects into which a reader decodes it. */
  private static final long BATCH_BYTES = 2 << 20;

  private static final long MAX_PENDING_BYTES = 32 << 20;

  /** {@code blocks} are those of {@link ArchivedSlot#listBlocks}, in their smallest form. */
  private record PendingEntry(
      ArchivePosition previous,
      ArchivePosition position,
      ArchivedSlot slot,
      List<Block> blocks,
      long memoryBytes,
      long logBytes) {
    void releaseBlocks() {
      blocks.forEach(Block::release);
    }
  }

  private final LocalMember local;
  private final Platform platform;
  private final BooleanSupplier isDelegate;
  private final Supplier<MemberReport> ownReport;
  private final Supplier<NodeMemory> memorySupplier;
  private final Counters.Counter writtenBytes;
  private final Counters.Counter omittedSlots;
  private final ReportCodec reportCodec = new ReportCodec();
  private final ArrayDeque<PendingEntry> pendingEntries = new ArrayDeque<>();

  /** The task owns these entries, which precede the pending ones. */
  private List<PendingEntry> writingEntries = List.of();

  private long pendingMemoryBytes;
  private long pendingLogBytes;

  /** Every member of the node has consumed the slots up to this one. */
  private long consumedSlot;

  /** A member needs the slots up to this one, and no longer has them. */
  private long droppedSlot;

  /**
   * Until then, {@code previous} is this member's admission, which need not be archived. A reader's
   * request could then end at no entry. Guarded by the caller of {@link #append}.
   */
  private boolean hasSeenArchivedSlot;

  /** A member of another node has asked for the slots up to this one. */
  private long requestedSlot;

  /** The last archived slot that this member has seen as the delegate. */
  private long lastSlot;

  private boolean isTaskRunning;
  private boolean closed;

  // Confined to the task.
  private boolean hasWarned;

  /** {@code memorySupplier} is called only after this member has entered its node. */
  public SpoolWriter(
      LocalMember local,
      BooleanSupplier isDelegate,
      Supplier<MemberReport> ownReport,
      Supplier<NodeMemory> memorySupplier) {
    this.ownReport = ownReport;
    this.local = local;
    this.platform = local.platform();
    this.isDelegate = isDelegate;
    this.memorySupplier = memorySupplier;
    writtenBytes = local.counters().register("spool_bytes_written");
    omittedSlots = local.counters().register("spool_slots_omitted");
  }

  /** Takes each durable slot. In a memory-only group, the {@link MemoryHistory} keeps it. */
  public void append(ArchivePosition previous, LogEntry entry) {
    if (isDelegate.getAsBoolean()
        && entry.state().durability().isPresent()
        && entry.slot().isArchived()
        && hasSeenArchivedSlot) {
      retainEntry(previous, entry);
    }
    hasSeenArchivedSlot |= entry.slot().isArchived();
  }

  /** The stream omits the slots up to {@code archivedSlot}. */
  public synchronized void skipTo(long archivedSlot) {
    if (!closed && isDelegate.getAsBoolean()) {
      lastSlot = archivedSlot;
      pollMembers();
    }
  }

  /**
   * Frees what the members have consumed. Called about every 100 ms. A former delegate continues
   * until it has no pending entry, because its successor has only the later slots.
   */
  public synchronized void pollMembers() {
    if (closed || (pendingEntries.isEmpty() && !isDelegate.getAsBoolean())) {
      return;
    }
    NodeMemory memory = memorySupplier.get();
    readReports(memory);
    while (!pendingEntries.isEmpty()
        && pendingEntries.element().position().slotIndex() <= consumedSlot) {
      removeOldestEntry().releaseBlocks();
    }
    if (!isTaskRunning) {
      publishSettledSlot(memory.getSpool());
    }
    if (!isTaskRunning && (isWriteDue() || memory.getSpool().hasConsumedBatch(consumedSlot))) {
      isTaskRunning = true;
      platform.getBackgroundExecutor().execute(() -> updateSpool(memory.getSpool()));
    }
  }

  /** Serves the entries that no file has yet. The caller has checked the request's generation. */
  @Override
  public boolean exportEntries(HistoryRequest.Entries request, DataOutputStream output)
      throws IOException {
    PendingEntry entry = retainEntryAt(request);
    if (entry == null) {
      return false;
    }
    try {
      KeptEntries.Entry encoded = encodeEntry(entry);
      try {
        KeptEntries.writeHeader(List.of(encoded), output);
        encoded.bytes().readBytes(output, encoded.bytes().readableBytes());
      } finally {
        encoded.bytes().release();
      }
    } finally {
      entry.releaseBlocks();
    }
    return true;
  }

  /** Frees the pending entries for good. */
  synchronized void close() {
    closed = true;
    while (!pendingEntries.isEmpty()) {
      removeOldestEntry().releaseBlocks();
    }
  }

  private synchronized void retainEntry(ArchivePosition previous, LogEntry entry) {
    if (closed) {
      return;
    }
    ArchivedSlot slot = entry.toArchivedSlot();
    List<Block> blocks = new ArrayList<>();
    long memoryBytes = ExecutedSlot.HEAP_BYTES;
    long logBytes = ExecutedSlot.HEAP_BYTES;
    for (Block block : slot.listBlocks()) {
      blocks.add(block.retainSmallestForm());
      memoryBytes += block.getStoredByteCount() + Block.HEAP_BYTES;
      logBytes += blocks.getLast().getSharedByteCount();
    }
    pendingEntries.add(
        new PendingEntry(previous, entry.getPosition(), slot, blocks, memoryBytes, logBytes));
    lastSlot = entry.slot().getSlotIndex();
    pendingMemoryBytes += memoryBytes;
    pendingLogBytes += logBytes;
    if (!isTaskRunning && isWriteDue()) {
      pollMembers();
    }
    // The temporary directory is slower than the stream.
    while (pendingMemoryBytes > 2 * getMaxPendingBytes() && pendingEntries.size() > 1) {
      removeOldestEntry().releaseBlocks();
      omittedSlots.increment();
    }
  }

  /** Has the following entries written, so that the next request gets a whole batch. */
  private synchronized @Nullable PendingEntry retainEntryAt(HistoryRequest.Entries request) {
    PendingEntry entry =
        Stream.concat(writingEntries.stream(), pendingEntries.stream())
            .filter(it -> request.start().skips(it.previous()))
            .filter(it -> !request.start().skips(it.position()))
            .filter(it -> it.position().slotIndex() <= request.lastSlot())
            .findFirst()
            .orElse(null);
    if (entry != null) {
      entry.blocks().forEach(Block::retain);
      requestedSlot = Math.max(requestedSlot, Math.min(request.lastSlot(), lastSlot));
    }
    return entry;
  }

  private void readReports(NodeMemory memory) {
    consumedSlot = Long.MAX_VALUE;
    droppedSlot = 0;
    for (MemberSlot member : memory.listMembers()) {
      MemberReport report = findReport(member);
      if (report != null && (report.restored() || report.details().entryEpoch() > 0)) {
        consumedSlot = Math.min(consumedSlot, report.consumedSlot());
        droppedSlot = Math.max(droppedSlot, report.hasDroppedSlots() ? report.releasedSlot() : 0);
      }
    }
  }

  private @Nullable MemberReport findReport(MemberSlot member) {
    if (member.getMemberId() == local.self().id()) {
      return ownReport.get();
    }
    byte[] bytes = mayConsume(member) ? member.readReport() : null;
    return bytes == null ? null : reportCodec.decode(member.getMemberId(), bytes);
  }

  /** A paused member may resume until its removal, and a leaver reads its gap after that. */
  private static boolean mayConsume(MemberSlot member) {
    return member.isRemoved()
        ? member.getSilenceNanos() < TimingConfig.DEFAULT.getProgressTimeoutNanos()
        : member.isAlive();
  }

  private boolean isWriteDue() {
    if (pendingEntries.isEmpty()) {
      return false;
    }
    long logBytes = memorySupplier.get().getLogCapacityBytes();
    return pendingEntries.element().position().slotIndex() <= Math.max(droppedSlot, requestedSlot)
        || pendingMemoryBytes > getMaxPendingBytes()
        || (logBytes > 0 && pendingLogBytes > logBytes / 2);
  }

  /** While a member lags, the node's repair tail retains the same blocks. */
  private long getMaxPendingBytes() {
    return Math.min(
        MAX_PENDING_BYTES,
        Math.min(platform.getMaxHeapBytes(), local.config().retentionBytes()) / 16);
  }

  private PendingEntry removeOldestEntry() {
    PendingEntry entry = pendingEntries.remove();
    pendingMemoryBytes -= entry.memoryBytes();
    pendingLogBytes -= entry.logBytes();
    return entry;
  }

  /** Called while no batch is being written. */
  private void publishSettledSlot(NodeSpool spool) {
    spool.raiseSettledSlot(
        pendingEntries.isEmpty() ? lastSlot : pendingEntries.element().previous().slotIndex());
  }

  private synchronized long getConsumedSlot() {
    return consumedSlot;
  }

  /** Ends the task if no write is due. */
  private synchronized @Nullable List<PendingEntry> takeDueBatch(NodeSpool spool) {
    if (!closed) {
      publishSettledSlot(spool);
    }
    isTaskRunning = isWriteDue();
    if (!isTaskRunning) {
      return null;
    }
    List<PendingEntry> batch = new ArrayList<>();
    long byteCount = 0;
    do {
      batch.add(removeOldestEntry());
      byteCount += batch.getLast().memoryBytes();
    } while (byteCount < BATCH_BYTES
        && !pendingEntries.isEmpty()
        && pendingEntries.element().previous().equals(batch.getLast().position()));
    writingEntries = batch;
    return batch;
  }

  private synchronized void releaseWrittenEntries() {
    writingEntries.forEach(PendingEntry::releaseBlocks);
    writingEntries = List.of();
  }

  /** A full spool omits the newest slots, because the members need the oldest ones first. */
  private void updateSpool(NodeSpool spool) {
    for (List<PendingEntry> batch = List.of(); batch != null; batch = takeDueBatch(spool)) {
      boolean isWritten = false;
      try {
        spool.deleteBatches(getConsumedSlot());
        isWritten = !batch.isEmpty() && spool.hasSpace() && tryWriteBatch(spool, batch);
      } catch (IOException | OutOfMemoryError e) {
        if (!hasWarned) {
          hasWarned = true;
          LOG.warn(
              "{} cannot spool messages in the temporary directory, so the lagging members of its"
                  + " node fetch them from the archives: {}",
              local.self(),
              e.toString());
        }
      } finally {
        releaseWrittenEntries();
      }
      omittedSlots.add(isWritten ? 0 : batch.size());
    }
  }

  private boolean tryWriteBatch(NodeSpool spool, List<PendingEntry> batch) throws IOException {
    List<KeptEntries.Entry> entries = new ArrayList<>();
    try {
      batch.forEach(entry -> entries.add(encodeEntry(entry)));
      boolean isWritten = SpoolFile.tryWriteEntries(spool, entries);
      writtenBytes.add(
          isWritten ? entries.stream().mapToLong(it -> it.bytes().readableBytes()).sum() : 0);
      return isWritten;
    } finally {
      entries.forEach(it -> it.bytes().release());
    }
  }

  private KeptEntries.Entry encodeEntry(PendingEntry entry) {
    List<ByteBuffer> blocks = entry.blocks().stream().map(Block::sliceBytes).toList();
    ByteBuffer payload = ByteBuffer.wrap(entry.slot().encode());
    ByteBufAllocator allocator = platform.getNetwork().getAllocator();
    return new KeptEntries.Entry(
        entry.previous(),
        entry.position(),
        EntryBatch.encodeEntry(entry.position(), blocks, payload, allocator));
  }
}
