package org.baton.core.node.stream;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import org.baton.core.block.Block;
import org.baton.core.memory.LogWriter;
import org.baton.core.service.StreamRecord;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.slot.PackedRuns;
import org.baton.core.slot.SlotEvent;
import org.baton.core.state.Deployment;
import org.baton.core.state.Durability;
import org.baton.core.state.Features;
import org.baton.core.state.GroupSettings;
import org.baton.core.state.GroupState;
import org.baton.core.state.Membership;
import org.baton.core.state.ShutdownPhase;
import org.baton.spi.codec.Codec;

/**
 * Appends the stream to the node's log. An executed slot refers to the records of its blocks:
 *
 * <pre>
 * size   field
 *    8   {@link NodeLog#getFloorPosition}
 *   33   slot index, first and last message index, group time, whether it archives the state
 *   16   {@link ExecutedSlot#estimateSize}
 *    4   block count; then 8 per block: its position
 *    4   run count; then the table of {@link PackedRuns}
 *    4   length of the encoded {@link Effects}, or 0; then their bytes
 * </pre>
 */
final class StreamEncoder {
  static final Codec<StreamRecord.Notice> NOTICE_CODEC = Codec.of(StreamRecord.Notice.class);
  static final Codec<Effects> EFFECTS_CODEC = Codec.of(Effects.class);
  private static final int FIXED_SLOT_BYTES = 69;
  private static final byte[] NO_BYTES = {};

  /** What every member needs of a slot, besides its messages. */
  record Effects(
      List<SlotEvent> eventsBefore,
      List<SlotEvent> eventsAfter,
      Optional<EpochStart> nextEpoch,
      Optional<StateDelta> delta) {
    static final Effects NONE =
        new Effects(List.of(), List.of(), Optional.empty(), Optional.empty());
  }

  /** A {@link StreamRecord.NextState} without its unchanged parts. */
  record StateDelta(
      Optional<Membership> membership,
      Optional<Deployment> deployment,
      Optional<Durability> durability,
      Map<Long, Long> senderSequences,
      ShutdownPhase shutdown,
      Optional<Features> features,
      Optional<GroupSettings> settings) {
    StreamRecord.NextState applyTo(GroupState previous) {
      GroupState state =
          new GroupState(
              membership.orElse(previous.membership()),
              deployment.orElse(previous.deployment()),
              durability.or(previous::durability),
              shutdown,
              features.orElse(previous.features()),
              settings.orElse(previous.settings()));
      return new StreamRecord.NextState(state, senderSequences);
    }
  }

  private final NodeLog log;
  private Optional<GroupState> previousState = Optional.empty();

  StreamEncoder(NodeLog log) {
    this.log = log;
  }

  /** A member starts to read at a new epoch, so the encoder may have missed any earlier records. */
  void append(StreamRecord record) {
    LogWriter writer = log.getWriter();
    switch (record) {
      case StreamRecord.Executed executed -> appendSlot(executed.slot(), executed.change());
      case StreamRecord.Durable(long slotIndex, long snapshotTurnId) ->
          writer.append(
              RecordTypes.DURABLE,
              2 * Long.BYTES,
              body -> body.putLong(slotIndex).putLong(snapshotTurnId));
      case StreamRecord.Skipped skipped -> {
        previousState = Optional.of(skipped.state());
        writer.append(RecordTypes.SKIPPED, NOTICE_CODEC.encode(skipped));
      }
      case StreamRecord.Notice notice ->
          writer.append(RecordTypes.NOTICE, NOTICE_CODEC.encode(notice));
    }
  }

  private void appendSlot(ExecutedSlot slot, Optional<StreamRecord.StateChange> change) {
    Effects effects = collectEffects(slot, change);
    byte[] effectBytes = effects.equals(Effects.NONE) ? NO_BYTES : EFFECTS_CODEC.encode(effects);
    List<ExecutedSlot.DeliveredRun> runs = slot.getRuns();
    Map<Block, Integer> blockIndexes = new LinkedHashMap<>();
    runs.forEach(run -> blockIndexes.putIfAbsent(run.block(), blockIndexes.size()));
    int type =
        change.isPresent() || slot.archivesState()
            ? RecordTypes.EXECUTED_WITH_STATE
            : RecordTypes.EXECUTED;
    int byteCount =
        FIXED_SLOT_BYTES
            + Long.BYTES * blockIndexes.size()
            + PackedRuns.BYTES_PER_RUN * runs.size()
            + effectBytes.length;
    ExecutedSlot.Size size = slot.estimateSize();
    Consumer<ByteBuffer> bodyWriter =
        body -> {
          body.putLong(log.getFloorPosition()).putLong(slot.getSlotIndex());
          body.putLong(slot.getLastIndex() - slot.getMessageCount() + 1)
              .putLong(slot.getLastIndex())
              .putLong(slot.getTimeMicros());
          body.put((byte) (slot.archivesState() ? 1 : 0))
              .putLong(size.storedBytes())
              .putLong(size.uncompressedBytes())
              .putInt(blockIndexes.size());
          blockIndexes.keySet().forEach(block -> body.putLong(log.getBlockPosition(block.getId())));
          body.putInt(runs.size());
          PackedRuns.writeTable(runs, block -> requireNonNull(blockIndexes.get(block)), body);
          body.putInt(effectBytes.length).put(effectBytes);
        };
    log.getWriter().append(type, byteCount, bodyWriter);
  }

  private Effects collectEffects(ExecutedSlot slot, Optional<StreamRecord.StateChange> change) {
    Optional<EpochStart> nextEpoch = Optional.empty();
    Optional<StateDelta> delta = Optional.empty();
    if (change.isPresent()) {
      switch (change.get()) {
        case StreamRecord.NextEpoch(EpochStart start) -> nextEpoch = Optional.of(start);
        case StreamRecord.NextState next -> delta = Optional.of(computeDelta(next));
      }
      previousState = Optional.of(change.get().state());
    }

    return new Effects(slot.getEventsBefore(), slot.getEventsAfter(), nextEpoch, delta);
  }

  private StateDelta computeDelta(StreamRecord.NextState next) {
    return new StateDelta(
        findChange(next.state(), GroupState::membership),
        findChange(next.state(), GroupState::deployment),
        findChange(next.state(), GroupState::durability).flatMap(durability -> durability),
        next.senderSequences(),
        next.state().shutdown(),
        findChange(next.state(), GroupState::features),
        findChange(next.state(), GroupState::settings));
  }

  private <T> Optional<T> findChange(GroupState state, Function<GroupState, T> getPart) {
    Optional<T> part = Optional.of(getPart.apply(state));
    return part.equals(previousState.map(getPart)) ? Optional.empty() : part;
  }
}
