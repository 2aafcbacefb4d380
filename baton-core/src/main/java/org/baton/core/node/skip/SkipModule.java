package org.baton.core.node.skip;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.ByteBufUtil;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.node.block.BlockStoreModule;
import org.baton.core.node.block.RepairTail;
import org.baton.core.node.log.ReplicatedLog;
import org.baton.core.platform.Platform;
import org.baton.core.service.Group;
import org.baton.core.service.NodeMembers;
import org.baton.core.service.NodeRequest;
import org.baton.core.service.NodeStream;
import org.baton.core.service.PeerLiveness;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.Position;
import org.baton.core.state.Command;
import org.baton.core.state.GroupState;
import org.baton.core.state.Removal;
import org.baton.core.system.Counters;
import org.baton.core.system.LocalMember;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TimingConfig;
import org.baton.spi.ModuleContext;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Clock;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Keeps a snapshot of this node at a stable slot, and releases everything before it to the {@link
 * RepairTail}. A node that has fallen out of the others' tails continues at one of their snapshots,
 * and its members read the gap from the history. See model/skip.pml.
 *
 * <p>The public methods run between the handlers of a turn, while the stack is idle.
 */
public final class SkipModule implements ProtocolModule, Group.Events {
  private static final Logger LOG = PlainTextLogger.getLogger(SkipModule.class);

  private static final TimingConfig TIMING = TimingConfig.DEFAULT;
  private static final long SNAPSHOT_INTERVAL_NANOS = TIMING.getHeartbeatIntervalNanos() / 2;

  /** A node that lags by more skips, however fast it executes. */
  private static final long MAX_LAG_NANOS = 4 * TIMING.toleratedPauseNanos();

  /** An estimate of a slot's records in the node's log, without its blocks. */
  private static final long SLOT_BYTES = 1 << 10;

  /** A node of an earlier level takes each snapshot that it installs for durable. */
  private static final int UNDURABLE_SNAPSHOT_LEVEL = 3;

  private static final long MAX_UNSTABLE_BYTES = 128 << 20;
  private static final int SNAPSHOTS_PER_UNSTABLE_LIMIT = 16;
  private static final int MAX_SNAPSHOT_COUNT = 4 * SNAPSHOTS_PER_UNSTABLE_LIMIT;

  private final Peer self;
  private final Peer delegate;
  private final Platform platform;
  private final Clock clock;
  private final ByteBufAllocator allocator;
  private final NodeStream stream;
  private final NodeMembers members;
  private final ReplicatedModules modules;
  private final SnapshotTransfer transfer;
  private final LongSupplier logBytes;
  private final long maxBacklogBytes;
  private final Counters.Counter skipCount;

  /** Oldest first. The first one is offered to other nodes, and the others will replace it. */
  private final List<NodeSnapshot> snapshots = new ArrayList<>();

  /** Has this node's removal, and is not known to be durable. */
  private SnapshotTransfer.@Nullable Content finalContent;

  private long snapshotNanos;
  private List<Peer> nodes = List.of();
  private long departureSlot;
  private long consumedSlot;
  private long epoch;
  private int level;
  private boolean isVoter;

  // When this node last executed a current checkpoint or skipped, and the checkpoints since then.
  // That is platform time, because the module's clock omits the waits for a CPU.
  private long currentNanos;
  private long lateCheckpointCount;

  /**
   * The slots after the offered snapshot take at most a quarter of {@code logBytes}, once durable.
   */
  public SkipModule(
      ModuleContext context, LocalMember local, ReplicatedModules modules, LongSupplier logBytes) {
    this.self = local.self();
    this.delegate = local.member();
    this.clock = context.require(Clock.SERVICE);
    this.allocator = local.platform().getNetwork().getAllocator();
    this.stream = context.require(NodeStream.SERVICE);
    this.members = context.require(NodeMembers.SERVICE);
    this.modules = modules;
    this.transfer = new SnapshotTransfer(context, modules.store().getTail(), new LocalNode());
    this.logBytes = logBytes;
    this.platform = local.platform();
    this.currentNanos = platform.nanoTime();
    this.maxBacklogBytes = local.config().retentionBytes() / 4;
    this.skipCount = local.counters().register("node_skips");
    context.subscribe(Group.SERVICE, this);
    context.subscribe(NodeMembers.SERVICE, (_, request) -> onRequest(request));
    context.subscribe(
        PeerLiveness.SERVICE, (source, sourceEpoch, _) -> onProbe(source, sourceEpoch));
  }

  @Override
  public void onState(GroupState state, Roster roster) {
    if (!roster.getMembers().containsAll(nodes)) {
      departureSlot = modules.delivery().getExecutedSlot();
    }
    nodes = roster.getMembers();
    epoch = state.getEpoch();
    level = state.getLevel();
    isVoter = roster.isVoter(self.id());
    transfer.updateRoster(roster);
  }

