package org.baton.core.delivery;

import java.nio.ByteBuffer;
import java.util.List;
import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.block.BlockReader;
import org.baton.core.block.SealedRun;
import org.baton.core.state.Command;

/** What one slot means to the application: a view if one starts here, messages, and then events. */
public final class ExecutedSlot {
  /** A run that passed the delivery filter. */
  public record DeliveredRun(Peer sender, Block block, int runIndex) {
    public long getFirstSequence() {
      return block.getFirstSequence(runIndex);
    }

    public long getLastSequence() {
      return getFirstSequence() + block.getMessageCount(runIndex) - 1;
    }
  }

  private final long slotIndex;
  private final long firstIndex;
  private final long lastIndex;
  private final List<SlotEvent> eventsBefore;
  private final List<DeliveredRun> runs;
  private final List<Command> commands;
  private final List<SlotEvent> eventsAfter;
  private final boolean archivesState;

  public ExecutedSlot(
      long slotIndex,
      long firstIndex,
      long lastIndex,
      List<SlotEvent> eventsBefore,
      List<DeliveredRun> runs,
      List<Command> commands,
      List<SlotEvent> eventsAfter,
      boolean archivesState) {
    this.slotIndex = slotIndex;
    this.firstIndex = firstIndex;
    this.lastIndex = lastIndex;
    this.eventsBefore = eventsBefore;
    this.runs = runs;
    this.commands = commands;
    this.eventsAfter = eventsAfter;
    this.archivesState = archivesState;
  }

  public long getSlotIndex() {
    return slotIndex;
  }

  /** Returns the index of the last message in or before this slot. */
  public long getLastIndex() {
    return lastIndex;
  }

  public long getMessageCount() {
    return lastIndex - firstIndex + 1;
  }

  /** Returns the uncompressed size of the messages, if the runs of a block had equal sizes. */
  public long estimateByteCount() {
    long byteCount = 0;
    for (DeliveredRun run : runs) {
      byteCount += run.block().getUncompressedByteCount() / run.block().getRunCount();
    }
    return byteCount;
  }

  /** Tells whether the archives store the group's state with this slot. */
  public boolean archivesState() {
    return archivesState;
  }

  /** A slot that only carries reports or checkpoints is not written, and waits for no sync. */
  public boolean isArchived() {
    return archivesState || !runs.isEmpty() || !eventsBefore.isEmpty() || !eventsAfter.isEmpty();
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
  public List<DeliveredRun> getRuns() {
    return runs;
  }

  /** Runs the callbacks. Called at most once, on the delivery thread. */
  public void deliverTo(Application application, BlockReader reader) {
    eventsBefore.forEach(event -> event.deliverTo(application));
    deliverRuns(runs, firstIndex, lastIndex, application, reader);
    eventsAfter.forEach(event -> event.deliverTo(application));
  }

  public static void deliverRuns(
      List<DeliveredRun> runs,
      long firstIndex,
      long lastIndex,
      Application application,
      BlockReader reader) {
    if (!runs.isEmpty()) {
      Cursor cursor = new Cursor(firstIndex, lastIndex, runs.getFirst().sender());
      for (DeliveredRun run : runs) {
        cursor.deliverRun(run, reader, application);
      }
    }
  }

  /** Presents each message in turn, without allocating. */
  private static final class Cursor implements Message {
    private static final ByteBuffer NO_PAYLOAD = ByteBuffer.allocate(0);

    private final long lastIndex;
    private long index;
    private long sequence;
    private Peer sender;
    private ByteBuffer payload = NO_PAYLOAD;

    Cursor(long firstIndex, long lastIndex, Peer firstSender) {
      this.lastIndex = lastIndex;
      index = firstIndex;
      sender = firstSender;
    }

    void deliverRun(DeliveredRun run, BlockReader reader, Application application) {
      Block block = run.block();
      sender = run.sender();
      ByteBuffer messages = reader.readRun(block, run.runIndex());
      sequence = block.getFirstSequence(run.runIndex());
      int offset = messages.position();
      for (int remaining = block.getMessageCount(run.runIndex()); remaining > 0; remaining--) {
        int length = messages.getInt(offset);
        offset += SealedRun.LENGTH_BYTES;
        payload = reader.readPayload(messages, offset, length);
        application.onMessage(this);
        offset += length;
        index++;
        sequence++;
      }
    }

    @Override
    public long index() {
      return index;
    }

    @Override
    public Peer sender() {
      return sender;
    }

    @Override
    public long sequence() {
      return sequence;
    }

    @Override
    public ByteBuffer payload() {
      return payload;
    }

    @Override
    public boolean isEndOfBatch() {
      return index == lastIndex;
    }
  }
}
