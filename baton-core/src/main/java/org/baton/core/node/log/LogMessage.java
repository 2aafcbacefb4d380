package org.baton.core.node.log;

import java.util.List;
import org.baton.core.slot.Position;
import org.baton.core.slot.Slot;
import org.baton.core.state.Command;
import org.baton.spi.service.Round;

/** The messages between the logs of members. */
sealed interface LogMessage {
  /** The epoch in which the receiver must be to handle the message. */
  long getEpoch();

  /**
   * A slot on its way from the proposer, which may ask the receiver to forward it to its group.
   *
   * @param intervalNanos the proposer's {@link org.baton.core.timing.BatchInterval}
   */
  record Push(Slot slot, Position decision, boolean isRelayRequested, long intervalNanos)
      implements LogMessage {
    @Override
    public long getEpoch() {
      return slot.round().epoch();
    }
  }

  /**
   * Consecutive slots of the sender's log.
   *
   * @param decision the last of the slots that is decided, or an earlier slot
   * @param last the end of the sender's log in this epoch, which may be beyond {@code slots}
   */
  record Chain(List<Slot> slots, Position decision, Position last) implements LogMessage {
    @Override
    public long getEpoch() {
      return slots.isEmpty() ? 0 : slots.getFirst().round().epoch();
    }
  }

  /** The last slot that each listed voter has voted for in {@code round}. */
  record Votes(Round round, List<VoteTally.Vote> votes) implements LogMessage {
    @Override
    public long getEpoch() {
      return round.epoch();
    }
  }

  record Decision(Position position) implements LogMessage {
    @Override
    public long getEpoch() {
      return position.round().epoch();
    }
  }

  /** A command on its way to the proposer. */
  record Submit(long epoch, Command command, int hopCount) implements LogMessage {
    @Override
    public long getEpoch() {
      return epoch;
    }
  }
}
