package org.baton.core.node.execution;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.baton.core.block.Block;
import org.baton.core.block.BlockReader;
import org.baton.core.block.NamedRuns;
import org.baton.core.block.SealedRun;
import org.baton.core.slot.NameOwner;
import org.baton.core.slot.NameTable;
import org.baton.core.slot.SlotEvent;

/**
 * Executes the runs of named senders, which the {@link DeliveryFilter} passes once each and in send
 * order. It reads only the header of a run with messages. Their owner has removed repetitions.
 */
final class NameFilter {
  private final NameTable table = new NameTable();
  private List<SlotEvent> events = new ArrayList<>();

  NameTable getTable() {
    return table;
  }

  /** Executes a run, and tells whether its messages are delivered. */
  boolean executeRun(Block block, int runIndex) {
    long tag = block.getTag(runIndex);
    if (tag == NamedRuns.UNNAMED || table.tryAdvance(tag, block.getLastNumber(runIndex))) {
      return true;
    }
    if (tag == NamedRuns.OPEN || tag == NamedRuns.RETIRE) {
      executeRequests(block, runIndex);
    }
    long lastSequence = block.getFirstSequence(runIndex) + block.getMessageCount(runIndex) - 1;
    events.add(new SlotEvent.RunDropped(block.getSenderId(runIndex), lastSequence));
    return false;
  }

  /** Returns the events of the runs since the last call, followed by {@code laterEvents}. */
  List<SlotEvent> takeEvents(List<SlotEvent> laterEvents) {
    if (events.isEmpty()) {
      return laterEvents;
    }
    List<SlotEvent> taken = events;
    events = new ArrayList<>();
    taken.addAll(laterEvents);
    return taken;
  }

  private void executeRequests(Block block, int runIndex) {
    try (var reader = new BlockReader()) {
      ByteBuffer messages = reader.readRun(block, runIndex);
      for (int offset = messages.position();
          offset < messages.limit();
          offset += SealedRun.LENGTH_BYTES + messages.getInt(offset)) {
        int prefixOffset = offset + SealedRun.LENGTH_BYTES;
        long number = NamedRuns.readNumber(messages, prefixOffset);
        if (block.getTag(runIndex) == NamedRuns.OPEN) {
          String name = NamedRuns.readName(messages, prefixOffset);
          NameOwner owner = table.tryOpen(name, block.getSenderId(runIndex), number);
          if (owner != null) {
            events.add(new SlotEvent.NameOpened(owner));
          }
        } else if (table.tryRetire(number)) {
          events.add(new SlotEvent.NameRetired(number));
        }
      }
    }
  }
}