  @Override
  public void onCheckpoint(Command.Checkpoint checkpoint) {
    consumedSlot = checkpoint.consumedSlot();
    if (modules.delivery().getExecutedSlot() >= modules.log().getStableSlot()) {
      currentNanos = platform.nanoTime();
      lateCheckpointCount = 0;
      transfer.postponeQuery(TIMING.getStallTimeoutNanos());
    } else {
      lateCheckpointCount++;
      if (isBacklogWorthExecuting()) {
        transfer.postponeQuery(TIMING.getGracePeriodNanos());
      }
    }
  }

  /**
   * After a skip, the blocks that are queued for this node arrive anyway, and its members fetch
   * them again. So it continues while it has half of the group's speed, unless the group waits for
   * it.
   */
  private boolean isBacklogWorthExecuting() {
    long nowNanos = clock.getNanos();
    long elapsedNanos = platform.nanoTime() - currentNanos;
    return estimateLagNanos()
            < Math.min(TIMING.toleratedPauseNanos() + elapsedNanos / 2, MAX_LAG_NANOS)
        && nowNanos - modules.log().getProgress().lastProgressNanos()
            < TIMING.getStallTimeoutNanos()
        && modules.store().getStatistics().retainedBytes() < maxBacklogBytes;
  }

  /** Returns how much this node has fallen behind since it was current, or since its last skip. */
  public long estimateLagNanos() {
    return lateCheckpointCount == 0
        ? 0
        : Math.max(
            platform.nanoTime()
                - currentNanos
                - lateCheckpointCount * TIMING.getHeartbeatIntervalNanos(),
            1);
  }

  private void onRequest(NodeRequest request) {
    if (request instanceof NodeRequest.ApplyRemoval removal) {
      transfer.recordRunningSource(removal.sourceNode());
    }
  }

  private void onProbe(Peer source, long sourceEpoch) {
    if (modules.delivery().isInGroup() && (sourceEpoch > epoch || modules.log().isBehind())) {
      transfer.recordRunningSource(source);
    }
  }

  public ReplicatedModules getModules() {
    return modules;
  }

  /** Returns the snapshot after which this node retains all slots and blocks. */
  public NodeSnapshot getStableSnapshot() {
    return snapshots.getFirst();
  }

  /** This node retains nothing from before {@code snapshot}. */
  public void setStableSnapshot(NodeSnapshot snapshot) {
    snapshots.clear();
    snapshots.add(snapshot);
    modules.store().getTail().restartAt(snapshot.getSlotIndex());
  }

  /** Precedes each turn, when the stream has all executed slots. */
  public void releaseStableSlots() {
    if (snapshots.isEmpty()) {
      return;
    }
    while (snapshots.size() > 1 && isReleasable(snapshots.get(1).getSlotIndex())) {
      snapshots.removeFirst();
    }
    long slotIndex = getStableSnapshot().getSlotIndex();
    RepairTail tail = modules.store().getTail();
    // No checkpoint says what a departed node has consumed, and it may be silent for any time.
    tail.trim(slotIndex, tail.getStartSlot() < departureSlot ? 0 : consumedSlot);
    modules.log().releaseSlots(slotIndex, tail.getStartSlot());
    modules.delivery().releaseBlocks(slotIndex);
  }

  /**
   * A durable slot does not wait to become stable if that would fill the node's log. The leader
   * bounds the blocks of the other slots, but not their number, which grows while the disks hang.
   */
  private boolean isReleasable(long slotIndex) {
    long slotCount = modules.delivery().getExecutedSlot() - getStableSnapshot().getSlotIndex();
    return slotCount * SLOT_BYTES > getMaxUnstableBytes()
        || slotIndex <= modules.log().getStableSlot()
        || (slotIndex <= getDurableSlot()
            && countBytesAfter(getStableSnapshot()) > getMaxUnstableBytes());
  }

  private long getDurableSlot() {
    return modules.durability().getDurablePoint().position().slotIndex();
  }

  private long getMaxUnstableBytes() {
    return Math.min(logBytes.getAsLong() / 4, MAX_UNSTABLE_BYTES);
  }

  private long countBytesAfter(NodeSnapshot snapshot) {
    return modules
        .log()
        .countSharedBytes(snapshot.getSlotIndex(), modules.delivery().getExecutedSlot());
  }

  /** Follows each turn. */
  public void takeSnapshotIfDue() {
    if (!modules.delivery().isInGroup() || (!snapshots.isEmpty() && !isSnapshotDue())) {
      return;
    }
    snapshotNanos = clock.getNanos();
    NodeSnapshot snapshot = modules.takeSnapshot();
    if (snapshots.isEmpty()) {
      setStableSnapshot(snapshot);
    } else {
      if (snapshots.size() == MAX_SNAPSHOT_COUNT) {
        snapshots.removeLast();
      }
      snapshots.add(snapshot);
    }
  }

  private boolean isSnapshotDue() {
    return modules.delivery().getExecutedSlot() > snapshots.getLast().getSlotIndex()
        && (clock.getNanos() - snapshotNanos >= SNAPSHOT_INTERVAL_NANOS
            || countBytesAfter(snapshots.getLast())
                > getMaxUnstableBytes() / SNAPSHOTS_PER_UNSTABLE_LIMIT);
  }

