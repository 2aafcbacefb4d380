package org.baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.baton.api.Artifact;
import org.baton.api.Baton;
import org.baton.api.MemberStatus;
import org.baton.api.ModuleKind;
import org.baton.api.Peer;
import org.baton.api.PendingRestart;
import org.baton.api.SendResult;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.cli.PackagedModules.Fault;
import org.baton.runtime.admin.AdminClient;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a module can do to its process: three daemons with small heaps, under traffic. */
@Timeout(600)
final class ModuleProcessTest {
  private static final int MEMBER_COUNT = 3;
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final Map<ModuleKind, String> MODULE_NAMES =
      Map.of(
          ModuleKind.FAILURE_DETECTOR, "heartbeat",
          ModuleKind.RELIABLE_MULTICAST, "direct",
          ModuleKind.TOTAL_ORDER, "sequencer");

  /** A restart needs the same addresses. No other test binds a random loopback subnet. */
  private final String subnet =
      "127.%d.%d.".formatted(new Random().nextInt(100, 250), new Random().nextInt(250));

  private final List<String> addresses =
      IntStream.rangeClosed(1, MEMBER_COUNT).mapToObj(it -> subnet + it + ":17800").toList();
  private final List<Process> processes = new ArrayList<>();
  private final List<Future<?>> senders = new ArrayList<>();
  private final Set<String> acceptedPayloads = ConcurrentHashMap.newKeySet();
  private final Set<String> refusedPayloads = ConcurrentHashMap.newKeySet();
  private volatile boolean isSending;
  @TempDir private Path directory;

  @BeforeEach
  void startGroup() throws Exception {
    Baton.authorizeFounding(getDataDirectory(0));
    startMember(0, "--found");
    for (int index = 1; index < MEMBER_COUNT; index++) {
      startMember(index, "--seed=" + addresses.getFirst());
    }
    startTraffic(waitForGroup());
  }

  @AfterEach
  void killMembers() throws InterruptedException {
    isSending = false;
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
    processes.clear();
  }

  /** A heap of 256 MiB takes jars of up to about 41 MiB. */
  @Test
  void largeJarsOfEachKindLoseNoMember() throws Exception {
    List<Peer> expectedMembers = getStatus().view().members();
    Artifact tooLarge = PackagedModules.createJar(60 << 20);
    for (ModuleKind kind : ModuleKind.values()) {
      SwapRequest refused = createRequest(kind, tooLarge);
      SwapRequest fitting = createRequest(kind, PackagedModules.createJar(30 << 20));

      assertOutcome(refused.asDryRun(), SwapRecord.State.REJECTED);
      assertOutcome(createRequest(kind, tooLarge), SwapRecord.State.REJECTED);
      assertOutcome(
          createRequest(kind, fitting.artifacts().getFirst()).asDryRun(),
          SwapRecord.State.VALIDATED);
      assertOutcome(fitting, SwapRecord.State.COMPLETED);

      waitForAcceptances();
      assertThat(getStatus().modules()).containsAll(fitting.modules());
    }
    assertThat(getStatus().view().members()).isEqualTo(expectedMembers);
    stopTraffic();
    assertArchivesMatchResults();
  }

  /** Paxos comes in a jar of its own. The founder is killed during a swap. */
  @Test
  void consensusProvidersReplaceEachOtherUnderLoadAndACrash() throws Exception {
    String example = ExampleJar.copyAtomicBroadcast(directory).build();
    String paxos =
        ExampleJar.copyAtomicBroadcast(directory)
            .registerFactories("org.baton.consensus.PaxosConsensus$Factory")
            .build();
    runCommand("swap", "--jar", example, "--module=atomic-broadcast", "--module=raft-consensus");
    runCommand("swap", "--jar", paxos);
    runCommand("swap", "--jar", example, "--module=proposal-batcher");
    waitForAcceptances();
    assertThat(runCommand("stack"))
        .containsPattern("atomic-broadcast +active +Agreement +Consensus")
        .containsPattern("paxos-consensus +active +Consensus .*FailureDetector")
        .containsPattern("proposal-batcher +active +Consensus");

    Future<?> swap =
        startThread(
            () ->
                runCommand(
                    "swap",
                    "--jar",
                    example,
                    "--module=raft-consensus",
                    "--remove=proposal-batcher"));
    await()
        .atMost(TIMEOUT)
        .pollInterval(Duration.ofMillis(5))
        .until(() -> getStatus().swaps().size() == 4);
    processes.getFirst().destroyForcibly();
    swap.get();
    waitForAcceptances();
    runCommand("swap", "--jar", paxos);
    waitForAcceptances();

    assertThat(getStatus().swaps())
        .hasSize(5)
        .allMatch(it -> it.state() == SwapRecord.State.COMPLETED);
    assertThat(getStatus().modules().getLast().toString())
        .matches("atomic-broadcast@\\w+\\+paxos-consensus@\\w+");
    stopTraffic();
    assertArchivesMatchResults();
  }

