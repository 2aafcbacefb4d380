package org.baton.core.member.send;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.baton.core.credit.CostLedger.computeCost;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.TreeSet;
import org.baton.core.block.NamedRuns;
import org.baton.core.block.SealedRun;
import org.baton.core.memory.MessageRing;
import org.jspecify.annotations.Nullable;

/**
 * Stores a sender's messages, in the format of a run, until they are accepted. A run is a view of
 * one chunk, and chunks are reused, so a busy sender creates no work for the garbage collector.
 */
final class RunBuffer {
  private static final int CHUNK_BYTES = SealedRun.MAX_BYTES;
  private static final int MAX_FREE_CHUNK_COUNT = 64;
  private static final long TRIM_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** The messages from {@code head} to the position of {@code bytes} are in no run yet. */
  private static final class Chunk {
    final long id;
    final ByteBuffer bytes;
    int head;
    int untakenCount;
    int runCount;

    Chunk(long id, int capacity) {
      this.id = id;
      bytes = ByteBuffer.allocate(capacity);
    }

    int getUntakenBytes() {
      return bytes.position() - head;
    }

    SealedRun takeRun(long senderId, long firstSequence, long maxCost, long maxCount) {
      int messageCount = untakenCount;
      int byteCount = getUntakenBytes();
      if (computeCost(messageCount, byteCount) > maxCost || messageCount > maxCount) {
        messageCount = 0;
        byteCount = 0;
        do {
          byteCount += getMessageBytes(head + byteCount);
          messageCount++;
        } while (messageCount < Math.min(untakenCount, maxCount)
            && computeCost(messageCount + 1L, (long) byteCount + getMessageBytes(head + byteCount))
                <= maxCost);
      }

      ByteBuffer messages = bytes.slice(head, bytes.capacity() - head).limit(byteCount);
      var run = new SealedRun(senderId, firstSequence, messageCount, messages);
      head += byteCount;
      untakenCount -= messageCount;
      runCount++;
      return run;
    }

    private int getMessageBytes(int offset) {
      return SealedRun.LENGTH_BYTES + bytes.getInt(offset);
    }
  }

  private record TakenRun(SealedRun run, Chunk chunk) {}

  /** The messages from {@code firstSequence} on have {@code tag}, so a run starts there. */
  private record TagChange(long firstSequence, long tag) {}

  private final ArrayDeque<TagChange> untakenTagChanges = new ArrayDeque<>();
  private long appendedTag = NamedRuns.UNNAMED;
  private long takenTag = NamedRuns.UNNAMED;

  /** The chunks that have untaken messages, in order. The last one may have none. */
  private final ArrayDeque<Chunk> openChunks = new ArrayDeque<>();

  /** The oldest is reused first and dropped last, so that dropped chunks are rarely tenured. */
  private final TreeSet<Chunk> freeChunks = new TreeSet<>(Comparator.comparingLong(it -> it.id));

  private final ArrayDeque<TakenRun> takenRuns = new ArrayDeque<>();
  private final ArrayDeque<SealedRun> repeatedRuns = new ArrayDeque<>();
  private final long senderId;

  /** Allocated by {@link #prepareAppend} for the next message. */
  private @Nullable Chunk preparedChunk;

  private long takenSequence;
  private long allocatedChunkCount;
  private long lastTrimNanos;
  private int minFreeCountSinceTrim;

  RunBuffer(long senderId, long nowNanos) {
    this.senderId = senderId;
    lastTrimNanos = nowNanos;
  }

  /**
   * Allocates the chunk that a payload of {@code length} bytes needs. Unlike {@link
   * #appendMessage}, it leaves the buffer intact if it throws.
   */
  void prepareAppend(int length) {
    int byteCount = SealedRun.LENGTH_BYTES + length;
    if (!hasRoomInLastChunk(byteCount) && needsNewChunk(byteCount)) {
      preparedChunk = takeNewChunk(byteCount);
    }
  }

  /** The next message has {@code sequence}, and {@code tag} from {@link NamedRuns}. */
  void setTag(long sequence, long tag) {
    if (tag != appendedTag) {
      untakenTagChanges.add(new TagChange(sequence, tag));
      appendedTag = tag;
    }
  }

  /** The message consists of all bytes of {@code prefix}, and then {@code payload}. */
  void appendMessage(@Nullable ByteBuffer prefix, ByteBuffer payload) {
    int prefixBytes = prefix == null ? 0 : prefix.limit();
    int length = prefixBytes + payload.remaining();
    Chunk chunk = reserveBytes(SealedRun.LENGTH_BYTES + length);
    ByteBuffer bytes = chunk.bytes;
    int start = bytes.position();
    bytes.putInt(start, length);
    int offset = start + SealedRun.LENGTH_BYTES;
    if (prefix != null) {
      bytes.put(offset, prefix, 0, prefixBytes);
    }
    bytes.put(offset + prefixBytes, payload, payload.position(), length - prefixBytes);
    bytes.position(start + SealedRun.LENGTH_BYTES + length);
    chunk.untakenCount++;
  }

