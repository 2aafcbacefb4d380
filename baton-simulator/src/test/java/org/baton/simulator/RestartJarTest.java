package org.baton.simulator;

import static org.assertj.core.api.Assertions.assertThat;
import static org.baton.simulator.RestartScripts.FOREVER;
import static org.baton.simulator.RestartScripts.TIMEOUT;
import static org.baton.simulator.RestartScripts.listArchiving;
import static org.baton.simulator.RestartScripts.losePower;
import static org.baton.simulator.RestartScripts.restart;
import static org.baton.simulator.RestartScripts.runScript;
import static org.baton.simulator.Scripts.awaitCondition;

import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.baton.api.Artifact;
import org.baton.api.ModuleDescription;
import org.baton.api.ModuleKind;
import org.baton.api.ModuleSpec;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.core.platform.Release;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.simulator.platform.ModuleCatalog;
import org.baton.simulator.platform.SeededRandom;
import org.baton.spi.ModuleContext;
import org.baton.spi.ModuleFactory;
import org.baton.spi.Parameters;
import org.baton.spi.ProtocolModule;
import org.baton.spi.Roster;
import org.baton.spi.service.Agreement;
import org.baton.spi.service.RunRange;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A restart needs no jar, and keeps those that the group retains. */
final class RestartJarTest {
  private static final int JAR_BYTES = 8 << 20;
  private static final int FREE_BYTES = 7 << 20;

  private record FailingOrder(BooleanSupplier isBroken) implements ModuleFactory {
    @Override
    public ModuleDescription describe() {
      return new ModuleDescription(ModuleKind.TOTAL_ORDER, "failing", 1000);
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      Agreement.Events output = context.getNotifier(Agreement.SERVICE);
      context.provide(
          Agreement.SERVICE,
          block -> {
            if (isBroken.getAsBoolean()) {
              throw new IllegalStateException("planted");
            }
            output.onAgreed(List.of(RunRange.ofBlock(block.getId())));
          });
      return new ProtocolModule() {};
    }
  }

  @Test
  void candidateThatCannotSpoolAJarRollsNothingBack() {
    runScript(
        3,
        cluster -> {
          ModuleSpec module = installJar(cluster);
          List<SimulatedMember> members = losePowerWithLongestArchiveFirst(cluster);

          List<SimulatedMember> restarted = restart(cluster, members);
          restarted.getFirst().getProcess().setTemporaryDirectoryFull(true);

          awaitCondition(cluster, () -> cluster.listActive().size() == 3, TIMEOUT);
          cluster.runFor(Duration.ofSeconds(10));
          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(module);
          assertThat(cluster.listActive()).isEqualTo(restarted);
        });
  }

