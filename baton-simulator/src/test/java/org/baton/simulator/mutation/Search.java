package org.baton.simulator.mutation;

import java.time.Duration;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntPredicate;
import org.baton.simulator.Scripts;
import org.baton.simulator.TakeoverScripts;
import org.baton.simulator.TakeoverSituation;
import org.baton.simulator.cluster.Cluster;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.SimulatedMember;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Violation;
import org.baton.simulator.cluster.Workload;
import org.baton.simulator.schedule.Profile;
import org.baton.simulator.schedule.RandomRun;
import org.baton.simulator.schedule.RunSettings;

/** The runs in which a planted bug must show. */
enum Search {
  LEADER_CHURN_SEEDS,
  HARSH_SEEDS,
  ARCHIVE_SEEDS,
  FOUR_ARCHIVE_SEEDS,
  NON_ARCHIVING_VOTER_SEEDS,
  TAKEOVER_SEEDS,
  REGRESSION_SEEDS,
  NAMED_SEEDS,
  NAMED_ARCHIVE_SEEDS,
  CLOCK_SEEDS,
  ARCHIVE_CLOCK_SEEDS,
  RESTART_WITH_SLOW_CLOCKS,
  OVERRUN_OF_A_BACKLOG,
  POWER_LOSS_AFTER_TAKEOVER,
  TAKEOVER_IN_TRIAL,
  TAKEOVER_AT_EACH_STEP,
  TAKEOVER_AFTER_PROMISE,
  RESTORED_DIRECTORY,
  POWER_LOSS_AFTER_TRUNCATION,
  POWER_LOSS_AFTER_UNREPORTED_SYNC,
  POWER_LOSS_IN_REPLAY,
  POWER_LOSS_IN_ARCHIVE_CHANGE;

  /** Small groups are the cheapest to simulate, and their quorums overlap the least. */
  private static final int MEMBER_COUNT = 3;

  List<Violation> runSeed(long seed) {
    RunSettings settings = RunSettings.draw(seed, MEMBER_COUNT);
    return switch (this) {
      case LEADER_CHURN_SEEDS -> runProfile(seed, settings, Profile.LEADER_CHURN);
      case HARSH_SEEDS -> runProfile(seed, settings, Profile.HARSH);
      case ARCHIVE_SEEDS -> runProfile(seed, settings.withArchive(seed), Profile.HARSH);
      // A restart needs all of up to three archives, so only a fourth can miss one.
      case FOUR_ARCHIVE_SEEDS -> runWithFourMembers(seed, count -> count >= 4);
      case NON_ARCHIVING_VOTER_SEEDS -> runWithFourMembers(seed, count -> count == 3);
      case TAKEOVER_SEEDS, REGRESSION_SEEDS ->
          runProfile(seed, drawSharedNodes(seed), Profile.LEADER_CHURN);
      case NAMED_SEEDS -> runWithNames(seed, drawSharedNodes(seed));
      case NAMED_ARCHIVE_SEEDS -> runWithNames(seed, settings.withArchive(seed));
      case CLOCK_SEEDS -> runProfile(seed, drawSharedNodes(seed).withClocks(), Profile.HARSH);
      case ARCHIVE_CLOCK_SEEDS ->
          runProfile(seed, settings.withArchive(seed).withClocks(), Profile.HARSH);
      case RESTART_WITH_SLOW_CLOCKS ->
          runScript(seed, ClusterSettings.of(3), 3, PowerLossScripts::restartWithSlowClocks);
      case OVERRUN_OF_A_BACKLOG -> runOnThreeNodes(seed, Search::overrunBacklog);
      case POWER_LOSS_AFTER_TAKEOVER ->
          runScript(
              seed,
              ClusterSettings.of(6).withHostCount(3),
              3,
              PowerLossScripts::losePowerAfterTakeover);
      case TAKEOVER_IN_TRIAL -> runOnThreeNodes(seed, TakeoverScripts::countInstanceStarts);
      case TAKEOVER_AFTER_PROMISE -> runOnThreeNodes(seed, TakeoverScripts::deposeAfterPromise);
      case TAKEOVER_AT_EACH_STEP ->
          runOnThreeNodes(1, cluster -> TakeoverSituation.PROPOSAL.stopAfter(cluster, seed, false));
      case RESTORED_DIRECTORY -> runScript(seed, PowerLossScripts::restartWithRestoredDirectory);
      case POWER_LOSS_AFTER_TRUNCATION ->
          runScript(seed, PowerLossScripts::losePowerAfterTruncation);
      case POWER_LOSS_AFTER_UNREPORTED_SYNC ->
          runScript(seed, ClusterSettings.of(5), 2, PowerLossScripts::losePowerAfterUnreportedSync);
      case POWER_LOSS_IN_REPLAY -> runScript(seed, PowerLossScripts::losePowerInReplay);
      case POWER_LOSS_IN_ARCHIVE_CHANGE ->
          runScript(seed, PowerLossScripts::losePowerInArchiveChange);
    };
  }

