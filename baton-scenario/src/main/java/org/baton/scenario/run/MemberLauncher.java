package org.baton.scenario.run;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.Stream;
import org.baton.api.Credentials;
import org.baton.api.SwapRequest;
import org.baton.scenario.control.Command;
import org.baton.scenario.control.MemberNames;
import org.baton.scenario.deployment.Deployment;
import org.baton.scenario.member.MemberMain;
import org.baton.scenario.network.Testbed;
import org.baton.scenario.report.RunDirectory;
import org.baton.scenario.workload.Workload;

/**
 * Starts member processes. Every JVM option of a member is chosen here; the environment variable
 * BATON_MEMBER_JAVA_OPTIONS overrides them.
 */
final class MemberLauncher {
  private static final long MIB = 1 << 20;
  private static final int LIGHT_DELIVERIES_PER_CORE = 10_000;
  private static final long SEND_INTERVAL_NANOS_PER_MEMBER = 500_000;
  private static final long MAX_SEND_INTERVAL_NANOS = 5_000_000;

  private final Workload workload;
  private final double rateFactor;
  private final RunDirectory directory;
  private final Testbed testbed;
  private final Path scratchDirectory;
  private final IntFunction<List<String>> extraOptions;
  private final long memoryBudgetBytes;
  private final Deployment deployment;
  private final Deployment.GroupIdentity identity;
  private final int localMemberCount;

  MemberLauncher(
      Workload workload,
      double rateFactor,
      RunDirectory directory,
      Deployment deployment,
      Testbed testbed,
      Path scratchDirectory,
      IntFunction<List<String>> extraOptions)
      throws IOException {
    this.extraOptions = extraOptions;
    this.workload = workload;
    this.rateFactor = rateFactor;
    this.directory = directory;
    this.deployment = deployment;
    this.testbed = testbed;
    this.scratchDirectory = scratchDirectory;
    identity = deployment.prepareIdentity(scratchDirectory);
    localMemberCount = Math.ceilDiv(workload.scenario().members(), deployment.getMachineCount());
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    memoryBudgetBytes = Math.clamp(machineBytes * 4 / 5 / localMemberCount, 256 * MIB, 4096 * MIB);
    Files.createDirectories(directory.path().resolve("logs"));
  }

  /** Returns a directory that is on the class path of the member at {@code index} alone. */
  static Path getClassPathDirectory(Path scratchDirectory, int index) {
    return scratchDirectory.resolve("classes-" + index);
  }

  /** Returns the parent of the data directories. An index keeps its own through restarts. */
  static Path getDataDirectory(RunDirectory directory) {
    return directory.path().resolve("data");
  }

  /** Signs {@code request} as the group's operator, if the group has credentials. */
  SwapRequest authorizeRequest(SwapRequest request) {
    return identity
        .credentialsDirectory()
        .map(path -> Credentials.inDirectory(path, "operator").sign(identity.name(), request))
        .orElse(request);
  }

  /** Starts a member that joins through {@code seedIndexes}, or founds the group without any. */
  MemberProcess launchMember(int index, int incarnation, List<Integer> seedIndexes)
      throws IOException {
    Path classes = Files.createDirectories(getClassPathDirectory(scratchDirectory, index));
    List<String> command = new ArrayList<>(testbed.getCommandPrefix(index));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(extraOptions.apply(index));
    command.addAll(listJvmOptions());
    command.add("-cp");
    command.add(System.getProperty("java.class.path") + File.pathSeparator + classes);
    command.add(MemberMain.class.getName());
    Path log =
        directory
            .path()
            .resolve("logs", MemberNames.formatName(index) + "-" + incarnation + ".log");
    var builder = new ProcessBuilder(command).redirectError(log.toFile());
    builder.environment().put("MALLOC_ARENA_MAX", "2");

    var process = new MemberProcess(index, incarnation, builder.start(), log);
    process.sendCommand(
        new Command.Configure(
            index,
            incarnation,
            identity.name(),
            testbed.getAddress(index),
            seedIndexes.stream().map(testbed::getAddress).toList(),
            identity.credentialsDirectory().map(Path::toString).orElse(""),
            directory.path().toString(),
            workload.scenario().seed(),
            rateFactor,
            workload.payloadFile().map(Path::toString).orElse(""),
            workload.scenario().archiveMembers(),
            getDataDirectory(directory).resolve(MemberNames.formatName(index)).toString(),
            memoryBudgetBytes / 2,
            deployment.getClockOffsetNanos(),
            computeSendIntervalNanos()));
    return process;
  }

  /**
   * A wake-up costs as much as dozens of sends, so senders that share cores send in bursts. The
   * wait counts as latency, which runs from the scheduled time (journal/harness-cost.md).
   */
  private long computeSendIntervalNanos() {
    return Math.min(
        MAX_SEND_INTERVAL_NANOS, Math.round(SEND_INTERVAL_NANOS_PER_MEMBER * getMembersPerCore()));
  }

  private double getMembersPerCore() {
    return (double) localMemberCount / Runtime.getRuntime().availableProcessors();
  }

  private List<String> listJvmOptions() {
    long budgetMib = memoryBudgetBytes / MIB;
    List<String> options = new ArrayList<>();
    options.add("@" + Path.of(System.getProperty("baton.home", "."), "bin", "jvm.options"));
    options.addAll(
        List.of(
            // Members outnumber cores, so none may size its thread pools for the whole machine.
            "-XX:ActiveProcessorCount=2",
            "-XX:+UseSerialGC",
            "-Xmx" + budgetMib + "m",
            "-Xms" + Math.min(budgetMib, 512) + "m",
            "-Xmn" + Math.min(budgetMib / 4, 128) + "m",
            // Otherwise 15 collections in a row copy what startup allocated, at 10 ms each.
            "-XX:MaxTenuringThreshold=1",
            // Only a full collection unloads retired modules and their compiled code. This
            // threshold causes none at startup, and then one for every few dozen jars.
            "-XX:MetaspaceSize=38m",
            "-XX:MinMetaspaceFreeRatio=10",
            "-XX:+ExitOnOutOfMemoryError",
            // The counters are a mapped file, whose writeback can stall a safepoint.
            "-XX:-UsePerfData",
            // Standard output carries the reports.
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            "-Xlog:all=warning,gc=info:stderr:time",
            "-XX:ErrorFile=" + directory.path().resolve("logs", "crash-%p.log"),
            "-Dorg.slf4j.simpleLogger.showDateTime=true",
            "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS"));
    if (isLightLoadOnFewCores()) {
      // The optimizing compiler would take more CPU time from the members than its code saves.
      options.add("-XX:TieredStopAtLevel=1");
    }
    if (workload.scenario().members() > 2 * Runtime.getRuntime().availableProcessors()) {
      // Every JVM compiles the same code. The optimizing compiler would take minutes of the whole
      // machine for that, during which the group would starve (journal/dense-machines.md).
      options.addAll(
          List.of(
              "-XX:TieredStopAtLevel=1",
              "-Xmn32m",
              "-XX:+UseTransparentHugePages",
              "-Dbaton.moderateWakeUps=true"));
    }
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

  private boolean isLightLoadOnFewCores() {
    double membersPerCore = getMembersPerCore();
    return membersPerCore >= 0.5
        && workload.scenario().rate().stream()
            .allMatch(
                segment ->
                    segment.messagesPerSecond() * membersPerCore <= LIGHT_DELIVERIES_PER_CORE);
  }
}
