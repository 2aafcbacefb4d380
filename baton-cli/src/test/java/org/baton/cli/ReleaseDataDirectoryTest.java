package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.baton.cli.ReleaseFixtures.copyFixture;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.awaitility.core.ThrowingRunnable;
import org.baton.api.Baton;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.MemberConfig;
import org.baton.api.MemberStatus;
import org.baton.api.MessageId;
import org.baton.api.ModuleSpec;
import org.baton.api.Resolution;
import org.baton.api.SendResult;
import org.baton.api.SwapRecord;
import org.baton.api.SwapRequest;
import org.baton.transport.security.CredentialGenerator;
import org.baton.transport.security.Role;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Opens copies of the data directories of earlier releases. The members get new addresses. */
@Timeout(180)
class ReleaseDataDirectoryTest {
  private static final String GROUP = "fixture";

  private record Replica(Member member, TranscriptApplication application) {}

  @TempDir Path directory;
  private final List<Replica> replicas = new ArrayList<>();
  private Path credentials;
  private Path fixture;

  private void copyGroup(String name) throws IOException {
    fixture = copyFixture(name, directory);
    credentials = copyFixture(Path.of(name).resolveSibling("credentials").toString(), directory);
    for (Role role : Role.values()) {
      CredentialGenerator.issue(credentials, role.toString(), role, GROUP, Duration.ofDays(365));
    }
  }

  @AfterEach
  void closeMembers() {
    replicas.parallelStream().forEach(replica -> replica.member().close());
    replicas.clear();
  }

  @ParameterizedTest
  @CsvSource({
    "0.1.0/killed, a b c, 1, 138",
    "0.1.0/active-jar, a b c, 1, 90",
    "0.1.0/shut-down, a, 19, 36",
    "0.1.0/shut-down, b, 19, 33",
    "0.1.0/shut-down, c, 19, 27",
    "0.1.0/pending-swap, a b c, 1, 33",
    "0.2.0/killed, a b c, 1, 129",
    "0.2.0/active-jar, a b c, 1, 81",
    "0.2.0/shut-down, a, 19, 36",
    "0.2.0/shut-down, b, 19, 33",
    "0.2.0/shut-down, c, 19, 27",
    "0.2.0/pending-swap, a b c, 1, 33",
    "0.3.0-dev1/active-jar, a b c, 1, 81",
    "0.3.0-dev1/shut-down, a b, 19, 33",
    "0.3.0-dev2/active-jar, a b c, 1, 81",
    "0.3.0-dev2/shut-down, a b, 19, 33",
    "0.3.0-dev3/active-jar, a b c, 1, 81",
    "0.3.0-dev3/shut-down, a b, 19, 33",
    "0.3.0/killed, a b c, 1, 129",
    "0.3.0/active-jar, a b c, 1, 81",
    "0.3.0/shut-down, a b, 19, 33",
    "0.3.0/shut-down, c, 19, 27",
    "0.3.0/pending-swap, a b c, 1, 33",
    "0.3.0/forced, a c, 1, 18",
    "0.3.0/forced, b d e, 19, 27",
    "0.3.0/sole-founder, a, 1, 3",
    "0.4.0/killed, a b c, 1, 120",
    "0.4.0/names, a b c, 74, 155",
    "0.4.0/forced, a c, 1, 18",
    "0.4.0/forced, d e, 19, 27"
  })
  void archiveReadPrintsEveryMessage(String name, String members, int firstIndex, int lastIndex)
      throws IOException {
    copyGroup(name);
    List<String> messages = selectMessages(readExpected("transcript.txt"));

    for (String member : members.split(" ", -1)) {
      List<String> lines = printArchive(member, "--unconfirmed");
      assertThat(lines)
          .map(ReleaseDataDirectoryTest::describeJsonMessage)
          .isEqualTo(messages.subList(firstIndex - 1, lastIndex));
      assertThat(printArchive(member))
          .isEqualTo(lines.stream().filter(it -> !it.contains("\"unconfirmed\":true")).toList());
    }
  }

  /** Those releases stored no mark, so only a snapshot or the view record is a proof. */
  @ParameterizedTest
  @CsvSource({
    "0.1.0/killed, 78",
    "0.2.0/killed, 120",
    "0.3.0/killed, 123",
    "0.3.0/shut-down, 15",
    "0.3.0/pending-swap, 0"
  })
  void archiveReadStopsAtTheLastProvenIndex(String name, int expectedCount) throws IOException {
    copyGroup(name);

    assertThat(printArchive("a")).hasSize(expectedCount);
  }