  /**
   * Installs a snapshot that has arrived, and tells whether it did. {@link ReplicatedLog#resume}
   * must then follow, once all modules know the state.
   */
  public boolean trySkipAhead() {
    SnapshotTransfer.Content content = pollUsableContent();
    long executedSlot = modules.delivery().getExecutedSlot();
    if (content == null
        || !modules.delivery().isInGroup()
        || content.snapshot().getSlotIndex() <= executedSlot) {
      return false;
    }
    NodeSnapshot snapshot = content.snapshot();
    if (!(isRemovedIn(snapshot) ? tryEndAsLeaver(snapshot) : tryInstall(content))) {
      return false;
    }
    long slotIndex = snapshot.getSlotIndex();
    LOG.info("{}: its node lags, and skips from slot {} to {}", delegate, executedSlot, slotIndex);
    skipCount.increment();
    currentNanos = platform.nanoTime();
    lateCheckpointCount = 0;
    stream.publish(describeGap());
    modules.durability().resumeAfterSkip(content.durableSlot());
    return true;
  }

  /**
   * A node ends at a snapshot without it, so that one waits until it is durable. The removal
   * notices bring the durable point.
   */
  private SnapshotTransfer.@Nullable Content pollUsableContent() {
    SnapshotTransfer.Content received = transfer.pollReceivedContent();
    if (received != null && !isRemovedIn(received.snapshot())) {
      return received;
    }
    if (received != null) {
      modules.durability().learnSyncedSlot(received.durableSlot());
    }
    SnapshotTransfer.Content oldest = finalContent != null ? finalContent : received;
    boolean isDurable =
        oldest != null && modules.durability().isDurable(oldest.snapshot().getSlotIndex());
    finalContent = isDurable ? null : oldest;
    return isDurable ? oldest : null;
  }

  private boolean isRemovedIn(NodeSnapshot snapshot) {
    return snapshot.state().state().membership().findNode(self.id()).isEmpty();
  }

  /** Returns the record with which a member continues after the executed slot. */
  public StreamRecord.Skipped describeGap() {
    return modules.takeSnapshot().describeGap();
  }

  /** A leaver reads the history up to its removal. An evicted member delivers only what it has. */
  private boolean tryEndAsLeaver(NodeSnapshot snapshot) {
    GroupState state = snapshot.state().state();
    if (state.membership().listRemovals(members.listMemberIds()).stream()
        .noneMatch(Removal::voluntary)) {
      return false;
    }
    modules.durability().restore(snapshot.results().durability(), state);
    modules.delivery().skipToRemoval(state, snapshot.results().execution());
    return true;
  }

  private boolean tryInstall(SnapshotTransfer.Content content) {
    List<Block> blocks = content.blocks().stream().map(this::parseBlock).toList();
    if (!modules.store().tryLogBlocks(blocks)) {
      blocks.forEach(Block::release);
      return false;
    }
    NodeSnapshot snapshot = content.snapshot();
    Roster roster = snapshot.state().state().createRoster(self);
    setStableSnapshot(snapshot);
    modules.restore(snapshot, roster, blocks);
    Position position = snapshot.results().execution().position();
    modules.log().skipTo(position, snapshot.state().epochStart(), roster);
    return true;
  }

  /** A decompressor needs a buffer of the same kind as the node's log. */
  private Block parseBlock(byte[] bytes) {
    ByteBuf buffer = allocator.buffer(bytes.length, bytes.length).writeBytes(bytes);
    try {
      return Block.parse(buffer);
    } finally {
      buffer.release();
    }
  }

  /** A learner's first snapshot need not be stable. It is promoted only once it is. */
  private final class LocalNode implements SnapshotTransfer.LocalNode {
    @Override
    public long getOfferedSlot() {
      if (!isVoter || snapshots.isEmpty()) {
        return 0;
      }
      return level >= UNDURABLE_SNAPSHOT_LEVEL || isOfferedSlotSettled()
          ? getStableSnapshot().getSlotIndex()
          : 0;
    }

    @Override
    public boolean isOfferedSlotSettled() {
      return getStableSnapshot().getSlotIndex()
          <= Math.max(getDurableSlot(), modules.log().getStableSlot());
    }

    @Override
    public SnapshotTransfer.Content readOfferedContent() {
      NodeSnapshot snapshot = getStableSnapshot();
      return new SnapshotTransfer.Content(
          snapshot,
          snapshot.results().execution().filter().openBlocks().stream()
              .map(open -> ByteBufUtil.getBytes(modules.store().getBlock(open.id()).getBytes()))
              .toList(),
          getDurableSlot());
    }

    @Override
    public boolean isNextSlotRefused() {
      ReplicatedLog log = modules.log();
      BlockStoreModule store = modules.store();
      return log.getHeldIndex() < log.getDecidedIndex()
          && log.getHeldIndex() == modules.delivery().getExecutedSlot()
          && log.getCut(log.getHeldIndex() + 1).lastBlocks().stream()
              .allMatch(last -> store.getHeldPosition(last.writerId()) >= last.sequence());
    }
  }
}
