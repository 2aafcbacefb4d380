package org.baton.core.node.log;

import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.core.slot.Position;
import org.baton.core.state.Quorums;
import org.baton.spi.Roster;

/** The promises of one candidacy. */
final class PromiseTally {
  private static final Comparator<Position> POSITION_ORDER =
      Comparator.comparing(Position::round).thenComparingLong(Position::index);

  private final Map<Peer, Position> promises = new LinkedHashMap<>();

  void recordPromise(Peer voter, Position held) {
    promises.put(voter, held);
  }

  /** Counts the candidate too, which promises last. */
  boolean hasMajority(Roster roster) {
    int promisedWeight = promises.keySet().stream().mapToInt(roster::getWeight).sum();
    return Quorums.isMajority(
        promisedWeight + roster.getWeight(roster.getSelf()), roster.getTotalWeight());
  }

  /** Prefers the candidate among equals, which is the last entry. */
  Map.Entry<Peer, Position> findHighestPromise() {
    return promises.entrySet().stream()
        .reduce((best, next) -> best.getValue().isAfter(next.getValue()) ? best : next)
        .orElseThrow();
  }

  /**
   * Returns the lowest promise beyond which no majority can have voted. Any voter without a promise
   * may have voted for every slot.
   */
  Map.Entry<Peer, Position> findLowestSafePromise(Roster roster) {
    int weight = roster.getTotalWeight();
    for (Map.Entry<Peer, Position> promise :
        promises.entrySet().stream().sorted(Map.Entry.comparingByValue(POSITION_ORDER)).toList()) {
      weight -= roster.getWeight(promise.getKey());
      if (!Quorums.isMajority(weight, roster.getTotalWeight())) {
        return promise.getValue().equals(promises.get(roster.getSelf()))
            ? Map.entry(roster.getSelf(), promise.getValue())
            : promise;
      }
    }
    return findHighestPromise();
  }

  List<Peer> listMissingVoters(Roster roster) {
    return roster.getVoters().stream()
        .filter(voter -> !voter.equals(roster.getSelf()) && !promises.containsKey(voter))
        .toList();
  }
}