  @ParameterizedTest
  @CsvSource({
    "0.1.0/killed, a b c, COMPLETED, sequencer{}",
    "0.1.0/shut-down, a b c, COMPLETED, sequencer{}",
    "0.1.0/pending-swap, a b c d e, ABORTED, sequencer{}",
    "0.2.0/killed, a b c, COMPLETED, sequencer{}",
    "0.2.0/shut-down, a b c, COMPLETED, sequencer{}",
    "0.2.0/pending-swap, a b c d e, ABORTED, sequencer{}",
    "0.3.0-dev1/shut-down, a b c, COMPLETED, sequencer{}",
    "0.3.0-dev2/shut-down, a b c, COMPLETED, sequencer{}",
    "0.3.0-dev3/shut-down, a b c, COMPLETED, sequencer{}",
    "0.3.0/killed, a b c, COMPLETED, sequencer{}",
    "0.3.0/shut-down, a b c, COMPLETED, sequencer{}",
    "0.3.0/pending-swap, a b c d e, ABORTED, sequencer{}",
    "0.3.0/forced, b d e, COMPLETED, sequencer{}",
    "0.4.0/killed, a b c, COMPLETED, sequencer{}",
    "0.4.0/names, a b c, COMPLETED, sequencer{}",
    "0.4.0/forced, b d e, COMPLETED, sequencer{}"
  })
  void groupRestartsAndContinues(
      String name, String members, SwapRecord.State lastSwapState, String rollbackModule)
      throws IOException {
    copyGroup(name);
    List<String> transcript = readExpected("transcript.txt");
    List<String> finishedSwaps =
        readExpected("history.txt").stream().filter(it -> !it.contains("PREPARING")).toList();

    startMembers(members);
    assertRestored(transcript, readExpected("modules.txt"));
    assertThat(getStatus().swaps())
        .map(TranscriptApplication::describeSwap)
        .containsSequence(finishedSwaps);
    assertThat(getStatus().swaps().getLast().state()).isEqualTo(lastSwapState);
    assertLastMessageResolves(transcript);
    sendMessage();

    startMembers("joiner");
    sendMessage();
    var operator = Credentials.inDirectory(credentials, "operator");
    SwapRecord rollback = getMember().swap(operator.sign(GROUP, SwapRequest.rollback())).join();
    assertThat(rollback.state()).as(rollback.reason()).isEqualTo(SwapRecord.State.COMPLETED);
    ModuleSpec restored = rollback.modules().getFirst();
    assertThat(restored.name() + restored.parameters()).isEqualTo(rollbackModule);
    waitUntilAsserted(() -> assertThat(getStatus().modules()).contains(restored));
    sendMessage();

    List<String> continued = replicas.getLast().application().getLines();
    List<String> modules = TranscriptApplication.describeModules(getStatus().modules());
    closeMembers();
    startMembers(members + " joiner");
    assertRestored(continued, modules);
    List<String> messages = sendMessage();
    String archiveMember = getStatus().archive().members().getFirst().name();
    waitUntilAsserted(
        () -> {
          List<String> archived = readArchive(archiveMember);
          assertThat(archived).endsWith(messages.getLast());
          assertThat(messages).containsSequence(archived);
        });
  }

  @Test
  void historyOfAnEarlierGenerationIsReadable() throws IOException {
    copyGroup("0.4.0/names");

    assertThat(printArchive("a", "--generation=1"))
        .map(ReleaseDataDirectoryTest::describeJsonMessage)
        .isEqualTo(selectMessages(readExpected("transcript.txt")).subList(0, 73));
  }

  /** One name is in the last snapshot, and the other in the entries after it. */
  @Test
  void namesKeepTheirNumbers() throws IOException {
    copyGroup("0.4.0/names");

    startMembers("a b c");

    assertThat(getMember().getSenderNames()).isEqualTo(Map.of("early", 7L, "late", 11L));
    assertThat(getMember().openSender("early").join().getAcceptedNumber()).isEqualTo(7);
  }

