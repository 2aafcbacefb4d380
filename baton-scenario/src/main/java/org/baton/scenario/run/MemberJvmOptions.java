package org.baton.scenario.run;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.baton.scenario.workload.Workload;

/** The JVM options of member processes, which bin/member-options selects. */
public final class MemberJvmOptions {
  private MemberJvmOptions() {}

  /** Returns the options of a production member, if this machine runs {@code memberCount}. */
  public static List<String> listProductionOptions(int memberCount, boolean isLightLoad)
      throws IOException {
    Path script = Path.of(System.getProperty("baton.home", "."), "bin", "member-options");
    Process process =
        new ProcessBuilder(
                script.toString(),
                Integer.toString(memberCount),
                isLightLoad ? "light" : "full",
                Integer.toString(Runtime.getRuntime().availableProcessors()))
            .redirectError(ProcessBuilder.Redirect.INHERIT)
            .start();
    List<String> options = process.inputReader().lines().toList();
    int exitCode = process.onExit().join().exitValue();
    if (exitCode != 0) {
      throw new IOException(script + " exited with code " + exitCode);
    }
    return options;
  }

  /** Adds what a scenario needs. The variable BATON_MEMBER_JAVA_OPTIONS overrides the result. */
  static List<String> listScenarioOptions(
      Workload workload,
      int memberCount,
      long memoryBudgetMib,
      long nodeBudgetMib,
      Path logDirectory)
      throws IOException {
    List<String> options =
        new ArrayList<>(listProductionOptions(memberCount, !workload.needsWarmUp()));
    options.addAll(
        List.of(
            "-Xmx" + memoryBudgetMib + "m",
            "-XX:MaxDirectMemorySize=" + nodeBudgetMib + "m",
            "-XX:+ExitOnOutOfMemoryError",
            // The recorder calls the intrinsic of its checksum.
            "--add-opens=java.base/java.util.zip=ALL-UNNAMED",
            // Standard output carries the reports.
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            "-Xlog:all=warning,gc=info:stderr:time",
            "-XX:ErrorFile=" + logDirectory.resolve("crash-%p.log"),
            "-Dorg.slf4j.simpleLogger.showDateTime=true",
            "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS"));
    if (workload.scenario().limits().resourceGrowth().isPresent()) {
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
}
