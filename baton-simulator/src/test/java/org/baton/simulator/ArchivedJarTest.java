package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.function.UnaryOperator;
import org.baton.api.Artifact;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.Peer;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.core.storage.segment.HistoryFile;
import org.baton.core.system.FixedModule;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.platform.Frame;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.simulator.platform.NodeDisk;
import org.baton.simulator.platform.SimulatedNetwork;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A swap is completed only once a majority of the archives has its jar. */
final class ArchivedJarTest {
  /**
   * Two of three archive members cannot store the jar for 3 s. They do not get it, or with {@code
   * hangsDisk}, one of them cannot write it.
   */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void completedSwapHasItsJarInAMajorityOfTheArchives(boolean hangsDisk) {
    RestartScripts.runScript(
        RestartScripts.createSettings(7).withHostCount(7),
        cluster -> {
          SimulatedMember leader = Scripts.getLeader(cluster);
          List<SimulatedMember> archiveMembers = RestartScripts.listArchiving(cluster);
          List<SimulatedMember> slowMembers =
              archiveMembers.stream().filter(it -> !it.equals(leader)).limit(2).toList();
          List<Peer> peersWithoutJar =
              slowMembers.stream().skip(hangsDisk ? 1 : 0).map(SimulatedMember::getSelf).toList();
          Duration faultDuration = Duration.ofSeconds(3);
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setInterceptor(
              frame ->
                  isJarFrame(frame) && peersWithoutJar.contains(frame.destination())
                      ? Scripts.dropFrame(frame)
                      : frame);
          cluster.schedule(
              faultDuration.toNanos(), () -> network.setInterceptor(UnaryOperator.identity()));
          if (hangsDisk) {
            cluster.getFaults().hangDisk(slowMembers.getFirst(), faultDuration);
          }
          Artifact jar = cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories());
          ModuleSpec module = jar.selectModule(ModuleKind.TOTAL_ORDER, "sequencer");

          SwapRecord swap =
              cluster.await(
                  leader.swap(cluster.createSwap(SwapRequest.Mode.SWAP, List.of(module), jar)));

          assertThat(swap.state()).as(swap.reason()).isEqualTo(SwapRecord.State.COMPLETED);
          // The group may have replaced the slow archives.
          assertThat(cluster.getMembers())
              .filteredOn(
                  it ->
                      RestartScripts.getDisk(cluster, it)
                          .getFiles()
                          .listFiles()
                          .contains("jar_" + jar.getHash()))
              .hasSizeGreaterThanOrEqualTo(2);
          RestartScripts.restartAll(cluster);
          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(module);
        });
  }

  @ParameterizedTest
  @CsvSource({"SWAP, ABORTED", "DRY_RUN, VALIDATED"})
  void jarThatDoesNotFitOnTheDisksStopsNoArchive(
      SwapRequest.Mode mode, SwapRecord.State expectedState) {
    RestartScripts.runScript(
        3,
        cluster -> {
          Artifact jar =
              cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories(), 4 << 20);
          cluster
              .getMembers()
              .forEach(it -> cluster.getFaults().fillDisk(it, 3 << 20, RestartScripts.FOREVER));
          List<ModuleSpec> modules = List.of(jar.selectModule(ModuleKind.TOTAL_ORDER, "sequencer"));

          SwapRecord swap =
              cluster.await(
                  Scripts.getLeader(cluster).swap(cluster.createSwap(mode, modules, jar)));

          assertThat(swap.state()).as(swap.reason()).isEqualTo(expectedState);
          assertThat(cluster.sumCounter("archive_failures")).isZero();
        });
  }

  @Test
  void jarThatDoesNotFitOnTheDisksDeletesNoHistory() {
    RestartScripts.runScript(
        3,
        cluster -> {
          // A restart turns the segments of the previous archives into history.
          RestartScripts.restartAll(cluster);
          cluster.runFor(Duration.ofSeconds(3));
          cluster.getWorkload().stop();
          fillDisks(cluster, 8 << 20);
          List<String> expectedFiles = listHistoryFiles(cluster);
          assertThat(expectedFiles).isNotEmpty();

          SwapRecord swap = swapJar(cluster, createJar(cluster, 12 << 20));

          assertThat(swap.state()).isEqualTo(SwapRecord.State.ABORTED);
          assertThat(swap.reason()).contains("free bytes");
          assertThat(listHistoryFiles(cluster)).containsAll(expectedFiles);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void restartNeedsNoSpaceForASecondCopyOfAJar(boolean corruptsJar) {
    RestartScripts.runScript(
        3,
        cluster -> {
          Artifact jar = createJar(cluster, 8 << 20);
          assertThat(swapJar(cluster, jar).state()).isEqualTo(SwapRecord.State.COMPLETED);
          cluster.runFor(Duration.ofSeconds(1));
          fillDisks(cluster, 7 << 20);
          var disk = RestartScripts.getDisk(cluster, cluster.getMembers().getFirst()).getFiles();
          String fileName = "jar_" + jar.getHash();
          byte[] expectedContent = disk.getContent(fileName);
          if (corruptsJar) {
            disk.flipBit(fileName, 1 << 20);
          }

          RestartScripts.restartAll(cluster);

          assertThat(cluster.sumCounter("archive_failures")).isZero();
          assertThat(ByteBuffer.wrap(disk.getContent(fileName)))
              .isEqualTo(ByteBuffer.wrap(expectedContent));

          // The audit also covers a jar that an earlier process wrote.
          disk.removeFile(fileName);
          cluster.runFor(Duration.ofSeconds(3));
          assertThat(cluster.sumCounter("archive_failures")).isPositive();
        });
  }

  /** The jar needs the space of the history, or the reserve beside it. */
  @ParameterizedTest
  @CsvSource({"100000000, 8, 9", "100000000, 16, 14", "-1, 30, 28"})
  void onlyACompletedSwapDisplacesHistory(long historyBytes, int freeMebibytes, int jarMebibytes) {
    RestartScripts.runScript(
        ClusterSettings.of(3).withArchive(new ClusterSettings.Archive(3, 1 << 20, historyBytes)),
        cluster -> {
          writeHistory(cluster);
          fillDisks(cluster, freeMebibytes << 20);
          List<String> expectedFiles = listHistoryFiles(cluster);
          Artifact jar = createJar(cluster, jarMebibytes << 20);
          ModuleSpec module = jar.selectModule(ModuleKind.TOTAL_ORDER, "sequencer");

          SwapRecord aborted =
              Scripts.swap(cluster, module.withParameters(Map.of("unknown", "1")), jar);
          cluster.runFor(Duration.ofSeconds(3));
          assertThat(aborted.state()).as(aborted.reason()).isEqualTo(SwapRecord.State.ABORTED);
          assertThat(listHistoryFiles(cluster)).containsAll(expectedFiles);

          SwapRecord completed = Scripts.swap(cluster, module, jar);
          assertThat(completed.state())
              .as(completed.reason())
              .isEqualTo(SwapRecord.State.COMPLETED);
          assertThat(listHistoryFiles(cluster)).hasSizeLessThan(expectedFiles.size());
          RestartScripts.restartAll(cluster);
          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(module);
          assertThat(cluster.sumCounter("archive_failures")).isZero();
        });
  }

  /**
   * Two archives defer the jar until the commit, at which their disks hang. The third never gets
   * the jar.
   */
  @Test
  void restartReplaysNoCommitWhoseJarIsInNoArchive() {
    RestartScripts.runScript(
        ClusterSettings.of(3).withArchive(new ClusterSettings.Archive(3, 1 << 20, 100_000_000)),
        cluster -> {
          writeHistory(cluster);
          fillDisks(cluster, 8 << 20);
          SimulatedMember leader = Scripts.getLeader(cluster);
          SimulatedMember withoutJar =
              RestartScripts.listOthers(cluster, List.of(leader)).getLast();
          SimulatedNetwork network = cluster.getWorld().getNetwork();
          network.setInterceptor(
              frame ->
                  isJarFrame(frame) && frame.destination().equals(withoutJar.getSelf())
                      ? Scripts.dropFrame(frame)
                      : frame);
          Artifact jar = createJar(cluster, 9 << 20);
          List<ModuleSpec> modules = List.of(jar.selectModule(ModuleKind.TOTAL_ORDER, "sequencer"));
          var result = leader.swap(cluster.createSwap(SwapRequest.Mode.SWAP, modules, jar));
          cluster.runFor(Duration.ofMillis(500));
          List<NodeDisk> hungDisks =
              RestartScripts.listOthers(cluster, List.of(withoutJar)).stream()
                  .map(it -> RestartScripts.getDisk(cluster, it))
                  .toList();
          hungDisks.forEach(it -> it.setHung(true));
          cluster.runFor(Duration.ofSeconds(2));
          assertThat(result).isNotDone();

          RestartScripts.losePower(cluster, cluster.listRunning());
          network.setInterceptor(UnaryOperator.identity());
          hungDisks.forEach(it -> it.setHung(false));
          RestartScripts.restartAll(cluster);

          assertThat(Scripts.getLeader(cluster).getStatus().swaps())
              .map(SwapRecord::state)
              .containsExactly(SwapRecord.State.ABORTED);
        });
  }

  /** Stops the workload, and leaves about 10 MB of history on each disk. */
  private static void writeHistory(Cluster cluster) {
    cluster.getWorkload().stop();
    for (int index = 0; index < 100; index++) {
      byte[] payload = new byte[100_000];
      new SplittableRandom(index).nextBytes(payload);
      Scripts.getLeader(cluster).send(payload);
      cluster.runFor(Duration.ofMillis(50));
    }
    cluster.runFor(Duration.ofSeconds(3));
  }

  private static Artifact createJar(Cluster cluster, int byteCount) {
    return cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories(), byteCount);
  }

  private static SwapRecord swapJar(Cluster cluster, Artifact jar) {
    List<ModuleSpec> modules = List.of(jar.selectModule(ModuleKind.TOTAL_ORDER, "sequencer"));
    return cluster.await(
        Scripts.getLeader(cluster).swap(cluster.createSwap(SwapRequest.Mode.SWAP, modules, jar)));
  }

  private static void fillDisks(Cluster cluster, long freeBytes) {
    cluster
        .getMembers()
        .forEach(it -> cluster.getFaults().fillDisk(it, freeBytes, RestartScripts.FOREVER));
  }

  private static List<String> listHistoryFiles(Cluster cluster) {
    return cluster.getMembers().stream()
        .flatMap(it -> RestartScripts.getDisk(cluster, it).getFiles().listFiles().stream())
        .filter(fileName -> fileName.endsWith(HistoryFile.SUFFIX))
        .toList();
  }

  private static boolean isJarFrame(Frame frame) {
    return ByteBuffer.wrap(frame.header()).getLong() == FixedModule.JAR_LIBRARY.getIdentity().id();
  }
}
