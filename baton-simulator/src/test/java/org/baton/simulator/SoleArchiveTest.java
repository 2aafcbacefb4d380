package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.Scripts.awaitCondition;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;

import java.io.IOException;
import java.time.Duration;
import java.util.HexFormat;
import java.util.List;
import org.baton.api.ArchiveMember;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.core.state.Generation;
import org.baton.core.storage.record.EndMark;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.junit.jupiter.api.Test;

/** No fault of a group's only archive undoes a final answer without a forced restart. */
final class SoleArchiveTest {
  private static final ModuleSpec MODULE = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "multi-paxos");
  private static final ClusterSettings TWO_ARCHIVES =
      ClusterSettings.of(2).withArchive(new ClusterSettings.Archive(2, 1 << 20));

  @Test
  void neitherMemberOfAGroupOfTwoIsSafeToStop() {
    RestartScripts.runScript(
        ClusterSettings.of(2).withArchive(new ClusterSettings.Archive(2, 1 << 20)),
        cluster ->
            assertThat(Scripts.getLeader(cluster).getStatus().archive().memberStates())
                .hasSize(2)
                .allMatch(it -> it.state() == ArchiveMember.State.SYNCED)
                .noneMatch(ArchiveMember::safeToStop));
  }

  @Test
  void shrunkGroupRejectsSwapsUntilASecondMemberJoins() {
    RestartScripts.runScript(
        TWO_ARCHIVES,
        cluster -> {
          cluster.getFaults().leave(cluster.listActive().getLast());
          awaitCondition(cluster, () -> cluster.listRunning().size() == 1, TIMEOUT);

          SwapRecord swap = Scripts.swap(cluster, MODULE);

          assertThat(swap.state()).isEqualTo(SwapRecord.State.REJECTED);
          assertThat(swap.reason()).contains("second member");
          awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);
          assertThat(Scripts.swap(cluster, MODULE).state()).isEqualTo(SwapRecord.State.COMPLETED);
        });
  }

  @Test
  void viewOfOneAbortsThePendingSwap() {
    RestartScripts.runScript(
        TWO_ARCHIVES,
        cluster -> {
          SwapRequest request = cluster.createSwap(SwapRequest.Mode.SWAP, List.of(MODULE));
          var outcome = cluster.listActive().getFirst().swap(request);
          cluster.getFaults().leave(cluster.listActive().getLast());

          assertThat(cluster.await(outcome).state()).isEqualTo(SwapRecord.State.ABORTED);
          awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);
        });
  }

  /** The last member has synced those messages while the group had two archives. */
  @Test
  void viewOfOneDeliversOnlyMarkedMessages() {
    for (int seed = 1; seed <= 5; seed++) {
      Scripts.assertPasses(
          seed,
          TWO_ARCHIVES,
          cluster -> {
            RestartScripts.awaitFullArchive(cluster);
            SimulatedMember last = cluster.listActive().getFirst();
            SimulatedMember leaver = cluster.listActive().getLast();
            cluster.getWorkload().stop();
            cluster.runFor(Duration.ofSeconds(1));
            cluster.getFaults().slowDisk(last, Duration.ofMillis(100), FOREVER);
            cluster.getFaults().fillDisk(leaver, 16 << 10, FOREVER);
            cluster.runFor(Duration.ofSeconds(2));
            long sequence = last.send(cluster.getWorld().splitRandom().nextBytes(64 << 10));
            cluster.runFor(Duration.ofMillis(500));
            assertThat(last.getAcceptedSequence()).isLessThan(sequence);

            cluster.getFaults().leave(leaver);
            awaitCondition(cluster, () -> last.getAcceptedSequence() == sequence, TIMEOUT);

            assertThat(readMark(cluster, last).lastIndex())
                .isEqualTo(last.getStatus().orderedIndex());
            cluster.getFaults().liftAll();
            awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);
          });
    }
  }

  @Test
  void provisionalGenerationKeepsTheMarkOfItsPredecessor() {
    Scripts.assertPasses(
        1,
        ClusterSettings.of(1).withArchive(new ClusterSettings.Archive(1, 1 << 20)),
        cluster -> {
          cluster.runFor(Duration.ofSeconds(1));
          SimulatedMember founder = cluster.getMembers().getFirst();
          losePower(cluster, List.of(founder));
          EndMark expectedMark = readMark(cluster, founder);

          SimulatedMember restarted = cluster.getFaults().restart(founder);
          cluster.getFaults().failSnapshots(restarted, FOREVER);
          cluster.getFaults().joinThrough(List.of(restarted));
          cluster.runFor(Duration.ofSeconds(8));

          assertThat(cluster.sumCounter("archive_snapshot_failures")).isPositive();
          assertThat(readMark(cluster, founder)).isEqualTo(expectedMark);
          cluster.getFaults().liftAll();
          awaitCondition(cluster, restarted::isActive, TIMEOUT);
        });
  }

  /** Release 0.3.0 wrote these two marks. */
  @Test
  void readsMarksWithoutASlotIndex() throws IOException {
    SimulatedDisk disk = new SimulatedDisk();
    disk.setContent(
        "end",
        HexFormat.of()
            .parseHex(
                "0000000000000002000000000000004d000000000000006400000000de2e8f4c"
                    + "0000000000000002000000000000004d000000000000012c00000000062e5248"));

    assertThat(EndMark.read(disk)).contains(new EndMark(new Generation(2, 77), 300, 0));
  }

  private static EndMark readMark(Cluster cluster, SimulatedMember member) {
    return assertDoesNotThrow(() -> EndMark.read(cluster.getDirectories().getFiles(member)))
        .orElseThrow();
  }
}
