package org.baton.core.node.takeover;

import static java.util.Objects.requireNonNull;

import io.netty.buffer.ByteBufAllocator;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.baton.api.Peer;
import org.baton.core.block.Block;
import org.baton.core.memory.LogWriter;
import org.baton.core.memory.NodeMemory;
import org.baton.core.node.execution.SavedState;
import org.baton.core.node.liveness.LivenessModule;
import org.baton.core.node.log.SavedReplica;
import org.baton.core.node.skip.NodeSnapshot;
import org.baton.core.node.skip.ReplicatedModules;
import org.baton.core.node.skip.SkipModule;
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
  private static final Codec<NodeSnapshot.Results> STABLE_RESULTS_CODEC =
      Codec.of(NodeSnapshot.Results.class);

  record SavedResults(NodeSnapshot.Results results, Map<Long, Long> silences) {}

  private record SavedSlot(Slot slot, long position) {}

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
  private final SavedSlots savedSlots;
  private @Nullable SavedState state;
  private @Nullable SavedResults results;

  public TakeoverLog(NodeLog nodeLog, SkipModule snapshots, LivenessModule liveness) {
    this.snapshots = snapshots;
    this.liveness = liveness;
    this.nodeLog = nodeLog;
    this.writer = nodeLog.getWriter();
    this.modules = snapshots.getModules();
    savedSlots = new SavedSlots(writer, modules.log());
    savedReplica = new SavedValue<>(writer, RecordTypes.REPLICA, REPLICA_CODEC);
    savedState = new SavedValue<>(writer, RecordTypes.STATE, STATE_CODEC);
    savedResults = new SavedValue<>(writer, RecordTypes.RESULTS, RESULTS_CODEC);
    stableState = new SavedValue<>(writer, RecordTypes.STABLE_STATE, STATE_CODEC);
    stableResults = new SavedValue<>(writer, RecordTypes.STABLE_RESULTS, STABLE_RESULTS_CODEC);
  }

  /**
   * Appends what has changed, and returns the position from which a successor reads. Called after
   * the turn's records of the stream, when the log has all its blocks.
   */
  public long saveChanges() {
    SavedReplica replica = modules.log().saveReplica();
    savedSlots.save(replica, results == null);
    Map<Long, Long> silences = liveness.saveSilences();
    if (results == null
        || !results.silences().equals(silences)
        || results.results().execution().position().index()
            != modules.delivery().getExecutedSlot()) {
      state = modules.delivery().saveState();
      results = new SavedResults(modules.saveResults(), silences);
      Predicate<BlockId> isResolved = results.results().execution().createResolvedTest();
      nodeLog.resolveBlocks(isResolved.or(id -> modules.store().findBlock(id) == null));
    }
    savedSlots.renewRecords(nodeLog.renewOldBlocks(modules.store()));
    long retainedPosition = Math.min(nodeLog.getFirstBlockPosition(), savedSlots.getMinPosition());
    boolean isShort = nodeLog.isCompactionDue();
    NodeSnapshot stable = snapshots.getStableSnapshot();
    long position =
        Math.min(retainedPosition, savedReplica.save(replica, retainedPosition, isShort));
    position =
        Math.min(position, savedState.save(requireNonNull(state), retainedPosition, isShort));
    position = Math.min(position, savedResults.save(results, retainedPosition, isShort));
    position = Math.min(position, stableState.save(stable.state(), retainedPosition, isShort));
    position = Math.min(position, stableResults.save(stable.results(), retainedPosition, isShort));
    writer.setCheckpoint(position);
    return position;
  }

  /** No successor is left, and the records will become outdated. */
  public void discard() {
    results = null;
    savedReplica.clear();
    savedState.clear();
    savedResults.clear();
    stableState.clear();
    stableResults.clear();

    writer.setCheckpoint(NodeMemory.NO_POSITION);
  }

  /**
   * Gives the new modules of {@code node} the state of its last commit. It copies the blocks in
   * their compressed form, so the delegate pins none of them. The log starts at the stable
   * snapshot, so the lag of another node does not lengthen this.
   */
  public void restoreModules(Peer node, ByteBufAllocator allocator) {
    Map<Integer, Long> lastPositions = new HashMap<>();
    TreeMap<Long, SavedSlot> slots = new TreeMap<>();
    NavigableSet<Long> blockRecords = new TreeSet<>();
    for (long position = writer.getState().checkpoint();
        position < writer.getEnd();
        position = writer.getNextPosition(position)) {
      int type = writer.getType(position);
      lastPositions.put(type, position);
      if (type == RecordTypes.BLOCK) {
        blockRecords.add(position);
      } else if (type == RecordTypes.BLOCKS_CONFIRMED) {
        for (ByteBuffer body = writer.read(position); body.hasRemaining(); ) {
          blockRecords.add(body.getLong());
        }
      } else if (type == RecordTypes.SLOT) {
        Slot slot = SLOT_CODEC.decode(SavedValue.readBytes(writer, position));
        slots.put(slot.index(), new SavedSlot(slot, position));
      }
    }
    SequencedMap<BlockId, Long> blockPositions = new LinkedHashMap<>();
    for (long position : blockRecords.tailSet(writer.getState().checkpoint())) {
      blockPositions.putLast(Block.borrow(writer.read(position), allocator).getId(), position);
    }
    SavedReplica replica = savedReplica.load(lastPositions);
    state = savedState.load(lastPositions);
    results = savedResults.load(lastPositions);
    slots
        .keySet()
        .removeIf(index -> index <= replica.base().index() || index > replica.lastIndex());
    slots.forEach((index, saved) -> savedSlots.addRecord(index, saved.position()));
    Roster roster = state.state().createRoster(node);
    liveness.restoreSilences(results.silences(), roster);
    Predicate<BlockId> isResolved = results.results().execution().createResolvedTest();
    List<Block> blocks = new ArrayList<>();
    blockPositions.forEach(
        (id, position) -> {
          // A block below the floor is resolved, or the predecessor has discarded it.
          if (position >= writer.getState().floor()
              || isResolved.test(id)
              || !roster.isVoter(id.writerId())) {
            blocks.add(Block.borrow(writer.read(position), allocator).retainSmallestForm());
            nodeLog.restoreBlock(id, position);
          }
        });
    blocks.sort(Comparator.comparingLong(block -> block.getId().sequence()));
    snapshots.setStableSnapshot(
        new NodeSnapshot(stableState.load(lastPositions), stableResults.load(lastPositions)));
    modules.restore(new NodeSnapshot(state, results.results()), roster, blocks);
    modules.log().restore(replica, slots.values().stream().map(SavedSlot::slot).toList(), roster);
  }
}
