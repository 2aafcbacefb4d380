package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs {@code baton member} processes through {@code baton cluster}. */
@Timeout(300)
class LocalClusterTest {
  private static final Duration STATUS_TIMEOUT = Duration.ofSeconds(90);

  @TempDir Path directory;

  @AfterEach
  void stopCluster() {
    run("cluster", "down").assertExitCode(0);
  }

  @Test
  void runsALoadedClusterWhoseMembersRejoinAndLeave() throws Exception {
    JsonNode members =
        run("cluster", "up", "--rate=300", "--json").assertExitCode(0).parseJson().get("members");
    assertThat(run("cluster", "up").assertExitCode(2).errors()).contains("already running");
    awaitStatus(status -> status.at("/archive/durable_index").asLong() > 0);

    run("swap", "multi-paxos").assertExitCode(0);

    // The founder has no seeds, so it can rejoin only through its last view.
    JsonNode founder = members.get(0);
    JsonNode firstIncarnation = readStatus().at("/view/members/0");
    sendSignal("STOP", founder);
    try {
      awaitStatus(status -> status.get("departures").size() == 1);
    } finally {
      sendSignal("CONT", founder);
    }
    awaitStatus(
        status -> status.at("/view/members").size() == 3 && status.get("departures").size() == 1);
    JsonNode secondIncarnation = readStatus().at("/view/members/2");
    assertThat(secondIncarnation.get("address")).isEqualTo(founder.get("address"));
    assertThat(secondIncarnation.get("name")).isEqualTo(firstIncarnation.get("name"));
    assertThat(secondIncarnation.get("id")).isNotEqualTo(firstIncarnation.get("id"));

    sendSignal("TERM", members.get(1));
    awaitStatus(status -> status.get("departures").size() == 2);
    assertThat(run("status").output())
        .containsPattern("m1#\\w+ +evicted")
        .containsPattern("m2#\\w+ +left");

    assertThat(run("cluster", "down").assertExitCode(0).output()).contains("m1", "m3");
    assertThat(directory.resolve("m3.log")).content().contains("was shut down after index");
    for (JsonNode member : members) {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> ProcessHandle.of(member.get("pid").asLong()).isEmpty());
    }
    assertThat(run("status").assertExitCode(2).errors()).contains("no local cluster is running");

    // The previous cluster's data would make the founder wait for a restart.
    run("cluster", "up", "--members=1").assertExitCode(0);
    assertThat(readStatus().get("departures")).isEmpty();
  }

  /** The handler ignores interrupts and calls no service, so nothing can end its thread. */
  @Test
  void rollsBackAHandlerThatNeverReturnsOnAllMembers() throws Exception {
    Path triggerFile = directory.resolve("trigger");
    String signature = "public void offerBlock(BlockHeader block) {";
    String loop =
        "if (new java.io.File(\"%s\").exists()) { while (true) {} }".formatted(triggerFile);
    String jar =
        ExampleJar.copyManual(directory)
            .replaceText(ExampleJar.AUCTION_FILE, signature, signature + loop)
            .build();
    run("cluster", "up", "--rate=300").assertExitCode(0);
    JsonNode initialStatus = readStatus();
    run("swap", "--jar", jar).assertExitCode(0);

    Files.createFile(triggerFile);
    awaitStatus(status -> status.path("modules").equals(initialStatus.get("modules")));

    assertThat(run("history").output())
        .containsPattern("rolled back .*batch-auction@.* on m\\d#.*return");
    long rollbackIndex = readStatus().get("ordered_index").asLong();
    for (JsonNode member : initialStatus.at("/view/members")) {
      String[] options = {
        "--address=" + member.get("address").asString(),
        "--group=local",
        "--credentials=" + directory.resolve("credentials")
      };
      await()
          .atMost(STATUS_TIMEOUT)
          .until(
              () ->
                  readStatus(options).at("/archive/durable_index").asLong() > rollbackIndex + 300);
      assertThat(readStatus(options).get("view")).isEqualTo(initialStatus.get("view"));
    }
  }

  @Test
  void sparesAProcessThatReusesARecordedId() throws Exception {
    Process unrelated = new ProcessBuilder("sleep", "300").start();
    try {
      Files.writeString(
          directory.resolve("cluster.json"),
          """
          {"version": 1, "members": [{"name": "m1", "pid": %d, "token": "of an earlier boot"}]}
          """
              .formatted(unrelated.pid()));

      assertThat(run("cluster", "down").assertExitCode(0).output()).contains("no cluster");
      assertThat(unrelated.isAlive()).isTrue();
    } finally {
      unrelated.destroy();
    }
  }

  @Test
  void namesTheLogOfAMemberThatCannotStart() throws IOException {
    Files.createDirectory(directory.resolve("credentials"));

    assertThat(run("cluster", "up").assertExitCode(1).errors()).contains("m1 exited", "m1.log");
    assertThat(directory.resolve("m1.log")).content().contains("ca.pem does not exist");
  }

  private void awaitStatus(Predicate<JsonNode> condition) {
    await().atMost(STATUS_TIMEOUT).until(this::readStatus, condition);
  }

  private JsonNode readStatus(String... options) {
    String[] arguments =
        Stream.concat(Stream.of("status", "--json"), Stream.of(options)).toArray(String[]::new);
    return run(arguments).parseJson().path("status");
  }

  private static void sendSignal(String signal, JsonNode member) throws Exception {
    String command = "kill -" + signal + " " + member.get("pid").asLong();
    assertThat(new ProcessBuilder("sh", "-c", command).start().waitFor()).isZero();
  }

  private CommandResult run(String... arguments) {
    return CommandResult.execute(
        Stream.concat(Stream.of(arguments), Stream.of("--cluster-directory=" + directory))
            .toList());
  }
}
