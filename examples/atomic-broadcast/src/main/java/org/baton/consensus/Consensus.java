package org.baton.consensus;

import java.util.List;
import org.baton.spi.Roster;
import org.baton.spi.Service;
import org.baton.spi.service.BlockId;

/** Decides one sequence of values on all coordinators. A value is a list of blocks. */
public interface Consensus {
  Service<Consensus, Service.None, Events> SERVICE =
      Service.of(Consensus.class, Service.None.class, Events.class);

  /** Has an effect only on the member that leads, and may be lost with its leadership. */
  void propose(List<BlockId> blocks);

  /** The coordinators or the demotions have changed. */
  void updateRoles(Roster roster);

  /** The notifications. */
  interface Events {
    /** Reports the next value. A member that lags by hundreds of values skips the oldest. */
    void onDecided(List<BlockId> blocks);

    /** This member leads from now on, and should propose whatever is undecided. */
    void onElected();

    /** This instance can no longer decide, or cannot serve the group's leader. */
    void onCommitteeLost();
  }
}
