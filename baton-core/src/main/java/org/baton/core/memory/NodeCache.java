package org.baton.core.memory;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntFunction;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * A ring in the node's memory, through which one member passes slots of the history to the others.
 * Any member may overwrite any part at any time, so a reader takes a copy and verifies it. Nobody
 * holds a pin or a lock. The ring's memory is allocated as it is first written.
 *
 * <p>A <b>batch</b> is a sequence of records, which a directory of words lists once it is complete:
 *
 * <pre>
 * size   field
 *   16   the slot before the record's slot, and that slot
 *    4   size of the content; then the content
 *    4   CRC32C of the preceding fields
 * </pre>
 *
 * <p>One thread at a time reads through a view. The other methods are thread-safe.
 */
public final class NodeCache {
  public static final int CAPACITY_BYTES = 64 << 20;
  private static final int PAGE_BYTES = 64 << 10;
  private static final int PAGE_COUNT = CAPACITY_BYTES / PAGE_BYTES;
  private static final int BODY_BYTES = PAGE_BYTES - Layout.ENTRY_HEADER_BYTES;
  private static final int HEADER_BYTES = 2 * Long.BYTES + Integer.BYTES;

  /** A batch reserves at least these, so it keeps its directory entry for as long as its pages. */
  private static final int MIN_BATCH_PAGES = PAGE_COUNT / Layout.CACHE_BATCH_COUNT;

  /** A word holds a range as its start, followed by this many bits of its length. */
  private static final int LENGTH_BITS = 20;

  private static final int MAX_LENGTH = (1 << LENGTH_BITS) - 1;

  /** The content of a slot, whose {@code byteCount} bytes {@code producer} passes in parts. */
  public record Content(long slotIndex, int byteCount, Consumer<Consumer<ByteBuffer>> producer) {}

  /** Has the archived slots after {@code afterSlot}, up to {@code lastSlot}. */
  public record Batch(long afterSlot, long lastSlot, long firstPage, int pageCount) {
    public long getReservedBytes() {
      return (long) Math.max(pageCount, MIN_BATCH_PAGES) * PAGE_BYTES;
    }

    private boolean containsSlotAfter(long slotIndex) {
      return afterSlot <= slotIndex && slotIndex < lastSlot;
    }
  }

  /** A member needs the durable slots after {@code afterSlot}, at least up to {@code lastSlot}. */
  public record Demand(long memberId, long afterSlot, long lastSlot) {}

  private final NodeMemory memory;
  private final NodeRegion region;
  private final Object demandLock = new Object();
  private long allocatedPageCount;

  /** The end of this member's demand, or 0. */
  private long demandedSlot;

  // The batch of the last read, and its records from readOffset on, which follow readSlot.
  private @Nullable Batch readBatch;
  private long readOffset;
  private long readSlot;

  NodeCache(NodeMemory memory, NodeRegion region) {
    this.memory = memory;
    this.region = region;
  }

  public boolean hasOtherMembers() {
    return memory.hasOtherMembers();
  }

  /** Publishes this member's {@link Demand}. An empty range withdraws it. */
  public void setDemand(long afterSlot, long lastSlot) {
    synchronized (demandLock) {
      demandedSlot = afterSlot < lastSlot ? lastSlot : 0;
      memory.setOwnWord(
          Layout.CACHE_DEMAND, packRange(afterSlot, Math.min(lastSlot - afterSlot, MAX_LENGTH)));
    }
  }

  /** Removes the slots up to {@code readSlot} from this member's demand, but never withdraws it. */
  public void advanceDemand(long readSlot) {
    synchronized (demandLock) {
      if (demandedSlot > 0) {
        setDemand(Math.min(readSlot, demandedSlot - 1), demandedSlot);
      }
    }
  }

  /** Omits the members that have been silent for {@code maxSilenceNanos}. The delegate is last. */
  public List<Demand> listDemands(long maxSilenceNanos) {
    List<Demand> demands = new ArrayList<>();
    for (MemberSlot member : memory.listMembers()) {
      long range = member.get(Layout.CACHE_DEMAND);
      if ((range & MAX_LENGTH) > 0 && member.getSilenceNanos() < maxSilenceNanos) {
        long afterSlot = range >>> LENGTH_BITS;
        demands.add(new Demand(member.getMemberId(), afterSlot, afterSlot + (range & MAX_LENGTH)));
      }
    }
    long delegateId = memory.getState().delegateId();
    demands.sort((a, b) -> Boolean.compare(a.memberId == delegateId, b.memberId == delegateId));
    return demands;
  }

