package org.baton.core.node.block;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.util.collection.LongObjectHashMap;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.block.CompressionPolicy;
import org.baton.core.block.PackedBlock;
import org.baton.core.block.RunBatch;
import org.baton.core.block.SealedRun;
import org.baton.core.node.repair.BlockRepair;
import org.baton.core.node.repair.RepairBudget;
import org.baton.core.node.repair.SentCopies;
import org.baton.core.platform.Platform;
import org.baton.core.service.Lanes;
import org.baton.core.service.Leaves;
import org.baton.core.stack.TurnBudget;
import org.baton.core.system.BulkChannel;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.Counters;
import org.baton.core.system.Links;
import org.baton.core.system.LocalMember;
import org.baton.core.timing.OrderingLatency;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ContractViolation;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.BlockId;
import org.baton.spi.service.BlockRoute;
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

  private static final int MAX_ROUTE_RANKS = 8192;

  /** Only a route with a cycle sends a block to every node this often. */
  private static final int MAX_COPIES_PER_NODE = 32;

  /** A smaller run compresses better, and costs fewer frames, in a block with others. */
  private static final int MIN_COMPRESSED_RUN_BYTES = SealedRun.MAX_BYTES / 2;

  /** Longer than a collection, or than the ordering of a block in one zone. */
  private static final long MIN_BACKLOG_NANOS = MILLISECONDS.toNanos(10);

  /** A burst shows in the bytes before its first block is late. */
  private static final long MIN_BACKLOG_BYTES = 2 << 20;

  /** Other processes free the node's log without a notification. */
  private static final long RETRY_INTERVAL_NANOS = TimingConfig.DEFAULT.getTickIntervalNanos();

  private record StableBlock(long slotIndex, Block block) {}

  private final ModuleContext context;
  private final Peer self;
  private final ByteBufAllocator allocator;
  private final Clock clock;
  private final Platform platform;
  private final ReliableMulticast multicast;
  private final Lanes.Events events;
  private final BulkChannel<BlockFrame> channel;
  private final LaneWriter writer;
  private final CodecWorkers workers;
  private final TurnBudget turnBudget;
  private final CompressionPolicy runCompression;
  private final PackingQueue outgoingRuns;
  private final OrderingLatency orderingLatency = new OrderingLatency();
  private final LaneAnnouncer announcer;
  private final BlockRepair repair;
  private final RepairBudget rerouteBudget = new RepairBudget();
  private final RepairTail tail;
  private final TransitTracker transit;
  private final Links links;
  private final Timer retryTimer;
  private final boolean isLive;
  private final Counters.Counter repairedBlocks;
  private final Counters.Counter duplicateBlocks;
  private final LongObjectHashMap<Lane> lanes = new LongObjectHashMap<>();
  private final Set<Lane> lanesWithUnorderedBlocks = new LinkedHashSet<>();
  private final Set<Peer> routeDestinations = new LinkedHashSet<>();

  private final ArrayDeque<StableBlock> stableBlocks = new ArrayDeque<>();
  private BlockLog blockLog = BlockLog.NONE;
  private BlockObserver observer = BlockObserver.NONE;
  private CompletableFuture<?> awaitedFills = CompletableFuture.allOf();

  /** On the leader, the writers that are leaves. No slot may wait for the route of their blocks. */
  private Set<Long> adoptedWriterIds = Set.of();

  private boolean isLeaf;
  private int maxNodeCount;
  private long receivedCount;
  private long pushedCount;
  private long storedBytes;
  private long retainedBytes;

  private long unorderedOwnBytes;

  /**
   * {@code isLive} is false for a trial's store. That store repairs no block, because a repair
   * would hide the faults that the trial looks for.
   */
  public BlockStoreModule(ModuleContext context, LocalMember local, boolean isLive) {
    this.context = context;
    this.self = local.self();
    this.platform = local.platform();
    this.turnBudget = local.turnBudget();
    this.allocator = local.platform().getNetwork().getAllocator();
    this.clock = context.require(Clock.SERVICE);
    this.multicast = context.require(ReliableMulticast.SERVICE);
    this.events = context.getNotifier(Lanes.SERVICE);
    this.channel = new BulkChannel<>(context, ChannelIds.BLOCKS, BlockFrame.class, this::onFrame);
    this.workers = new CodecWorkers(local.platform(), isLive);
    this.writer = new LaneWriter(context, local, workers, this::tryWriteBlock);
    this.outgoingRuns = new PackingQueue(context, workers, this::sendPackedRuns);
    this.runCompression = new CompressionPolicy(local.config().compression(), allocator);
    var announcements =
        new Channel<>(
            context,
            ChannelIds.BLOCK_ANNOUNCEMENTS,
            Cut.class,
            (source, cut) -> demand(cut, source.id()));
    this.announcer = new LaneAnnouncer(context, self.id(), announcements, orderingLatency);
    this.repair = new BlockRepair(context, this::onRepairRequest, this::pollFrameInTransit);
    this.tail =
        new RepairTail(
            () ->
                Math.min(
                    local.platform().getRepairTailBytes(), local.config().retentionBytes() / 8));
    this.transit = new TransitTracker(context, channel);
    this.links = context.require(Links.SERVICE);
    this.retryTimer = new Timer(context, this::retryRefusedBlocks);
    this.isLive = isLive;
    this.repairedBlocks = local.counters().register("blocks_repaired");
    this.duplicateBlocks = local.counters().register("blocks_duplicated");
    if (isLive) {
      context.subscribe(Leaves.SERVICE, this::onRoutingRoster);
    }
    context.provide(BlockStore.SERVICE, this);
    context.provide(Lanes.SERVICE, this);
  }

  @Override
  public void append(Run run, Peer writerPeer) {
    if (!(run instanceof RunBatch batch)) {
      throw new ContractViolation("append was given a run that the stack did not create");
    }
    if (batch.isForTrial() && isLive) {
      // A violation would stop the live module, which a dry run must leave as it is.
      return;
    }
    if (!batch.isForTrial() && !isLive) {
      throw new ContractViolation(
          "append was given a run of the live instance; instances must share no state, such as a static field");
    }
    observer.onPassedOn(batch);
    List<SealedRun> runs = batch.getRuns().stream().filter(it -> !it.isReleased()).toList();
    if (runs.isEmpty()) {
      return;
    }
    batch.setWriter(writerPeer);
    routeDestinations.add(writerPeer);

    Block wrapped = Block.wrap(self.id(), runs, batch.getTimestampMicros(), allocator);
    observer.onAppended(batch);
    observer.onSent(wrapped, writerPeer.equals(self) ? 0 : 1);
    if (writerPeer.equals(self)) {
      writer.append(wrapped);
    } else if (isLeaf || wrapped.getByteCount() >= MIN_COMPRESSED_RUN_BYTES) {
      // A worker's result would wait for the next turn, which on a starved leaf is long.
      outgoingRuns.addTask(
          wrapped.getByteCount(),
          (isLeaf && turnBudget.isExhausted())
              ? Runnable::run
              : workers.getExecutor(wrapped.getByteCount()),
          () -> runCompression.packBlock(wrapped),
          packed -> sendRuns(writerPeer, packed.block()));
    } else {
      sendRuns(writerPeer, wrapped);
      wrapped.release();
    }
  }

  @Override
  public void forward(BlockId id, List<Peer> destinations, int route, Listener<Relay> listener) {
    forward(id, destinations, BlockRoute.ofIndex(route), listener);
  }

  @Override
  public void forward(
      BlockId id, List<Peer> destinations, BlockRoute route, Listener<Relay> listener) {
    if (route.roles().getRankCount() > MAX_ROUTE_RANKS) {
      throw new ContractViolation("a route has more than " + MAX_ROUTE_RANKS + " ranks");
    }
    Lane.Entry entry = findEntry(id);
    if (entry != null && tryReserveCopies(entry, route, destinations.size())) {
      entry.forwardedCount += destinations.size();
      if (entry.forwardedCount > MAX_COPIES_PER_NODE * maxNodeCount) {
        throw new ContractViolation("it forwarded one block " + entry.forwardedCount + " times");
      }
      routeDestinations.addAll(destinations);
      observer.onSent(entry.block, destinations.size());
      var push = new BlockFrame.Push(listener.moduleId(), listener.index(), route);
      entry.recordRoute(push);
      sendBlock(destinations, push, entry.block.getBytes(), entry.copies);
    }
  }

  @Override
  public Optional<BlockRoute> findRoute(BlockId id, Listener<Relay> listener) {
    return Optional.ofNullable(findEntry(id))
        .map(entry -> entry.latest)
        .filter(
            push ->
                push.moduleId() == listener.moduleId() && push.listenerIndex() == listener.index())
        .map(BlockFrame.Push::route);
  }

  @Override
  public void keepConnected(List<Peer> peers) {
    links.keepConnected(isLive ? Links.Purpose.BLOCKS : Links.Purpose.TRIAL_BLOCKS, peers);
  }

  @Override
  public void share(BlockId id) {}

  @Override
  public boolean contains(BlockId id) {
    Lane lane = lanes.get(id.writerId());
    return lane != null && !lane.isMissing(id.sequence());
  }

  @Override
  public boolean hasLaneBacklog() {
    Lane.Entry oldest = findEntry(new BlockId(self.id(), getOrderedPosition(self.id()) + 1));
    return unorderedOwnBytes + writer.getWaitingBytes() > MIN_BACKLOG_BYTES
        || (oldest != null && clock.getNanos() - oldest.storedNanos > MIN_BACKLOG_NANOS);
  }

  @Override
  public void enterEpoch(Roster roster, Map<Long, Long> lanePositions) {
    maxNodeCount = Math.max(maxNodeCount, roster.getMembers().size());
    routeDestinations.removeIf(peer -> roster.getRank(peer.id()) < 0);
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
    transit.updateRoster(roster);
    repair.updateRoster(roster);
  }

  @Override
  public void demand(Cut cut, long holderId) {
    for (BlockId last : cut.lastBlocks()) {
      Lane lane = lanes.get(last.writerId());
      if (lane != null && last.sequence() > lane.getHeldPosition()) {
        lane.learn(last.sequence());
        watchGap(lane, holderId);
      }
    }
  }

  @Override
  public void requestOverdueBlocks(Peer source) {
    repair.requestFailedLanes(source);
  }

  @Override
  public void markOrdered(Cut cut) {
    for (BlockId last : cut.lastBlocks()) {
      Lane lane = requireNonNull(lanes.get(last.writerId()));
      if (last.writerId() == self.id() && last.sequence() > lane.getOrderedPosition()) {
        long writtenNanos = requireNonNull(lane.find(last.sequence())).storedNanos;
        orderingLatency.recordSample(clock.getNanos() - writtenNanos);
        announcer.recordOrdered(last.sequence());
        unorderedOwnBytes -= countSharedBytes(lane.getOrderedPosition(), last);
      }
      if (last.sequence() > lane.getOrderedPosition()) {
        repair.recordOrdered();
      }
      lane.markOrdered(last.sequence());
      lanesWithUnorderedBlocks.remove(lane);
      if (lane.getHeldPosition() > lane.getOrderedPosition()) {
        lanesWithUnorderedBlocks.add(lane);
      }
    }
  }

  @Override
  public void markStable(BlockId id, long slotIndex) {
    Lane lane = requireNonNull(lanes.get(id.writerId()));
    Lane.Entry entry = lane.removeEntry(id.sequence());
    Block block = entry.block;
    tail.addBlock(slotIndex, entry);
    stableBlocks.add(new StableBlock(slotIndex, block));

    if (lane.isClosedAndEmpty()) {
      lanes.remove(id.writerId());
    }
  }

  @Override
  public void releaseStableBlocks(long slotIndex) {
    while (!stableBlocks.isEmpty() && stableBlocks.element().slotIndex() <= slotIndex) {
      Block block = stableBlocks.remove().block();

      retainedBytes -= block.getByteCount();
      block.release();
    }
  }

  @Override
  public boolean tryHold(Cut cut) {
    for (BlockId last : cut.lastBlocks()) {
      Lane lane = lanes.get(last.writerId());
      if (lane == null || lane.getHeldPosition() < last.sequence()) {
        return false;
      }
    }
    List<Block> blocks = new ArrayList<>();
    for (BlockId last : cut.lastBlocks()) {
      if (last.writerId() != self.id()) {
        requireNonNull(lanes.get(last.writerId())).collectUnloggedBlocks(last.sequence(), blocks);
      }
    }
    CompletableFuture<?> fills = blockLog.prepareBlocks(blocks, workers::getExecutor);
    if (!fills.isDone()) {
      if (awaitedFills.isDone()) {
        awaitedFills = fills;
        workers.fireWhenDone(fills, retryTimer);
      }
      return false;
    }
    if (!blockLog.tryAddBlocks(blocks)) {
      retryTimer.scheduleIfIdle(RETRY_INTERVAL_NANOS);
      return false;
    }
    for (BlockId last : cut.lastBlocks()) {
      requireNonNull(lanes.get(last.writerId())).markLogged(last.sequence());
    }
    return true;
  }

  @Override
  public long getOrderedPosition(long writerId) {
    Lane lane = lanes.get(writerId);
    return lane == null ? 0 : lane.getOrderedPosition();
  }

  @Override
  public long getHeldPosition(long writerId) {
    Lane lane = lanes.get(writerId);
    return lane == null ? 0 : lane.getHeldPosition();
  }

  @Override
  public long getParentId(long writerId) {
    Lane lane = lanes.get(writerId);
    return lane == null ? 0 : lane.getParentId();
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
  public long getArrivalNanos(BlockId id) {
    Lane.Entry entry = findEntry(id);
    return entry == null ? 0 : entry.arrivalNanos;
  }

  @Override
  public long countSharedBytes(long afterSequence, BlockId last) {
    long byteCount = 0;
    for (long sequence = afterSequence + 1; sequence <= last.sequence(); sequence++) {
      byteCount += getBlock(new BlockId(last.writerId(), sequence)).getSharedByteCount();
    }
    return byteCount;
  }

  @Override
  public List<Peer> listRouteDestinations() {
    return List.copyOf(routeDestinations);
  }

  @Override
  public Statistics getStatistics() {
    return new Statistics(
        writer.getWrittenPosition(), receivedCount, pushedCount, storedBytes, retainedBytes);
  }

  @Override
  public long getStoredBytes() {
    return storedBytes;
  }

  @Override
  public boolean pollRunsInTransit(Peer writerPeer, long sentNanos, long pingTimeoutNanos) {
    Lane lane = lanes.get(writerPeer.id());
    return lane != null
        && transit.pollWrittenPosition(writerPeer, sentNanos).orElse(Long.MAX_VALUE)
            > lane.getOrderedPosition()
        && !transit.isUnreachable(writerPeer, pingTimeoutNanos);
  }

  @Override
  public boolean pollRunsQueued(Peer writerPeer, long sentNanos) {
    return pollFrameInTransit(writerPeer, sentNanos);
  }

  @Override
  public boolean pollLinkStalled(Peer writerPeer, long sentNanos) {
    return transit.pollLinkStalled(writerPeer, sentNanos);
  }

  public void setObserver(BlockObserver newObserver) {
    observer = newObserver;
  }

  public void setBlockLog(BlockLog log) {
    blockLog = log;
  }

  /** The node's log may have discarded any block of another writer that is not ordered. */
  public void resetLoggedPositions() {
    lanes.values().forEach(Lane::resetLoggedPosition);
  }

  /** Returns null if the block is missing, or stable. */
  public @Nullable Block findBlock(BlockId id) {
    Lane.Entry entry = findEntry(id);
    return entry == null ? null : entry.block;
  }

  public RepairTail getTail() {
    return tail;
  }

  /** Returns the blocks that are not stable. */
  public List<BlockId> listBlockIds() {
    return lanes.values().stream().flatMap(Lane::streamBlockIds).toList();
  }

  /** Adds {@code blocks} to the node's log, if it has space. The caller still owns them. */
  public boolean tryLogBlocks(List<Block> blocks) {
    return blockLog.tryAddBlocks(blocks);
  }

  /**
   * Counts the blocks up to {@code lanePositions} as ordered, whether or not they have arrived.
   * Then stores {@code blocks}, and continues this node's lane after them.
   */
  public void restore(Roster roster, Map<Long, Long> lanePositions, List<Block> blocks) {
    enterEpoch(roster, lanePositions);
    for (Peer voter : roster.getVoters()) {
      var last = new BlockId(voter.id(), lanePositions.getOrDefault(voter.id(), 0L));
      markOrdered(new Cut(List.of(last)));
      watchGap(requireNonNull(lanes.get(voter.id())), 0);
    }
    for (Block block : blocks) {
      // Every block of a former voter counts as ordered.
      Lane lane =
          lanes.computeIfAbsent(block.getId().writerId(), id -> new Lane(id, Long.MAX_VALUE));
      if (lane.find(block.getId().sequence()) != null) {
        block.release();
      } else if (lane.getWriterId() == self.id() && lane.isMissing(block.getId().sequence())) {
        onWritten(block);
      } else {
        store(lane, block);
      }
    }
    for (Lane lane : List.copyOf(lanes.values())) {
      if (!roster.isVoter(lane.getWriterId())) {
        closeLane(lane, Long.MAX_VALUE);
      } else if (lane.getWriterId() == self.id()) {
        writer.continueAfter(lane.getHeldPosition());
      }
    }
  }

  /** Follows the {@link #restore} of a successor. */
  public void recordTakeover() {
    repair.recordTakeover(lanes.values());
  }

  /** Frames for {@code node} go to another member from now on. */
  public void recordNewDelegate(Peer node) {
    transit.recordNewDelegate(node);
  }

  /** Frees every block. The store must receive no further calls. */
  public void close() {
    writer.close();
    outgoingRuns.close();
    releaseStableBlocks(Long.MAX_VALUE);
    tail.restartAt(0);
    List.copyOf(lanes.values()).forEach(lane -> closeLane(lane, 0));
  }

  /** A majority holds the ordered blocks, so a node that lacks one gets it from a neighbor. */
  private void onRoutingRoster(Roster roster, List<Peer> newLeaves) {
    repair.updateRoster(roster);
    announcer.updateRoster(roster);
    isLeaf = !roster.isEligible(self);
    adoptedWriterIds =
        roster.getLeader().equals(self)
            ? roster.getDemotedMembers().stream().map(Peer::id).collect(Collectors.toSet())
            : Set.of();
    if (newLeaves.isEmpty() || isLeaf) {
      return;
    }
    for (Lane lane : lanesWithUnorderedBlocks) {
      long writerId = lane.getWriterId();
      if (writerId == self.id() || adoptedWriterIds.contains(writerId)) {
        LongStream.rangeClosed(lane.getOrderedPosition() + 1, lane.getHeldPosition())
            .forEach(sequence -> multicast.reroute(new BlockId(writerId, sequence)));
      }
    }
  }

  private void onFrame(Peer source, BlockFrame header, ByteBuf body) {

    switch (header) {
      case BlockFrame.Append _ -> writer.append(Block.parse(body));
      case BlockFrame.Push push -> onPush(source, push, body);
      case BlockFrame.Repair _ -> onRepair(source, body);
      case BlockFrame.Probe probe -> transit.answerProbe(source, probe, writer.flushRuns());
    }
  }

  private void onPush(Peer source, BlockFrame.Push push, ByteBuf body) {
    BlockId id = Block.peekId(body);
    Lane lane = lanes.get(id.writerId());
    if (lane == null) {
      return;
    }
    Lane.Entry entry = lane.find(id.sequence());
    boolean isNew = lane.isMissing(id.sequence());
    if (isNew) {
      entry = storeFrame(lane, body);
      if (id.sequence() <= lane.getHeldPosition()) {
        lane.recordSource(source.id());
      }
    } else {
      duplicateBlocks.increment();
    }
    if (entry == null || entry.received == null) {
      pushedCount++;
      boolean wasPulled = !isNew && id.writerId() != self.id() && push.route().attempt() == 0;
      repair.recordPush(source, lane, id.sequence(), wasPulled);
      watchGap(lane, source.id());
    }
    if (entry != null
        && (entry.received == null || push.route().attempt() > entry.received.route().attempt())) {
      entry.received = push;
      entry.recordRoute(push);
      Listener<Relay> listener = new Listener<>(push.moduleId(), push.listenerIndex());
      context.getReplier(BlockStore.SERVICE, listener).onBlock(id, push.route().index(), source);
    }
    if (isNew) {
      rerouteIfAdopted(id);
    }
  }

  /**
   * An overload leaves a whole window unordered. New routes for all of it would saturate their
   * origin, and so cause the next change of roles. The other blocks keep their routes, or are
   * pulled.
   */
  private boolean tryReserveCopies(Lane.Entry entry, BlockRoute route, int copyCount) {
    boolean isRelayed = entry.received != null && entry.received.route().equals(route);
    return route.attempt() == 0
        || isRelayed
        || rerouteBudget.trySpend((long) copyCount * entry.block.getByteCount(), clock.getNanos());
  }

  private void rerouteIfAdopted(BlockId id) {
    if (adoptedWriterIds.contains(id.writerId())) {
      multicast.reroute(id);
    }
  }

  private void onRepair(Peer source, ByteBuf body) {
    BlockId id = Block.peekId(body);
    Lane lane = lanes.get(id.writerId());
    if (lane == null) {
      return;
    }
    boolean isNew = lane.isMissing(id.sequence());
    if (isNew) {
      storeFrame(lane, body);
      repairedBlocks.increment();
      watchGap(lane, source.id());
      rerouteIfAdopted(id);
    } else {
      duplicateBlocks.increment();
    }
    repair.recordAnswer(source, lane, id.sequence(), !isNew);
  }

  private void onRepairRequest(Peer source, BlockRepair.Request request) {
    for (long sequence : request.sequences()) {
      var id = new BlockId(request.writerId(), sequence);
      Lane.Entry entry = findEntry(id);
      RepairTail.StableEntry stable = tail.findEntry(id);
      if (entry != null) {
        answerRepair(source, entry.block.getBytes(), entry.copies);
      } else if (stable != null) {
        answerRepair(source, stable.bytes(), stable.copies());
      }
    }
  }

  private void answerRepair(Peer source, ByteBuf bytes, SentCopies copies) {
    if (!copies.mayBeInTransit(
            source,
            transit.getTermStartNanos(source),
            clock.getNanos(),
            sentNanos -> transit.pollWrittenPosition(source, sentNanos).isEmpty())
        && repair.tryReserveAnswer(source, bytes.readableBytes())) {
      sendBlock(List.of(source), new BlockFrame.Repair(), bytes, copies);
    }
  }

  private boolean pollFrameInTransit(Peer destination, long sentNanos) {
    return transit.pollWrittenPosition(destination, sentNanos).isEmpty()
        && !transit.isUnreachable(destination, TimingConfig.DEFAULT.toleratedPauseNanos());
  }

  private void sendBlock(
      List<Peer> destinations, BlockFrame header, ByteBuf bytes, SentCopies copies) {
    copies.recordCopy(destinations, clock.getNanos());
    channel.send(destinations, header, bytes);
  }

  /** Returns true. */
  private boolean sendRuns(Peer writerPeer, Block runs) {
    channel.send(List.of(writerPeer), new BlockFrame.Append(), runs.getBytes());
    return true;
  }

  private void sendPackedRuns() {
    outgoingRuns.passResults();
  }

  private void retryRefusedBlocks() {
    events.onBlocksHeld();
    writer.writeWaitingBlocks();
  }

  /** A successor must not give the sequence of a block that was sent to another one. */
  private boolean tryWriteBlock(PackedBlock packed) {
    if (!blockLog.tryAddOwnBlock(packed, unorderedOwnBytes)) {
      retryTimer.scheduleIfIdle(RETRY_INTERVAL_NANOS);
      return false;
    }
    packed.block().retain();
    onWritten(packed.block());
    return true;
  }

  private void onWritten(Block block) {
    store(requireNonNull(lanes.get(self.id())), block);
    unorderedOwnBytes += block.getSharedByteCount();
    multicast.disseminate(block.getId());
    announcer.recordWritten(block.getId().sequence());
  }

  private Lane.Entry storeFrame(Lane lane, ByteBuf body) {
    Lane.Entry entry = store(lane, Block.parse(body));
    receivedCount++;
    Block block = entry.block;
    // A small block is decompressed on this thread, and a starved host receives many in one turn.
    if (block.getId().sequence() <= lane.getHeldPosition() && !turnBudget.isExhausted()) {
      blockLog.prefetchBlock(block, workers.getExecutor(block.getUncompressedByteCount()));
    }
    return entry;
  }

  private Lane.Entry store(Lane lane, Block block) {
    Lane.Entry entry = new Lane.Entry(block, clock.getNanos());
    entry.arrivalNanos = platform.nanoTime();
    observer.onStored(block, entry.arrivalNanos);
    repair.recordStored(block.getByteCount());
    rerouteBudget.recordStored(block.getByteCount());
    storedBytes += block.getByteCount();
    retainedBytes += block.getByteCount();

    if (lane.store(entry)) {
      lanesWithUnorderedBlocks.add(lane);
      events.onBlocksHeld();
    }
    return entry;
  }

  private void watchGap(Lane lane, long holderId) {
    if (isLive) {
      repair.watchLane(lane, holderId);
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
