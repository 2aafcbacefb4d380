package org.baton.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.baton.api.Baton;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.api.SendResult;
import org.baton.runtime.BatonRuntime;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

/** Runs {@code baton archive} against three members with data directories in this JVM. */
@Timeout(180)
class ArchiveCommandsTest {
  private static final String GROUP = "orders";
  private static final List<String> PAYLOADS = List.of("first", "line\nbreak", "third");

  @TempDir Path directory;

  private final Map<String, Member> members = new HashMap<>();

  @BeforeEach
  void archivePayloads() throws Exception {
    members.put("a", BatonRuntime.foundTemporaryGroup(createConfig("a").build(), _ -> {}));
    for (String name : List.of("b", "c")) {
      joinMember(name, members.get("a").getSelf().address()).whenJoined().get();
    }
    Member sender = members.get("a");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> sender.getStatus().archive().members().size() == 3);
    for (String payload : PAYLOADS) {
      assertThat(sender.multicast(payload.getBytes(UTF_8)).get())
          .isInstanceOf(SendResult.Accepted.class);
    }
    // Acceptance needs only two of the three archives.
    await().atMost(Duration.ofMinutes(1)).until(() -> readArchive("--to=3").exitCode() == 0);
  }

  @AfterEach
  void closeMembers() {
    members.values().forEach(Member::close);
  }

  @Test
  void statusShowsWhichArchiveMembersAreSafeToStop() {
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(runAdmin("status").assertExitCode(0).output().lines())
                    .filteredOn(line -> line.matches("[abc]#\\w+ +synced +3 +yes"))
                    .hasSize(3));
  }

  @Test
  void readsARangeBesideARunningMember() {
    Peer sender = members.get("a").getSelf();
    assertThat(readArchive("--from=2").assertExitCode(0).output().lines())
        .containsExactly("2 " + sender + " 2 line\\u000abreak", "3 " + sender + " 3 third");

    JsonNode message = readArchive("--from=2", "--to=2", "--json").assertExitCode(0).parseJson();
    assertThat(Base64.getDecoder().decode(message.get("payload").asString()))
        .asString(UTF_8)
        .isEqualTo("line\nbreak");

    CommandResult incomplete = readArchive("--to=9").assertExitCode(1);
    assertThat(incomplete.output()).hasLineCount(3);
    assertThat(incomplete.errors()).contains("stops before index 4");
    assertThat(readArchive("--from=0").assertExitCode(2).errors()).contains("0 is before 1");
    assertThat(readArchive("--from=3", "--to=2").assertExitCode(2).errors()).contains("is below");
    assertThat(CommandResult.execute(List.of("archive", "read", directory.toString())).errors())
        .contains("has no archive");
  }

  @Test
  void pollFailsOnceTheArchiveRoleHasMoved() throws Exception {
    assertThat(readArchive("--from=4").assertExitCode(0).errors()).isEmpty();
    String seed = members.get("b").getSelf().address();
    joinMember("d", seed).whenJoined().get();
    members.get("a").leave().get();
    assertThat(readArchive("--from=4").assertExitCode(3).errors())
        .contains("before index 4", "no longer archives");

    MemberConfig config = createConfig("a").host("b").seeds(List.of(seed)).build();
    members.put("a", Baton.join(config, _ -> {}));
    members.get("a").whenJoined().get();
    members.get("b").multicast("fourth".getBytes(UTF_8)).get();

    assertThat(readArchive("--from=9").assertExitCode(3).errors())
        .contains("before index 4", "no longer archives");
    CommandResult remainder = readArchive("--from=3").assertExitCode(0);
    assertThat(remainder.output()).hasLineCount(1);
    assertThat(remainder.errors()).contains("no longer archives");
  }

  @Test
  void printsThePrefixOfACorruptArchiveAndFails() throws IOException {
    closeMembers();
    for (Path segment : listFiles(".segment")) {
      String content = Files.readString(segment, StandardCharsets.ISO_8859_1);
      Files.writeString(segment, content.replace("break", "BREAK"), StandardCharsets.ISO_8859_1);
    }

    CommandResult result = readArchive().assertExitCode(1);
    assertThat(result.output()).contains("first").hasLineCount(1);
    assertThat(result.errors()).contains("stops before index 2", ".segment");
  }

  @Test
  void readsTheMessagesBesideACorruptViewRecord() throws IOException {
    closeMembers();
    Files.write(directory.resolve("a/view"), new byte[100]);

    assertThat(readArchive().assertExitCode(0).output()).hasLineCount(3);
  }

  @Test
  void readsARebuiltArchiveBesideTheDamagedOne() throws Exception {
    Files.write(listFiles(".segment").getLast(), new byte[0]);
    members.get("b").multicast("fourth".getBytes(UTF_8)).get();

    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(() -> assertThat(readArchive().assertExitCode(0).output()).hasLineCount(4));
  }

  @Test
  void printsBothSidesOfAGapAndReportsIt() throws Exception {
    members.get("a").leave().get();
    List<Path> earlierSegments = listFiles(".segment");
    members.get("b").multicast("fourth".getBytes(UTF_8)).get();
    Member successor = joinMember("a", members.get("b").getSelf().address());
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> !earlierSegments.containsAll(listFiles(".segment")));
    successor.whenJoined().get();
    successor.multicast("fifth".getBytes(UTF_8)).get();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> readArchive("--from=5", "--to=5").exitCode() == 0);
    closeMembers();
    String newestArchive =
        listFiles(".segment").getLast().getFileName().toString().replaceAll("-.*", "");
    for (Path copiedHistory : listFiles(".history")) {
      if (copiedHistory.getFileName().toString().startsWith(newestArchive)) {
        Files.delete(copiedHistory);
      }
    }

    CommandResult result = readArchive().assertExitCode(1);

    assertThat(result.output()).contains("first", "third", "fifth").hasLineCount(4);
    assertThat(result.errors()).contains("lacks the indexes 4 to 4");
    assertThat(readArchive("--from=1").assertExitCode(1).output()).hasLineCount(3);
  }

  /** The clock showed 1970 when the file was named, which equals a clock that is 57 years ahead. */
  @Test
  void historyDoesNotAgeByTheWallClock() throws Exception {
    members.get("a").leave().get();
    Path history =
        directory.resolve("a/g000000000000_000000001-%018d-%018d.0.history".formatted(0, 0));
    Files.write(history, new byte[100]);
    MemberConfig.Builder config = createConfig("a").historyAge(Duration.ofSeconds(30));

    List<String> seeds = List.of(members.get("b").getSelf().address());
    members.put("a", Baton.join(config.seeds(seeds).build(), _ -> {}));

    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> Files.exists(directory.resolve("a/ages")) || !Files.exists(history));
    assertThat(history).exists();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void failsIfAGenerationEndsBeforeTheRecoveredIndex(boolean isForced, @TempDir Path copy)
      throws Exception {
    members.get("a").close();
    for (Path file : listFiles("")) {
      Files.copy(file, copy.resolve(file.getFileName()));
    }
    members.get("b").multicast("fourth".getBytes(UTF_8)).get();
    closeMembers();
    Member seed = joinMember("b");
    if (isForced) {
      List<String> force = List.of("archive", "force-restart", "--accept-loss-after=4");
      await().atMost(Duration.ofMinutes(1)).until(() -> runAdmin(seed, force).exitCode() == 0);
    }
    String firstSeed = seed.getSelf().address();
    joinMember("c", firstSeed, joinMember("a", firstSeed).getSelf().address());
    for (Member member : members.values()) {
      member.whenJoined().get();
    }
    // The copy keeps the short archive, even if the restart has extended the original.
    List<String> command = List.of("archive", "read", copy.toString(), "--generation=1");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(
            () -> {
              Files.copy(directory.resolve("a/view"), copy.resolve("view"), REPLACE_EXISTING);
              return CommandResult.execute(command).errors().contains("has restarted");
            });

    CommandResult result = CommandResult.execute(command).assertExitCode(1);

    assertThat(result.output()).hasLineCount(3);
    assertThat(result.errors()).contains("stops before index 4", "generation ends at index 4");
    CommandResult.execute(Stream.concat(command.stream(), Stream.of("--to=3")).toList())
        .assertExitCode(0);
  }

  @Test
  void pendingRestartErrorNamesTheMissingMembersAndForceRestart() {
    closeMembers();
    joinMember("a");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> runAdmin("status").output().contains("up to index 3"));

    for (String command : List.of("status", "stack", "history")) {
      assertThat(runAdmin(command).assertExitCode(1).errors())
          .contains("is waiting to restart the group", "run 'baton archive force-restart'")
          .containsPattern("data directories: [bc]#\\w+, [bc]#\\w+\\.")
          .doesNotContain("has not joined");
    }
    runAdmin("evict", "b").assertExitCode(1);
  }

  @Test
  void forcesARestartOnlyAfterTheLossIsAccepted() throws Exception {
    assertThat(runAdmin("archive", "force-restart").assertExitCode(1).errors())
        .contains("the group is running");
    closeMembers();
    Member survivor = joinMember("a");
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> runAdmin("archive", "force-restart").exitCode() == 0);

    assertThat(runAdmin("archive", "force-restart").output())
        .containsPattern("missing members +[bc]#\\w+, [bc]#")
        .contains("--accept-loss-after 3");
    assertThat(runAdmin("status").assertExitCode(1).output()).contains("waiting to restart");
    assertThat(
            runAdmin("archive", "force-restart", "--accept-loss-after=7")
                .assertExitCode(1)
                .errors())
        .contains("ends at index 3, not 7");
    assertThat(survivor.whenJoined()).isNotDone();

    assertThat(
            runAdmin("archive", "force-restart", "--accept-loss-after=3")
                .assertExitCode(0)
                .output())
        .contains("forced restart after index 3");
    survivor.whenJoined().get();
    // A message needs a second copy.
    joinMember("d", survivor.getSelf().address()).whenJoined().get();
    await()
        .atMost(Duration.ofMinutes(1))
        .until(() -> survivor.getStatus().view().members().size() == 2);
    assertThat(survivor.multicast("fourth".getBytes(UTF_8)).get())
        .isInstanceOf(SendResult.Accepted.class);
    await()
        .atMost(Duration.ofMinutes(1))
        .untilAsserted(
            () ->
                assertThat(readArchive("--from=4").assertExitCode(0).output()).contains("fourth"));
    assertThat(runAdmin("status").assertExitCode(0).output())
        .containsPattern("generation +\\d+ \\(forced restart after index 3\\)");
  }

  private List<Path> listFiles(String suffix) throws IOException {
    try (Stream<Path> files = Files.list(directory.resolve("a"))) {
      return files.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }

  private CommandResult readArchive(String... options) {
    List<String> command = new ArrayList<>(List.of("archive", "read", directory + "/a"));
    command.addAll(List.of(options));
    return CommandResult.execute(command);
  }

  private CommandResult runAdmin(String... arguments) {
    return runAdmin(members.get("a"), List.of(arguments));
  }

  private CommandResult runAdmin(Member member, List<String> arguments) {
    List<String> command = new ArrayList<>(arguments);
    command.addAll(List.of("--group=" + GROUP, "--disable-security"));
    command.add("--address=" + member.getSelf().address());
    return CommandResult.execute(command);
  }

  private Member joinMember(String name, String... seeds) {
    members.put(name, Baton.join(createConfig(name).seeds(List.of(seeds)).build(), _ -> {}));
    return members.get(name);
  }

  private MemberConfig.Builder createConfig(String name) {
    return MemberConfig.builder(GROUP, "127.0.0.1:0")
        .name(name)
        .host(name)
        .dataDirectory(directory.resolve(name))
        .disableSecurity();
  }
}
