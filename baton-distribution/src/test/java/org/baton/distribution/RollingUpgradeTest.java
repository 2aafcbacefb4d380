package org.baton.distribution;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Departure;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Message;
import org.baton.api.Peer;
import org.baton.api.SendResult;
import org.baton.cli.BatonCommand;
import org.baton.core.platform.Release;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Follows docs/upgrading.md for three daemons, while an embedded member sends and records. */
@Timeout(value = 900, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RollingUpgradeTest {

  private static final String CONFIG =
      """
      group = "orders"
      credentials = "credentials"
      rate = 100
      """;

  private record Daemon(String name, String address, Process process) {}

  private record Delivery(long index, String senderName, long sequence, String payload) {}

  private final Queue<Process> processes = new ConcurrentLinkedQueue<>();
  private final Queue<Delivery> deliveries = new ConcurrentLinkedQueue<>();
  private final List<CompletableFuture<SendResult>> sendResults = new ArrayList<>();

  @TempDir Path directory;

  @AfterEach
  void killProcesses() throws InterruptedException {
    for (Process process : processes) {
      process.destroyForcibly().waitFor();
    }
  }

  @Test
  void replacesEveryArchiveMemberAndTheLeaderWithoutLoss() throws Exception {
    Installation oldBuild = Installation.extractTo(directory.resolve("old"));
    Installation newBuild = NextRelease.extractTo(directory.resolve("new"));
    Baton.createCredentials(directory.resolve("credentials"), "orders");
    Files.writeString(directory.resolve("member.toml"), CONFIG);
    Baton.authorizeFounding(directory.resolve("m1"));
    Daemon founder = startDaemon(oldBuild, "m1", "127.0.0.1:0", "--found");
    String seedOption = "--seed=" + founder.address();
    List<Daemon> daemons =
        List.of(
            startDaemon(oldBuild, "m2", "127.0.0.1:0", seedOption),
            startDaemon(oldBuild, "m3", "127.0.0.1:0", seedOption),
            founder);

    try (Member client = joinClient(founder.address());
        var sender = Executors.newSingleThreadScheduledExecutor()) {
      client.whenJoined().get();
      Future<?> _ = sender.scheduleWithFixedDelay(() -> sendMessage(client), 0, 2, MILLISECONDS);
      List<String> stoppedLeaders = new ArrayList<>();
      List<String> stoppedArchiveMembers = new ArrayList<>();
      List<Daemon> oldDaemons = new ArrayList<>(daemons);
      while (!oldDaemons.isEmpty()) {
        awaitCompleteGroup(client);
        // A follower goes first, and then whoever leads: load can move that role.
        String leaderName = client.getStatus().roles().leader().name();
        oldDaemons.sort(Comparator.comparing(it -> !it.name().equals(leaderName)));
        Daemon daemon =
            oldDaemons.size() == daemons.size()
                ? oldDaemons.removeLast()
                : oldDaemons.removeFirst();
        if (daemon.name().equals(leaderName)) {
          stoppedLeaders.add(daemon.name());
        }
        if (listArchiveMembers(client).contains(daemon.name())) {
          stoppedArchiveMembers.add(daemon.name());
        }
        assertThat(readVersion(daemon)).isEqualTo(Baton.getVersion());
        daemon.process().destroy();
        assertThat(daemon.process().waitFor()).isZero();
        startDaemon(
            newBuild, daemon.name(), daemon.address(), "--seed=" + client.getSelf().address());
      }
      awaitCompleteGroup(client);
      sender.close();

      assertThat(stoppedLeaders).isNotEmpty();
      assertThat(stoppedArchiveMembers).hasSizeGreaterThanOrEqualTo(2);
      assertThat(client.getStatus().departures()).hasSize(3).allMatch(Departure::voluntary);
      assertEverySendWasDelivered();
      // The archives also retain the messages from before the client joined.
      long firstIndex = List.copyOf(deliveries).getFirst().index();
      for (String name : listArchiveMembers(client)) {
        // The command exits with 1 until the member has copied what it missed while it was stopped.
        await().atMost(Duration.ofSeconds(90)).untilAsserted(() -> readArchive(name));
        List<Delivery> archived =
            readArchive(name).stream().dropWhile(it -> it.index() < firstIndex).toList();
        assertThat(archived.getFirst().index()).isEqualTo(firstIndex);
        assertClientDelivers(archived);
      }
      for (Daemon daemon : daemons) {
        assertThat(readVersion(daemon)).isEqualTo(NextRelease.VERSION);
      }
      assertThat(runOperatorCommand(newBuild, 1, founder, "upgrade", "finalize"))
          .contains(
              "level %d is not supported by %s on client"
                  .formatted(NextRelease.LEVEL, Release.CURRENT));
      client.leave().get();
    }
    assertFinalizationRefusesOldBuild(oldBuild, newBuild, founder);
    assertThat(runOperatorCommand(oldBuild, 0, founder, "config", "set", "archive-members", "2"))
        .contains("done");
    assertThat(runOperatorCommand(oldBuild, 0, founder, "drain", "m1")).contains("drain m1: done");
    assertThat(runOperatorCommand(newBuild, 0, founder, "history"))
        .containsSubsequence("finalized", "config set archive-members 2", "drain m1");
  }

  /** The commands are those of the old build, unless they need the new one. */
  private void assertFinalizationRefusesOldBuild(
      Installation oldBuild, Installation newBuild, Daemon daemon) throws Exception {
    String[] check = {
      "member",
      "--check",
      "--bind=127.0.0.1:0",
      "--seed=" + daemon.address(),
      "--config=" + directory.resolve("member.toml"),
      "--data-directory=" + directory.resolve(daemon.name())
    };
    oldBuild.runCommand(check);
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(runOperatorCommand(oldBuild, 0, daemon, "upgrade", "status"))
                    .containsPattern("m1 +" + NextRelease.VERSION)
                    .contains("'baton upgrade finalize' raises it to " + NextRelease.LEVEL));

    assertThat(runOperatorCommand(oldBuild, 0, daemon, "upgrade", "finalize"))
        .contains("the group is at feature level " + NextRelease.LEVEL + " after index");

    assertThat(runOperatorCommand(newBuild, 0, daemon, "upgrade", "status", "--json"))
        .containsPattern("\"level\" ?: ?" + NextRelease.LEVEL);
    assertThat(runOperatorCommand(oldBuild, 0, daemon, "history"))
        .containsPattern("operator .*finalized feature level " + NextRelease.LEVEL);
    String refusal = Release.CURRENT.findConflict(NextRelease.LEVEL).orElseThrow();
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(Installation.runProcess(1, oldBuild.createCommand(check)))
                    .contains(refusal));
    newBuild.runCommand(check);
    try (Member oldMember = joinClient(daemon.address())) {
      assertThat(oldMember.whenTerminated().get().detail()).endsWith(refusal);
    }
  }

  private String runOperatorCommand(
      Installation build, int expectedExitCode, Daemon daemon, String... arguments)
      throws IOException, InterruptedException {
    ProcessBuilder command = build.createCommand(arguments);
    command
        .command()
        .addAll(
            List.of(
                "--address=" + daemon.address(),
                "--group=orders",
                "--identity=operator",
                "--credentials=" + directory.resolve("credentials")));
    return Installation.runProcess(expectedExitCode, command);
  }

  /** Returns when the daemon has joined. */
  private Daemon startDaemon(Installation build, String name, String address, String joinOption)
      throws IOException {
    Path logFile = directory.resolve(name + ".log");
    Process process =
        build
            .createCommand(
                "member",
                "--json",
                "--config=" + directory.resolve("member.toml"),
                "--data-directory=" + directory.resolve(name),
                "--name=" + name,
                "--host=" + name,
                "--bind=" + address,
                joinOption)
            .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();
    processes.add(process);
    String line = process.inputReader().readLine();
    assertThat(line).as("the output of %s: %s", name, Files.readString(logFile)).isNotNull();
    return new Daemon(name, JsonMapper.shared().readTree(line).get("address").asString(), process);
  }

  private Member joinClient(String seed) {
    MemberConfig config =
        MemberConfig.builder("orders", "127.0.0.1:0")
            .name("client")
            .credentials(Credentials.inDirectory(directory.resolve("credentials"), "member"))
            .dataDirectory(directory.resolve("client"))
            .seeds(List.of(seed))
            .build();
    return Baton.join(config, this::recordDelivery);
  }

  private void sendMessage(Member client) {
    sendResults.add(client.multicast(ByteBuffer.allocate(4).putInt(0, sendResults.size())));
  }

  private void recordDelivery(Message message) {
    byte[] payload = new byte[message.payload().remaining()];
    message.payload().get(payload);
    deliveries.add(
        new Delivery(
            message.index(),
            message.sender().name(),
            message.sequence(),
            Base64.getEncoder().encodeToString(payload)));
  }

  /** Waits for the condition under which the procedure continues with the next member. */
  private static void awaitCompleteGroup(Member client) {
    waitUntil(
        () ->
            client.getStatus().view().members().size() == 4
                && listArchiveMembers(client).size() == 4);
    long index = client.getStatus().orderedIndex();
    waitUntil(() -> client.getStatus().archive().durableIndex() > index + 100);
  }

  private static List<String> listArchiveMembers(Member client) {
    return client.getStatus().archive().members().stream().map(Peer::name).toList();
  }

  private void assertEverySendWasDelivered() {
    assertThat(sendResults)
        .isNotEmpty()
        .map(CompletableFuture::join)
        .hasOnlyElementsOfType(SendResult.Accepted.class);
    waitUntil(() -> listClientSequences().size() >= sendResults.size());
    assertThat(listClientSequences())
        .isEqualTo(LongStream.rangeClosed(1, sendResults.size()).boxed().toList());
  }

  private List<Long> listClientSequences() {
    return deliveries.stream()
        .filter(delivery -> delivery.senderName().equals("client"))
        .map(Delivery::sequence)
        .toList();
  }

  private String readVersion(Daemon daemon) {
    String status =
        runCommand(
            "status",
            "--json",
            "--address=" + daemon.address(),
            "--group=orders",
            "--identity=operator",
            "--credentials=" + directory.resolve("credentials"));
    return JsonMapper.shared().readTree(status).get("version").asString();
  }

  /** Runs the baton command in this JVM, and returns its standard output. */
  private static String runCommand(String... arguments) {
    var output = new StringWriter();
    assertThat(BatonCommand.createCommandLine().setOut(new PrintWriter(output)).execute(arguments))
        .isZero();
    return output.toString();
  }

  private List<Delivery> readArchive(String name) {
    return runCommand("archive", "read", "--json", directory.resolve(name).toString())
        .lines()
        .map(JsonMapper.shared()::readTree)
        .map(RollingUpgradeTest::parseDelivery)
        .toList();
  }

  private static Delivery parseDelivery(JsonNode message) {
    return new Delivery(
        message.get("index").asLong(),
        message.at("/sender/name").asString(),
        message.get("sequence").asLong(),
        message.get("payload").asString());
  }

  private void assertClientDelivers(List<Delivery> expected) {
    assertThat(expected).isNotEmpty();
    waitUntil(() -> deliveries.stream().anyMatch(it -> it.index() >= expected.getLast().index()));
    assertThat(List.copyOf(deliveries)).containsSequence(expected);
  }

  private static void waitUntil(Callable<Boolean> condition) {
    await().atMost(Duration.ofSeconds(90)).until(condition);
  }
}
