package org.baton.simulator.schedule;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.baton.api.Member;
import org.baton.api.Peer;
import org.baton.api.PendingRestart;
import org.baton.api.Restart;
import org.baton.checker.Invariant;
import org.baton.core.state.ViewRecord;
import org.baton.simulator.cluster.AnswerPoller;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.DirectoryFaults;
import org.baton.simulator.cluster.FaultInjector;
import org.baton.simulator.cluster.PersistentFaultCheck;
import org.baton.simulator.cluster.ProgressCheck;
import org.baton.simulator.cluster.ShutdownCheck;
import org.baton.simulator.cluster.SimulatedApplication;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.disk.SimulatedDisk;
import org.baton.simulator.platform.SeededRandom;
import org.baton.simulator.platform.Trace;

/**
 * The steps of a run with disks. After each period of faults, the group must recover without an
 * operator, unless its last view had one member. A period damages one directory at most, so nothing
 * may be lost.
 */
final class ArchiveRun {
  private static final Duration RESTART_TIMEOUT = Duration.ofSeconds(40);

  /** How long a healthy group may take to notice damage and to repair it. */
  private static final Duration REPAIR_TIME = Duration.ofSeconds(6);

  private final Cluster cluster;
  private final FaultInjector faults;
  private final RunSettings settings;
  private final ClusterSettings.Archive archive;
  private final SeededRandom random;
  private Optional<FaultyDirectory> faultyDirectory = Optional.empty();
  private Optional<AnswerPoller> poller = Optional.empty();
  private boolean hasSmallDisks;

  ArchiveRun(Cluster cluster, RunSettings settings) {
    this.cluster = cluster;
    this.faults = cluster.getFaults();
    this.settings = settings;
    this.archive = settings.cluster().archive().orElseThrow();
    this.random = cluster.getWorld().splitRandom();
  }

  /** {@code otherFaults} starts the load, and runs the swaps and the faults that need no disk. */
  void run(Runnable otherFaults, AnswerPoller poller) {
    this.poller = Optional.of(poller);
    // Disk faults last longer than the others, because one restart can take seconds.
    cluster.schedule(0, createSchedule(settings.duration().multipliedBy(3))::start);
    otherFaults.run();
    finishPeriod(settings.duration().multipliedBy(2));
    if (random.nextBoolean(0.3)) {
      runSecondPeriod();
    }
    if (random.nextBoolean(0.2)) {
      // The history of a member without a snapshot does not show whether its generation is forced.
      poller.stop();
      runForcedRestart();
    } else if (isRedundant() && !hasSmallDisks && random.nextBoolean(0.5)) {
      runIdentityFault();
    }
    if (random.nextBoolean(0.25)) {
      runTruncations();
    }
    if (random.nextBoolean(0.25)) {
      runFailedSyncs();
    }
    if (isRedundant() && !hasSmallDisks && random.nextBoolean(0.2)) {
      runShutdown();
    }
    if (isRedundant() && !hasSmallDisks && random.nextBoolean(0.2)) {
      // The poller would ask for the sends of the abandoned history.
      poller.stop();
      runAbandonedHistory();
    }
    if (random.nextBoolean(0.3)) {
      runGroupShutdown();
    }
  }

  /** Shuts the group down under load, in half of the runs with a crash of any other member. */
  private void runGroupShutdown() {
    cluster.runFor(REPAIR_TIME);
    cluster.getWorkload().start(settings.workload());
    cluster.runFor(Duration.ofNanos(random.nextNanos(10, 1000)));
    List<SimulatedMember> members =
        random.sample(cluster.listRunning(), cluster.listRunning().size());
    CompletableFuture<Long> result = members.getFirst().shutDownGroup();
    if (members.size() > 2 && archive.memberCount() != 1 && random.nextBoolean(0.5)) {
      cluster.runFor(Duration.ofNanos(random.nextNanos(0, 200)));
      faults.crash(members.getLast(), random.nextBoolean(0.5));
      members = members.subList(0, members.size() - 1);
    }
    ShutdownCheck.awaitEnd(cluster, result, members);
    cluster.getWorkload().stop();
    demandRecovery();
  }

