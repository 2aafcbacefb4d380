package org.baton.core.log;

import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.baton.api.Peer;
import org.baton.core.state.Command;
import org.baton.spi.Roster;

/** The promises of one candidacy, and the commands for its opening slot. */
final class PromiseTally {
  private final Map<Peer, Position> promises = new LinkedHashMap<>();
  private final Set<Long> expectedIds = new HashSet<>();
  private List<Command> commands = List.of();

  List<Command> getCommands() {
    return commands;
  }

  /** No promise is expected of a voter that is demoted, or that {@code newCommands} demote. */
  void setCommands(List<Command> newCommands, Roster roster) {
    commands = newCommands;
    expectedIds.clear();
    streamMissingVoters(roster).filter(roster::isEligible).map(Peer::id).forEach(expectedIds::add);
    for (Command command : newCommands) {
      if (command instanceof Command.Recover recovery) {
        recovery.demoted().forEach(expectedIds::remove);
      }
    }
  }

  void recordPromise(Peer voter, Position held) {
    promises.put(voter, held);
    expectedIds.remove(voter.id());
  }

  /** Counts the candidate too, which promises last. */
  boolean hasMajority(Roster roster) {
    int promisedWeight = promises.keySet().stream().mapToInt(roster::getWeight).sum();
    return 2 * (promisedWeight + roster.getWeight(roster.getSelf())) > roster.getTotalWeight();
  }

  boolean hasAllExpectedPromises() {
    return expectedIds.isEmpty();
  }

  /** Makes the recovery among the commands demote each voter without a promise. */
  void demoteMissingVoters(Roster roster) {
    List<Long> missingIds = streamMissingVoters(roster).map(Peer::id).toList();
    commands =
        commands.stream()
            .map(
                it -> it instanceof Command.Recover recovery ? recovery.addDemoted(missingIds) : it)
            .toList();
  }

  /** Prefers the candidate among equals, which is the last entry. */
  Map.Entry<Peer, Position> findHighestPromise() {
    return promises.entrySet().stream()
        .reduce((best, next) -> best.getValue().isAfter(next.getValue()) ? best : next)
        .orElseThrow();
  }

  private Stream<Peer> streamMissingVoters(Roster roster) {
    return roster.getVoters().stream()
        .filter(voter -> !voter.equals(roster.getSelf()) && !promises.containsKey(voter));
  }
}
