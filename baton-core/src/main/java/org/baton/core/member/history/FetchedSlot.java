package org.baton.core.member.history;

import java.util.Optional;
import org.baton.core.slot.ExecutedSlot;
import org.baton.core.state.GroupState;

/**
 * A slot of a gap, ready for the application. Its messages are valid until {@code release} runs.
 *
 * @param state the state after the slot, if the archives have it
 */
public record FetchedSlot(ExecutedSlot slot, Optional<GroupState> state, Runnable release) {
  static FetchedSlot from(HistoryEntry entry) {
    return new FetchedSlot(
        entry.slot().toExecutedSlot(entry.position()), entry.slot().state(), entry::release);
  }
}
