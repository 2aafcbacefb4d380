package org.baton.scenario.run;

import com.sun.management.OperatingSystemMXBean;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.api.Credentials;
import org.baton.api.SwapRequest;
import org.baton.monitor.MonitorConfig;
import org.baton.scenario.control.Command;
import org.baton.scenario.control.MemberNames;
import org.baton.scenario.deployment.Deployment;
import org.baton.scenario.format.Action;
import org.baton.scenario.member.MemberMain;
import org.baton.scenario.member.SubscriberMain;
import org.baton.scenario.network.Testbed;
import org.baton.scenario.report.RunDirectory;
import org.baton.scenario.workload.Workload;

/** Starts member processes. */
final class MemberLauncher {
  private static final String JAVA =
      Path.of(System.getProperty("java.home"), "bin", "java").toString();
  private static final long MIB = 1 << 20;
  private static final int CROWDED_MEMBERS_PER_CORE = 2;
  private static final long SEND_INTERVAL_NANOS_PER_MEMBER = 500_000;
  private static final long CROWDED_SEND_INTERVAL_NANOS_PER_MEMBER = 2_000_000;

  private final Workload workload;
  private final RunOptions options;
  private final RunDirectory directory;
  private final Testbed testbed;
  private final Path scratchDirectory;
  private final IntFunction<List<String>> extraOptions;
  private final long nodeBudgetBytes;
  private final Deployment deployment;
  private final Deployment.GroupIdentity identity;
  private final int localMemberCount;
  private final List<String> jvmOptions;
  private final Map<Action.Build, String> classPaths = new EnumMap<>(Action.Build.class);

  MemberLauncher(
      Workload workload,
      RunOptions options,
      RunDirectory directory,
      Deployment deployment,
      Testbed testbed,
      Path scratchDirectory,
      IntFunction<List<String>> extraOptions)
      throws IOException {
    this.extraOptions = extraOptions;
    this.workload = workload;
    this.options = options;
    this.directory = directory;
    this.deployment = deployment;
    this.testbed = testbed;
    this.scratchDirectory = scratchDirectory;
    for (var build : options.buildDirectories().entrySet()) {
      classPaths.put(build.getKey(), readClassPath(build.getValue()));
    }
    identity = deployment.prepareIdentity(scratchDirectory);
    localMemberCount = Math.ceilDiv(workload.scenario().members(), deployment.getMachineCount());
    long machineBytes =
        ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
    // Only delegates retain messages.
    int nodeCount = Math.ceilDiv(localMemberCount, workload.scenario().membersPerHost());
    nodeBudgetBytes = Math.clamp(machineBytes * 4 / 5 / nodeCount, 256 * MIB, 4096 * MIB);
    long memoryBudgetBytes =
        Math.clamp(machineBytes * 4 / 5 / localMemberCount, 256 * MIB, 4096 * MIB);
    Path logDirectory = Files.createDirectories(directory.path().resolve("logs"));
    jvmOptions =
        MemberJvmOptions.listScenarioOptions(
            workload,
            localMemberCount,
            memoryBudgetBytes / MIB,
            nodeBudgetBytes / MIB,
            logDirectory);
  }

