package org.baton.cli;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import org.baton.scenario.format.Scenario;
import org.baton.scenario.format.ScenarioReader;
import org.baton.scenario.run.BenchmarkOptions;
import org.baton.scenario.run.RunOptions;
import org.baton.scenario.run.ScenarioRunner;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;
import tools.jackson.databind.json.JsonMapper;

/** Generates a scenario without events from its options, and runs it as a benchmark. */
@Command(
    name = "benchmark",
    description = {
      "Find the highest rate that a local group sustains, or hold a given rate.",
      "A rate is sustained if no send is refused and the worst member's p99 latency is at most "
          + BenchmarkOptions.MAX_P99_MS
          + " ms. Invariants are checked over the whole run."
    },
    sortOptions = false,
    exitCodeListHeading = "%nExit codes:%n",
    exitCodeList = {
      "0:All invariants hold, and the rate was sustained.",
      "1:An invariant failed.",
      "2:Bad input, or the run could not be carried out.",
      "3:The rate was not sustained."
    },
    exitCodeOnExecutionException = 2)
@SuppressWarnings("NullAway.Init") // picocli sets the fields.
final class BenchmarkCommand implements Callable<Integer> {
  /** The search starts from this many deliveries per second and core. */
  private static final double INITIAL_DELIVERIES_PER_CORE = 50_000;

  private enum Senders {
    UNIFORM,
    ZIPF,
    SINGLE
  }

  @Spec private CommandSpec command;

  @Option(
      names = "--members",
      required = true,
      paramLabel = "N",
      description = "The number of member processes.")
  private int memberCount;

  @Option(
      names = "--output-directory",
      required = true,
      paramLabel = "DIR",
      description = "A new or empty directory for the histories, logs and reports.")
  private Path outputDirectory;

  @Option(
      names = "--rate",
      paramLabel = "R",
      description = "Holds R messages/s for the whole group instead of searching.")
  private @Nullable Double rate;

  @Option(
      names = "--payload",
      paramLabel = "KIND",
      defaultValue = "random",
      description = "random (incompressible, log-uniform from 200 to 2,000 B; the default) or fix.")
  private Scenario.Payload payload;

  @Option(
      names = "--senders",
      paramLabel = "KIND",
      defaultValue = "uniform",
      description = "The distribution of the load: uniform (the default), zipf or single.")
  private Senders senders;

  @Option(names = "--no-tls", description = "Connects the members without TLS.")
  private boolean tlsDisabled;

  @Option(
      names = "--archive-members",
      paramLabel = "N",
      defaultValue = "3",
      description = "0 keeps messages in memory only. Default: ${DEFAULT-VALUE}.")
  private int archiveMembers;

  @Option(
      names = "--members-per-host",
      paramLabel = "N",
      defaultValue = "1",
      description = "How many consecutive members form one host. Default: ${DEFAULT-VALUE}.")
  private int membersPerHost;

  @Option(
      names = "--module",
      paramLabel = "KIND=NAME",
      description = "An initial module, such as total_order=multi-paxos. Repeatable.")
  private Map<String, String> modules = new LinkedHashMap<>();

  @Option(
      names = "--warm-up",
      paramLabel = "SECONDS",
      defaultValue = "10",
      description = "The time under load before the search or measurement. Default: 10.")
  private int warmUpSeconds;

  @Option(
      names = "--duration",
      paramLabel = "SECONDS",
      defaultValue = "10",
      description = "The length of the measurement. Default: ${DEFAULT-VALUE}.")
  private int durationSeconds;

  @Option(
      names = "--seed",
      paramLabel = "N",
      defaultValue = "1",
      description = "Determines payloads and send times. Default: ${DEFAULT-VALUE}.")
  private long seed;

  @Override
  public Integer call() throws IOException, InterruptedException {
    requireAtLeast("--members", memberCount, 1);
    requireAtLeast("--warm-up", warmUpSeconds, 0);
    requireAtLeast("--duration", durationSeconds, 1);
    requireAtLeast("--rate", getInitialRate(), 1);
    byte[] scenario = JsonMapper.shared().writeValueAsBytes(buildScenario());
    // Reports a bad value without the name of the temporary file.
    var _ = ScenarioReader.parse("the options", scenario);
    var benchmark =
        new BenchmarkOptions(
            rate == null, Duration.ofSeconds(warmUpSeconds), Duration.ofSeconds(durationSeconds));
    Path file = Files.write(Files.createTempFile("baton-benchmark-", ".json"), scenario);
    file.toFile().deleteOnExit();
    return ScenarioRunner.runAndCheck(
        RunOptions.withoutOverrides(file, outputDirectory).withBenchmark(benchmark),
        command.commandLine().getOut());
  }

  private static void requireAtLeast(String option, Number value, int minimum) {
    if (!(value.doubleValue() >= minimum)) {
      throw new IllegalArgumentException(option + " " + value + " must be at least " + minimum);
    }
  }

  private double getInitialRate() {
    int coreCount = Runtime.getRuntime().availableProcessors();
    return rate != null ? rate : Math.ceil(INITIAL_DELIVERIES_PER_CORE * coreCount / memberCount);
  }

  private Map<String, Object> buildScenario() {
    Map<String, Object> fields = new LinkedHashMap<>();
    fields.put("name", "benchmark");
    fields.put("members", memberCount);
    fields.put("members_per_host", membersPerHost);
    fields.put("archive_members", archiveMembers);
    fields.put("tls", !tlsDisabled);
    fields.put("modules", modules);
    fields.put("duration_s", (long) warmUpSeconds + durationSeconds);
    fields.put("seed", seed);
    fields.put("rate", List.of(Map.of("at_s", 0, "messages_per_s", getInitialRate())));
    fields.put("payload", payload.name().toLowerCase(Locale.ROOT));
    fields.put("senders", Map.of("distribution", senders.name().toLowerCase(Locale.ROOT)));
    fields.put(
        "expect",
        Map.of(
            "p99_latency_ms", BenchmarkOptions.MAX_P99_MS,
            "max_refused_fraction", 0,
            "max_unexpected_evictions", 0));
    return fields;
  }
}