  /** The fault can end all members, so the test kills the rest and restarts the group. */
  @ParameterizedTest
  @CsvSource({
    "EXIT, FAILURE_DETECTOR, true",
    "EXIT, TOTAL_ORDER, false",
    "FILL_HEAP, TOTAL_ORDER, true",
    "FILL_HEAP, RELIABLE_MULTICAST, false"
  })
  void faultThatEndsTheProcessLosesNoMessage(Fault fault, ModuleKind kind, boolean isDryRun)
      throws Exception {
    SwapRequest request = createRequest(kind, PackagedModules.createJar(0));
    if (!isDryRun) {
      assertOutcome(request, SwapRecord.State.COMPLETED);
    }
    waitForAcceptances();

    Files.move(Files.writeString(directory.resolve("next-fault"), fault.name()), getFaultFile());
    Future<?> dryRun =
        startThread(() -> isDryRun ? createClient().swap(request.asDryRun(), TIMEOUT, _ -> {}) : 0);
    waitUntil(() -> Files.exists(Path.of(getFaultFile() + PackagedModules.STARTED_SUFFIX)));
    // Lets the sends meet the fault. No assertion depends on how far it has got.
    Thread.sleep(Duration.ofSeconds(3));
    dryRun.cancel(true);
    killAndRestartGroup();

    assertArchivesMatchResults();
    List<SwapRecord.State> states =
        getStatus().swaps().stream()
            .filter(it -> it.id().equals(request.id()))
            .map(SwapRecord::state)
            .toList();
    if (isDryRun) {
      assertThat(states).isSubsetOf(SwapRecord.State.ABORTED);
    } else {
      assertThat(states).containsExactly(SwapRecord.State.COMPLETED);
    }
  }

  /** The fault {@code EXIT} reaches this state if the kill comes between two members' leaves. */
  @Test
  void killOfTheLastMemberAfterTheOthersHaveLeftLosesNoMessage() throws Exception {
    waitForAcceptances();
    for (Process process : processes.subList(1, MEMBER_COUNT)) {
      process.destroy();
      process.waitFor();
    }
    waitUntil(() -> getStatus().view().members().size() == 1);

    killAndRestartGroup();

    assertArchivesMatchResults();
  }

  private void killAndRestartGroup() throws Exception {
    killMembers();
    stopTraffic();
    Files.deleteIfExists(getFaultFile());
    for (int index = 0; index < MEMBER_COUNT; index++) {
      startMember(index);
    }
    waitUntil(() -> getStatus().hasMajority() || forceRestartOfViewOfOne());
    startTraffic(waitForGroup());
    waitForAcceptances();
    stopTraffic();
  }

  /**
   * The crash of a view of one member needs a force, which loses nothing if every directory answers
   * (docs/restart.md). Returns false if any member waits for something else.
   */
  private boolean forceRestartOfViewOfOne() throws Exception {
    List<PendingRestart> restarts = new ArrayList<>();
    for (String address : addresses) {
      var client = new AdminClient(List.of(address), "orders", Optional.empty());
      client
          .getStatus()
          .status()
          .archive()
          .pendingRestart()
          .filter(it -> it.unmetRequirement().contains("had one member"))
          .ifPresent(restarts::add);
    }
    if (restarts.size() < MEMBER_COUNT) {
      return false;
    }
    long lastIndex = restarts.getFirst().longestIndex();
    return executeCommand("archive", "force-restart", "--accept-loss-after=" + lastIndex).exitCode()
        == 0;
  }

  private void startMember(int index, String... options) throws IOException {
    ProcessBuilder builder =
        CommandProcess.createJvm(
            "-Xmx256m",
            "-XX:MaxDirectMemorySize=2g",
            "-XX:+UseSerialGC",
            "-Djava.io.tmpdir=" + directory,
            "-D" + PackagedModules.FAULT_FILE_PROPERTY + "=" + getFaultFile(),
            BatonCommand.class.getName(),
            "member",
            "--group=orders",
            "--name=m" + index,
            "--host=host" + index,
            "--bind=" + addresses.get(index),
            "--data-directory=" + getDataDirectory(index),
            "--shared-memory-directory=" + directory,
            "--disable-security");
    builder.command().addAll(List.of(options));
    var log = ProcessBuilder.Redirect.appendTo(directory.resolve("m" + index + ".log").toFile());
    processes.add(builder.redirectErrorStream(true).redirectOutput(log).start());
  }

  private List<Peer> waitForGroup() throws Exception {
    waitUntil(
        () -> {
          MemberStatus status = getStatus();
          return status.view().members().size() == MEMBER_COUNT
              && status.archive().members().size() == MEMBER_COUNT;
        });
    return getStatus().view().members();
  }

