package org.baton.core.member.history;

import java.util.List;
import java.util.function.Consumer;
import org.baton.api.Message;
import org.baton.api.MessagePosition;
import org.baton.api.SubscriptionException;
import org.baton.api.SubscriptionException.Reason;
import org.baton.core.slot.SlotEvent;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.Generation;
import org.baton.core.state.Lineage;

/**
 * How far a subscriber, or an application with a checkpoint, has read the group's history.
 *
 * @param position the last message that the reader has or omits. Its generation is 0 until a reader
 *     that starts at an index has learned which history it reads
 * @param slotIndex the last slot that it has of that generation, if it is {@link Kind#AFTER_SLOT}
 */
public record HistoryCursor(Kind kind, MessagePosition position, long slotIndex) {

  public static final HistoryCursor LIVE = new HistoryCursor(Kind.LIVE, MessagePosition.NONE, 0);

  /** What the reader's next callback is. */
  public enum Kind {
    /** The first one that is not durable yet. */
    LIVE,
    /** The message that follows the position. */
    NEXT_MESSAGE,
    /** The message or event that follows the position. */
    AFTER_MESSAGE,
    /** The first one of a later slot. */
    AFTER_SLOT
  }

  /**
   * The entries of one generation that continue {@code cursor}.
   *
   * @param isEmpty the cursor is at the end of the history
   */
  public record Range(HistoryCursor cursor, Generation generation, long lastSlot, boolean isEmpty) {
    public HistoryStart getStart() {
      return cursor.getStart();
    }

    /** Returns the cursor of a reader that has this range's entries up to {@code end}. */
    public HistoryCursor advanceTo(ArchivePosition end) {
      long groupId = cursor.position.groupId();
      return new HistoryCursor(
          Kind.AFTER_SLOT, generation.createPosition(groupId, end.lastIndex()), end.slotIndex());
    }

    /** Repeats the callbacks of one of this range's entries that the reader lacks. */
    public void replayEntry(
        HistoryEntry entry, Consumer<Message> messageConsumer, Consumer<SlotEvent> eventConsumer) {
      boolean hasStart = cursor.kind != Kind.AFTER_SLOT && getStart().skips(entry.previous());
      if (!hasStart) {
        entry.slot().eventsBefore().forEach(eventConsumer);
      }
      long omittedIndex = cursor.position.index();
      entry
          .slot()
          .replayMessages(
              message -> {
                if (message.index() > omittedIndex) {
                  messageConsumer.accept(message);
                }
              },
              advanceTo(entry.previous()).position);
      entry.slot().eventsAfter().forEach(eventConsumer);
    }
  }

  public static HistoryCursor atIndex(long index) {
    return new HistoryCursor(Kind.NEXT_MESSAGE, MessagePosition.NONE.withIndex(index - 1), 0);
  }

  public static HistoryCursor after(MessagePosition position) {
    return new HistoryCursor(
        position.index() == 0 ? Kind.NEXT_MESSAGE : Kind.AFTER_MESSAGE, position, 0);
  }

  /** Returns the index that the first entry to read must have or follow. */
  public long getFirstIndex() {
    return position.index() + (kind == Kind.NEXT_MESSAGE ? 1 : 0);
  }

  private HistoryStart getStart() {
    return kind == Kind.AFTER_SLOT
        ? new HistoryStart(slotIndex, 0)
        : HistoryStart.atIndex(getFirstIndex());
  }

  /**
   * Returns what to read next.
   *
   * @throws SubscriptionException if {@code extent} does not continue this cursor. Its member may
   *     be out of date
   */
  public Range findRange(HistoryExtent extent) {
    Generation current = extent.durability().identifyGeneration();
    ArchivePosition end = extent.end();
    if (kind == Kind.LIVE) {
      MessagePosition last = extent.createPosition(current, end.lastIndex());
      return new HistoryCursor(Kind.AFTER_SLOT, last, end.slotIndex()).findRange(extent);
    }
    if (kind == Kind.NEXT_MESSAGE && position.generation() == 0) {
      MessagePosition bound = extent.createPosition(current, position.index());
      return new HistoryCursor(kind, bound, 0).findRange(extent);
    }
    Lineage lineage = extent.durability().record().lineage();
    Generation own = new Generation(position.generation(), position.generationId());
    checkPosition(extent, lineage, own);
    List<Generation> generations = lineage.generations();
    for (int i = kind == Kind.AFTER_SLOT ? generations.indexOf(own) : 0;
        i < generations.size() - 1;
        i++) {
      Generation generation = generations.get(i);
      long endIndex = lineage.findEndIndex(generation).orElse(0L);
      if (kind != Kind.AFTER_SLOT && endIndex < getFirstIndex()) {
        continue;
      }
      Long endSlot = lineage.endSlots().get(generation.number());
      if (endSlot == null) {
        throw new SubscriptionException(
            Reason.HISTORY_TRIMMED,
            endIndex + 1,
            "the messages up to index %d precede a restart at feature level 1, so only 'baton archive read' has them"
                .formatted(endIndex));
      }
      if (kind != Kind.AFTER_SLOT || slotIndex < endSlot) {
        return new Range(this, generation, endSlot, false);
      }
      MessagePosition start = extent.createPosition(generations.get(i + 1), endIndex);
      return new HistoryCursor(kind, start, 0).findRange(extent);
    }
    return new Range(this, current, end.slotIndex(), getStart().skips(end));
  }

  private void checkPosition(HistoryExtent extent, Lineage lineage, Generation own) {
    if (position.groupId() != extent.durability().record().groupId()) {
      throw new SubscriptionException(
          Reason.OTHER_GROUP,
          0,
          "position %s is not from this group, whose id is %x"
              .formatted(position, extent.durability().record().groupId()));
    }
    if (!lineage.generations().contains(own)) {
      throw lineage.mayContain(own)
          ? new SubscriptionException(
              Reason.HISTORY_TRIMMED, 0, "the group no longer lists generation " + own.number())
          : new SubscriptionException(
              Reason.HISTORY_ABANDONED,
              Math.min(lineage.findSharedIndex(own).orElse(0L), position.index()),
              "the group's history does not descend from the generation of position " + position);
    }
    long endIndex = lineage.findEndIndex(own).orElse(Long.MAX_VALUE);
    if (position.index() > endIndex
        || slotIndex > lineage.endSlots().getOrDefault(own.number(), Long.MAX_VALUE)) {
      throw new SubscriptionException(
          Reason.HISTORY_ABANDONED,
          endIndex,
          "the group has restarted after index %d of generation %d, and discarded position %s"
              .formatted(endIndex, own.number(), position));
    }
    long lastIndex = extent.end().lastIndex();
    if (kind != Kind.AFTER_SLOT && position.index() > lastIndex) {
      throw new SubscriptionException(
          Reason.INDEX_IN_FUTURE,
          lastIndex,
          "index %d is in the future: the last durable one is %d"
              .formatted(getFirstIndex(), lastIndex));
    }
  }
}
