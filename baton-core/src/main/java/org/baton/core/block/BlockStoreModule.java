package org.baton.core.block;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.core.system.BulkChannel;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.spi.ContractViolation;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.BlockStore;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Clock;
import org.baton.spi.service.Cut;
import org.baton.spi.service.ReliableMulticast;
import org.baton.spi.service.Run;
import org.baton.spi.service.Timer;
import org.jspecify.annotations.Nullable;

/**
 * Owns the bytes of all blocks. Each voter writes one lane for life, so a {@link BlockId} names one
 * byte string whichever multicast module routed it, and a lane continues across swaps.
 */
public final class BlockStoreModule implements ProtocolModule, BlockStore, Lanes {

  private static final long TRIAL_POLL_NANOS = MILLISECONDS.toNanos(50);

  private final ModuleContext context;
  private final Peer self;
  private final ByteBufAllocator allocator;
  private final Clock clock;
  private final ReliableMulticast multicast;
  private final Lanes.Events events;
  private final BulkChannel<BlockFrame> channel;
  private final LaneWriter writer;
  private final LaneAnnouncer announcer;
  private final SharedBlocks shared;
  private final Timer trialPollTimer;
  private final BlockRepair repair;
  private final RepairLimiter repairLimiter = new RepairLimiter();
  private final boolean isLive;
  private final Counters.Counter repairedBlocks;
  private final LongObjectHashMap<Lane> lanes = new LongObjectHashMap<>();
  private final Set<Lane> lanesWithUnorderedBlocks = new LinkedHashSet<>();
  private Consumer<BlockId> storeListener = _ -> {};
  private long receivedCount;
  private long pushedCount;
  private long storedBytes;
  private long retainedBytes;

  /**
   * {@code isLive} is false for a trial's store. That store evicts no shared memory and repairs no
   * block, because a repair would hide the faults that the trial looks for.
   */
  public BlockStoreModule(ModuleContext context, LocalMember local, boolean isLive) {
    this.context = context;
    this.self = local.self();
    this.allocator = local.platform().getNetwork().getAllocator();
    this.clock = context.require(Clock.SERVICE);
    this.multicast = context.require(ReliableMulticast.SERVICE);
    this.events = context.getNotifier(Lanes.SERVICE);
    this.channel = new BulkChannel<>(context, ChannelIds.BLOCKS, BlockFrame.class, this::onFrame);
    this.writer = new LaneWriter(context, local, this::onWritten);
    var announcements =
        new Channel<>(
            context,
            ChannelIds.BLOCK_ANNOUNCEMENTS,
            Cut.class,
            (source, cut) -> demand(cut, source.id()));
    this.announcer = new LaneAnnouncer(context, self.id(), announcements, writer.getPacer());
    this.shared =
        new SharedBlocks(context, local, channel.getModuleId(), this::onFound, announcements);
    this.trialPollTimer = new Timer(context, this::pollAllLanes);
    this.repair = new BlockRepair(context, shared::getRepairDelayFactor, this::onRepairRequest);
    this.isLive = isLive;
    this.repairedBlocks = local.counters().register("blocks_repaired");
    context.provide(BlockStore.SERVICE, this);
    context.provide(Lanes.SERVICE, this);
  }

  @Override
  public void append(Run run, Peer writerPeer) {
    if (!(run instanceof RunBatch batch)) {
      throw new ContractViolation("append was given a run that the stack did not create");
    }
    List<SealedRun> runs = batch.getRuns().stream().filter(it -> !it.isReleased()).toList();
    if (runs.isEmpty()) {
      return;
    }
    batch.setWriter(writerPeer);
    Block wrapped = Block.wrap(self.id(), runs, batch.getTimestampMicros(), allocator);
    if (writerPeer.equals(self)) {
      writer.append(wrapped);
    } else {
      channel.send(List.of(writerPeer), new BlockFrame.Append(), wrapped.getBytes());
      wrapped.release();
    }
  }

  @Override
  public void forward(BlockId id, List<Peer> destinations, int route, Listener<Relay> listener) {
    Lane.Entry entry = findEntry(id);
    if (entry != null) {
      BlockFrame header = new BlockFrame.Push(listener.moduleId(), listener.index(), route);
      channel.send(destinations, header, entry.block.getBytes());
    }
  }

  @Override
  public void share(BlockId id) {
    Lane.Entry entry = findEntry(id);
    if (entry != null && !shared.shareRouted(entry.block)) {
      channel.send(shared.getReaders(), new BlockFrame.Unshared(), entry.block.getBytes());
    }
  }

