package org.baton.core.archive;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.api.Peer;
import org.baton.api.Roles;
import org.baton.api.SwapRecord;
import org.baton.api.View;
import org.baton.core.archive.storage.ArchiveReader;
import org.baton.core.block.Block;
import org.baton.core.block.BlockReader;
import org.baton.core.delivery.ExecutedSlot;
import org.baton.core.delivery.ExecutedSlot.DeliveredRun;
import org.baton.core.state.GroupState;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.spi.service.BlockId;

/**
 * An entry of an archive: what the application received for one slot.
 *
 * <p>Its encoding is the length of the header (4 bytes), the header, and each block that has one of
 * its runs.
 *
 * @param state the state after the slot, if a restart depends on the change
 */
public record ArchivedSlot(
    List<Event> eventsBefore,
    List<DeliveredRun> runs,
    List<Event> eventsAfter,
    Optional<GroupState> state) {
  private static final Codec<Header> CODEC = Codec.of(Header.class);

  /** A callback other than a message. */
  public sealed interface Event {}

  record ViewEvent(View view) implements Event {}

  record SwapEvent(SwapRecord swap) implements Event {}

  record RolesEvent(Roles roles) implements Event {}

  private record RunReference(int senderIndex, int blockIndex, int runIndex) {}

  private record Header(
      List<Event> eventsBefore,
      List<Peer> senders,
      List<Integer> blockSizes,
      List<RunReference> runs,
      List<Event> eventsAfter,
      Optional<GroupState> state) {}

  static ArchivedSlot of(ExecutedSlot slot, Optional<GroupState> state) {
    return new ArchivedSlot(
        captureEvents(slot.getEventsBefore()),
        slot.getRuns(),
        captureEvents(slot.getEventsAfter()),
        state);
  }

  public static ArchivedSlot decode(ArchiveReader.Entry entry) throws IOException {
    try {
      return decode(entry.payload());
    } catch (MalformedMessageException e) {
      throw new IOException("the entry of " + entry.position() + " has an unknown format", e);
    }
  }

  public static ArchivedSlot decode(ByteBuffer bytes) {
    try {
      ByteBuf input = Unpooled.wrappedBuffer(bytes);
      Header header = CODEC.decode(ByteBufUtil.getBytes(input.readSlice(input.readInt())));
      List<Block> blocks = new ArrayList<>();
      for (int size : header.blockSizes()) {
        blocks.add(Block.parseCopy(input.readSlice(size).nioBuffer()));
      }
      List<DeliveredRun> runs = new ArrayList<>();
      for (RunReference run : header.runs()) {
        Block block = blocks.get(run.blockIndex());
        int runIndex = Objects.checkIndex(run.runIndex(), block.getRunCount());
        runs.add(new DeliveredRun(header.senders().get(run.senderIndex()), block, runIndex));
      }
      return new ArchivedSlot(header.eventsBefore(), runs, header.eventsAfter(), header.state());
    } catch (IndexOutOfBoundsException | IllegalArgumentException e) {
      throw new MalformedMessageException("a slot has an invalid size or index", e);
    }
  }

  /** {@code blocks} are those of {@link #listBlocks}, with any compression. They are not copied. */
  public ByteBuffer[] encode(List<Block> blocks) {
    Map<BlockId, Integer> blockIndexes = new HashMap<>();
    List<Integer> blockSizes = new ArrayList<>();
    for (Block block : blocks) {
      blockIndexes.put(block.getId(), blockSizes.size());
      blockSizes.add(block.getByteCount());
    }
    Map<Peer, Integer> senderIndexes = new LinkedHashMap<>();
    List<RunReference> references = new ArrayList<>(runs.size());
    for (DeliveredRun run : runs) {
      references.add(
          new RunReference(
              senderIndexes.computeIfAbsent(run.sender(), _ -> senderIndexes.size()),
              requireNonNull(blockIndexes.get(run.block().getId())),
              run.runIndex()));
    }
    List<Peer> senders = List.copyOf(senderIndexes.keySet());
    byte[] header =
        CODEC.encode(new Header(eventsBefore, senders, blockSizes, references, eventsAfter, state));

    List<ByteBuffer> parts = new ArrayList<>();
    parts.add(ByteBuffer.allocate(Integer.BYTES).putInt(0, header.length));
    parts.add(ByteBuffer.wrap(header));
    blocks.forEach(block -> parts.add(block.sliceBytes()));
    return parts.toArray(ByteBuffer[]::new);
  }

  boolean isEmpty() {
    return eventsBefore.isEmpty() && runs.isEmpty() && eventsAfter.isEmpty() && state.isEmpty();
  }

  public long countMessages() {
    return runs.stream().mapToLong(run -> run.block().getMessageCount(run.runIndex())).sum();
  }

  public List<Block> listBlocks() {
    Set<Block> blocks = new LinkedHashSet<>();
    runs.forEach(run -> blocks.add(run.block()));
    return List.copyOf(blocks);
  }

  /** Repeats the callbacks. The first message has the index {@code previousIndex + 1}. */
  public void replayTo(Application application, long previousIndex) {
    eventsBefore.forEach(event -> replayEvent(event, application));
    try (BlockReader reader = new BlockReader()) {
      ExecutedSlot.deliverRuns(
          runs, previousIndex + 1, previousIndex + countMessages(), application, reader);
    }
    eventsAfter.forEach(event -> replayEvent(event, application));
  }

  private static void replayEvent(Event event, Application application) {
    switch (event) {
      case ViewEvent(View view) -> application.onView(view);
      case SwapEvent(SwapRecord swap) -> application.onSwap(swap);
      case RolesEvent(Roles roles) -> application.onRoles(roles);
    }
  }

  private static List<Event> captureEvents(List<Consumer<Application>> callbacks) {
    EventCapture capture = new EventCapture(new ArrayList<>());
    callbacks.forEach(callback -> callback.accept(capture));
    return capture.events();
  }

  private record EventCapture(List<Event> events) implements Application {
    @Override
    public void onMessage(Message message) {
      throw new IllegalStateException("message " + message.index() + " is not an event");
    }

    @Override
    public void onView(View view) {
      events.add(new ViewEvent(view));
    }

    @Override
    public void onSwap(SwapRecord swap) {
      events.add(new SwapEvent(swap));
    }

    @Override
    public void onRoles(Roles roles) {
      events.add(new RolesEvent(roles));
    }
  }
}
