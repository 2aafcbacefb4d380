package org.baton.core.member.archive;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import org.baton.api.Peer;
import org.baton.api.Snapshot;
import org.baton.core.block.Block;
import org.baton.core.member.service.DurabilityGate;
import org.baton.core.member.service.OwnNode;
import org.baton.core.member.transfer.FileTransfer;
import org.baton.core.state.ArchivePosition;
import org.baton.core.storage.record.ArchivedSlot;
import org.baton.core.storage.record.LogEntry;
import org.baton.core.storage.segment.DiskQueue;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.spi.ModuleContext;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.Clock;
import org.slf4j.Logger;

/**
 * Copies the slots between the durable position and a learner's admission, or the end of a gap,
 * from the archiving members' {@link DurabilityGate}s. Every archive starts at a durable position,
 * so a learner needs them to replace an archive for which its own admission waits.
 */
final class HeldEntryTransfer {
  private static final Logger LOG = PlainTextLogger.getLogger(HeldEntryTransfer.class);
  private static final Codec<Page> PAGE_CODEC = Codec.of(Page.class);
  private static final int PAGE_BYTES = 2 << 20;
  private static final int MAX_UPLOAD_COUNT = 2;

  /** Asks for the held entries after {@code position}, up to {@code lastSlot}. */
  record Request(ArchivePosition position, long lastSlot) {}

  /** {@code start} is the requested position, or the durable one if that is later. */
  record Page(ArchivePosition start, List<EncodedEntry> entries) {}

  @SuppressWarnings("ArrayRecordComponent")
  record EncodedEntry(ArchivePosition position, byte[] header, List<byte[]> blocks) {}

  private final OwnNode node;

  /** Otherwise another thread may be changing the gate. */
  private final BooleanSupplier isArchiving;

  private final FileTransfer<Request> transfer;
  private final DiskQueue readQueue;
  private final Map<ArchivePosition, ArchivedSlot> entries = new LinkedHashMap<>();
  private ArchivePosition start = ArchivePosition.ORIGIN;
  private ArchivePosition end = ArchivePosition.ORIGIN;
  private int sourceIndex;
  private boolean isFetching;

  HeldEntryTransfer(
      ModuleContext context,
      LocalMember local,
      Executor protocolExecutor,
      BooleanSupplier isArchiving) {
    this.isArchiving = isArchiving;
    this.node = context.require(OwnNode.SERVICE);
    this.transfer =
        new FileTransfer<>(
            context, local, protocolExecutor, Request.class, MAX_UPLOAD_COUNT, this::capturePage);
    this.readQueue =
        new DiskQueue(local.platform(), context.require(Clock.SERVICE), protocolExecutor);
  }

  /** Continues to fetch from {@code sources}, and gives the complete result to the gate. */
  void fetchEntries(List<Peer> sources) {
    if (!isFetching && !sources.isEmpty()) {
      isFetching = true;
      requestPage(sources.get(Math.floorMod(sourceIndex++, sources.size())));
    }
  }

  void close() {
    transfer.close();
  }

  private void requestPage(Peer source) {
    transfer.download(
        source,
        new Request(end, node.getDurabilityGate().getMissingEnd().slotIndex()),
        FileTransfer.Priority.FOREGROUND,
        input ->
            readQueue.run(
                () -> readPage(input),
                page -> addPage(source, page),
                cause -> abortFetch(source, cause.toString())),
        reason -> abortFetch(source, reason));
  }

  private static Page readPage(InputStream input) throws IOException {
    try (input) {
      return PAGE_CODEC.decode(input.readAllBytes());
    }
  }

  private void addPage(Peer source, Page page) {
    DurabilityGate gate = node.getDurabilityGate();
    if (!isArchiving.getAsBoolean() || gate.holdsAllUndurableSlots()) {
      resetFetch();
      return;
    }
    if (page.start().isAfter(end)) {
      entries.clear();
      start = page.start().isAfter(gate.getMissingEnd()) ? gate.getMissingEnd() : page.start();
      end = start;
    }
    for (EncodedEntry entry : page.entries()) {
      end = entry.position();
      entries.put(
          end,
          ArchivedSlot.decode(
              entry.header(), entry.blocks().stream().map(ByteBuffer::wrap).toList()));
    }
    if (end.equals(gate.getMissingEnd())) {
      gate.addEarlierEntries(start, entries);
      resetFetch();
    } else {
      requestPage(source);
    }
  }

  private void abortFetch(Peer source, String reason) {
    LOG.debug("no held entries from {}: {}", source, reason);
    resetFetch();
  }

  private void resetFetch() {
    entries.clear();
    end = ArchivePosition.ORIGIN;
    isFetching = false;
  }

  /** Copies the blocks at once, because the gate may release them. */
  private Snapshot capturePage(Request request) {
    if (!isArchiving.getAsBoolean()
        || node.getExecutedPosition().slotIndex() < request.lastSlot()
        || !node.getDurabilityGate().hasReleasedSlots()) {
      return _ -> {
        throw new IOException("it does not hold the slots up to " + request.lastSlot());
      };
    }
    DurabilityGate gate = node.getDurabilityGate();
    ArchivePosition first =
        gate.getArchivedPosition().isAfter(request.position())
            ? gate.getArchivedPosition()
            : request.position();
    List<EncodedEntry> encoded = new ArrayList<>();
    long byteCount = 0;
    for (LogEntry entry : gate.getHeldEntries()) {
      if (byteCount >= PAGE_BYTES || entry.getPosition().slotIndex() > request.lastSlot()) {
        break;
      }
      if (entry.slot().isArchived() && entry.getPosition().isAfter(first)) {
        ArchivedSlot slot = entry.toArchivedSlot();
        List<byte[]> blocks = slot.listBlocks().stream().map(HeldEntryTransfer::copyBlock).toList();
        encoded.add(new EncodedEntry(entry.getPosition(), slot.encode(), blocks));
        byteCount += blocks.stream().mapToLong(block -> block.length).sum();
      }
    }
    return output -> output.write(PAGE_CODEC.encode(new Page(first, encoded)));
  }

  private static byte[] copyBlock(Block block) {
    Block smallest = block.retainSmallestForm();
    try {
      return ByteBufUtil.getBytes(Unpooled.wrappedBuffer(smallest.sliceBytes()));
    } finally {
      smallest.release();
    }
  }
}
