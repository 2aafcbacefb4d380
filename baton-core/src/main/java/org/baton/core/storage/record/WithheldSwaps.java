package org.baton.core.storage.record;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.baton.api.SwapRecord;
import org.baton.core.slot.EpochStart;
import org.baton.core.slot.SlotEvent;
import org.baton.core.state.GroupState;

/**
 * The swap events that the group's state includes, but that no application has received. They wait
 * in an {@link EpochStart.RestartNotice}, and the next restart takes them over if the first view is
 * never announced.
 *
 * @param awaitsFirstView later events are withheld too
 */
public record WithheldSwaps(boolean awaitsFirstView, List<SwapRecord> events) {
  public static final WithheldSwaps NONE = new WithheldSwaps(false, List.of());

  public static WithheldSwaps of(Optional<EpochStart.RestartNotice> notice) {
    return notice.map(it -> new WithheldSwaps(true, it.swaps())).orElse(NONE);
  }

  /**
   * Returns what is withheld after a slot that changes the state from {@code before} to {@code
   * after}.
   */
  public WithheldSwaps applySlot(
      List<SlotEvent> eventsBefore, GroupState before, GroupState after) {
    if (!awaitsFirstView
        || eventsBefore.stream().anyMatch(SlotEvent.RestartEvent.class::isInstance)) {
      return NONE;
    }
    List<SwapRecord> withheld = new ArrayList<>(after.deployment().history().listRecords());
    withheld.removeAll(before.deployment().history().listRecords());
    withheld.addAll(0, events);
    return new WithheldSwaps(true, List.copyOf(withheld));
  }
}