  /** Tells the members that the ring will not get the slot after {@code afterSlot}. */
  public void markRefused(long afterSlot) {
    region.setWord(Layout.CACHE_REFUSED_SLOT, afterSlot + 1);
  }

  public boolean isRefused(long afterSlot) {
    return region.getWord(Layout.CACHE_REFUSED_SLOT) == afterSlot + 1;
  }

  /** Returns the batches that continue one another, from the one that follows {@code afterSlot}. */
  public List<Batch> listBatchesAfter(long afterSlot) {
    List<Batch> batches = new ArrayList<>();
    long endPage = region.getWord(Layout.CACHE_END_PAGE);
    long firstUnit = Math.max(endPage - PAGE_COUNT, 0) / MIN_BATCH_PAGES;
    // A later batch may precede an earlier one in the ring, so this repeats until it finds none.
    for (int previousCount = -1; previousCount < batches.size(); ) {
      previousCount = batches.size();
      for (long page = firstUnit * MIN_BATCH_PAGES; page < endPage; page += MIN_BATCH_PAGES) {
        long slotIndex = batches.isEmpty() ? afterSlot : batches.getLast().lastSlot;
        Batch batch = findBatch(getDirectoryWord(page), slotIndex);
        if (batch != null && outlastsWrite(batch, 0)) {
          batches.add(batch);
        }
      }
    }
    return batches;
  }

  /** Tells whether {@code batch} would outlast the ring's next {@code byteCount} bytes. */
  public boolean outlastsWrite(Batch batch, long byteCount) {
    long endPage = region.getWord(Layout.CACHE_END_PAGE) + Math.ceilDiv(byteCount, BODY_BYTES);
    return endPage - batch.firstPage <= PAGE_COUNT;
  }

  /**
   * Replaces the oldest batches with one of the consecutive {@code contents}. Returns false if they
   * exceed half of the ring, or the host has no memory for it. Blocks.
   */
  public boolean tryWrite(long afterSlot, List<Content> contents) {
    long byteCount =
        contents.stream().mapToLong(it -> HEADER_BYTES + it.byteCount + Integer.BYTES).sum();
    int pageCount = (int) Math.ceilDiv(byteCount, BODY_BYTES);
    long firstPage = pageCount > PAGE_COUNT / 2 ? -1 : reservePages(pageCount);
    if (firstPage < 0) {
      return false;
    }
    var output = new PageOutput(firstPage);
    long lastSlot = afterSlot;
    for (Content content : contents) {
      output.writeRecord(lastSlot, content);
      lastSlot = content.slotIndex;
    }
    output.flushPage();
    int word = getDirectoryWord(firstPage);
    region.setWord(word, 0);
    region.setWord(word + 1, afterSlot);
    region.setWord(word + 2, lastSlot);
    region.setWord(word, packRange(firstPage, pageCount));
    return true;
  }

  /**
   * Copies the content of the first archived slot after {@code afterSlot} to the buffer that {@code
   * allocator} returns for its size. Returns that slot's index, or 0 if the ring has no intact
   * copy.
   */
  public long tryRead(long afterSlot, IntFunction<ByteBuffer> allocator) {
    Batch batch = readBatch;
    if (batch == null || readSlot > afterSlot || !batch.containsSlotAfter(afterSlot)) {
      batch = listBatchesAfter(afterSlot).stream().findFirst().orElse(null);
      readOffset = batch == null ? 0 : batch.firstPage * BODY_BYTES;
    }
    readBatch = null;
    long endOffset = batch == null ? 0 : (batch.firstPage + batch.pageCount) * BODY_BYTES;
    ByteBuffer fields = ByteBuffer.allocate(HEADER_BYTES);
    while (readOffset + HEADER_BYTES <= endOffset) {
      var checksum = new CRC32C();
      copyBytes(readOffset, fields.clear(), checksum);
      long previousSlot = fields.getLong(0);
      int byteCount = fields.getInt(2 * Long.BYTES);
      long contentOffset = readOffset + HEADER_BYTES;
      readSlot = fields.getLong(Long.BYTES);
      readOffset = contentOffset + byteCount + Integer.BYTES;
      if (byteCount < 0 || readOffset > endOffset || previousSlot > afterSlot) {
        return 0;
      }
      if (readSlot > afterSlot) {
        copyBytes(contentOffset, allocator.apply(byteCount), checksum);
        copyBytes(contentOffset + byteCount, fields.clear().limit(Integer.BYTES), new CRC32C());
        readBatch = fields.getInt(0) == (int) checksum.getValue() ? batch : null;
        return readBatch == null ? 0 : readSlot;
      }
    }
    return 0;
  }