  private static String readClassPath(Path buildDirectory) throws IOException {
    Path libraries =
        Stream.of("lib", "baton-cli/target/lib")
            .map(buildDirectory.toAbsolutePath()::resolve)
            .filter(Files::isDirectory)
            .findFirst()
            .orElseThrow(
                () ->
                    new IllegalArgumentException(
                        buildDirectory
                            + " is neither an installation of Baton nor a checkout in which bin/baton has run"));
    try (Stream<Path> files = Files.list(libraries)) {
      return files
          .map(Path::toString)
          .filter(it -> it.endsWith(".jar"))
          .sorted()
          .collect(Collectors.joining(File.pathSeparator));
    }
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

  Command.Join createJoinCommand(List<Integer> seedIndexes) {
    return new Command.Join(seedIndexes.stream().map(testbed::getAddress).toList());
  }

  /** Returns whether the machine has too little memory and CPU time for spare processes. */
  boolean isCrowded() {
    return getMembersPerCore() > CROWDED_MEMBERS_PER_CORE;
  }

  /** Starts a process that waits for {@link Command.Join}. */
  MemberProcess launchMember(int index, int incarnation, Action.Build build) throws IOException {
    Path classes = Files.createDirectories(getClassPathDirectory(scratchDirectory, index));
    List<String> command = new ArrayList<>(testbed.getCommandPrefix(index));
    command.add(JAVA);
    command.addAll(jvmOptions);
    command.add("-cp");
    command.add(
        classPaths.getOrDefault(build, System.getProperty("java.class.path"))
            + File.pathSeparator
            + classes);
    if (!classPaths.containsKey(build)) {
      // They name the AOT cache of the runner's jars.
      command.addAll(extraOptions.apply(index));
    }
    command.add(MemberMain.class.getName());
    Path log =
        directory
            .path()
            .resolve("logs", MemberNames.formatName(index) + "-" + incarnation + ".log");
    var builder = new ProcessBuilder(command).redirectError(log.toFile());
    builder.environment().put("MALLOC_ARENA_MAX", "2");

    Optional<MonitorConfig> monitor =
        options.monitor().filter(_ -> IntStream.range(0, index).noneMatch(deployment::isLocal));
    var process = new MemberProcess(index, incarnation, builder.start(), log);
    process.sendCommand(
        new Command.Configure(
            index,
            incarnation,
            identity.name(),
            testbed.getAddress(index),
            identity.credentialsDirectory().map(Path::toString).orElse(""),
            directory.path().toString(),
            workload.scenario().seed(),
            options.rateFactor(),
            workload.payloadFile().map(Path::toString).orElse(""),
            workload.scenario().archiveMembers(),
            getDataDirectory(directory).resolve(MemberNames.formatName(index)).toString(),
            nodeBudgetBytes / 2,
            deployment.getClockOffsetNanos(),
            computeSendIntervalNanos(),
            monitor.map(MonitorConfig::bindAddress).orElse(""),
            monitor
                .flatMap(MonitorConfig::tokenFile)
                .map(file -> file.toAbsolutePath().toString())
                .orElse("")));
    return process;
  }

  /** On an emulated network, it shares the namespace of a member. */
  Process launchSubscriber(int index) throws IOException {
    int memberCount = workload.scenario().members();
    List<String> command = new ArrayList<>(testbed.getCommandPrefix(index % memberCount));
    command.add(JAVA);
    command.addAll(jvmOptions);
    command.addAll(List.of("-cp", System.getProperty("java.class.path")));
    command.add(SubscriberMain.class.getName());
    command.addAll(
        new SubscriberMain.Settings(
                index,
                identity.name(),
                identity.credentialsDirectory().map(Path::toString).orElse(""),
                directory.path().toString(),
                deployment.getClockOffsetNanos(),
                IntStream.range(0, memberCount).mapToObj(testbed::getAddress).toList())
            .toArguments());
    Path log = directory.path().resolve("logs", "subscriber-" + index + ".log");
    return new ProcessBuilder(command).redirectError(log.toFile()).start();
  }

  /**
   * A wake-up costs as much as dozens of sends, so senders that share cores send in bursts. The
   * wait counts as latency, which runs from the scheduled time (journal/decisions/harness-cost.md).
   */
  private long computeSendIntervalNanos() {
    long nanosPerMember =
        isCrowded() ? CROWDED_SEND_INTERVAL_NANOS_PER_MEMBER : SEND_INTERVAL_NANOS_PER_MEMBER;
    return Math.round(nanosPerMember * getMembersPerCore());
  }

  private double getMembersPerCore() {
    return (double) localMemberCount / Runtime.getRuntime().availableProcessors();
  }
}
