package org.baton.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Tag("search")
final class SimulatorCommandsTest {
  private final StringWriter output = new StringWriter();
  private final StringWriter errors = new StringWriter();

  @Test
  void simulatePrintsTotals() {
    assertThat(executeCommand("simulate --seeds 1..2 --members 3")).isZero();
    assertThat(output.toString()).contains("total_order", "faults: ", "2 of 2 seeds passed");
  }

  @Test
  void verifyPassesABuiltInModule() {
    assertThat(executeCommand("module verify direct --seeds 4")).isZero();
    assertThat(output.toString()).contains("direct PASSED");
  }

  @Test
  void verifyPassesTheExampleJarAndFailsABrokenCopy(@TempDir Path directory) throws IOException {
    ExampleJar example = ExampleJar.copyManual(directory);
    assertThat(executeArguments("module", "verify", example.build(), "--seeds=4")).isZero();
    assertThat(output.toString()).contains("batch-auction PASSED");

    example.replaceText(ExampleJar.AUCTION_FILE, "output.onAgreed(", "List.of(");
    assertThat(executeArguments("module", "verify", example.build(), "--seeds=4")).isOne();
    assertThat(output.toString()).contains("seed 4 FAILED swap_completes");
  }

  @Test
  void verifyCompletesAComponentWithTheModulesOfAnotherJar(@TempDir Path directory)
      throws IOException {
    ExampleJar example = ExampleJar.copyManual(directory);
    String provider = example.registerFactories("org.example.SmallestFirst").build();
    String others =
        ExampleJar.copyManual(directory)
            .registerFactories("org.example.RankedOrder", "org.example.RankingSplitter")
            .build();

    assertThat(executeArguments("module", "verify", others, "--with", provider, "--seeds=4"))
        .isZero();
    assertThat(output.toString()).contains("ranked-order PASSED", "ranking-splitter PASSED");
  }

  @Test
  void verifyFailsARaftThatSkipsConsensus(@TempDir Path directory) throws IOException {
    ExampleJar example = ExampleJar.copyAtomicBroadcast(directory);
    String[] command = {
      "module", "verify", example.build(), "--module=raft-consensus", "--seeds=4"
    };
    assertThat(executeArguments(command)).isZero();

    example
        .replaceText(
            "java/org/baton/consensus/CommitteeConsensus.java",
            "public final void propose(List<BlockId> blocks) {",
            "public final void propose(List<BlockId> blocks) { events.onDecided(blocks); blocks = List.of();")
        .build();
    assertThat(executeArguments(command)).isOne();
    assertThat(output.toString()).contains("seed 4 FAILED agreement", "in the opposite order");
  }

  @Test
  void verifyPrintsTheFirstFailingSeedAndItsContract() {
    assertThat(executeCommand("module verify heartbeat --parameter timeout_ms=30000 --seeds 4..6"))
        .isEqualTo(1);
    assertThat(output.toString())
        .contains(
            "seed 4 FAILED detector_completeness",
            "replay: bin/baton module verify heartbeat --parameter timeout_ms=30000 --seeds 4 --trace",
            "0 of 1 seeds passed");
  }

  @ParameterizedTest
  @CsvSource({
    "simulate --seeds 9..3, FIRST <= LAST",
    "simulate --members 0, --members 0",
    "simulate --threads 0, --threads 0",
    "module verify absent, sequencer",
    "module verify absent.jar, absent.jar does not exist"
  })
  void badInputIsNamed(String command, String expectedText) {
    assertThat(executeCommand(command)).isEqualTo(2);
    assertThat(errors.toString()).hasLineCount(1).contains(expectedText);
  }

  @Test
  void verifyRefusesAFileThatIsNotAJar(@TempDir Path directory) throws IOException {
    Path file = Files.writeString(directory.resolve("module.jar"), "text");
    assertThat(executeArguments("module", "verify", file.toString())).isEqualTo(2);
    assertThat(errors.toString()).hasLineCount(1).contains(file.toString());
  }

  private int executeCommand(String command) {
    return executeArguments(command.split(" ", -1));
  }

  private int executeArguments(String... arguments) {
    return BatonCommand.createCommandLine()
        .setOut(new PrintWriter(output))
        .setErr(new PrintWriter(errors))
        .execute(arguments);
  }
}