  @Test
  void jarThatNoMemberCanSpoolIsNotRolledBack() {
    runScript(
        3,
        cluster -> {
          ModuleSpec module = installJar(cluster);
          List<SimulatedMember> restarted =
              restart(cluster, losePowerWithLongestArchiveFirst(cluster));

          restarted.forEach(it -> it.getProcess().setTemporaryDirectoryFull(true));
          cluster.runFor(TIMEOUT);
          restarted.forEach(it -> it.getProcess().setTemporaryDirectoryFull(false));
          cluster.runFor(TIMEOUT);

          assertThat(cluster.listActive()).isEqualTo(restarted);
          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(module);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void moduleThatLoadsNowhereIsRolledBackInARestart(int hostCount) {
    runScript(
        RestartScripts.createSettings(3).withHostCount(hostCount),
        cluster -> {
          Artifact jar = cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories());
          ModuleSpec module = jar.selectModule(ModuleKind.TOTAL_ORDER, "sequencer");
          assertCompleted(Scripts.swap(cluster, module, jar));
          cluster.getCatalog().setLoadable(jar, false);

          RestartScripts.restartAll(cluster);

          assertThat(Scripts.getLeader(cluster).getStatus().modules())
              .isNotEmpty()
              .doesNotContain(module);
        });
  }

  /** The first view needs both hosts, whichever of them has the candidate. */
  @ParameterizedTest
  @CsvSource({"2, host0", "2, host1", "4, host0", "4, host1"})
  void restartIncludesAHostThatCannotLoadTheModule(int memberCount, String faultyHost) {
    Scripts.assertPasses(
        1,
        RestartScripts.createSettings(memberCount).withHostCount(2),
        cluster -> {
          ModuleSpec module = installJar(cluster);
          List<SimulatedMember> members = cluster.listActive();
          losePower(cluster, members);

          var catalogWithoutJar = new ModuleCatalog(cluster.getWorld().splitRandom());
          List<SimulatedMember> restarted = restart(cluster, members);
          restarted.stream()
              .filter(it -> it.getSelf().host().equals(faultyHost))
              .forEach(it -> it.getProcess().setModuleLoader(catalogWithoutJar));

          awaitCondition(
              cluster, () -> cluster.listActive().size() >= memberCount / 2 + 1, TIMEOUT);
          cluster.runFor(Duration.ofSeconds(10));
          assertThat(cluster.listActive()).isEqualTo(restarted);
          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(module);
        });
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 3})
  void survivorsOutlastAForcedRestartWithAModuleThatLoadsNowhere(int hostCount) {
    runScript(
        RestartScripts.createSettings(3).withHostCount(hostCount),
        cluster -> {
          Artifact jar = cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories());
          ModuleSpec module = jar.selectModule(ModuleKind.TOTAL_ORDER, "sequencer");
          assertCompleted(Scripts.swap(cluster, module, jar));
          List<SimulatedMember> members = cluster.listActive();
          cluster.runFor(Duration.ofSeconds(1));
          losePower(cluster, members);
          cluster.getCatalog().setLoadable(jar, false);

          List<SimulatedMember> survivors = restart(cluster, members.subList(0, 2));
          SimulatedMember forced = RestartScripts.forceRestart(cluster, survivors);

          awaitCondition(
              cluster,
              () ->
                  cluster.listActive().equals(survivors)
                      && !forced.getStatus().modules().contains(module),
              TIMEOUT);
        });
  }

