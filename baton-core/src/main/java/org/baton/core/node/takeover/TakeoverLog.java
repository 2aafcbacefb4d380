package org.baton.core.node.takeover;

import org.baton.core.node.skip.SkipModule;
import org.baton.core.node.skip.ReplicatedModules;
import org.baton.core.node.skip.NodeSnapshot;
import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.memory.LogWriter;
import org.baton.core.memory.NodeMemory;
import org.baton.core.memory.Reserve;
import org.baton.core.node.block.BlockStoreModule;
import org.baton.core.node.durability.DurabilityModule;
import org.baton.core.node.durability.SavedDurability;
import org.baton.core.node.execution.DeliveryModule;
import org.baton.core.node.execution.SavedExecution;
import org.baton.core.node.execution.SavedState;
import org.baton.core.node.liveness.LivenessModule;
import org.baton.core.node.log.ReplicatedLog;
import org.baton.core.node.log.SavedReplica;
import org.baton.core.node.stream.NodeLog;
import org.baton.core.node.stream.RecordTypes;
import org.baton.core.slot.Slot;
import org.baton.spi.Roster;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.BlockId;
import org.jspecify.annotations.Nullable;

/**
 * Keeps in the node's log what a successor needs to continue as the same participant: the promise,
 * the stable snapshot, the slots and blocks after it, and the result of executing them.
 *
 * <p>A turn of the node side runs until the stack is idle. One commit then publishes its changes
 * together with its part of the stream, and only after that are its frames sent. A takeover
 * therefore discards whole turns of which nobody knows, and executes no slot twice. The log's
 * checkpoint is the position from which a successor reads.
 */
public final class TakeoverLog {
  private static final Codec<Slot> SLOT_CODEC = Codec.of(Slot.class);
  private static final Codec<SavedReplica> REPLICA_CODEC = Codec.of(SavedReplica.class);
  private static final Codec<SavedState> STATE_CODEC = Codec.of(SavedState.class);
  private static final Codec<SavedResults> RESULTS_CODEC = Codec.of(SavedResults.class);
  private static final Codec<NodeSnapshot.Results> STABLE_RESULTS_CODEC = Codec.of(NodeSnapshot.Results.class);

  record SavedResults(NodeSnapshot.Results results, Map<Long, Long> silences) {}

  private final NodeLog nodeLog;
  private final LogWriter writer;
  private final ReplicatedModules modules;
 private final SkipModule snapshots;
 private final LivenessModule liveness;
  private final SavedValue<SavedReplica> savedReplica;
  private final SavedValue<SavedState> savedState;
  private final SavedValue<SavedResults> savedResults;
 private final SavedValue<SavedState> stableState;
 private final SavedValue<NodeSnapshot.Results> stableResults;

  /** The last record of each slot index. */
  private final TreeMap<Long, Long> slotPositions = new TreeMap<>();

  /** The values of {@link #slotPositions}, which a compaction takes out of order. */
  private final TreeSet<Long> sortedSlotPositions = new TreeSet<>();

  private @Nullable SavedResults results;

  public TakeoverLog(NodeLog nodeLog, ReplicatedModules modules, SkipModule snapshots, LivenessModule liveness) {
 this.snapshots = snapshots;
 this.liveness = liveness;
 this.nodeLog = nodeLog;
    this.writer = nodeLog.getWriter();
    this.modules = modules;
    savedReplica = new SavedValue<>(writer, RecordTypes.REPLICA, REPLICA_CODEC);
    savedState = new SavedValue<>(writer, RecordTypes.STATE, STATE_CODEC);
    savedResults = new SavedValue<>(writer, RecordTypes.RESULTS, RESULTS_CODEC);
 stableState = new SavedValue<>(writer, RecordTypes.STABLE_STATE, STATE_CODEC);
 stableResults = new SavedValue<>(writer, RecordTypes.STABLE_RESULTS, STABLE_RESULTS_CODEC);
  }

  /** Appends what has changed. Called when the stack is idle, and the log has all its blocks. */
  public void saveChanges() {
    SavedReplica replica = modules.log().saveReplica();
    for (Slot slot : modules.log().takeUnsavedSlots(results == null)) {
      setSlotPosition(slot.index(), writer.append(RecordTypes.SLOT, SLOT_CODEC.encode(slot)));
    }
    retainSlotsOf(replica);
    if (nodeLog.tryRelocateBlocks(modules.store())) {
      relocateSlots();
    }
    Map<Long, Long> silences = liveness.saveSilences();
    if (results == null
        || !results.silences().equals(silences)
        || results.results().execution().position().index() != modules.delivery().getExecutedSlot()) {
      results =
          new SavedResults(
              modules.saveResults(), silences);
    }
    long retainedPosition = nodeLog.getFloorPosition();
    if (!slotPositions.isEmpty()) {
      retainedPosition = Math.min(retainedPosition, sortedSlotPositions.first());
    }
    long position = Math.min(retainedPosition, savedReplica.save(replica, retainedPosition));
    position =
        Math.min(position, savedState.save(modules.delivery().saveState(), retainedPosition));
    position = Math.min(position, savedResults.save(results, retainedPosition));
    NodeSnapshot stable = snapshots.getStableSnapshot();
    position = Math.min(position, stableState.save(stable.state(), retainedPosition));
    position = Math.min(position, stableResults.save(stable.results(), retainedPosition));
    nodeLog.setRecoveryPosition(position);
    writer.setCheckpoint(position);
  }

