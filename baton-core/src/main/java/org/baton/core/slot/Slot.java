package org.baton.core.slot;

import java.util.List;
import org.baton.core.state.Command;
import org.baton.spi.codec.Since;
import org.baton.spi.service.Cut;
import org.baton.spi.service.Round;

/**
 * One entry of the log. Executing it delivers {@code runs}, then applies {@code commands}.
 *
 * @param previousRound the round of the slot before this one
 * @param stateHash that of the proposer after {@link #getStateSlot}. See {@link StateHashes}
 * @param timeMicros the group time that the proposer has read, or 0
 */
public record Slot(
    Round round,
    long index,
    Round previousRound,
    long proposerId,
    RunSequence runs,
    List<Command> commands,
    long stateAge,
    int stateHash,
    @Since(2) long timeMicros) {
  /** Returns the last slot that the proposer had executed. */
  public long getStateSlot() {
    return index - stateAge;
  }

  public boolean hasTick() {
    return commands.contains(new Command.Tick());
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