  private Chunk reserveBytes(int byteCount) {
    if (hasRoomInLastChunk(byteCount)) {
      return openChunks.getLast();
    }
    Chunk last = openChunks.peekLast();
    Chunk next = needsNewChunk(byteCount) ? takeNewChunk(byteCount) : freeChunks.removeFirst();
    minFreeCountSinceTrim = Math.min(minFreeCountSinceTrim, freeChunks.size());
    if (last != null && last.getUntakenBytes() + byteCount <= next.bytes.capacity()) {
      // The untaken messages move along, or they would become a short run of their own.
      next.bytes.put(last.bytes.array(), last.head, last.getUntakenBytes());
      last.bytes.position(last.head);
      next.untakenCount = last.untakenCount;
      last.untakenCount = 0;
      recycleIfUnused(openChunks.removeLast());
    }
    openChunks.addLast(next);
    return next;
  }

  private boolean hasRoomInLastChunk(int byteCount) {
    Chunk last = openChunks.peekLast();
    return last != null && last.bytes.remaining() >= byteCount;
  }

  private boolean needsNewChunk(int byteCount) {
    return byteCount > CHUNK_BYTES || freeChunks.isEmpty();
  }

  private Chunk takeNewChunk(int byteCount) {
    int capacity = Math.max(byteCount, CHUNK_BYTES);
    Chunk chunk = preparedChunk;
    preparedChunk = null;
    return chunk != null && chunk.bytes.capacity() == capacity
        ? chunk
        : new Chunk(allocatedChunkCount++, capacity);
  }

  /** Returns untaken messages of the first chunk: those that fit {@code maxCost}, or one. */
  @Nullable SealedRun pollRun(long maxCost) {
    Chunk chunk = openChunks.peekFirst();
    if (chunk == null || chunk.getUntakenBytes() == 0) {
      return null;
    }

    long firstSequence = takenSequence + 1;
    if (countUntilTagChange(firstSequence) == 0) {
      takenTag = untakenTagChanges.remove().tag();
    }
    SealedRun run =
        chunk.takeRun(senderId, firstSequence, maxCost, countUntilTagChange(firstSequence));
    run.setTag(takenTag);
    takenSequence = run.getLastSequence();
    takenRuns.addLast(new TakenRun(run, chunk));
    if (chunk.untakenCount == 0 && openChunks.size() > 1) {
      openChunks.removeFirst();
    }
    if (openChunks.getFirst().untakenCount > 0) {
      run.markFull();
    }
    return run;
  }

  private long countUntilTagChange(long sequence) {
    TagChange change = untakenTagChanges.peek();
    return change == null ? Long.MAX_VALUE : change.firstSequence() - sequence;
  }

  /**
   * Moves the only untaken message into the last taken run, if it is next to that, and if {@code
   * ring} adds it to its copy of the run.
   */
  @SuppressWarnings("ByteBufferBackingArray") // A chunk wraps a whole array.
  boolean tryExtendLastRun(MessageRing ring) {
    TakenRun last = takenRuns.peekLast();
    Chunk chunk = openChunks.getLast();
    int byteCount = chunk.getUntakenBytes();
    if (last == null
        || !last.chunk().equals(chunk)
        || chunk.untakenCount != 1
        || !untakenTagChanges.isEmpty()
        || !ring.tryExtend(chunk.bytes.array(), chunk.head, byteCount)) {
      return false;
    }
    last.run().addMessage(byteCount);
    chunk.head += byteCount;
    chunk.untakenCount = 0;
    takenSequence++;
    return true;
  }

  void repeatTakenRuns() {
    repeatedRuns.clear();
    takenRuns.forEach(taken -> repeatedRuns.add(taken.run()));
  }

  @Nullable SealedRun pollRepeatedRun() {
    SealedRun run = repeatedRuns.poll();
    if (run != null) {
      run.markFull();
    }
    return run;
  }

  /** Releases the runs that end at or before {@code sequence}, and returns their byte count. */
  long releaseRuns(long sequence) {
    long byteCount = 0;
    while (!takenRuns.isEmpty() && takenRuns.getFirst().run().getLastSequence() <= sequence) {
      TakenRun taken = takenRuns.removeFirst();
      byteCount += taken.run().getByteCount();
      taken.run().release();
      if (taken.run().equals(repeatedRuns.peek())) {
        repeatedRuns.remove();
      }
      taken.chunk().runCount--;
      recycleIfUnused(taken.chunk());
    }
    return byteCount;
  }

  /**
   * Drops the chunks that a whole interval did not need. See
   * journal/decisions/memory-over-many-swaps.md.
   */
  void trimFreeChunks(long nowNanos) {
    if (nowNanos - lastTrimNanos >= TRIM_INTERVAL_NANOS) {
      lastTrimNanos = nowNanos;
      for (int count = 0; count < minFreeCountSinceTrim; count++) {
        freeChunks.pollLast();
      }
      minFreeCountSinceTrim = freeChunks.size();
    }
  }

  long getAllocatedChunkCount() {
    return allocatedChunkCount;
  }

  void discardAll() {
    openChunks.clear();
    freeChunks.clear();
    takenRuns.clear();
    repeatedRuns.clear();
  }

  /** Runs are taken in order, so only the first open chunk can have any. */
  private void recycleIfUnused(Chunk chunk) {
    if (chunk.runCount == 0
        && !chunk.equals(openChunks.peekFirst())
        && chunk.bytes.capacity() == CHUNK_BYTES
        && freeChunks.size() < MAX_FREE_CHUNK_COUNT) {
      chunk.bytes.clear();
      chunk.head = 0;
      freeChunks.add(chunk);
    }
  }
}
