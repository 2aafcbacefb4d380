package org.baton.core.node.health;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.baton.api.Peer;
import org.baton.core.service.Status;
import org.baton.core.system.RelayedChannel;

/** Tells a failure detector that its suspect has reported since the suspicion. */
final class SuspicionVerifier {
  private final RelayedChannel<HealthMessage> channel;
  private final Map<Long, Set<Peer>> accusersBySuspectId = new HashMap<>();

  SuspicionVerifier(RelayedChannel<HealthMessage> channel) {
    this.channel = channel;
  }

  void recordStatus(Peer node, Status status) {
    Set<Peer> accusers = accusersBySuspectId.remove(node.id());
    if (accusers != null) {
      channel.send(List.copyOf(accusers), new HealthMessage.Refutation(node.id()));
    }
    for (long suspectId : status.suspectIds()) {
      accusersBySuspectId.computeIfAbsent(suspectId, _ -> new LinkedHashSet<>()).add(node);
    }
  }

  /** Each status repeats its suspicions, so none is lost. */
  void clear() {
    accusersBySuspectId.clear();
  }
}
