package org.baton.core.slot;

import java.util.List;
import org.baton.core.state.Command;
import org.baton.spi.service.Cut;
import org.baton.spi.service.Round;

/**
 * One entry of the log. Executing it delivers {@code runs}, then applies {@code commands}.
 *
 * @param previousRound the round of the slot before this one
 * @param stateHash that of the proposer after {@link #getStateSlot}. See {@link StateHashes}
 */
public record Slot(
    Round round,
    long index,
    Round previousRound,
    long proposerId,
    RunSequence runs,
    List<Command> commands,
    long stateAge,
    int stateHash) {
  /** Returns the last slot that the proposer had executed. */
  public long getStateSlot() {
    return index - stateAge;
  }

  public Cut getCut() {
    return runs.cut();
  }

  public Position getPosition() {
    return new Position(round, index);
  }

  public Position getPreviousPosition() {
    return new Position(previousRound, index - 1);
  }

  /** Tells whether an election appended this slot, as the first of its round. */
  public boolean isOpening() {
    return round.ownerId() != 0 && !round.equals(previousRound);
  }
}
