package org.baton.scenario.deployment;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import org.baton.api.Baton;
import org.baton.scenario.format.Action;
import org.baton.scenario.format.Event;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.network.EmulatedNetwork;
import org.baton.scenario.network.Links;
import org.baton.scenario.network.Loopback;
import org.baton.scenario.network.Testbed;

/** Every member on this machine: on loopback, or on an emulated network if the file needs one. */
public record SingleMachine(Scenario scenario) implements Deployment {
  /** Lets every member learn time 0 before it comes. */
  private static final long START_DELAY_NANOS = 200_000_000;

  @Override
  public int getMachineIndex() {
    return 0;
  }

  @Override
  public int getMachineCount() {
    return 1;
  }

  @Override
  public boolean isLocal(int memberIndex) {
    return true;
  }

  @Override
  public Testbed openTestbed(int indexCount) throws IOException, InterruptedException {
    List<Action> actions = scenario.events().stream().map(Event::action).toList();
    boolean impairsPackets =
        !scenario.network().equals(Scenario.Network.IDEAL)
            || actions.stream().anyMatch(Action.SetNetwork.class::isInstance);
    boolean dropsPackets =
        actions.contains(new Action.Kill(Action.KillMode.SILENT))
            || actions.stream().anyMatch(Action.Partition.class::isInstance);
    if (!impairsPackets && !dropsPackets) {
      return new Loopback(indexCount);
    }
    var conditions = Links.Conditions.fromNetwork(scenario.network());
    var links = new Links(indexCount, scenario.membersPerHost(), conditions);
    return new EmulatedNetwork(links, impairsPackets, scenario.seed());
  }

  @Override
  public GroupIdentity prepareIdentity(Path scratchDirectory) {
    // Unique, so that concurrent runs share neither members nor shared memory.
    String name = "scenario-" + Long.toHexString(new Random().nextLong());
    if (!scenario.tls()) {
      return new GroupIdentity(name, Optional.empty());
    }
    Path directory = scratchDirectory.resolve("credentials");
    Baton.createCredentials(directory, name);
    return new GroupIdentity(name, Optional.of(directory));
  }

  @Override
  public long getClockOffsetNanos() {
    return 0;
  }

  @Override
  public long chooseStartNanos() {
    return System.nanoTime() + START_DELAY_NANOS;
  }

  @Override
  public Map<String, Double> finishRun() {
    return Map.of();
  }

  @Override
  public void close() {}
}
