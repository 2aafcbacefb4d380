package org.baton.scenario.run;

import java.io.IOException;
import java.util.List;
import org.baton.scenario.format.Action;
import org.baton.scenario.format.Event;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.network.EmulatedNetwork;
import org.baton.scenario.network.Links;
import org.baton.scenario.network.Loopback;
import org.baton.scenario.network.Testbed;

/** Derives the network that a scenario needs. */
final class Testbeds {
  private Testbeds() {}

  /** Returns an upper bound on the number of member indexes, those of joiners included. */
  static int countIndexes(Scenario scenario) {
    long count = scenario.members();
    for (Event event : scenario.events()) {
      if (event.action() instanceof Action.Join) {
        for (int i = 0; i < event.repeat().count() && count < Short.MAX_VALUE; i++) {
          count += TargetSelector.countJoiners(event.selection(), scenario, (int) count);
        }
      }
    }
    return (int) count;
  }

  static Testbed openTestbed(Scenario scenario) throws IOException, InterruptedException {
    List<Action> actions = scenario.events().stream().map(Event::action).toList();
    boolean impairsPackets =
        !scenario.network().equals(Scenario.Network.IDEAL)
            || actions.stream().anyMatch(Action.SetNetwork.class::isInstance);
    boolean dropsPackets =
        actions.contains(new Action.Kill(Action.KillMode.SILENT))
            || actions.stream().anyMatch(Action.Partition.class::isInstance);
    int indexCount = countIndexes(scenario);
    if (!impairsPackets && !dropsPackets) {
      return new Loopback(indexCount);
    }
    var links = new Links(indexCount, scenario.membersPerHost(), toConditions(scenario.network()));
    return new EmulatedNetwork(links, impairsPackets, scenario.seed());
  }

  static Links.Conditions toConditions(Scenario.Network network) {
    return new Links.Conditions(
        (double) network.delay().toNanos() / 1e6,
        (double) network.jitter().toNanos() / 1e6,
        network.lossPercent());
  }
}
