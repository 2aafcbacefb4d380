package org.baton.core.slot;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.UnaryOperator;
import org.baton.api.Application;
import org.baton.api.MessagePosition;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.block.BlockReader;
import org.baton.core.block.NamedRuns;
import org.baton.core.state.Command;
import org.jspecify.annotations.Nullable;

/** What one slot means to the application: a view if one starts here, messages, and then events. */
public final class ExecutedSlot {
  /**
   * An estimate of the objects that a retained slot keeps on the heap, without its runs and blocks.
   */
  public static final long HEAP_BYTES = 512;

  private static final long HEAP_BYTES_PER_RUN = 32;

  /** A run that passed the delivery filter. */
  public record DeliveredRun(Peer sender, Block block, int runIndex) {
    public long getFirstSequence() {
      return block.getFirstSequence(runIndex);
    }

    public long getLastSequence() {
      return getFirstSequence() + block.getMessageCount(runIndex) - 1;
    }

    boolean isNamed() {
      return block.getTag(runIndex) != NamedRuns.UNNAMED;
    }
  }

  /** A slot's share of its blocks, if the runs of a block had equal sizes. */
  public record Size(long storedBytes, long uncompressedBytes) {}

  private final long slotIndex;
  private final long firstIndex;
  private final long lastIndex;
  private final long timeMicros;
  private final List<SlotEvent> eventsBefore;
  private final List<Command> commands;
  private final List<SlotEvent> eventsAfter;
  private final boolean archivesState;
  private List<DeliveredRun> runs;
  private @Nullable PackedRuns packedRuns;
  private @Nullable Size size;
  private long logStart;
  private long logEnd;

  public ExecutedSlot(
      long slotIndex,
      long firstIndex,
      long lastIndex,
      long timeMicros,
      List<SlotEvent> eventsBefore,
      List<DeliveredRun> runs,
      List<Command> commands,
      List<SlotEvent> eventsAfter,
      boolean archivesState) {
    this.slotIndex = slotIndex;
    this.firstIndex = firstIndex;
    this.lastIndex = lastIndex;
    this.timeMicros = timeMicros;
    this.eventsBefore = eventsBefore;
    this.runs = runs;
    this.commands = commands;
    this.eventsAfter = eventsAfter;
    this.archivesState = archivesState;
  }

  /** Returns a slot without messages, events, commands or a time. */
  public static ExecutedSlot createEmpty(long slotIndex, long lastIndex) {
    return new ExecutedSlot(
        slotIndex, lastIndex + 1, lastIndex, 0, List.of(), List.of(), List.of(), List.of(), false);
  }

  public long getSlotIndex() {
    return slotIndex;
  }

  /** Returns the index of the last message in or before this slot. */
  public long getLastIndex() {
    return lastIndex;
  }

  /** Returns the group time after this slot, which is the timestamp of its messages. */
  public long getTimeMicros() {
    return timeMicros;
  }

  public long getMessageCount() {
    return lastIndex - firstIndex + 1;
  }

  public long estimateByteCount() {
    return estimateSize().uncompressedBytes();
  }

  public Size estimateSize() {
    if (packedRuns != null) {
      return packedRuns.getSize();
    }
    Size estimate = size;
    if (estimate == null) {
      long storedBytes = 0;
      long uncompressedBytes = 0;
      for (DeliveredRun run : getRuns()) {
        storedBytes += run.block().getStoredByteCount() / run.block().getRunCount();
        uncompressedBytes += run.block().getUncompressedByteCount() / run.block().getRunCount();
      }
      estimate = new Size(storedBytes, uncompressedBytes);
      size = estimate;
    }
    return estimate;
  }

  public synchronized long estimateHeapBytes() {
    long heapBytes = HEAP_BYTES + (packedRuns == null ? 0 : packedRuns.estimateHeapBytes());
    for (DeliveredRun run : runs) {
      heapBytes += HEAP_BYTES_PER_RUN + Block.HEAP_BYTES / run.block().getRunCount();
    }
    return heapBytes;
  }

  /** Returns the position of the first record in the node's log that {@link #deliverTo} reads. */
  public long getLogStart() {
    return logStart;
  }

  /** Returns the position after the last such record. */
  public long getLogEnd() {
    return logEnd;
  }

  /** Called before another thread has this slot. */
  public void setLogRange(long start, long end) {
    logStart = start;
    logEnd = end;
  }