  /** The active jar and its fallback both need SPI 1. */
  @ParameterizedTest
  @ValueSource(strings = {"0.1.0", "0.2.0", "0.3.0-dev1", "0.3.0-dev2", "0.3.0-dev3", "0.3.0"})
  void groupWithAJarOfSpi1ContinuesOnTheDefaultModuleAndKeepsTheFiles(String release)
      throws IOException {
    copyGroup(release + "/active-jar");
    List<String> transcript = readExpected("transcript.txt");
    List<Path> jarFiles = listJarFiles();
    assertThat(jarFiles).hasSize(6);

    startMembers("a b c");
    assertRestoredOnDefaultModule(transcript);
    assertThat(getStatus().swaps())
        .map(TranscriptApplication::describeSwap)
        .containsSequence(readExpected("history.txt"));
    assertLastMessageResolves(transcript);
    sendMessage();
    startMembers("joiner");
    sendMessage();

    List<String> continued = replicas.getLast().application().getLines();
    closeMembers();
    startMembers("a b c joiner");
    assertRestoredOnDefaultModule(continued);
    sendMessage();
    closeMembers();
    assertThat(listJarFiles()).containsAll(jarFiles);
  }

  private void assertRestoredOnDefaultModule(List<String> transcript) throws IOException {
    List<String> modules = new ArrayList<>(readExpected("modules.txt"));
    modules.set(2, "TOTAL_ORDER sequencer@{}");
    waitUntilAsserted(() -> assertRestored(transcript, modules));
    assertThat(getStatus().swaps())
        .filteredOn(swap -> swap.state() == SwapRecord.State.ROLLED_BACK)
        .hasSize(2)
        .allSatisfy(swap -> assertThat(swap.reason()).contains("chain@", "of SPI 1"));
  }

  private List<Path> listJarFiles() throws IOException {
    try (Stream<Path> files = Files.walk(fixture)) {
      return files.filter(file -> file.getFileName().toString().startsWith("jar_")).toList();
    }
  }

  /** These releases wrote no seal. Member {@code a} left last, after {@code b}. */
  @ParameterizedTest
  @CsvSource({"0.1.0/shut-down", "0.2.0/shut-down", "0.3.0/shut-down"})
  void viewOfOneRestartsOnceItsSecondLastLeaverAnswers(String name) throws IOException {
    copyGroup(name);

    launchMembers("a c");
    waitUntilAsserted(
        () ->
            assertThat(getStatus().archive().pendingRestart())
                .hasValueSatisfying(
                    it -> assertThat(it.unmetRequirement()).contains("no answer from b#")));
    startMembers("b");

    for (Replica replica : replicas) {
      assertThat(selectMessages(replica.application().getLines()))
          .isEqualTo(selectMessages(readExpected("transcript.txt")));
    }
    assertThat(getStatus().archive().restart().orElseThrow().forced()).isFalse();
  }

  @Test
  void soleFounderRestartsOnlyByForce() throws IOException {
    copyGroup("0.3.0/sole-founder");

    launchMembers("a");
    waitUntilAsserted(
        () ->
            assertThat(getStatus().archive().pendingRestart())
                .hasValueSatisfying(
                    it -> assertThat(it.unmetRequirement()).contains("force the restart")));
    assertThat(getMember().forceRestart()).succeedsWithin(Duration.ofMinutes(1));
    startMembers("joiner");

    assertThat(sendMessage())
        .startsWith(selectMessages(readExpected("transcript.txt")).toArray(String[]::new));
  }

  /** No directory is complete, so whichever restarts the group copies files of the release. */
  @ParameterizedTest
  @CsvSource({"0.1.0/active-jar", "0.2.0/active-jar", "0.3.0/active-jar"})
  void groupRestartsFromTheFilesOfSeveralDirectories(String name) throws IOException {
    copyGroup(name);
    deleteFiles("c", "*.segment");
    deleteFiles("b", "{*.snapshot,jar_*}");
    deleteFiles("a", "{*.snapshot,jar_*}");

    startMembers("a b c");
    assertRestoredOnDefaultModule(readExpected("transcript.txt"));
  }

  private void deleteFiles(String member, String glob) throws IOException {
    try (var files = Files.newDirectoryStream(fixture.resolve(member), glob)) {
      for (Path file : files) {
        Files.delete(file);
      }
    }
  }