  @Override
  public boolean contains(BlockId id) {
    Lane lane = lanes.get(id.writerId());
    return lane != null && !lane.isMissing(id.sequence());
  }

  @Override
  public void enterEpoch(Roster roster, Map<Long, Long> lanePositions) {
    for (Lane lane : List.copyOf(lanes.values())) {
      if (!roster.isVoter(lane.getWriterId())) {
        closeLane(lane, lane.getOrderedPosition());
      }
    }
    for (Peer voter : roster.getVoters()) {
      lanes.computeIfAbsent(voter.id(), id -> new Lane(id, lanePositions.getOrDefault(id, 0L)));
    }
    if (roster.isVoter(self.id())) {
      writer.open();
    }
    updateRoster(roster);
  }

  @Override
  public void updateRoster(Roster roster) {
    repair.updateRoster(roster);
    repairLimiter.updateRoster(roster);
    shared.updateRoster(roster);
    announcer.updateRoster(roster);
    if (isLive) {
      shared.startEviction();
    } else if (!shared.getReaders().isEmpty()) {
      trialPollTimer.schedule(TRIAL_POLL_NANOS);
    }
  }

  @Override
  public void demand(Cut cut, long holderId) {
    for (BlockId last : cut.lastBlocks()) {
      Lane lane = lanes.get(last.writerId());
      if (lane != null && last.sequence() > lane.getHeldPosition()) {
        lane.learn(last.sequence());
        shared.fill(lane);
        watchGap(lane, holderId);
      }
    }
  }

  @Override
  public void requestOverdueBlocks(Peer source) {
    repair.requestOverdueBlocks(source);
  }

  @Override
  public void markOrdered(Cut cut) {
    for (BlockId last : cut.lastBlocks()) {
      Lane lane = requireNonNull(lanes.get(last.writerId()));
      if (last.writerId() == self.id() && last.sequence() > lane.getOrderedPosition()) {
        long writtenNanos = requireNonNull(lane.find(last.sequence())).storedNanos;
        writer.getPacer().recordLatency(clock.getNanos() - writtenNanos);
        announcer.recordOrdered(last.sequence());
      }
      lane.markOrdered(last.sequence());
      lanesWithUnorderedBlocks.remove(lane);
      if (lane.getHeldPosition() > lane.getOrderedPosition()) {
        lanesWithUnorderedBlocks.add(lane);
      }
    }
  }

  @Override
  public void release(List<BlockId> blocks) {
    for (BlockId id : blocks) {
      Lane lane = requireNonNull(lanes.get(id.writerId()));
      retainedBytes -= lane.release(id.sequence());
      if (lane.isClosedAndEmpty()) {
        lanes.remove(id.writerId());
      }
    }
  }

  @Override
  public boolean holds(Cut cut) {
    for (BlockId last : cut.lastBlocks()) {
      Lane lane = lanes.get(last.writerId());
      if (lane == null || lane.getHeldPosition() < last.sequence()) {
        return false;
      }
    }
    return true;
  }

  @Override
  public long getOrderedPosition(long writerId) {
    Lane lane = lanes.get(writerId);
    return lane == null ? 0 : lane.getOrderedPosition();
  }

  @Override
  public Cut getHeldCut() {
    List<BlockId> lastBlocks = new ArrayList<>();
    for (Lane lane : lanesWithUnorderedBlocks) {

      lastBlocks.add(new BlockId(lane.getWriterId(), lane.getHeldPosition()));
    }
    return new Cut(lastBlocks);
  }

  @Override
  public Block getBlock(BlockId id) {
    Lane.Entry entry = findEntry(id);
    if (entry == null) {
      throw new IllegalStateException(id + " is not held");
    }
    return entry.block;
  }

  @Override
  public Statistics getStatistics() {
    return new Statistics(
        writer.getWrittenPosition(), receivedCount, pushedCount, storedBytes, retainedBytes);
  }

  /** {@code listener} learns of each new block, before anything depends on it. */
  public void setStoreListener(Consumer<BlockId> listener) {
    storeListener = listener;
  }

  /** Returns null if the block is missing, or has been released. */
  public @Nullable Block findBlock(BlockId id) {
    Lane.Entry entry = findEntry(id);
    return entry == null ? null : entry.block;
  }

  /** Frees every block. The store must receive no further calls. */
  public void close() {
    writer.discardPendingRuns();
    List.copyOf(lanes.values()).forEach(lane -> closeLane(lane, 0));
  }

