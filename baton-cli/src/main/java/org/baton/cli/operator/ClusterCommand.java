package org.baton.cli.operator;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Consumer;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.cli.daemon.SyntheticLoad;
import org.baton.runtime.admin.AdminClient;
import org.baton.runtime.memory.NodeDirectory;
import org.baton.scenario.run.MemberJvmOptions;
import org.baton.transport.security.CredentialGenerator;
import org.baton.transport.security.Role;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code baton cluster}. */
@Command(
    name = "cluster",
    description = "Start or stop a local cluster, which the other commands use by default.",
    synopsisSubcommandLabel = "COMMAND",
    subcommands = {ClusterCommand.Up.class, ClusterCommand.Down.class})
public final class ClusterCommand {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
  private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);

  @Command(
      name = "up",
      description = "Start member processes on loopback, with TLS. They run until 'cluster down'.",
      sortOptions = false)
  static final class Up implements Callable<Integer> {
    private static final int MAX_MEMBER_COUNT = 64;
    private static final Duration JOIN_TIMEOUT = Duration.ofMinutes(2);
    private static final Duration CREDENTIAL_VALIDITY = Duration.ofDays(3650);

    private record StartedMember(
        String name, long pid, String address, String page, String logFile) {}

    @Option(
        names = "--members",
        paramLabel = "N",
        defaultValue = "3",
        description = "The number of members. Default: ${DEFAULT-VALUE}.")
    private int memberCount;

    @Option(
        names = "--rate",
        paramLabel = "RATE",
        defaultValue = "1000",
        description = "Synthetic messages per second, in total. Default: ${DEFAULT-VALUE}.")
    private double rate;

    @Option(names = "--memory-only", description = "Run without the archive.")
    private boolean memoryOnly;

    @Mixin private ClusterDirectory directory;
    @Mixin private Console console;

    private final List<MemberProcess> processes = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
      if (memberCount < 1 || memberCount > MAX_MEMBER_COUNT) {
        throw new IllegalArgumentException(
            "--members " + memberCount + " is outside the range 1 to " + MAX_MEMBER_COUNT);
      }
      SyntheticLoad.checkRate(rate);
      try (FileChannel _ = directory.acquireLock()) {
        if (!directory.readRunningMembers().isEmpty()) {
          throw new IllegalArgumentException(
              "a cluster is already running in "
                  + directory
                  + "; stop it with 'baton cluster down'");
        }
        directory.deleteRecordedData();
        if (!Files.exists(directory.getCredentialsDirectory())) {
          CredentialGenerator.generateAll(
              directory.getCredentialsDirectory(), ClusterDirectory.GROUP, CREDENTIAL_VALIDITY);
        }
        try {
          printMembers(startMembers());
          return ExitCode.OK;
        } catch (IOException e) {
          stopProcesses(processes);
          console.printError(String.valueOf(e.getMessage()));
          return AdminCommand.EXIT_FAILED;
        }
      }
    }

    private List<StartedMember> startMembers() throws IOException, InterruptedException {
      long deadlineNanos = System.nanoTime() + JOIN_TIMEOUT.toNanos();
      Path foundingDirectory = directory.getDataDirectory("m1");
      Baton.authorizeFounding(foundingDirectory);
      List<String> founderOptions = new ArrayList<>(List.of("--found"));
      if (memoryOnly) {
        founderOptions.add("--founding-directory=" + foundingDirectory);
      } else if (memberCount == 1) {
        founderOptions.add("--archive-members=1");
      }
      String seed = awaitJoin(startMember(founderOptions), deadlineNanos).address();
      while (processes.size() < memberCount) {
        startMember(List.of("--seed=" + seed));
      }
      List<StartedMember> members = new ArrayList<>();
      for (MemberProcess process : processes) {
        members.add(awaitJoin(process, deadlineNanos));
      }
      return members;
    }

    private MemberProcess startMember(List<String> joinOptions) throws IOException {
      String name = "m" + (processes.size() + 1);
      List<String> options = new ArrayList<>(joinOptions);
      options.addAll(
          List.of(
              memoryOnly ? "--memory-only" : "--data-directory=" + directory.getDataDirectory(name),
              "--allow-volatile-data-directory",
              "--bind=127.0.0.1:0",
              "--http-bind=0",
              "--group=" + ClusterDirectory.GROUP,
              "--credentials=" + directory.getCredentialsDirectory(),
              "--identity=" + Role.MEMBER,
              "--rate=" + rate / memberCount));
      List<String> jvmOptions =
          MemberJvmOptions.listProductionOptions(memberCount, /* isLightLoad= */ true);
      processes.add(MemberProcess.start(name, jvmOptions, options, directory));
      // Recorded at once, so that 'down' finds it even if this command is interrupted.
      directory.writeMembers(processes);
      return processes.getLast();
    }

    private StartedMember awaitJoin(MemberProcess process, long deadlineNanos)
        throws IOException, InterruptedException {
      String logFile = directory.getLogFile(process.name()).toString();
      while (true) {
        Optional<String> address = directory.readAddress(process);
        if (address.isPresent()) {
          String page = directory.readPageUrl(process).orElse("");
          return new StartedMember(process.name(), process.pid(), address.get(), page, logFile);
        }
        Thread.sleep(POLL_INTERVAL);
        if (process.findHandle().isEmpty()) {
          throw new IOException(process.name() + " exited before it joined; see " + logFile);
        }
        if (System.nanoTime() - deadlineNanos >= 0) {
          throw new IOException(
              "%s did not join within %d s; see %s"
                  .formatted(process.name(), JOIN_TIMEOUT.toSeconds(), logFile));
        }
      }
    }

    private void printMembers(List<StartedMember> members) {
      List<List<?>> rows = new ArrayList<>();
      rows.add(List.of("MEMBER", "PID", "ADDRESS", "PAGE", "LOG"));
      for (StartedMember member : members) {
        rows.add(
            List.of(
                member.name(), member.pid(), member.address(), member.page(), member.logFile()));
      }
      console.printResult(Map.of("members", members), Console.formatTable(rows));
    }
  }

  @Command(name = "down", description = "Stop the processes that 'cluster up' started.")
  static final class Down implements Callable<Integer> {
    @Mixin private ClusterDirectory directory;
    @Mixin private Console console;

    @Override
    public Integer call() throws IOException, InterruptedException {
      try (FileChannel _ = directory.acquireLock()) {
        List<MemberProcess> processes = directory.readRunningMembers();
        if (!shutDownGroup(processes) && !stopProcesses(processes)) {
          console.printError("processes are still running after SIGKILL; see " + directory);
          return AdminCommand.EXIT_FAILED;
        }
        deleteSharedMemory();
        List<String> names = processes.stream().map(MemberProcess::name).toList();
        String text =
            names.isEmpty()
                ? "no cluster is running in " + directory
                : "stopped " + Console.formatList(names);
        console.printResult(Map.of("stopped", names), List.of(text));
        return ExitCode.OK;
      }
    }

    /** Returns whether all processes have ended. A group without a majority cannot shut down. */
    private boolean shutDownGroup(List<MemberProcess> processes)
        throws IOException, InterruptedException {
      try {
        List<String> addresses = directory.readAddresses();
        if (addresses.isEmpty()) {
          return false;
        }
        Credentials operator =
            Credentials.inDirectory(directory.getCredentialsDirectory(), Role.OPERATOR.toString());
        new AdminClient(addresses, ClusterDirectory.GROUP, Optional.of(operator))
            .shutDownGroup(STOP_TIMEOUT);
      } catch (AdminClient.UnavailableException
          | NoSuchFileException
          | IllegalArgumentException _) {
        return false;
      }
      return awaitExit(processes);
    }
  }

  /** A member that was killed has not deleted its files. */
  private static void deleteSharedMemory() throws IOException {
    Path parent = Path.of("/dev/shm");
    if (Files.isDirectory(parent)) {
      NodeDirectory.deleteAbandoned(parent);
    }
  }

  /** Sends SIGTERM, and SIGKILL after a timeout. Returns whether all processes have ended. */
  private static boolean stopProcesses(List<MemberProcess> processes) throws InterruptedException {
    return signalAndAwait(processes, ProcessHandle::destroy)
        || signalAndAwait(processes, ProcessHandle::destroyForcibly);
  }

  private static boolean signalAndAwait(
      List<MemberProcess> processes, Consumer<ProcessHandle> signal) throws InterruptedException {
    processes.forEach(process -> process.findHandle().ifPresent(signal));
    return awaitExit(processes);
  }

  private static boolean awaitExit(List<MemberProcess> processes) throws InterruptedException {
    long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
    while (processes.stream().anyMatch(process -> process.findHandle().isPresent())) {
      if (System.nanoTime() - deadlineNanos >= 0) {
        return false;
      }
      Thread.sleep(POLL_INTERVAL);
    }
    return true;
  }
}
