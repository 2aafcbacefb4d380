package org.baton.core.log;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.spi.Roster;

/** The promises of one candidacy. */
final class PromiseTally {
  private final Map<Peer, Position> promises = new LinkedHashMap<>();

  void recordPromise(Peer voter, Position held) {
    promises.put(voter, held);
  }

  /** Counts the candidate too, which promises last. */
  boolean hasMajority(Roster roster) {
    int promisedWeight = promises.keySet().stream().mapToInt(roster::getWeight).sum();
    return 2 * (promisedWeight + roster.getWeight(roster.getSelf())) > roster.getTotalWeight();
  }

  /** Prefers the candidate among equals, which is the last entry. */
  Map.Entry<Peer, Position> findHighestPromise() {
    return promises.entrySet().stream()
        .reduce((best, next) -> best.getValue().isAfter(next.getValue()) ? best : next)
        .orElseThrow();
  }

  List<Peer> listMissingVoters(Roster roster) {
    return roster.getVoters().stream()
        .filter(voter -> !voter.equals(roster.getSelf()) && !promises.containsKey(voter))
        .toList();
  }
}