  /** Lets the members leave one by one under load, and damages the directory of the last one. */
  void runShutdown() {
    cluster.runFor(REPAIR_TIME);
    List<SimulatedMember> members =
        random.sample(cluster.listRunning(), cluster.listRunning().size());
    FaultyDirectory directory = new FaultyDirectory(cluster, members.getLast().getIndex());
    faultyDirectory = Optional.of(directory);
    cluster.getWorkload().start(settings.workload());
    for (SimulatedMember member : members) {
      directory.takeBackup();
      faults.leave(member);
      if (!cluster.runUntil(() -> !member.isRunning(), RESTART_TIMEOUT)) {
        throw cluster.abort(
            Invariant.NO_DEADLOCK.getKey(), "the leave of " + member + " did not end");
      }
    }
    cluster.getWorkload().stop();
    cluster.runFor(Duration.ofMillis(200));
    if (archive.memberCount() != 1
        && FaultyDirectory.findHighestRecord(cluster).orElseThrow().soleVoters().isUnsealed()) {
      throw cluster.abort("last_view_is_sealed", "the last member has left without a seal");
    }
    directory.injectDamage();
    demandRecovery();
  }

  /** Returns to a backup, and later gives one directory the files of the abandoned history. */
  private void runAbandonedHistory() {
    DirectoryFaults directories = cluster.getDirectories();
    SimulatedMember victim =
        random.choose(
            cluster.listRunning().stream().filter(SimulatedMember::isArchiveMember).toList());
    SimulatedDisk abandoned = new SimulatedDisk();
    losePowerUnderLoad();
    cluster.runAndReturnToBackup(
        () -> {
          demandRecovery();
          losePowerUnderLoad();
          abandoned.restore(directories.getFiles(victim));
        });
    demandRecovery();
    cluster.runFor(REPAIR_TIME);
    losePowerUnderLoad();
    if (random.nextBoolean(0.5)) {
      directories.addMissingFiles(victim, abandoned);
    } else {
      directories.restoreDirectory(victim, abandoned);
      List.copyOf(cluster.getMembers()).forEach(faults::restart);
      if (cluster.runUntil(() -> !cluster.listActive().isEmpty(), REPAIR_TIME)) {
        throw cluster.abort(
            Invariant.TOTAL_ORDER.getKey(), "the group restarted although two histories answered");
      }
      losePowerUnderLoad();
      directories.emptyDirectory(victim);
    }
    demandRecovery();
  }

  /** Restarts the processes after failed syncs, and then cuts the power during their restart. */
  private void runFailedSyncs() {
    Duration duration = Duration.ofNanos(random.nextNanos(300, 5000));
    List<SimulatedMember> members = cluster.listRunning();
    random
        .sample(members, members.size() - random.choose(List.of(0, 0, 1)))
        .forEach(it -> faults.failSyncs(it, duration));
    cluster.getWorkload().start(settings.workload());
    cluster.runFor(duration);
    cluster.getWorkload().stop();
    cluster.listRunning().forEach(it -> faults.crash(it, false));
    cluster.runFor(Duration.ofNanos(random.nextNanos(10, 1000)));
    List<SimulatedMember> successors =
        List.copyOf(cluster.getMembers()).stream().map(faults::restart).toList();
    // The new generation's snapshots would include the replayed messages.
    successors.forEach(it -> faults.slowDisk(it, Duration.ofMillis(100), RESTART_TIMEOUT));
    cluster.runUntil(
        () -> successors.stream().anyMatch(it -> it.getApplication().getLastIndex() > 0),
        RESTART_TIMEOUT);
    cluster.runFor(Duration.ofNanos(random.nextNanos(1, 1000)));
    cluster.listRunning().forEach(it -> faults.crash(it, true));
    demandRecovery();
  }

  /** Truncates files of running archive members, each after the previous one's repair. */
  private void runTruncations() {
    List<SimulatedMember> archiving =
        cluster.listRunning().stream().filter(SimulatedMember::isArchiveMember).toList();
    for (SimulatedMember member : random.sample(archiving, 3)) {
      cluster.getWorkload().start(settings.workload());
      cluster.runFor(Duration.ofNanos(random.nextNanos(10, 1000)));
      FaultyDirectory directory = new FaultyDirectory(cluster, member.getIndex());
      directory.truncateLastSegment();
      if (random.nextBoolean(0.3)) {
        directory.truncateFiles();
      }
      cluster.runFor(Duration.ofNanos(random.nextNanos(10, 1000)));
      // Further traffic would cause snapshots, which make the truncated segment obsolete.
      cluster.getWorkload().stop();
      cluster.runFor(REPAIR_TIME);
    }
    losePowerUnderLoad();
    demandRecovery();
  }