  /** No successor is left, and the records will become outdated. */
  public void discard() {
    results = null;
    savedReplica.clear();
    savedState.clear();
    savedResults.clear();
 stableState.clear();
 stableResults.clear();
    nodeLog.setRecoveryPosition(Long.MAX_VALUE);
    writer.setCheckpoint(NodeMemory.NO_POSITION);
  }

  /**
   * Gives the new modules of {@code node} the state of its last commit. It copies only the blocks
   * that this member will deliver, because those may outlive the term. The log has only the slots after the stable snapshot, so no lag of another node lengthens this.
   */
  public void restoreModules(Peer node, ByteBufAllocator allocator) {
    Map<Integer, Long> lastPositions = new HashMap<>();
    Map<Long, Slot> slots = new HashMap<>();
    Map<BlockId, Block> blocksById = new LinkedHashMap<>();
    for (long position = writer.getState().checkpoint();
        position < writer.getEnd();
        position = writer.getNextPosition(position)) {
      int type = writer.getType(position);
      lastPositions.put(type, position);
      if (type == RecordTypes.BLOCK) {
        Block block = Block.borrow(writer.read(position), allocator);
        blocksById.put(block.getId(), block);
        nodeLog.restoreBlock(block.getId(), position);
      } else if (type == RecordTypes.SLOT) {
        Slot slot = SLOT_CODEC.decode(SavedValue.readBytes(writer, position));
        slots.put(slot.index(), slot);
        setSlotPosition(slot.index(), position);
      }
    }
    SavedReplica replica = savedReplica.load(lastPositions);
    SavedState state = savedState.load(lastPositions);
    results = savedResults.load(lastPositions);
    retainSlotsOf(replica);
    Roster roster = state.state().createRoster(node);
    liveness.restoreSilences(results.silences(), roster);
    SavedExecution execution = results.results().execution();
    List<Block> blocks = new ArrayList<>(blocksById.values());
    blocks.replaceAll(
        block ->
            execution.isResolved(block.getId())
                ? block.viewSmallestForm()
                : block.retainSmallestForm());
    // A follower's copies can include unordered blocks, which lay between the unloaded ones.
    blocks.addAll(
        nodeLog.restoreUnloadedBlocks(
            execution.position().index(),
            id ->
                !blocksById.containsKey(id)
                    && (execution.isResolved(id) || !roster.isVoter(id.writerId()))));
    blocks.sort(Comparator.comparingLong(block -> block.getId().sequence()));
    snapshots.setStableSnapshot(
        new NodeSnapshot(stableState.load(lastPositions), stableResults.load(lastPositions)));
    modules.restore(new NodeSnapshot(state, results.results()), roster, blocks);
    modules
        .log()
        .restore(replica, slotPositions.keySet().stream().map(slots::get).toList(), roster);
  }

  private void retainSlotsOf(SavedReplica replica) {
    forgetSlots(slotPositions.headMap(replica.base().index(), true));
    forgetSlots(slotPositions.tailMap(replica.lastIndex(), false));
  }

  private void forgetSlots(Map<Long, Long> positions) {
    positions.values().forEach(sortedSlotPositions::remove);
    positions.clear();
  }

  private void setSlotPosition(long slotIndex, long position) {
    Optional.ofNullable(slotPositions.put(slotIndex, position))
        .ifPresent(sortedSlotPositions::remove);
    sortedSlotPositions.add(position);
  }

  /**
   * Appends the slots again that lie before all blocks, as far as there is space. The copies may
   * use the spare part of the reserve, because the originals can retain every unreserved chunk.
   */
  private void relocateSlots() {
    long floorPosition = nodeLog.getFloorPosition();
    long maxReserveEnd = writer.getEnd() + writer.measureSpareReserveBytes();
    for (Map.Entry<Long, Long> slot : slotPositions.entrySet()) {
      if (slot.getValue() < floorPosition) {
        ByteBuffer record = writer.read(slot.getValue());
        int byteCount = record.remaining();
        Reserve reserve =
            writer.getEnd() + byteCount < maxReserveEnd ? Reserve.PROTOCOL : Reserve.NONE;
        long position =
            writer.tryAppend(RecordTypes.SLOT, byteCount, reserve, body -> body.put(record));
        if (position == NodeMemory.NO_POSITION) {
          return;
        }
        setSlotPosition(slot.getKey(), position);
      }
    }
  }
}