  /** The operator then uploads the jar again, or else rolls the module back. */
  @ParameterizedTest
  @CsvSource({
    "3, TOTAL_ORDER, sequencer, false", "3, TOTAL_ORDER, sequencer, true",
        "1, TOTAL_ORDER, sequencer, false",
    "3, RELIABLE_MULTICAST, grid, false", "3, RELIABLE_MULTICAST, grid, true",
        "3, FAILURE_DETECTOR, swim, true"
  })
  void groupRunsWithoutAJarThatNoDirectoryHas(
      int hostCount, ModuleKind kind, String name, boolean uploadsJar) {
    runScript(
        RestartScripts.createSettings(3).withHostCount(hostCount),
        cluster -> {
          Artifact jar = cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories());
          ModuleSpec module = jar.selectModule(kind, name);
          assertCompleted(Scripts.swap(cluster, module, jar));
          List<SimulatedMember> members = cluster.listActive();
          cluster.runFor(Duration.ofSeconds(1));
          losePower(cluster, members);
          members.forEach(
              it -> cluster.getDirectories().getFiles(it).removeFile(getFileName(module)));

          RestartScripts.restartAll(cluster);
          cluster.runFor(TIMEOUT);
          FaultyMemberRestartTest.awaitAcceptedSend(cluster, TIMEOUT);
          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(module);

          if (uploadsJar) {
            assertCompleted(Scripts.swap(cluster, module, jar));
            cluster.runFor(Duration.ofSeconds(1));
            assertThat(cluster.listActive())
                .allMatch(it -> listJarFiles(cluster, it).contains(getFileName(module)));
          } else {
            rollBack(cluster);
            assertThat(Scripts.getLeader(cluster).getStatus().modules()).doesNotContain(module);
          }
        });
  }

  /**
   * The deleted jar also has the detector, which keeps awaiting its start. The failing module is
   * installed before or after the restart.
   */
  @ParameterizedTest
  @CsvSource({"3, false", "3, true", "2, false"})
  void automaticRollbackToADeletedJarEndsOnTheFoundingModule(int level, boolean swapsFirst) {
    runScript(
        RestartScripts.createSettings(3)
            .withRelease(new Release("test", Release.FIRST_LEVEL, level)),
        cluster -> {
          Artifact deleted = cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories());
          ModuleSpec fallback = deleted.selectModule(ModuleKind.TOTAL_ORDER, "sequencer");
          assertCompleted(Scripts.swap(cluster, fallback, deleted));
          assertCompleted(
              Scripts.swap(cluster, deleted.selectModule(ModuleKind.FAILURE_DETECTOR, "swim")));
          var isBroken = new AtomicBoolean();
          Artifact jar = cluster.getCatalog().createJar(List.of(new FailingOrder(isBroken::get)));
          ModuleSpec failing = jar.selectModule(ModuleKind.TOTAL_ORDER, "failing");
          if (swapsFirst) {
            assertCompleted(Scripts.swap(cluster, failing, jar));
          }
          List<SimulatedMember> members = cluster.listActive();
          cluster.runFor(Duration.ofSeconds(1));
          losePower(cluster, members);
          members.forEach(
              it -> cluster.getDirectories().getFiles(it).removeFile(getFileName(fallback)));
          RestartScripts.restartAll(cluster);
          if (!swapsFirst) {
            assertCompleted(Scripts.swap(cluster, failing, jar));
          }
          cluster.runFor(Duration.ofSeconds(4));

          isBroken.set(true);

          // The status shows durable modules. At level 2, the archives wait until the load fails.
          if (level == 3) {
            awaitCondition(
                cluster,
                () -> Scripts.getLeader(cluster).getStatus().modules().contains(fallback),
                Duration.ofSeconds(1));
          }
          ModuleSpec founding = ModuleSpec.of(ModuleKind.TOTAL_ORDER, "sequencer");
          awaitCondition(
              cluster,
              () -> Scripts.getLeader(cluster).getStatus().modules().contains(founding),
              TIMEOUT);
          SimulatedMember sender = Scripts.getLeader(cluster);
          long acceptedSequence = sender.getAcceptedSequence();
          awaitCondition(cluster, () -> sender.getAcceptedSequence() > acceptedSequence, TIMEOUT);
        });
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void automaticRollbackStartsAJarOnlyIfItsSignatureIsStillTrusted(boolean isRevoked) {
    runScript(
        3,
        cluster -> {
          var instanceCount = new AtomicInteger();
          ModuleFactory counted = new CountingFactory(new FailingOrder(() -> false), instanceCount);
          Artifact fallbackJar = cluster.getCatalog().createJar(List.of(counted));
          ModuleSpec fallback = fallbackJar.selectModule(ModuleKind.TOTAL_ORDER, "failing");
          assertCompleted(Scripts.swap(cluster, fallback, fallbackJar));
          var isBroken = new AtomicBoolean();
          Artifact jar = cluster.getCatalog().createJar(List.of(new FailingOrder(isBroken::get)));
          assertCompleted(
              Scripts.swap(cluster, jar.selectModule(ModuleKind.TOTAL_ORDER, "failing"), jar));
          cluster.runFor(Duration.ofSeconds(2));
          if (isRevoked) {
            cluster.getCatalog().revokeSignatures(fallbackJar);
          }
          instanceCount.set(0);

          isBroken.set(true);
          cluster.runFor(Duration.ofSeconds(10));

          assertThat(Scripts.getLeader(cluster).getStatus().modules())
              .contains(isRevoked ? ModuleSpec.of(ModuleKind.TOTAL_ORDER, "sequencer") : fallback);
          assertThat(instanceCount).hasValue(isRevoked ? 0 : 3);
          awaitCondition(cluster, cluster.getFaults().join()::isActive, TIMEOUT);
        });
  }

  private record CountingFactory(ModuleFactory delegate, AtomicInteger instanceCount)
      implements ModuleFactory {
    @Override
    public ModuleDescription describe() {
      return delegate.describe();
    }

    @Override
    public ProtocolModule create(ModuleContext context, Roster roster, Parameters parameters) {
      instanceCount.incrementAndGet();
      return delegate.create(context, roster, parameters);
    }
  }

  /** Only the first directory has the last entries, so the restart needs a copy in the second. */
  @Test
  void laggingArchiveReplacesADroppedJarInARestart() {
    runScript(
        3,
        cluster -> {
          SimulatedMember lagging = listArchiving(cluster).getLast();
          ModuleSpec dropped = installJar(cluster);
          cluster.runFor(Duration.ofSeconds(1));
          cluster.getFaults().hangDisk(lagging, FOREVER);
          rollBack(cluster);
          ModuleSpec module = installJar(cluster);
          List<SimulatedMember> members = cluster.listActive();
          losePower(cluster, members);
          cluster.getFaults().liftAll();
          assertThat(listJarFiles(cluster, lagging)).containsExactly(getFileName(dropped));
          cluster.getDirectories().emptyDirectory(members.get(1));
          for (SimulatedMember member : members.subList(1, 3)) {
            var files = cluster.getDirectories().getFiles(member);
            files.setCapacityBytes(files.getUsedBytes() + FREE_BYTES);
          }

          restart(cluster, members);

          awaitCondition(cluster, () -> cluster.listActive().size() == 3, TIMEOUT);
          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(module);
          assertThat(listJarFiles(cluster, lagging)).containsExactly(getFileName(module));
          cluster.getDirectories().getFiles(members.get(1)).setCapacityBytes(Long.MAX_VALUE);
        });
  }

  /** The lagging disk has space for the new jar, but for the entries too only without the old. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void newJarDoesNotTakeTheSpaceOfTheEntries(boolean crashesAfterJar) {
    runScript(
        3,
        cluster -> {
          SimulatedMember lagging = listArchiving(cluster).getLast();
          installJar(cluster);
          cluster.runFor(Duration.ofSeconds(1));
          cluster.getFaults().hangDisk(lagging, FOREVER);
          rollBack(cluster);
          ModuleSpec module = installJar(cluster);
          List<SimulatedMember> members = cluster.listActive();
          members.getFirst().send(new SeededRandom(1).nextBytes(200_000));
          cluster.runFor(Duration.ofMillis(300));
          losePower(cluster, members);
          cluster.getFaults().liftAll();
          cluster.getDirectories().emptyDirectory(members.get(1));
          SimulatedDisk emptyFiles = cluster.getDirectories().getFiles(members.get(1));
          emptyFiles.setCapacityBytes(FREE_BYTES);
          SimulatedDisk files = cluster.getDirectories().getFiles(lagging);
          files.setCapacityBytes(files.getUsedBytes() + JAR_BYTES + 100_000);

          SimulatedMember copier = restart(cluster, members).get(members.indexOf(lagging));
          if (crashesAfterJar) {
            while (!listJarFiles(cluster, lagging).contains(getFileName(module))) {
              cluster.runEvents(1, TIMEOUT);
            }
            losePower(cluster, List.of(copier));
            restart(cluster, List.of(copier));
          }

          awaitCondition(cluster, () -> cluster.listActive().size() == 3, TIMEOUT);
          assertThat(listJarFiles(cluster, lagging)).containsExactly(getFileName(module));
          emptyFiles.setCapacityBytes(Long.MAX_VALUE);
        });
  }

  /**
   * The first directory has the longest archive and a corrupt jar, and the third has no jar. The
   * second has the only intact one, and is empty during the restart.
   */
  @Test
  void swapSurvivesUntilTheOnlyIntactCopyOfItsJarReturns() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listActive();
          SimulatedMember holder = members.get(1);
          ModuleSpec module = installJarAndLosePower(cluster, members);
          cluster.getDirectories().flipBit(members.getFirst(), getFileName(module), 500);
          SimulatedDisk intactFiles = cluster.getDirectories().copyDirectory(holder);
          cluster.getDirectories().emptyDirectory(holder);
          RestartScripts.restartAll(cluster);
          cluster.runFor(TIMEOUT);
          FaultyMemberRestartTest.awaitAcceptedSend(cluster, TIMEOUT);

          SimulatedMember emptied = cluster.getMembers().get(1);
          SoleVoterTest.leave(cluster, emptied);
          cluster.getDirectories().restoreDirectory(emptied, intactFiles);
          restart(cluster, List.of(emptied));

          awaitCondition(
              cluster, () -> !listJarFiles(cluster, members.getLast()).isEmpty(), TIMEOUT);
          cluster.runFor(Duration.ofSeconds(10));
          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(module);
        });
  }

  /**
   * The third directory copies the entries of a swap, and then the only holder of its jar is lost.
   */
  @Test
  void lossOfAJarDuringTheCopyDoesNotBlockTheRestart() {
    runScript(
        3,
        cluster -> {
          List<SimulatedMember> members = cluster.listActive();
          ModuleSpec module = installJarAndLosePower(cluster, members);
          cluster.getDirectories().getFiles(members.get(1)).removeFile(getFileName(module));
          SimulatedDisk files = cluster.getDirectories().getFiles(members.getLast());
          List<String> earlierFiles = files.listFiles();
          SimulatedMember holder = restart(cluster, members).getFirst();
          while (files.listFiles().stream()
              .noneMatch(it -> it.endsWith(".segment") && !earlierFiles.contains(it))) {
            cluster.runEvents(1, TIMEOUT);
          }

          losePower(cluster, List.of(holder));
          cluster.getDirectories().emptyDirectory(holder);
          restart(cluster, List.of(holder));

          awaitCondition(cluster, () -> cluster.listActive().size() == 3, TIMEOUT);
          FaultyMemberRestartTest.awaitAcceptedSend(cluster, TIMEOUT);
          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(module);
        });
  }

  /** One former archive member has the only jar, and cannot spool it. */
  @Test
  void formerArchiveMemberKeepsAJarThatItsSuccessorsLack() {
    runScript(
        7,
        cluster -> {
          ModuleSpec module = installJar(cluster);
          cluster.runFor(Duration.ofSeconds(1));
          List<SimulatedMember> members = cluster.listActive();
          List<SimulatedMember> holders = listArchiving(cluster);
          // Its archive is then too short for a candidate.
          cluster.getFaults().hangDisk(holders.getFirst(), FOREVER);
          cluster.runFor(Duration.ofMillis(300));
          losePower(cluster, members);
          cluster.getFaults().liftAll();
          holders
              .subList(1, 3)
              .forEach(it -> cluster.getDirectories().getFiles(it).removeFile(getFileName(module)));
          SimulatedMember holder =
              restart(cluster, members).get(members.indexOf(holders.getFirst()));
          holder.getProcess().setTemporaryDirectoryFull(true);
          cluster.getFaults().failSnapshots(holder, TIMEOUT);
          cluster.runFor(TIMEOUT);

          assertThat(cluster.listActive()).hasSize(7);
          assertThat(holder.isArchiveMember()).isFalse();
          assertThat(listJarFiles(cluster, holder)).containsExactly(getFileName(module));

          holder.getProcess().setTemporaryDirectoryFull(false);
          awaitCondition(
              cluster, () -> listJarFiles(cluster, holder).isEmpty(), TIMEOUT.multipliedBy(4));
          assertThat(listArchiving(cluster)).allMatch(it -> listJarFiles(cluster, it).size() == 1);
          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(module);
        });
  }

  /** The third directory lacks the jar and its swap, and only the first has the last entries. */
  private static ModuleSpec installJarAndLosePower(Cluster cluster, List<SimulatedMember> members) {
    cluster.getFaults().hangDisk(members.getLast(), FOREVER);
    ModuleSpec module = installJar(cluster);
    cluster.getFaults().hangDisk(members.get(1), FOREVER);
    cluster.runFor(Duration.ofMillis(300));
    losePower(cluster, members);
    cluster.getFaults().liftAll();
    return module;
  }

  /** {@code sign-jars} uses dry runs, and the second member may need their signatures to join. */
  @Test
  void groupThatHasShrunkToOneMemberValidatesADryRun() {
    Scripts.assertPasses(
        1,
        RestartScripts.createSettings(2),
        cluster -> {
          ModuleSpec module = installJar(cluster);
          cluster.getFaults().leave(cluster.listActive().getLast());
          awaitCondition(cluster, () -> cluster.listActive().size() == 1, TIMEOUT);

          SwapRequest request = cluster.createSwap(SwapRequest.Mode.DRY_RUN, List.of(module));
          SwapRecord result = cluster.await(cluster.listActive().getFirst().swap(request));

          assertThat(result.state()).as(result.reason()).isEqualTo(SwapRecord.State.VALIDATED);
          cluster.getFaults().join();
        });
  }

  @Test
  void forcedRestartKeepsADownloadedJar() {
    runScript(
        3,
        cluster -> {
          ModuleSpec previous = installJar(cluster);
          installJar(cluster);
          List<SimulatedMember> members = losePowerWithLongestArchiveFirst(cluster);
          cluster.getDirectories().flipBit(members.getFirst(), getFileName(previous), 500);

          RestartScripts.forceRestart(cluster, restart(cluster, members.subList(0, 2)));
          awaitCondition(cluster, () -> cluster.listActive().size() == 2, TIMEOUT);
          rollBack(cluster);

          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(previous);
        });
  }

  @Test
  void restartDoesNotCopyADroppedJar() {
    runScript(
        4,
        cluster -> {
          ModuleSpec module = replaceJarWithout(cluster, listArchiving(cluster).getLast());

          RestartScripts.restartAll(cluster);

          assertThat(Scripts.getLeader(cluster).getStatus().modules()).contains(module);
        });
  }

  @Test
  void returningArchiveMemberReplacesADroppedJar() {
    runScript(
        3,
        cluster -> {
          SimulatedMember absent = listArchiving(cluster).getLast();
          ModuleSpec module = replaceJarWithout(cluster, absent);
          var files = cluster.getDirectories().getFiles(absent);
          files.setCapacityBytes(files.getUsedBytes() + FREE_BYTES);

          // The jar arrives before the first snapshot is written.
          cluster
              .getFaults()
              .failSnapshots(cluster.getFaults().restart(absent), Duration.ofSeconds(2));
          cluster.runFor(Duration.ofSeconds(15));

          assertThat(listJarFiles(cluster, absent)).containsExactly(getFileName(module));
        });
  }

  @Test
  void formerArchiveMemberDeletesItsJars() {
    runScript(
        4,
        cluster -> {
          SimulatedMember former = listArchiving(cluster).getLast();
          replaceJarWithout(cluster, former);
          assertThat(listJarFiles(cluster, former)).hasSize(1);

          SimulatedMember returned = cluster.getFaults().restart(former);
          cluster.runFor(Duration.ofSeconds(8));

          assertThat(returned.isArchiveMember()).isFalse();
          assertThat(listJarFiles(cluster, former)).isEmpty();
        });
  }

  /**
   * Leaves a dropped jar in the directory of {@code absent}, and no space for a jar on the other
   * disks.
   */
  private static ModuleSpec replaceJarWithout(Cluster cluster, SimulatedMember absent) {
    installJar(cluster);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.getFaults().crash(absent, false);
    cluster.runFor(Duration.ofSeconds(5));
    rollBack(cluster);
    ModuleSpec module = installJar(cluster);
    cluster.runFor(Duration.ofSeconds(2));
    cluster.getMembers().forEach(it -> cluster.getFaults().fillDisk(it, FREE_BYTES, FOREVER));
    return module;
  }

  private static List<String> listJarFiles(Cluster cluster, SimulatedMember member) {
    return cluster.getDirectories().getFiles(member).listFiles().stream()
        .filter(it -> it.startsWith("jar_"))
        .toList();
  }

  private static List<SimulatedMember> losePowerWithLongestArchiveFirst(Cluster cluster) {
    List<SimulatedMember> members = cluster.listActive();
    cluster.runFor(Duration.ofSeconds(1));
    members.stream().skip(1).forEach(it -> cluster.getFaults().hangDisk(it, FOREVER));
    cluster.runFor(Duration.ofMillis(300));
    losePower(cluster, members);
    cluster.getFaults().liftAll();
    return members;
  }

  private static ModuleSpec installJar(Cluster cluster) {
    Artifact jar = cluster.getCatalog().createJar(ModuleCatalog.getBuiltInFactories(), JAR_BYTES);
    ModuleSpec module = jar.selectModule(ModuleKind.TOTAL_ORDER, "sequencer");
    assertCompleted(Scripts.swap(cluster, module, jar));
    return module;
  }

  private static void rollBack(Cluster cluster) {
    SwapRequest request = cluster.createSwap(SwapRequest.Mode.ROLLBACK, List.of());
    assertCompleted(cluster.await(Scripts.getLeader(cluster).swap(request)));
  }

  private static void assertCompleted(SwapRecord swap) {
    assertThat(swap.state()).as(swap.reason()).isEqualTo(SwapRecord.State.COMPLETED);
  }

  private static String getFileName(ModuleSpec module) {
    return "jar_" + module.artifactHash();
  }
}