  /** Damages another directory, which is safe only if the group has repaired the first. */
  private void runSecondPeriod() {
    cluster.runFor(REPAIR_TIME);
    cluster.print(Trace.SIMULATOR, "starts the second period");
    if (random.nextBoolean(0.5)) {
      shrinkDisks();
    }
    cluster.getWorkload().start(settings.workload());
    createSchedule(settings.duration()).start();
    finishPeriod(settings.duration());
  }

  /** Leaves each disk room for the jars, and for the snapshots and messages of one more archive. */
  private void shrinkDisks() {
    hasSmallDisks = true;
    long usedBytes =
        cluster.getMembers().stream()
            .mapToLong(it -> cluster.getDirectories().getFiles(it).getUsedBytes())
            .max()
            .orElseThrow();
    long snapshotBytes =
        settings.cluster().snapshotBytes() + 1000L * cluster.getIncarnations().size();
    long burstBytes =
        (long) settings.workload().maxBurstLength() * settings.workload().maxPayloadBytes()
            + (settings.workload().largeRate() > 0 ? Member.MAX_MESSAGE_BYTES : 0);
    long intervalBytes = Math.max(archive.snapshotIntervalBytes(), snapshotBytes) + burstBytes;
    cluster
        .getMembers()
        .forEach(
            it ->
                cluster
                    .getDirectories()
                    .limitCapacity(it, 2 * usedBytes + 3 * (snapshotBytes + intervalBytes)));
  }

  /** A sole archive has no copy, and only a run that protects its majority keeps two members. */
  private boolean isRedundant() {
    return archive.memberCount() != 1 && settings.protectsMajority();
  }

  private void runIdentityFault() {
    cluster.runFor(REPAIR_TIME);
    new IdentityFaults(cluster, settings.workload()).injectFault();
    demandRecovery();
  }

  private DiskSchedule createSchedule(Duration duration) {
    DiskSchedule schedule =
        new DiskSchedule(
            new FaultPeriod(cluster, cluster.getWorld().getNanos() + duration.toNanos()),
            isRedundant() && random.nextBoolean(0.8));
    faultyDirectory = schedule.getFaultyDirectory();
    return schedule;
  }

  private void finishPeriod(Duration remainingTime) {
    cluster.runFor(remainingTime);
    cluster.getWorkload().stop();
    PersistentFaultCheck.demandProgress(cluster);
    demandRecovery();
  }

  private void demandRecovery() {
    cluster.print(Trace.SIMULATOR, "starts all nodes, and demands a group");
    faults.liftAll();
    // The fault log could not tell whom a crash hit if its successor started at the same time.
    cluster.runFor(Duration.ofMillis(1));
    awaitRestart();
    faultyDirectory.ifPresent(this::repairSoleVoter);
    new ProgressCheck(cluster).awaitConvergence();
  }

  /**
   * A restart may wait for the only directory of a view, and must lose nothing once that is back.
   */
  private void repairSoleVoter(FaultyDirectory directory) {
    for (SimulatedDisk backup : directory.takeSoleVoterBackups()) {
      if (cluster.listActive().stream().noneMatch(it -> it.getStatus().hasMajority())) {
        cluster.getTotals().add("checks", "restart_waits_for_sole_voter", 1);
        faults.crash(directory.getOwner(), false);
        cluster.runFor(Duration.ofMillis(10));
        cluster.getDirectories().restoreDirectory(directory.getOwner(), backup);
        awaitRestart();
      }
    }
  }

