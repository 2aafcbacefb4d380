package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import org.baton.core.member.join.SeedAddresses;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;

/** A member fails only if all of its seeds refuse it at the same time. */
final class SeedRefusalTest {
  @Test
  void refusalsAtDifferentTimesDoNotEndAWaitingMember() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listRunning();
          losePower(cluster, members);
          SimulatedMember waiting = cluster.getFaults().restart(members.getLast());

          for (SimulatedMember seed : members.subList(0, 2)) {
            cluster.runFor(Duration.ofSeconds(10));
            waiting
                .getProcess()
                .reportHandshakeRefused(
                    SeedAddresses.createDestination(seed.getSelf().address()),
                    "it has another wire version");
          }
          cluster.runFor(Duration.ofSeconds(1));

          assertThat(waiting.getApplication().getTermination()).isNull();
          restart(cluster, members.subList(0, 2));
          awaitCondition(cluster, waiting::isActive, TIMEOUT);
        });
  }
}
