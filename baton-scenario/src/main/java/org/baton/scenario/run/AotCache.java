package org.baton.scenario.run;

import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.baton.scenario.deployment.SingleMachine;
import org.baton.scenario.format.Limits;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.format.ScenarioReader;
import org.baton.scenario.report.RunDirectory;
import org.baton.scenario.workload.Workload;

/**
 * The JVM's ahead-of-time cache for member processes. It holds their classes loaded and linked, in
 * memory that they all share, and method profiles, which let the JIT skip its slow profiling tier.
 * A short training run creates it, once for each build.
 */
final class AotCache {
  /** In smaller groups, training costs more time than it saves at startup. */
  private static final int MIN_MEMBERS = 32;

  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final int TRAINED_INDEX = 1;

  /**
   * The trained member is the leader for most of the run, because a method that the optimizing
   * compiler has not reached here needs 50,000 calls to reach it later. The rate after the end only
   * makes the members warm up, so that the cache covers that too.
   */
  private static final String TRAINING_SCENARIO =
      """
      {"members": 5, "members_per_host": 2, "duration_s": 12, "payload": "fix",
       "rate": [{"at_s": 0, "messages_per_s": 20000}, {"at_s": 600, "messages_per_s": 200000}],
       "events": [{"at_s": 2, "action": "kill", "target": 0},
                  {"at_s": 3, "action": "swap", "target": 1,
                   "module": ["total_order", "reliable_multicast", "failure_detector"],
                   "repeat": {"count": 9, "every_s": 0.6, "serialize": true}},
                  {"at_s": 9, "action": "swap", "target": 1, "module": "total_order",
                   "implementation": "new_artifact"},
                  {"at_s": 10.5, "action": "kill", "target": 2}]}
      """;

  private AotCache() {}

  /** Returns the JVM options that use the cache, or none if it would not help or has failed. */
  static List<String> prepareOptions(Scenario scenario, int localMemberCount, PrintWriter output)
      throws IOException, InterruptedException {
    List<Path> classPath = Stream.of(CLASS_PATH.split(File.pathSeparator)).map(Path::of).toList();
    if (!isUseful(scenario, localMemberCount)
        || !classPath.stream().allMatch(Files::isRegularFile)) {
      return List.of();
    }
    // A build replaces the directory of the jars, and the cache with it.
    Path cache = classPath.getFirst().resolveSibling("member-" + Runtime.version() + ".aot");
    try {
      if (!Files.exists(cache)) {
        if (!Files.isWritable(cache.getParent())) {
          throw new IOException(cache.getParent() + " is not writable");
        }
        output.println("Training the members' AOT cache (needed once after each build) ...");
        output.flush();
        createCache(cache);
      }
      return List.of("-XX:AOTCache=" + cache);
    } catch (IOException e) {
      output.println("Members will start slowly, without an AOT cache: " + e.getMessage());
      return List.of();
    }
  }

  private static boolean isUseful(Scenario scenario, int localMemberCount) {
    // Cached classes are not in the metaspace, so its relative growth would be overstated.
    return scenario.limits().resourceGrowth().isEmpty()
        && (localMemberCount >= MIN_MEMBERS
            || scenario.limits().values().containsKey(Limits.Name.P99_LATENCY_MS));
  }

  private static void createCache(Path cache) throws IOException, InterruptedException {
    try (var cleanup = new Cleanup()) {
      Path directory = cleanup.createTemporaryDirectory();
      Path file = Files.writeString(directory.resolve("training.json"), TRAINING_SCENARIO);
      Path trained = directory.resolve("member.aot");
      var workload = new Workload(ScenarioReader.read(file), Optional.empty());
      // The JVM would reject a cache whose class path has the member's temporary directory.
      List<String> trainingOptions = List.of("-XX:AOTCacheOutput=" + trained, "-cp", CLASS_PATH);
      new GroupRun(
              RunOptions.withoutOverrides(file, directory),
              workload,
              new SingleMachine(workload.scenario()),
              index -> index == TRAINED_INDEX ? trainingOptions : List.of(),
              new PrintWriter(Writer.nullWriter()))
          .execute(
              new RunDirectory(directory), workload.scenario().events(), Scenario.Subscribers.NONE);
      // Concurrent runs see either no cache or a complete one.
      Path partial = cache.resolveSibling(directory.getFileName() + ".partial");
      Files.move(Files.move(trained, partial), cache, StandardCopyOption.ATOMIC_MOVE);
    }
  }
}