  private static List<Violation> runWithNames(long seed, RunSettings settings) {
    return RandomRun.usesNames(seed) ? runProfile(seed, settings, Profile.HARSH) : List.of();
  }

  /** Skips the seeds whose number of archives does not meet {@code archiveCountFilter}. */
  private static List<Violation> runWithFourMembers(long seed, IntPredicate archiveCountFilter) {
    RunSettings settings = RunSettings.draw(seed, 4).withMembersPerHost(1).withArchive(seed);
    return archiveCountFilter.test(settings.cluster().archive().orElseThrow().memberCount())
        ? runProfile(seed, settings, Profile.HARSH)
        : List.of();
  }

  /** A follower is paused with slots in its queue, until the log has reused their memory. */
  private static void overrunBacklog(Cluster cluster) {
    for (SimulatedMember member : cluster.getMembers()) {
      cluster
          .getWorld()
          .findNode(member.getSelf().id())
          .ifPresent(it -> it.setLogCapacityBytes(3 << 19));
    }
    cluster.runFor(Duration.ofMillis(300));
    cluster.getWorkload().start(new Workload.Settings(400, 1, 1, 10_000, 0, 0));
    SimulatedMember follower = cluster.getMembers().getLast();
    for (int round = 0; round < 3; round++) {
      cluster.runFor(Duration.ofSeconds(1));
      cluster.getFaults().blockConsumer(follower, Duration.ofMillis(200));
      cluster.runFor(Duration.ofMillis(100));
      cluster.getFaults().pause(follower, Duration.ofSeconds(1));
      cluster.runFor(Duration.ofSeconds(1));
    }
  }

  /** Three nodes of two members. */
  private static RunSettings drawSharedNodes(long seed) {
    return RunSettings.draw(seed, 2 * MEMBER_COUNT).withMembersPerHost(2);
  }

  private static List<Violation> runOnThreeNodes(long seed, Consumer<Cluster> script) {
    return new Simulation(seed, ClusterSettings.of(6).withHostCount(3), null)
        .run(Scripts.addLoad(script))
        .violations();
  }

  /** Skips the seeds of other profiles, which would only make the search slower. */
  private static List<Violation> runProfile(long seed, RunSettings settings, Profile profile) {
    return settings.profile() == profile
        ? RandomRun.run(seed, settings, null).violations()
        : List.of();
  }

  private static List<Violation> runScript(long seed, Consumer<PowerLossScripts> script) {
    return runScript(seed, ClusterSettings.of(9), 3, script);
  }

  private static List<Violation> runScript(
      long seed, ClusterSettings group, int archiveCount, Consumer<PowerLossScripts> script) {
    ClusterSettings settings =
        group.withArchive(new ClusterSettings.Archive(archiveCount, 1 << 20));
    return new Simulation(seed, settings, null)
        .run(Scripts.addLoad(cluster -> script.accept(new PowerLossScripts(cluster))))
        .violations();
  }

  int getMaxSeed() {
    return switch (this) {
      case LEADER_CHURN_SEEDS,
          HARSH_SEEDS,
          ARCHIVE_SEEDS,
          TAKEOVER_SEEDS,
          REGRESSION_SEEDS,
          NAMED_SEEDS,
          NAMED_ARCHIVE_SEEDS,
          CLOCK_SEEDS,
          ARCHIVE_CLOCK_SEEDS,
          FOUR_ARCHIVE_SEEDS,
          NON_ARCHIVING_VOTER_SEEDS ->
          2000;
      case TAKEOVER_AT_EACH_STEP -> 200;
      case TAKEOVER_IN_TRIAL,
          RESTART_WITH_SLOW_CLOCKS,
          OVERRUN_OF_A_BACKLOG,
          POWER_LOSS_AFTER_TAKEOVER,
          TAKEOVER_AFTER_PROMISE,
          RESTORED_DIRECTORY,
          POWER_LOSS_AFTER_TRUNCATION,
          POWER_LOSS_AFTER_UNREPORTED_SYNC,
          POWER_LOSS_IN_REPLAY,
          POWER_LOSS_IN_ARCHIVE_CHANGE ->
          20;
    };
  }
}
