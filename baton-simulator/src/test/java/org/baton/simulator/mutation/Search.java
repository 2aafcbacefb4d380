package org.baton.simulator.mutation;

import java.util.List;
import java.util.function.Consumer;
import org.baton.simulator.Scripts;
import org.baton.simulator.cluster.ClusterSettings;
import org.baton.simulator.cluster.Simulation;
import org.baton.simulator.cluster.Violation;
import org.baton.simulator.schedule.Profile;
import org.baton.simulator.schedule.RandomRun;
import org.baton.simulator.schedule.RunSettings;

/** The runs in which a planted bug must show. */
enum Search {
  LEADER_CHURN_SEEDS,
  HARSH_SEEDS,
  ARCHIVE_SEEDS,
  RESTORED_DIRECTORY,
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
      case RESTORED_DIRECTORY -> runScript(seed, PowerLossScripts::restartWithRestoredDirectory);
      case POWER_LOSS_IN_REPLAY -> runScript(seed, PowerLossScripts::losePowerInReplay);
      case POWER_LOSS_IN_ARCHIVE_CHANGE ->
          runScript(seed, PowerLossScripts::losePowerInArchiveChange);
    };
  }

  /** Skips the seeds of other profiles, which would only make the search slower. */
  private static List<Violation> runProfile(long seed, RunSettings settings, Profile profile) {
    return settings.profile() == profile
        ? RandomRun.run(seed, settings, null).violations()
        : List.of();
  }

  private static List<Violation> runScript(long seed, Consumer<PowerLossScripts> script) {
    ClusterSettings settings =
        ClusterSettings.of(9).withArchive(new ClusterSettings.Archive(3, 1 << 20));
    return new Simulation(seed, settings, null)
        .run(Scripts.addLoad(cluster -> script.accept(new PowerLossScripts(cluster))))
        .violations();
  }

  int getMaxSeed() {
    return switch (this) {
      case LEADER_CHURN_SEEDS, HARSH_SEEDS, ARCHIVE_SEEDS -> 2000;
      case RESTORED_DIRECTORY, POWER_LOSS_IN_REPLAY, POWER_LOSS_IN_ARCHIVE_CHANGE -> 20;
    };
  }
}
