package org.baton.core.storage.record;

import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.baton.api.Application;
import org.baton.api.MessagePosition;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.block.BlockReader;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.slot.ExecutedSlot.DeliveredRun;
import org.baton.core.slot.SlotEvent;
import org.baton.core.state.ArchivePosition;
import org.baton.core.state.GroupState;
import org.baton.core.state.MemberSample;
import org.baton.core.storage.segment.ArchiveReader;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.spi.codec.Since;

/**
 * An entry of an archive: what the application received for one slot.
 *
 * <p>Its encoding refers to the blocks of {@link #listBlocks} by index. They are stored separately.
 *
 * @param state the state after the slot, if a restart depends on the change
 * @param timeMicros see {@link ExecutedSlot#getTimeMicros}
 */
public record ArchivedSlot(
    List<SlotEvent> eventsBefore,
    List<DeliveredRun> runs,
    List<SlotEvent> eventsAfter,
    Optional<GroupState> state,
    long timeMicros) {
  private static final Codec<Header> CODEC = Codec.of(Header.class);

  private record RunReference(int senderIndex, int blockIndex, int runIndex) {}

  private record Header(
      List<SlotEvent> eventsBefore,
      List<Peer> senders,
      List<RunReference> runs,
      List<SlotEvent> eventsAfter,
      Optional<GroupState> state,
      @Since(2) long timeMicros) {}

  static ArchivedSlot of(ExecutedSlot slot, Optional<GroupState> state) {
    return new ArchivedSlot(
        slot.getEventsBefore(), slot.getRuns(), slot.getEventsAfter(), state, slot.getTimeMicros());
  }

  /** Throws unless {@code entry} has exactly the messages since the preceding one. */
  public static ArchivedSlot decode(ArchiveReader.Entry entry) throws IOException {
    return decode(entry, Block::parseCopy);
  }

  /** {@code blockParser} verifies a block, and may consume its argument. */
  public static ArchivedSlot decode(
      ArchiveReader.Entry entry, Function<ByteBuffer, Block> blockParser) throws IOException {
    ArchivedSlot slot = decodePayload(entry, blockParser);
    if (entry.previous().lastIndex() + slot.countMessages() != entry.position().lastIndex()) {
      throw new IOException(
          "the entry of %s has %d messages, so it does not follow %s"
              .formatted(entry.position(), slot.countMessages(), entry.previous()));
    }
    return slot;
  }

  private static ArchivedSlot decodePayload(
      ArchiveReader.Entry entry, Function<ByteBuffer, Block> blockParser) throws IOException {
    try {
      return entry.formatVersion() == 2
          ? V2Migration.decodeSlot(entry.payload())
          : decodeWithBlocks(
              ByteBufUtil.getBytes(Unpooled.wrappedBuffer(entry.payload())),
              parseBlocks(entry.blocks(), blockParser));
    } catch (MalformedMessageException | IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new IOException("the entry of " + entry.position() + " has an unknown format", e);
    }
  }

  /** Reverses {@link #encode}. Does not consume {@code blockBytes}. */
  public static ArchivedSlot decode(byte[] bytes, List<ByteBuffer> blockBytes) {
    return decodeWithBlocks(bytes, parseBlocks(blockBytes, Block::parseCopy));
  }

  private static List<Block> parseBlocks(
      List<ByteBuffer> blockBytes, Function<ByteBuffer, Block> parser) {
    return blockBytes.stream().map(ByteBuffer::duplicate).map(parser).toList();
  }

  /** Reverses {@link #encode}, for the result of {@link #listBlocks}. */
  public static ArchivedSlot decodeWithBlocks(byte[] bytes, List<Block> blocks) {
    Header header = CODEC.decode(bytes);
    List<DeliveredRun> runs = new ArrayList<>();
    try {
      for (RunReference run : header.runs()) {
        Block block = blocks.get(run.blockIndex());
        int runIndex = Objects.checkIndex(run.runIndex(), block.getRunCount());
        runs.add(new DeliveredRun(header.senders().get(run.senderIndex()), block, runIndex));
      }
    } catch (IndexOutOfBoundsException e) {
      throw new MalformedMessageException("a slot refers to a missing sender, block or run", e);
    }
    return new ArchivedSlot(
        header.eventsBefore(), runs, header.eventsAfter(), header.state(), header.timeMicros());
  }

  /** Encodes everything but the blocks. */
  public byte[] encode() {
    Map<Block, Integer> blockIndexes = new HashMap<>();
    Map<Peer, Integer> senderIndexes = new LinkedHashMap<>();
    List<RunReference> references = new ArrayList<>(runs.size());
    for (DeliveredRun run : runs) {
      references.add(
          new RunReference(
              senderIndexes.computeIfAbsent(run.sender(), _ -> senderIndexes.size()),
              blockIndexes.computeIfAbsent(run.block(), _ -> blockIndexes.size()),
              run.runIndex()));
    }
    List<Peer> senders = List.copyOf(senderIndexes.keySet());
    return CODEC.encode(
        new Header(eventsBefore, senders, references, eventsAfter, state, timeMicros));
  }

  public ArchivedSlot withoutRuns() {
    return new ArchivedSlot(eventsBefore, List.of(), eventsAfter, state, timeMicros);
  }

  boolean isEmpty() {
    return eventsBefore.isEmpty() && runs.isEmpty() && eventsAfter.isEmpty() && state.isEmpty();
  }

  /** Tells whether a command of the slot has started or finished a swap. */
  public boolean hasSwapCommand() {
    return eventsAfter.stream().anyMatch(SlotEvent.SwapEvent.class::isInstance);
  }

  public MemberSample sampleSenders() {
    return MemberSample.of(runs.stream().map(DeliveredRun::sender).toList());
  }

  public long countMessages() {
    return runs.stream().mapToLong(run -> run.block().getMessageCount(run.runIndex())).sum();
  }

  /** Returns the blocks in the order of their first runs. */
  public List<Block> listBlocks() {
    return List.copyOf(countRunsByBlock().keySet());
  }

  /** Returns how many runs each block contributes, in the order of {@link #listBlocks}. */
  public Map<Block, Integer> countRunsByBlock() {
    Map<Block, Integer> runCounts = new LinkedHashMap<>();
    runs.forEach(run -> runCounts.merge(run.block(), 1, Integer::sum));
    return runCounts;
  }

  /** The result has no commands, and serves only the application. */
  public ExecutedSlot toExecutedSlot(ArchivePosition position) {
    return toExecutedSlot(position, countMessages());
  }

  /** For a result of {@link #withoutRuns}, whose runs had {@code messageCount} messages. */
  public ExecutedSlot toExecutedSlot(ArchivePosition position, long messageCount) {
    return new ExecutedSlot(
        position.slotIndex(),
        position.lastIndex() - messageCount + 1,
        position.lastIndex(),
        timeMicros,
        eventsBefore,
        runs,
        List.of(),
        eventsAfter,
        state.isPresent());
  }

  /** Repeats the callbacks. The first message follows {@code previous}. */
  public void replayTo(Application application, MessagePosition previous) {
    eventsBefore.forEach(event -> event.deliverTo(application));
    replayMessages(application, previous);
    eventsAfter.forEach(event -> event.deliverTo(application));
  }

  /** Like {@link #replayTo}, without the events. */
  public void replayMessages(Application application, MessagePosition previous) {
    long lastIndex = previous.index() + countMessages();
    try (BlockReader reader = new BlockReader()) {
      ExecutedSlot.deliverRuns(
          runs, previous.index() + 1, lastIndex, timeMicros, previous, application, reader);
    }
  }
}
