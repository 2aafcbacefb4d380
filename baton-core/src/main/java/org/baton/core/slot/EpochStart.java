package org.baton.core.slot;

import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.Restart;
import org.baton.api.SwapRecord;
import org.baton.api.View;
import org.baton.core.state.GroupState;
import org.baton.spi.codec.Since;
import org.baton.spi.service.Round;

/**
 * Everything that a member needs to execute the log from the start of an epoch.
 *
 * @param slotIndex the last slot of the preceding epoch
 * @param slotRound the round of that slot
 * @param orderedIndex the index of the last message of the preceding epoch
 * @param lanePositions the last ordered block of each voting node's lane, by node id
 * @param senderSequences the last delivered message of each voter, by member id
 * @param viewId the epoch in which the voters last changed, or 0 in a provisional generation
 * @param viewIndex the index of the last message before that epoch
 * @param restartNotice present from a restart up to the epoch that announces the first view
 * @param timeMicros the group time after that last slot
 */
public record EpochStart(
    long slotIndex,
    Round slotRound,
    long orderedIndex,
    GroupState state,
    Map<Long, Long> lanePositions,
    Map<Long, Long> senderSequences,
    long viewId,
    long viewIndex,
    Optional<RestartNotice> restartNotice,
    @Since(2) long timeMicros,
    @Since(2) SenderNames names) {
  /**
   * What the application learns just before the first view after a restart. A provisional
   * generation makes no callback, because the next restart may discard it.
   *
   * @param swaps the events of the swap that the restart aborted, and of any swap since
   */
  public record RestartNotice(Restart restart, List<SwapRecord> swaps) {
    public RestartNotice addSwaps(List<SwapRecord> later) {
      return new RestartNotice(restart, Stream.concat(swaps.stream(), later.stream()).toList());
    }

    public Stream<SlotEvent> streamEvents() {
      return Stream.concat(
          Stream.of(new SlotEvent.RestartEvent(restart)),
          swaps.stream().map(SlotEvent.SwapEvent::new));
    }
  }

  /** Creates the start of an epoch that announces no restart. */
  public EpochStart(
      long slotIndex,
      Round slotRound,
      long orderedIndex,
      GroupState state,
      Map<Long, Long> lanePositions,
      Map<Long, Long> senderSequences,
      long viewId,
      long viewIndex) {
    this(
        slotIndex,
        slotRound,
        orderedIndex,
        state,
        lanePositions,
        senderSequences,
        viewId,
        viewIndex,
        Optional.empty(),
        0,
        SenderNames.NONE);
  }

  public static EpochStart found(Peer founder, List<ModuleSpec> modules) {
    return found(GroupState.found(founder, modules));
  }

  public static EpochStart found(GroupState state) {
    return new EpochStart(0, Round.firstOf(0), 0, state, Map.of(), Map.of(), 1, 0);
  }

  /** Starts a provisional generation, which has no view yet. */
  public static EpochStart startGeneration(
      GroupState state, Optional<RestartNotice> notice, long timeMicros, SenderNames names) {
    long recoveredIndex = notice.map(it -> it.restart().recoveredIndex()).orElse(0L);
    Round round = Round.firstOf(state.getEpoch() - 1);
    return new EpochStart(
        0,
        round,
        recoveredIndex,
        state,
        Map.of(),
        Map.of(),
        0,
        recoveredIndex,
        notice,
        timeMicros,
        names);
  }

  public View getView() {
    return new View(viewId, viewIndex, state.membership().voters());
  }
}