  /** Fills {@code target} from 0 to its limit. The checksum reads each part while it is cached. */
  private void copyBytes(long offset, ByteBuffer target, CRC32C checksum) {
    for (int index = 0; index < target.limit(); ) {
      int pageOffset = (int) ((offset + index) % BODY_BYTES);
      int byteCount = Math.min(target.limit() - index, BODY_BYTES - pageOffset);
      ByteBuffer page = region.readBody(getAddress((offset + index) / BODY_BYTES), BODY_BYTES);
      checksum.update(target.put(index, page, pageOffset, byteCount).slice(index, byteCount));
      index += byteCount;
    }
  }

  /** Returns the batch of a directory entry, if it has the slot after {@code afterSlot}. */
  private @Nullable Batch findBatch(int word, long afterSlot) {
    long pages = region.getWord(word);
    long lastSlot = region.getWord(word + 2);
    if (pages == 0 || lastSlot <= afterSlot) {
      return null;
    }
    var batch =
        new Batch(
            region.getWord(word + 1), lastSlot, pages >>> LENGTH_BITS, (int) (pages & MAX_LENGTH));
    return region.getWord(word) == pages && batch.containsSlotAfter(afterSlot) ? batch : null;
  }

  /** Returns the first page, or -1 if the host has no memory for them. */
  private synchronized long reservePages(int pageCount) {
    while (true) {
      long firstPage = region.getWord(Layout.CACHE_END_PAGE);
      long endPage = firstPage + Math.max(pageCount, MIN_BATCH_PAGES);
      long missingCount = Math.min(endPage, PAGE_COUNT) - allocatedPageCount;
      if (missingCount > 0) {
        if (!region.allocate(getAddress(allocatedPageCount), missingCount * PAGE_BYTES)) {
          return -1;
        }
        allocatedPageCount += missingCount;
      }
      if (region.compareAndSetWord(Layout.CACHE_END_PAGE, firstPage, endPage)) {
        return firstPage;
      }
    }
  }

  private static long packRange(long start, long length) {
    return start << LENGTH_BITS | length;
  }

  private static int getDirectoryWord(long firstPage) {
    return Layout.CACHE_BATCHES
        + (int) (firstPage % PAGE_COUNT) / MIN_BATCH_PAGES * Layout.CACHE_BATCH_WORDS;
  }

  private static long getAddress(long page) {
    return Layout.CACHE_ADDRESS + page % PAGE_COUNT * PAGE_BYTES;
  }

  /** Computes checksums from private memory, which no second writer can change. */
  private final class PageOutput {
    private final ByteBuffer page = ByteBuffer.allocate(BODY_BYTES);
    private final CRC32C checksum = new CRC32C();
    private long pageIndex;

    PageOutput(long firstPage) {
      pageIndex = firstPage;
    }

    void writeRecord(long previousSlot, Content content) {
      ByteBuffer fields = ByteBuffer.allocate(HEADER_BYTES);
      checksum.reset();
      writeBytes(
          fields.putLong(previousSlot).putLong(content.slotIndex).putInt(content.byteCount).flip());
      content.producer.accept(this::writeBytes);
      writeBytes(fields.clear().putInt((int) checksum.getValue()).flip());
    }

    void flushPage() {
      if (page.position() > 0) {
        region.writeEntry(getAddress(pageIndex++), 0, BODY_BYTES, body -> body.put(page.flip()));
        page.clear();
      }
    }

    private void writeBytes(ByteBuffer bytes) {
      for (int index = bytes.position(); index < bytes.limit(); ) {
        int byteCount = Math.min(bytes.limit() - index, page.remaining());
        page.put(page.position(), bytes, index, byteCount);
        checksum.update(page.array(), page.position(), byteCount);
        index += byteCount;
        if (!page.position(page.position() + byteCount).hasRemaining()) {
          flushPage();
        }
      }
    }
  }
}
