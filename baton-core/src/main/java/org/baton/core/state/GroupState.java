package org.baton.core.state;

import java.util.List;
import java.util.Optional;
import org.baton.api.Departure;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.spi.Roster;

/**
 * What every member derives, identically, from the commands in the log.
 *
 * @param durability empty in a memory-only group
 */
public record GroupState(
    Membership membership, Deployment deployment, Optional<Durability> durability) {
  /** Returns the first state of a memory-only group. */
  public static GroupState found(Peer founder, List<ModuleSpec> modules) {
    return new GroupState(
        Membership.found(founder, 1, List.of()), Deployment.found(modules), Optional.empty());
  }

  /** Returns the first state of a generation, with the modules of this state. */
  public GroupState startGeneration(
      Peer founder, List<Departure> departures, Durability provisional) {
    Membership first = Membership.found(founder, provisional.record().epoch(), departures);
    return new GroupState(first, deployment, Optional.of(provisional));
  }

  public Roster createRoster(Peer self) {
    return new Roster(
        self,
        membership.voters(),
        membership.learners(),
        membership.roles(),
        durability.map(Durability::getArchiveMembers).orElse(List.of()));
  }

  public long getEpoch() {
    return membership.epoch();
  }

  /** See {@link Durability}. */
  public boolean isProvisional() {
    return durability.isPresent() && !durability.get().established();
  }
}
