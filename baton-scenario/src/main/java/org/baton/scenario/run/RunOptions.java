package org.baton.scenario.run;

import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import org.baton.monitor.MonitorConfig;
import org.baton.scenario.deployment.ClusterOptions;
import org.baton.scenario.format.Action;

/**
 * What to run. An empty value leaves the scenario file's own in force.
 *
 * @param buildDirectories a checkout or an installation for each build that is not the runner's
 */
public record RunOptions(
    Path scenarioFile,
    Path outputDirectory,
    OptionalLong seed,
    Optional<Path> payloadFile,
    double rateFactor,
    OptionalInt archiveMembers,
    Optional<ClusterOptions> cluster,
    Optional<BenchmarkOptions> benchmark,
    Optional<MonitorConfig> monitor,
    Map<Action.Build, Path> buildDirectories) {

  public RunOptions {
    if (archiveMembers.orElse(0) < 0) {
      throw new IllegalArgumentException(
          "archive members " + archiveMembers.getAsInt() + " is negative");
    }
    if (!(rateFactor > 0 && Double.isFinite(rateFactor))) {
      throw new IllegalArgumentException("rate factor " + rateFactor + " is not a positive number");
    }
  }

  public static RunOptions withoutOverrides(Path scenarioFile, Path outputDirectory) {
    return new RunOptions(
        scenarioFile,
        outputDirectory,
        OptionalLong.empty(),
        Optional.empty(),
        1,
        OptionalInt.empty(),
        Optional.empty(),
        Optional.empty(),
        Optional.empty(),
        Map.of());
  }

  public RunOptions withBenchmark(BenchmarkOptions options) {
    return new RunOptions(
        scenarioFile,
        outputDirectory,
        seed,
        payloadFile,
        rateFactor,
        archiveMembers,
        cluster,
        Optional.of(options),
        monitor,
        buildDirectories);
  }
}