  private void awaitRestart() {
    if (!cluster.runUntil(this::startAllNodes, RESTART_TIMEOUT)) {
      cluster.listRunning().stream()
          .filter(it -> hasLongestArchive(it) && isLosslessForceDue(it))
          .findFirst()
          .ifPresent(
              founder -> {
                cluster.getTotals().add("checks", "unsealed_view_is_forced", 1);
                poller.ifPresent(AnswerPoller::stop);
                forceLosslessRestart(founder);
              });
    }
  }

  /** The checker excuses every loss in a forced restart, so this method checks the index. */
  private void forceLosslessRestart(SimulatedMember founder) {
    long expectedIndex = getLongestIndex(founder);
    faults.forceRestart(founder);
    cluster.runUntil(this::startAllNodes, RESTART_TIMEOUT);
    long recoveredIndex =
        founder.getStatus().archive().restart().map(Restart::recoveredIndex).orElse(-1L);
    if (recoveredIndex < expectedIndex) {
      throw cluster.abort(
          Invariant.ACCEPTED_DELIVERED.getKey(),
          "the force recovered index %d instead of %d".formatted(recoveredIndex, expectedIndex));
    }
  }

  private static long getLongestIndex(SimulatedMember founder) {
    return founder.getStatus().archive().pendingRestart().orElseThrow().longestIndex();
  }

  /**
   * Tells whether a view was on one host or an unsealed one of one member, and the directories have
   * all of its messages.
   */
  private boolean isLosslessForceDue(SimulatedMember founder) {
    long lastIndex = getLongestIndex(founder);
    List<Peer> soleVoters =
        FaultyDirectory.findHighestRecord(cluster)
            .map(ViewRecord::addWitness)
            .filter(it -> it.needsForcedRestart() || it.findSingleHost().isPresent())
            .map(ViewRecord::listVoters)
            .orElse(List.of());
    return archive.memberCount() != 1
        && !soleVoters.isEmpty()
        && cluster.getIncarnations().stream()
            .map(SimulatedMember::getApplication)
            .filter(it -> !Collections.disjoint(it.getView().members(), soleVoters))
            .allMatch(it -> it.getLastIndex() <= lastIndex);
  }

  /** A member that has left, or is about to, may have a directory that the restart needs. */
  private boolean startAllNodes() {
    for (SimulatedMember member : List.copyOf(cluster.getMembers())) {
      if (SimulatedApplication.isUnexpectedFailure(member.getApplication().getTermination())) {
        throw cluster.abort("member_failed", "the group cannot recover with " + member);
      } else if (!member.isRunning()) {
        faults.restart(member);
      }
    }
    return cluster.getMembers().stream()
        .allMatch(it -> it.isActive() && it.getStatus().hasMajority());
  }

  /**
   * Forces a restart with some of the directories, and crashes its founder at a disk operation.
   * Whether or not it took effect, the next two restarts must complete without an operator.
   */
  private void runForcedRestart() {
    losePowerUnderLoad();
    List<SimulatedMember> members = List.copyOf(cluster.getMembers());
    random
        .sample(members, random.nextInt(members.size() / 2, members.size() - 1))
        .forEach(faults::restart);
    cluster.runFor(Duration.ofSeconds(1));
    cluster.listRunning().stream()
        .filter(ArchiveRun::hasLongestArchive)
        .findFirst()
        .ifPresent(this::forceRestart);
    demandRecovery();
    losePowerUnderLoad();
    demandRecovery();
  }

  private void forceRestart(SimulatedMember founder) {
    faults.crashAfterDiskOperations(founder, PowerLosses.drawOperationCount(random), true);
    faults.forceRestart(founder);
    cluster.getWorkload().start(settings.workload());
    cluster.runFor(Duration.ofSeconds(4));
    cluster.getWorkload().stop();
  }

  private void losePowerUnderLoad() {
    cluster.getWorkload().start(settings.workload());
    cluster.runFor(Duration.ofNanos(random.nextNanos(100, 1000)));
    cluster.getWorkload().stop();
    cluster.listRunning().forEach(member -> faults.crash(member, true));
    cluster.runFor(Duration.ofNanos(random.nextNanos(10, 1000)));
  }

  private static boolean hasLongestArchive(SimulatedMember member) {
    return member
        .getStatus()
        .archive()
        .pendingRestart()
        .flatMap(PendingRestart::longestArchive)
        .equals(Optional.of(member.getSelf()));
  }
}
