package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.PipedWriter;
import java.net.URISyntaxException;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.ServiceLoader;
import java.util.jar.JarFile;
import java.util.spi.ToolProvider;
import org.baton.api.Artifact;
import org.baton.api.Member;
import org.baton.api.ModuleSpec;
import org.baton.api.SendResult;
import org.baton.api.SwapRecord;
import org.baton.spi.ModuleFactory;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class AdminCommandsTest extends AdminTestBase {
  @Test
  void swapsBuiltInModulesAndRollsThemBack() {
    List<ModuleSpec> initialModules = members.getFirst().getStatus().modules();

    assertThat(run("swap", "phi-accrual", "--dry-run").assertExitCode(0).output())
        .startsWith("validated: phi-accrual");
    assertModulesEverywhere(initialModules.stream().map(ModuleSpec::toString).toList());

    CommandResult swap =
        run("swap", "heartbeat", "multi-paxos", "--parameter=heartbeat.timeout_ms=700");
    assertThat(swap.assertExitCode(0).output()).startsWith("completed: ");
    assertModulesEverywhere(List.of("heartbeat{timeout_ms=700}", "multi-paxos"));

    run("rollback", "--identity=release").assertExitCode(0);
    assertModulesEverywhere(initialModules.stream().map(ModuleSpec::toString).toList());

    JsonNode history = run("history", "--json").assertExitCode(0).parseJson();
    assertThat(history.findValuesAsString("state"))
        .containsExactly("VALIDATED", "COMPLETED", "COMPLETED");
    assertThat(history.findValuesAsString("requester"))
        .containsExactly("operator", "operator", "release");
  }

  @Test
  void dryRunPrintsBothModulesAndTheHistoryKeepsTheFigures() throws Exception {
    startMember("d", builder -> builder.host("second"));
    String output =
        run(
                "swap",
                "raft",
                "grid",
                "swim",
                "--dry-run",
                "--shadow=1500ms",
                "--declared-latency=40ms")
            .assertExitCode(0)
            .output();

    assertThat(output)
        .containsPattern("total order, \\d+\\.\\d+ s +CURRENT +CANDIDATE\nmodule +sequencer +raft")
        .containsPattern("delay p99, ms +[\\d.]+ +[\\d.]+\ndeclared latency, ms +40.00")
        .containsPattern("frames/s +0 +[1-9]")
        .containsPattern("upload of .+, MB/s")
        .containsPattern("false suspicions +\\d+ +\\d+");
    SwapRecord dryRun = members.getFirst().getStatus().swaps().getFirst();
    assertThat(dryRun.comparisons()).hasSize(3);
    assertThat(run("history").output()).containsPattern("p99 [\\d.]+ -> [\\d.]+ ms");
    assertThat(run("history", dryRun.id()).assertExitCode(0).output())
        .endsWith(output.substring(output.indexOf('\n')));
    assertBadInput("no request with the id unknown", "history", "unknown");
    assertBadInput("shadow of 660000 ms is outside the range", "swap", "raft", "--shadow=11m");
  }

  @Test
  void stackShowsTheDelegatesModulesWhenItAsksAFollower() throws Exception {
    startMember("delegate", builder -> builder.host("shared"));
    Member follower = startMember("follower", builder -> builder.host("shared"));
    members.remove(follower);
    members.addFirst(follower);

    assertThat(run("stack").assertExitCode(0).output()).containsPattern("sequencer +active");
  }

  @Test
  void reportsFailIfTheirOutputIsLost() {
    for (String command : List.of("status", "history", "stack")) {
      // Every write to an unconnected pipe fails.
      assertThat(runWithOutput(new PipedWriter(), command).assertExitCode(2).errors())
          .contains("cannot write to standard output");
    }
  }

  @Test
  void swapsInAJarThatThenReachesAJoiner() throws Exception {
    String jar = copyBuiltInModules().toString();
    assertThat(run("swap", "--jar", jar).assertExitCode(2).errors())
        .contains("select with --module", "sequencer (total order)");

    JsonNode outcome =
        run("swap", "--jar", jar, "--module=sequencer", "--json").assertExitCode(0).parseJson();
    String fileHash = new Artifact(Files.readAllBytes(Path.of(jar))).getHash();
    assertThat(outcome.at("/modules/0/artifact_hash").asString()).isEqualTo(fileHash);
    String module = "sequencer@" + fileHash.substring(0, 12);
    Member joiner = startMember("d");

    assertModulesEverywhere(List.of(module));
    assertThat(joiner.multicast(new byte[1]).get()).isInstanceOf(SendResult.Accepted.class);
    assertThat(run("history").output()).containsPattern("completed +operator +" + module);

    run("swap", "multi-paxos").assertExitCode(0);
    assertThat(run("sign-jars").assertExitCode(0).output()).contains("validated: " + module);
  }

  @Test
  void signJarsContinuesAfterAFailedTrial() throws Exception {
    Path marker = directory.resolve("fail");
    String failingJar =
        ExampleJar.copyManual(directory)
            .replaceText(
                ExampleJar.AUCTION_FILE,
                "return new Batch",
                "if (new java.io.File(\"%s\").exists()) throw new Error(\"planted\"); return new Batch"
                    .formatted(marker))
            .build();
    String jar = copyBuiltInModules().toString();
    run("swap", "--jar", jar, "--module=sequencer").assertExitCode(0);
    run("swap", "--jar", failingJar).assertExitCode(0);
    Files.createFile(marker);

    assertThat(run("sign-jars").assertExitCode(1).output())
        .containsSubsequence("planted", "validated: sequencer@");
  }

  /** Only the second version reads {@code hold_ms}, so the outcomes show which code ran. */
  @Test
  void swapsBetweenTwoVersionsOfOneClassAndRecordsTheirHashesAndIndexes() throws Exception {
    String firstJar = ExampleJar.copyManual(directory).build();
    String secondJar =
        ExampleJar.copyManual(directory)
            .replaceText(ExampleJar.AUCTION_FILE, "period_ms", "hold_ms")
            .build();
    Member sender = members.getLast();

    run("swap", "--jar", firstJar, "--parameter=period_ms=2").assertExitCode(0);
    sender.multicast(new byte[1]).get();
    assertThat(run("swap", "--jar", firstJar, "--parameter=hold_ms=1").assertExitCode(1).output())
        .contains("hold_ms");
    run("swap", "--jar", secondJar, "--parameter=hold_ms=1").assertExitCode(0);
    sender.multicast(new byte[1]).get();
    run("rollback").assertExitCode(0);

    JsonNode history = run("history", "--json").assertExitCode(0).parseJson();
    assertThat(history.findValuesAsString("state"))
        .containsExactly("COMPLETED", "ABORTED", "COMPLETED", "COMPLETED");
    assertThat(history.findValuesAsString("index")).containsExactly("0", "1", "1", "2");
    List<String> hashes = history.findValuesAsString("artifact_hash");
    assertThat(hashes.get(2)).isNotEqualTo(hashes.getFirst());
    assertThat(hashes.getLast()).isEqualTo(hashes.getFirst());
    assertModulesEverywhere(
        List.of("batch-auction@" + hashes.getFirst().substring(0, 12) + "{period_ms=2}"));
  }

  @Test
  void composesTheModulesOfTheManualFromSeveralJars() throws Exception {
    String caller = buildManualJar("RankedOrder");
    String provider = buildManualJar("SmallestFirst");
    run("swap", "--jar", caller, "--jar", provider).assertExitCode(0);

    run("swap", "--jar", provider, "--parameter=class_bytes=1024").assertExitCode(0);
    run("swap", "--jar", buildManualJar("RankingSplitter")).assertExitCode(0);
    run("swap", "--jar", caller, "--parameter=window=3").assertExitCode(0);

    assertThat(run("sign-jars").assertExitCode(0).output())
        .containsPattern(
            "ranked-order@\\w+\\{window=3}\\+smallest-first@\\w+\\{class_bytes=1024}\\+ranking-splitter@");
    assertThat(startMember("d").multicast(new byte[1]).get())
        .isInstanceOf(SendResult.Accepted.class);
    assertThat(run("swap", "--remove=smallest-first").assertExitCode(1).output())
        .contains("ranked-order requires the service Ranking, which no module provides");
    assertBadInput("no provider or interceptor named 'typo'", "swap", "--remove=typo");
    String example = ExampleJar.copyAtomicBroadcast(directory).build();
    String[] swap = {
      "swap", "--jar", example, "--module=atomic-broadcast", "--module=raft-consensus"
    };
    assertThat(run(swap).assertExitCode(0).output())
        .containsPattern("completed: atomic-broadcast@\\w+\\+raft-consensus@\\w+ active");
    assertThat(run("swap", "sequencer").assertExitCode(0).output())
        .contains("completed: sequencer active");
  }

  @Test
  void namesAMissingIncompatibleOrInvalidService() throws IOException {
    String caller = buildManualJar("RankedOrder");
    String rankingFile = "java/org/example/Ranking.java";
    ExampleJar provider =
        ExampleJar.copyManual(directory).registerFactories("org.example.SmallestFirst");

    assertAborted("ranked-order requires the service Ranking, which no module provides", caller);
    provider.replaceText(
        rankingFile, "RunRange run, int byteCount", "RunRange run, int byteCount, int price");
    provider.replaceText(
        "java/org/example/RankedOrder.java", "getByteCount(index)", "getByteCount(index), 0");
    assertAborted("the service Ranking is incompatible", caller, "--jar", provider.build());
    provider.replaceText(
        rankingFile, "  void rank(", "  default int count() { return 0; } void rank(");
    assertAborted("the method count must be void", caller, "--jar", provider.build());
  }

  @Test
  void refusesADefectiveJarWithTheCause() throws IOException {
    List<ModuleSpec> initialModules = members.getFirst().getStatus().modules();
    String provision = "context.provide(Agreement.SERVICE, this);";

    assertBadInput(
        "Baton-SPI-Version", "swap", "--jar", buildEditedJar(ExampleJar.MANIFEST_FILE, "2", "3"));
    assertBadInput(
        "org.baton.spi.ModuleFactory",
        "swap",
        "--jar",
        buildEditedJar(ExampleJar.SERVICE_FILE, "org.example", "# org.example"));
    assertAborted("Agreement", buildEditedJar(ExampleJar.AUCTION_FILE, provision, ""));
    assertAborted(
        "Runnable",
        buildEditedJar(
            ExampleJar.AUCTION_FILE,
            provision,
            provision
                + "var none = org.baton.spi.Service.None.class;"
                + "context.require(org.baton.spi.Service.of(Runnable.class, none, none));"));
    assertAborted(
        "period_ms=65", ExampleJar.copyManual(directory).build(), "--parameter=period_ms=65");

    assertThat(members.getFirst().getStatus().modules()).isEqualTo(initialModules);
  }

  @Test
  void showsRefusedConnectionsOfAnotherGroupInTheStatus() {
    assertThat(readRefusedHandshakeCount()).isZero();
    CommandResult.execute(List.of("credentials", "create", directory.toString(), "--group=quotes"))
        .assertExitCode(0);

    String address = "--address=" + members.getFirst().getSelf().address();
    CommandResult.execute(
            List.of("status", address, "--group=quotes", "--credentials=" + directory))
        .assertExitCode(3);

    await().atMost(Duration.ofMinutes(1)).until(() -> readRefusedHandshakeCount() > 0);
  }

  @Test
  void namesTheRefusingMemberAndPrintsItsReasonAsText() {
    CommandResult swap = run("swap", "heartbeat", "--parameter=timeout_ms=\u001b[2J\nforged");
    String escapedCause = "timeout_ms=\\u001b[2J\\u000aforged is not a number";

    assertThat(swap.assertExitCode(1).output())
        .containsPattern("^aborted: .*on [abc]#")
        .contains(escapedCause)
        .hasLineCount(1);
    assertThat(run("history").output()).contains(escapedCause).hasLineCount(2);
  }

  @Test
  void learnsTheOutcomeFromAnotherMemberWhenTheContactedOneDies() {
    swapListener = _ -> members.getFirst().close();

    JsonNode outcome = run("swap", "phi-accrual", "--json").assertExitCode(0).parseJson();

    run("status").assertExitCode(3);
    members.removeFirst();
    assertModulesEverywhere(List.of("phi-accrual"));
    assertThat(members.getFirst().getStatus().swaps())
        .extracting(SwapRecord::id)
        .containsOnlyOnce(outcome.get("id").asString());
  }

  @Test
  void submitsNothingWithoutAMajority() {
    members.subList(1, 3).forEach(Member::close);
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> !members.getFirst().getStatus().hasMajority());

    assertThat(run("status").assertExitCode(1).output()).containsPattern("majority +no");
    assertThat(run("swap", "phi-accrual").assertExitCode(1).errors())
        .contains("nothing was submitted");
  }

  @Test
  void refusesEveryCredentialButAnOperatorOfTheGroup() throws IOException {
    runCredentials("create", directory.toString()).assertExitCode(0);
    // The foreign operator trusts the members, so that the refusal is theirs.
    Files.copy(
        credentials.resolve("ca.pem"),
        directory.resolve("ca.pem"),
        StandardCopyOption.REPLACE_EXISTING);
    String address = "--address=" + members.getFirst().getSelf().address();

    assertThat(run("swap", "phi-accrual", "--identity=member").assertExitCode(3).errors())
        .contains("lacks the operator role");
    for (String security : List.of("--credentials=" + directory, "--disable-security")) {
      CommandResult.execute(List.of("swap", "phi-accrual", address, "--group=" + GROUP, security))
          .assertExitCode(3);
    }
    assertThat(run("history").assertExitCode(0).output()).startsWith("no swaps");
  }

  /** Follows the steps in docs/security.md. */
  @Test
  void rotatesTheAuthorityWithoutARestart() throws Exception {
    String jar = ExampleJar.copyManual(directory).build();
    run("swap", "--jar", jar).assertExitCode(0);
    runCredentials("create", directory.toString()).assertExitCode(0);
    byte[] newAuthority = Files.readAllBytes(directory.resolve("ca.pem"));

    Files.write(credentials.resolve("ca.pem"), newAuthority, StandardOpenOption.APPEND);
    for (String name : List.of("member.pem", "member.key", "operator.pem", "operator.key")) {
      Files.write(credentials.resolve(name), Files.readAllBytes(directory.resolve(name)));
    }
    // Each member reads its files again at its own time.
    await().atMost(Duration.ofSeconds(60)).until(() -> run("swap", "--jar", jar).exitCode() == 0);
    run("status", "--identity=release").assertExitCode(0);
    Files.write(credentials.resolve("ca.pem"), newAuthority);
    await()
        .atMost(Duration.ofSeconds(60))
        .until(() -> run("status", "--identity=release").exitCode() == 3);

    Member joiner = startMember("d");
    assertThat(joiner.multicast(new byte[1]).get()).isInstanceOf(SendResult.Accepted.class);
    assertThat(joiner.getStatus().modules()).extracting(ModuleSpec::name).contains("batch-auction");
    assertThat(joiner.getStatus().departures()).isEmpty();
  }

  @Test
  void namesTheCauseOfBadInput() throws IOException {
    Path corruptJar = Files.writeString(directory.resolve("corrupt.jar"), "text");

    assertBadInput("no module named 'typo'; it has", "swap", "typo");
    assertBadInput("a built-in module: ", "swap");
    assertBadInput("are both failure detector modules", "swap", "heartbeat", "phi-accrual");
    assertBadInput("write NAME.KEY=VALUE", "swap", "heartbeat", "sequencer", "--parameter=a=1");
    assertBadInput("corrupt.jar: the jar is corrupt", "swap", "--jar=" + corruptJar);
    assertBadInput("absent.jar does not exist", "swap", "--jar=" + directory + "/absent.jar");
    assertBadInput("expected either NAME", "swap", "sequencer", "--jar=" + corruptJar);
    assertBadInput("nobody.pem does not exist", "status", "--identity=nobody");
    assertThat(runCredentials("create", credentials.toString()).assertExitCode(2).errors())
        .contains("never overwritten");
  }

  private long readRefusedHandshakeCount() {
    return run("status", "--json").parseJson().at("/status/counters/handshakes_refused").asLong();
  }

  private String buildManualJar(String factoryName) throws IOException {
    return ExampleJar.copyManual(directory).registerFactories("org.example." + factoryName).build();
  }

  private String buildEditedJar(String fileName, String target, String replacement)
      throws IOException {
    return ExampleJar.copyManual(directory).replaceText(fileName, target, replacement).build();
  }

  private void assertAborted(String expectedCause, String jar, String... options) {
    List<String> arguments = new ArrayList<>(List.of("swap", "--jar", jar));
    arguments.addAll(List.of(options));
    assertThat(run(arguments.toArray(String[]::new)).assertExitCode(1).output())
        .containsPattern("^aborted: .*on [abc]#")
        .contains(expectedCause);
  }

  private void assertModulesEverywhere(List<String> expected) {
    for (Member member : members) {
      await()
          .atMost(Duration.ofMinutes(1))
          .untilAsserted(
              () ->
                  assertThat(member.getStatus().modules())
                      .map(ModuleSpec::toString)
                      .containsAll(expected));
    }
  }

  /** Packages the built-in modules as a user's jar. Maven has them in a directory or in a jar. */
  private Path copyBuiltInModules() throws IOException, URISyntaxException {
    Class<?> factory = ServiceLoader.load(ModuleFactory.class).findFirst().orElseThrow().getClass();
    Path source = Path.of(factory.getProtectionDomain().getCodeSource().getLocation().toURI());
    Path jar = directory.resolve("modules.jar");
    if (Files.isDirectory(source)) {
      ToolProvider.findFirst("jar")
          .orElseThrow()
          .run(System.out, System.err, "-cf", jar.toString(), "-C", source.toString(), ".");
    } else {
      Files.copy(source, jar);
    }
    try (FileSystem files = FileSystems.newFileSystem(jar)) {
      Files.writeString(
          files.getPath(JarFile.MANIFEST_NAME), "Manifest-Version: 1.0\nBaton-SPI-Version: 1\n");
    }
    return jar;
  }
}