  private void onFrame(Peer source, BlockFrame header, ByteBuf body) {
    switch (header) {
      case BlockFrame.Append _ -> writer.append(Block.parse(body));
      case BlockFrame.Push push -> onPush(source, push, body);
      case BlockFrame.Unshared _ -> onUnshared(source, body);
      case BlockFrame.Repair _ -> onRepair(source, body);
    }
  }

  private void onPush(Peer source, BlockFrame.Push push, ByteBuf body) {
    BlockId id = Block.peekId(body);
    Lane lane = lanes.get(id.writerId());
    if (lane == null) {
      return;
    }
    Lane.Entry entry = lane.find(id.sequence());
    if (lane.isMissing(id.sequence())) {
      long heldPosition = lane.getHeldPosition();
      entry = storeFrame(lane, body, source);
      if (lane.getHeldPosition() > heldPosition) {
        repair.recordPushProgress(lane);
      }
    } else if (entry == null || entry.pushed) {
      return;
    } else if (id.writerId() != self.id()) {
      repair.recordLatePush();
    }
    entry.pushed = true;
    pushedCount++;
    Listener<Relay> listener = new Listener<>(push.moduleId(), push.listenerIndex());
    context.getReplier(BlockStore.SERVICE, listener).onBlock(id, push.route(), source);
  }

  private void onUnshared(Peer source, ByteBuf body) {
    BlockId id = Block.peekId(body);
    Lane lane = lanes.get(id.writerId());
    if (lane != null && lane.isMissing(id.sequence())) {
      storeFrame(lane, body, source);
      pushedCount++;
    }
  }

  private void onFound(Lane lane, Block block, boolean routed) {
    store(lane, block);
    receivedCount++;
    pushedCount += routed ? 1 : 0;
    repair.recordPushProgress(lane);
  }

  /** No slot names the blocks of a trial, so its readers have to search for them. */
  private void pollAllLanes() {
    lanes.values().forEach(shared::searchLane);
    trialPollTimer.schedule(TRIAL_POLL_NANOS);
  }

  private void onRepair(Peer source, ByteBuf body) {
    BlockId id = Block.peekId(body);
    Lane lane = lanes.get(id.writerId());
    if (lane == null) {
      return;
    }
    if (lane.isMissing(id.sequence())) {
      shared.shareRepaired(storeFrame(lane, body, source).block);
      repairedBlocks.increment();
    }
    repair.recordRepair(source, lane, id.sequence());
  }

  private void onRepairRequest(Peer source, BlockRepair.Request request) {
    boolean answered = false;
    for (long sequence : request.sequences()) {
      Lane.Entry entry = findEntry(new BlockId(request.writerId(), sequence));
      if (entry != null && repairLimiter.tryRecordCopy(source, entry.block, clock.getNanos())) {
        channel.send(List.of(source), new BlockFrame.Repair(), entry.block.getBytes());
        answered = true;
      }
    }
    if (!answered) {
      repair.sendNoBlocks(source);
    }
  }

  private void onWritten(Block block) {
    store(requireNonNull(lanes.get(self.id())), block);
    multicast.disseminate(block.getId());
    announcer.recordWritten(block.getId().sequence());
  }

  private Lane.Entry storeFrame(Lane lane, ByteBuf body, Peer source) {
    Lane.Entry entry = store(lane, Block.parse(body));
    receivedCount++;
    shared.fill(lane);
    watchGap(lane, source.id());
    return entry;
  }

  private Lane.Entry store(Lane lane, Block block) {
    Lane.Entry entry = new Lane.Entry(block, clock.getNanos());

    repairLimiter.recordStored(block);
    storedBytes += block.getByteCount();
    retainedBytes += block.getByteCount();
    storeListener.accept(block.getId());
    if (lane.store(entry)) {
      lanesWithUnorderedBlocks.add(lane);
      events.onBlocksHeld();
    }
    return entry;
  }

  private void watchGap(Lane lane, long holderId) {
    if (isLive) {
      repair.watch(lane, holderId);
    }
  }

  private void closeLane(Lane lane, long lastRetained) {
    retainedBytes -= lane.close(lastRetained);
    lanesWithUnorderedBlocks.remove(lane);
    watchGap(lane, 0);
    if (lane.isClosedAndEmpty()) {
      lanes.remove(lane.getWriterId());
    }
  }

  private Lane.@Nullable Entry findEntry(BlockId id) {
    Lane lane = lanes.get(id.writerId());
    return lane == null ? null : lane.find(id.sequence());
  }
}
