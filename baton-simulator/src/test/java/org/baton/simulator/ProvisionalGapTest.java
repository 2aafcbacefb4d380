package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.Random;
import org.baton.simulator.cluster.SimulatedMember;
import org.junit.jupiter.api.Test;

/** A gap starts before a generation's first view, in slots that only replaced nominees archived. */
final class ProvisionalGapTest {
  @Test
  void joinerOfARestartReadsAGapThatPrecedesEveryArchive() {
    runScript(
        RestartScripts.createSettings(7).withBuffers(2 << 20, 4 << 20),
        cluster -> {
          losePower(cluster, cluster.listRunning());
          List<SimulatedMember> members = restart(cluster, List.copyOf(cluster.getMembers()));
          awaitCondition(cluster, () -> listRestored(members).size() > 0, TIMEOUT);
          List<SimulatedMember> founders = listRestored(members);
          awaitCondition(cluster, () -> listRestored(members).size() > 1, TIMEOUT);
          SimulatedMember laggard =
              listRestored(members).stream()
                  .filter(it -> !founders.contains(it))
                  .findFirst()
                  .orElseThrow();

          // Only the founder has archived the first slots, and the first view omits its archive.
          cluster.getFaults().failSyncs(founders.getFirst(), Duration.ofSeconds(3));
          cluster.getFaults().blockConsumer(laggard, Duration.ofSeconds(5));
          awaitCondition(cluster, () -> cluster.listActive().size() >= 6, TIMEOUT);
          // These exceed the laggard's backlog.
          for (SimulatedMember sender : cluster.listActive().subList(0, 6)) {
            byte[] payload = new byte[512 << 10];
            new Random(sender.getIndex()).nextBytes(payload);
            sender.send(payload);
          }
          cluster.runFor(TIMEOUT);

          assertThat(laggard.getApplication().getTermination()).isNull();
          assertThat(laggard.getStatus().counters().get("history_messages_fetched")).isPositive();
        });
  }

  private static List<SimulatedMember> listRestored(List<SimulatedMember> members) {
    return members.stream().filter(it -> it.getApplication().getLastIndex() > 0).toList();
  }
}