  private void startTraffic(List<Peer> members) {
    isSending = true;
    members.forEach(member -> senders.add(startThread(() -> sendMessages(member))));
  }

  private int sendMessages(Peer member) throws InterruptedException {
    AdminClient client = createClient();
    int sendCount = 0;
    while (isSending) {
      String payload = member.id() + "/" + sendCount++;
      try {
        switch (client.sendMessage(member, payload.getBytes(UTF_8))) {
          case SendResult.Accepted _ -> acceptedPayloads.add(payload);
          case SendResult.Refused _ -> refusedPayloads.add(payload);
          case SendResult.Unknown _ -> {}
        }
      } catch (AdminClient.UnavailableException | IOException _) {
        // The result is unknown.
      }
      Thread.sleep(Duration.ofMillis(20));
    }
    return sendCount;
  }

  private void stopTraffic() throws Exception {
    isSending = false;
    for (Future<?> sender : senders) {
      sender.get();
    }
    senders.clear();
  }

  private void waitForAcceptances() {
    int expectedCount = acceptedPayloads.size() + 10;
    waitUntil(() -> acceptedPayloads.size() >= expectedCount);
  }

  /** A directory marks a message as durable one write after its acceptance. */
  private void assertArchivesMatchResults() throws Exception {
    long deadlineNanos = System.nanoTime() + TIMEOUT.toNanos();
    Map<Long, String> payloadsByIndex;
    do {
      payloadsByIndex = readArchives();
    } while (!Set.copyOf(payloadsByIndex.values()).containsAll(acceptedPayloads)
        && System.nanoTime() - deadlineNanos < 0);
    assertThat(payloadsByIndex.keySet()).last().isEqualTo((long) payloadsByIndex.size());
    assertThat(payloadsByIndex.values())
        .doesNotHaveDuplicates()
        .containsAll(acceptedPayloads)
        .noneMatch(refusedPayloads::contains);
  }

  /** Reads every generation of every directory. A directory may lack a range that another has. */
  private Map<Long, String> readArchives() throws Exception {
    Map<Long, String> payloadsByIndex = new TreeMap<>();
    for (int index = 0; index < MEMBER_COUNT; index++) {
      for (long generation : listGenerations(getDataDirectory(index))) {
        List<String> command =
            List.of("archive", "read", getDataDirectory(index) + "", "--generation=" + generation);
        for (String line : CommandResult.execute(command).output().lines().toList()) {
          List<String> fields = List.of(line.split(" ", -1));
          assertThat(payloadsByIndex.put(Long.valueOf(fields.getFirst()), fields.getLast()))
              .as("another directory's payload for %s", line)
              .isIn(null, fields.getLast());
        }
      }
    }
    return payloadsByIndex;
  }

  /** A force skips at least 1,000 generations. See docs/archive-format.md for the file names. */
  private static List<Long> listGenerations(Path dataDirectory) throws IOException {
    try (Stream<Path> files = Files.list(dataDirectory)) {
      return files
          .map(it -> it.getFileName().toString())
          .filter(it -> it.matches("g\\d+_.*"))
          .map(it -> Long.valueOf(it.substring(1, it.indexOf('_'))))
          .distinct()
          .toList();
    }
  }

  private void assertOutcome(SwapRequest request, SwapRecord.State expectedState) throws Exception {
    SwapRecord swap = createClient().swap(request, TIMEOUT, _ -> {});
    assertThat(swap.state()).as(swap.reason()).isEqualTo(expectedState);
  }

  /** Returns the output of a successful command to the last member. */
  private String runCommand(String... arguments) {
    return executeCommand(arguments).assertExitCode(0).output();
  }

  private CommandResult executeCommand(String... arguments) {
    List<String> command = new ArrayList<>(List.of(arguments));
    command.addAll(
        List.of("--address=" + addresses.getLast(), "--group=orders", "--disable-security"));
    return CommandResult.execute(command);
  }

  private static SwapRequest createRequest(ModuleKind kind, Artifact jar) {
    return SwapRequest.of(jar.selectModule(kind, MODULE_NAMES.get(kind))).withArtifacts(jar);
  }

  private MemberStatus getStatus() throws AdminClient.UnavailableException {
    return createClient().getStatus().status();
  }

  private AdminClient createClient() {
    return new AdminClient(addresses, "orders", Optional.empty());
  }

  private Path getFaultFile() {
    return directory.resolve("fault");
  }

  private Path getDataDirectory(int index) {
    return directory.resolve("m" + index);
  }

  private static Future<?> startThread(Callable<?> task) {
    var future = new FutureTask<>(task);
    Thread.ofPlatform().daemon().start(future);
    return future;
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await()
        .atMost(TIMEOUT)
        .ignoreException(AdminClient.UnavailableException.class)
        .until(condition);
  }
}