  /** Tells whether the messages are delivered from the node's log, and not from the block store. */
  public boolean isInNodeLog() {
    return packedRuns != null;
  }

  /** Tells whether the node's log has a block of this pinned slot only in compressed form. */
  public boolean isCompressedInNodeLog() {
    return packedRuns != null && packedRuns.hasCompressedBlock();
  }

  /** Tells whether the archives store the group's state with this slot. */
  public boolean archivesState() {
    return archivesState;
  }

  /** A slot that only carries reports or checkpoints is not written, and waits for no sync. */
  public boolean isArchived() {
    return archivesState || hasCallbacks();
  }

  public boolean hasCallbacks() {
    return getMessageCount() > 0 || !eventsBefore.isEmpty() || !eventsAfter.isEmpty();
  }

  public List<Command> getCommands() {
    return commands;
  }

  public List<SlotEvent> getEventsBefore() {
    return eventsBefore;
  }

  public List<SlotEvent> getEventsAfter() {
    return eventsAfter;
  }

  /** The blocks are valid until the application has consumed this slot. */
  public synchronized List<DeliveredRun> getRuns() {
    if (runs.isEmpty() && packedRuns != null) {
      runs = packedRuns.unpackRuns();
    }
    return runs;
  }

  /** Gives its runs to a slot that was created without any, and that no other thread has yet. */
  public void setPackedRuns(PackedRuns value) {
    packedRuns = value;
  }

  /**
   * Makes this slot independent of the node's log. {@code copier} returns a block that outlasts the
   * slot's pin. No other thread may be reading the slot.
   */
  public synchronized void detachFromNodeLog(UnaryOperator<Block> copier) {
    size = estimateSize();
    runs =
        getRuns().stream()
            .map(run -> new DeliveredRun(run.sender(), copier.apply(run.block()), run.runIndex()))
            .toList();
    packedRuns = null;
  }

  /** Returns the last sequence that a sender's runs in this slot have taken, or 0. */
  public long findLastSequence(long senderId) {
    long sequence = findLastDeliveredSequence(senderId);
    for (SlotEvent event : eventsAfter) {
      if (event instanceof SlotEvent.RunDropped dropped && dropped.senderId() == senderId) {
        sequence = Math.max(sequence, dropped.lastSequence());
      }
    }
    return sequence;
  }

  /** Records the last numbers of the named runs in {@code table}. */
  void advanceNames(NameTable table) {
    if (packedRuns != null) {
      packedRuns.advanceNames(table);
      return;
    }
    for (DeliveredRun run : getRuns()) {
      if (run.isNamed()) {
        Block block = run.block();
        table.tryAdvance(block.getTag(run.runIndex()), block.getLastNumber(run.runIndex()));
      }
    }
  }

  private long findLastDeliveredSequence(long senderId) {
    if (packedRuns != null) {
      return packedRuns.findLastSequence(senderId);
    }
    for (DeliveredRun run : getRuns().reversed()) {
      if (run.sender().id() == senderId) {
        return run.getLastSequence();
      }
    }
    return 0;
  }

  /**
   * Runs the callbacks. Called at most once, on the delivery thread.
   *
   * @param origin any position in this slot's generation
   */
  public void deliverTo(Application application, MessagePosition origin, BlockReader reader) {
    eventsBefore.forEach(event -> event.deliverTo(application));
    if (packedRuns == null || packedRuns.hasCompressedBlock()) {
      deliverRuns(getRuns(), firstIndex, lastIndex, timeMicros, origin, application, reader);
    } else {
      packedRuns.deliverTo(
          new MessageCursor(firstIndex, lastIndex, timeMicros, origin, application, reader));
    }
    eventsAfter.forEach(event -> event.deliverTo(application));
  }

  public static void deliverRuns(
      List<DeliveredRun> runs,
      long firstIndex,
      long lastIndex,
      long timeMicros,
      MessagePosition origin,
      Application application,
      BlockReader reader) {
    var cursor = new MessageCursor(firstIndex, lastIndex, timeMicros, origin, application, reader);
    for (DeliveredRun run : runs) {
      ByteBuffer messages = reader.readRun(run.block(), run.runIndex());
      int messageCount = run.block().getMessageCount(run.runIndex());
      cursor.deliverRun(
          run.sender(),
          run.getFirstSequence(),
          messageCount,
          run.isNamed(),
          messages,
          messages.position());
    }
  }
}
