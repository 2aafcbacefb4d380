package org.baton.core.member.history;

import io.netty.buffer.ByteBufAllocator;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.baton.core.memory.NodeSpool;
import org.baton.core.platform.Platform;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.TimingConfig;
import org.jspecify.annotations.Nullable;

/** The part of the history that this member's node has in its {@link NodeSpool}. Thread-safe. */
final class SpoolReader implements HistoryStore {
  private final Supplier<NodeSpool> spoolSupplier;
  private final Platform platform;
  private final ByteBufAllocator allocator;
  private final Counters.Counter readBytes;

  /** The batches up to this id are unreadable, or precede one that is. */
  private long failedId = -1;

  private boolean hasLastReadFailed;

  /** Until this time, the spool counts as empty. */
  private long suspensionEndNanos;

  /** {@code spoolSupplier} is called only after this member has entered its node. */
  SpoolReader(LocalMember local, Supplier<NodeSpool> spoolSupplier) {
    this.spoolSupplier = spoolSupplier;
    platform = local.platform();
    suspensionEndNanos = platform.nanoTime();
    allocator = local.platform().getNetwork().getAllocator();
    readBytes = local.counters().register("spool_bytes_read");
  }

  /** See {@link NodeSpool#getSettledSlot}. */
  long getSettledSlot() {
    return spoolSupplier.get().getSettledSlot();
  }

  /** Returns the batch that has the first archived slot after {@code afterSlot}. */
  NodeSpool.@Nullable Batch findBatch(long afterSlot) {
    return streamBatches(afterSlot)
        .filter(it -> it.afterSlot() <= afterSlot)
        .findFirst()
        .orElse(null);
  }

  /** Returns the first slot from {@code afterSlot} on that a batch follows, or Long.MAX_VALUE. */
  long findHoleEnd(long afterSlot) {
    return streamBatches(afterSlot)
        .mapToLong(it -> Math.max(it.afterSlot(), afterSlot))
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /** Returns the entries of {@code batch} from {@code start} to its end. Blocks. */
  EntryBatch openBatch(NodeSpool.Batch batch, HistoryStart start) throws IOException {
    InputStream reply = openReply(batch, start, Long.MAX_VALUE, Integer.MAX_VALUE);
    try {
      reply.skipNBytes(1);
      return new EntryBatch(reply, start);
    } catch (IOException e) {
      recordFailure(batch);
      try (reply) {
        throw e;
      }
    }
  }

  /** A read has not returned for seconds. The device may hang, or this process was starved. */
  synchronized void recordTimeout() {
    suspensionEndNanos = platform.nanoTime() + TimingConfig.DEFAULT.getProgressTimeoutNanos();
  }

  /** The caller has checked the request's generation. */
  @Override
  public boolean exportEntries(HistoryRequest.Entries request, DataOutputStream output)
      throws IOException {
    NodeSpool.Batch batch = findBatch(request.start().afterSlot());
    if (batch == null) {
      return false;
    }
    try (InputStream reply =
        openReply(batch, request.start(), request.lastSlot(), request.getLimitBytes())) {
      reply.transferTo(output);
    }
    return true;
  }

  private InputStream openReply(
      NodeSpool.Batch batch, HistoryStart start, long lastSlot, int maxBytes) throws IOException {
    try {
      InputStream reply =
          SpoolFile.openReply(spoolSupplier.get(), batch, start, lastSlot, maxBytes, allocator);
      recordSuccess(batch);
      return reply;
    } catch (IOException e) {
      recordFailure(batch);
      throw e;
    }
  }

  private synchronized Stream<NodeSpool.Batch> streamBatches(long afterSlot) {
    long minId = platform.nanoTime() - suspensionEndNanos < 0 ? Long.MAX_VALUE : failedId + 1;
    return spoolSupplier.get().listBatchesAfter(afterSlot).stream().filter(it -> it.id() >= minId);
  }

  private synchronized void recordSuccess(NodeSpool.Batch batch) {
    hasLastReadFailed = false;
    readBytes.add(batch.byteCount());
  }

  /** After two failures in a row, the writer's directory is probably not this member's. */
  private synchronized void recordFailure(NodeSpool.Batch batch) {
    if (streamBatches(0).noneMatch(batch::equals)) {
      // The members have consumed it meanwhile.
      return;
    }
    failedId = batch.id();
    if (hasLastReadFailed) {
      streamBatches(0).forEach(it -> failedId = Math.max(failedId, it.id()));
    }
    hasLastReadFailed = true;
  }
}
