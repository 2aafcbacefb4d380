package org.baton.cli;

import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.baton.scenario.run.RunOptions;
import org.baton.scenario.run.ScenarioRunner;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** Runs a short scenario that is sized to this machine. */
@Command(
    name = "demo",
    description = "Watch a local group replace its protocols under load, and survive a crash.")
@SuppressWarnings({"NullAway.Init", "InlineFormatString"}) // picocli sets the field.
final class DemoCommand implements Callable<Integer> {
  private static final String INTRODUCTION =
      """
      Baton demo: %d member processes multicast %,d FIX messages/s in one total order, over TLS.
      In the next 20 s, without stopping the traffic, the group will
        1. replace its total order, reliable multicast and failure detector modules in turn,
        2. lose its leader to SIGKILL in the middle of a fourth swap,
        3. take that member back, and replace all three modules at once.
      A checker then verifies every delivery of every member.
      """;

  // Swaps are serialized, so that on a slow machine they run later instead of being rejected.
  private static final String SCENARIO =
      """
      {
        "name": "demo",
        "members": %d,
        "duration_s": 20,
        "rate": [{"at_s": 0, "messages_per_s": %d}],
        "senders": {"distribution": "zipf", "exponent": 1.0, "reshuffle_every_s": 5},
        "payload": "fix",
        "application": {"state_bytes": 1048576},
        "events": [
          {"at_s": 4.3, "action": "swap", "id": "swap-1", "module": "total_order",
           "repeat": {"count": 1, "every_s": 1.8, "serialize": true},
           "expect": {"outcome": "complete"}},
          {"at_s": 6.3, "action": "swap", "id": "swap-2", "module": "reliable_multicast",
           "repeat": {"count": 1, "every_s": 1.8, "serialize": true},
           "expect": {"outcome": "complete"}},
          {"at_s": 8.3, "action": "swap", "id": "swap-3", "module": "failure_detector",
           "repeat": {"count": 1, "every_s": 1.8, "serialize": true},
           "expect": {"outcome": "complete"}},
          {"at_s": 10.3, "action": "swap", "id": "swap-4", "module": "total_order",
           "repeat": {"count": 1, "every_s": 1.8, "serialize": true},
           "expect": {"outcome": "complete_or_abort"}},
          {"on": "swap_requested", "swap_id": "swap-4", "after_ms": 20,
           "action": "kill", "target": "leader"},
          {"at_s": 12.3, "action": "restart", "target": "all_removed"},
          {"at_s": 17.3, "action": "swap", "id": "swap-5",
           "module": ["total_order", "reliable_multicast", "failure_detector"],
           "repeat": {"count": 1, "every_s": 1.8, "serialize": true},
           "expect": {"outcome": "complete"}}
        ],
        "expect": {"max_unexpected_evictions": 0, "max_refused_fraction": 0}
      }
      """;

  @Spec private CommandSpec command;

  @Override
  public Integer call() throws IOException, InterruptedException {
    int coreCount = Runtime.getRuntime().availableProcessors();
    int memberCount = Math.clamp(coreCount / 2, 3, 9);
    int messagesPerSecond = Math.clamp(2000L * coreCount - 2000, 1000, 50_000);
    PrintWriter output = command.commandLine().getOut();
    output.println(String.format(Locale.ROOT, INTRODUCTION, memberCount, messagesPerSecond));

    Path directory = Files.createTempDirectory("baton-demo-");
    Path scenarioFile = directory.resolve("demo.json");
    Files.writeString(
        scenarioFile, String.format(Locale.ROOT, SCENARIO, memberCount, messagesPerSecond));
    int exitCode =
        ScenarioRunner.runAndCheck(
            RunOptions.withoutOverrides(scenarioFile, directory.resolve("results")), output);
    output.printf(
        "%nTo rehearse your own swaps, edit %s and run it with 'baton scenario run'.%n",
        scenarioFile);
    return exitCode;
  }
}
