package org.baton.scenario.run;

import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.baton.scenario.format.Scenario;

/**
 * The JVM options of a scenario's members: those of a production member, and those that let many
 * share a machine. The environment variable BATON_MEMBER_JAVA_OPTIONS overrides them.
 */
final class MemberJvmOptions {
  private static final int LIGHT_DELIVERIES_PER_CORE = 10_000;
  private static final int CROWDED_LIGHT_DELIVERIES_PER_CORE = 1_000_000;
  private static final int CROWDED_MEMBERS_PER_CORE = 2;

  private MemberJvmOptions() {}

  static Path getOptionsFile(String name) {
    return Path.of(System.getProperty("baton.home", "."), "bin", name + ".options");
  }

  static List<String> listOptions(
      Scenario scenario, double membersPerCore, long memoryBudgetMib, Path logDirectory) {
    List<String> options =
        new ArrayList<>(
            List.of(
                "@" + getOptionsFile("jvm"),
                "@" + getOptionsFile("member"),
                // No member may size its thread pools for the whole machine.
                "-XX:ActiveProcessorCount=2",
                "-Xmx" + memoryBudgetMib + "m",
                "-XX:MaxDirectMemorySize=" + memoryBudgetMib + "m",
                // Standard output carries the reports.
                "-XX:+DisplayVMOutputToStderr",
                "-Xlog:disable",
                "-Xlog:all=warning,gc=info:stderr:time",
                "-XX:ErrorFile=" + logDirectory.resolve("crash-%p.log"),
                "-Dorg.slf4j.simpleLogger.showDateTime=true",
                "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS"));
    if (Runtime.getRuntime().availableProcessors() <= 2
        || isLightLoadOnFewCores(scenario, membersPerCore)) {
      // The optimizing compiler would take more CPU time from the members than its code saves.
      options.add("-XX:TieredStopAtLevel=1");
    }
    if (membersPerCore >= 1) {
      options.add("@" + getOptionsFile("shared-cores"));
    }
    if (isCrowded(membersPerCore)) {
      options.add("@" + getOptionsFile("crowded"));
    }
    if (scenario.limits().resourceGrowth().isPresent()) {
      // Keeps the resident heap constant, so that the rest of the resident memory is native.
      options.add("-XX:+AlwaysPreTouch");
      // By default a full collection leaves up to 5% of the heap dead, and counts it as used.
      options.add("-XX:MarkSweepDeadRatio=0");
    }
    Stream.of(System.getenv().getOrDefault("BATON_MEMBER_JAVA_OPTIONS", "").split(" "))
        .filter(option -> !option.isEmpty())
        .forEach(options::add);
    return options;
  }

  static boolean isCrowded(double membersPerCore) {
    return membersPerCore > CROWDED_MEMBERS_PER_CORE;
  }

  private static boolean isLightLoadOnFewCores(Scenario scenario, double membersPerCore) {
    int maxDeliveries =
        isCrowded(membersPerCore) ? CROWDED_LIGHT_DELIVERIES_PER_CORE : LIGHT_DELIVERIES_PER_CORE;
    return membersPerCore >= 0.5
        && scenario.rate().stream()
            .allMatch(segment -> segment.messagesPerSecond() * membersPerCore <= maxDeliveries);
  }
}