  private void assertRestored(List<String> transcript, List<String> modules) {
    for (Replica replica : replicas) {
      List<String> lines = replica.application().getLines();
      assertThat(lines).startsWith(transcript.toArray(String[]::new));
      assertThat(selectMessages(lines)).isEqualTo(selectMessages(transcript));
      MemberStatus status = replica.member().getStatus();
      assertThat(TranscriptApplication.describeModules(status.modules())).isEqualTo(modules);
      assertThat(status.archive().restart().orElseThrow().forced()).isFalse();
    }
  }

  private void assertLastMessageResolves(List<String> transcript) {
    String[] words = selectMessages(transcript).getLast().split(" ", -1);
    long senderId = Long.parseUnsignedLong(words[2], 16);
    long sequence = Long.parseLong(words[3]);
    assertThat(getMember().resolve(new MessageId(senderId, sequence)))
        .isEqualTo(Resolution.DELIVERED);
    assertThat(getMember().resolve(new MessageId(senderId, sequence + 1)))
        .isEqualTo(Resolution.NEVER_DELIVERED);
  }

  /** Returns all messages, once every member has delivered the new one. */
  private List<String> sendMessage() {
    var expected = new ArrayList<>(selectMessages(replicas.getLast().application().getLines()));
    ByteBuffer payload = ByteBuffer.allocate(2000);
    SendResult result = getMember().multicast(payload.duplicate()).join();
    assertThat(result).isInstanceOf(SendResult.Accepted.class);
    MessageId id = ((SendResult.Accepted) result).id();
    expected.add(
        TranscriptApplication.describeMessage(
            expected.size() + 1, id.senderId(), id.sequence(), payload));
    for (Replica replica : replicas) {
      waitUntilAsserted(
          () -> assertThat(selectMessages(replica.application().getLines())).isEqualTo(expected));
    }
    return expected;
  }

  private void launchMembers(String names) {
    for (String name : names.split(" ", -1)) {
      MemberConfig config =
          MemberConfig.builder(GROUP, "127.0.0.1:0")
              .name(name)
              .host("host-" + name)
              .dataDirectory(fixture.resolve(name))
              .credentials(Credentials.inDirectory(credentials, "member"))
              .seeds(replicas.stream().map(it -> it.member().getSelf().address()).toList())
              .build();
      var application = new TranscriptApplication();
      replicas.add(new Replica(Baton.join(config, application), application));
    }
  }

  private void startMembers(String names) {
    launchMembers(names);
    for (Replica replica : replicas) {
      assertThat(replica.member().whenJoined())
          .as(() -> replica.member().getStatus().toString())
          .succeedsWithin(Duration.ofMinutes(1));
      waitUntilAsserted(
          () -> assertThat(replica.member().getStatus().view().members()).hasSameSizeAs(replicas));
    }
  }

  private List<String> readArchive(String member) {
    return printArchive(member).stream()
        .map(ReleaseDataDirectoryTest::describeJsonMessage)
        .toList();
  }

  private List<String> printArchive(String member, String... options) {
    var command =
        new ArrayList<>(List.of("archive", "read", "--json", fixture.resolve(member).toString()));
    command.addAll(List.of(options));
    return CommandResult.execute(command).assertExitCode(0).output().lines().toList();
  }

  private static String describeJsonMessage(String line) {
    JsonNode message = JsonMapper.shared().readTree(line);
    return TranscriptApplication.describeMessage(
        message.get("index").asLong(),
        Long.parseLong(message.at("/sender/id").asString()),
        message.get("sequence").asLong(),
        ByteBuffer.wrap(Base64.getDecoder().decode(message.get("payload").asString())));
  }

  private List<String> readExpected(String fileName) throws IOException {
    return Files.readAllLines(fixture.resolve(fileName));
  }

  private Member getMember() {
    return replicas.getLast().member();
  }

  private MemberStatus getStatus() {
    return getMember().getStatus();
  }

  private static List<String> selectMessages(List<String> transcript) {
    return transcript.stream().filter(line -> line.startsWith("message ")).toList();
  }

  private static void waitUntilAsserted(ThrowingRunnable assertion) {
    await()
        .atMost(Duration.ofMinutes(1))
        .pollInterval(Duration.ofMillis(10))
        .untilAsserted(assertion);
  }
}
