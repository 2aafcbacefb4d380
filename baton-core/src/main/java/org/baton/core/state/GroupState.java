package org.baton.core.state;

import java.util.List;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;

/** What every member derives, identically, from the commands in the log. */
public record GroupState(Membership membership, Deployment deployment) {
  public static GroupState found(Peer founder, List<ModuleSpec> modules) {
    return new GroupState(Membership.found(founder), Deployment.found(modules));
  }

  public long getEpoch() {
    return membership.epoch();
  }
}
