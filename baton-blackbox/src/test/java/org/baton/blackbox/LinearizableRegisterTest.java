package org.baton.blackbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.baton.api.Baton;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Six processes on three hosts write a register, and read it with and without the barrier. */
class LinearizableRegisterTest {
  private static final Hosts HOSTS = new Hosts(6, 3);
  private static final List<Integer> INDEXES = IntStream.range(0, 6).boxed().toList();

  /** Each round faults the next host. The first has the leader. */
  private static final int ROUND_COUNT = Integer.getInteger("register.rounds", 1);

  private final List<Process> processes = new ArrayList<>();
  private Path directory;
  private Path sharedMemoryDirectory;
  private int swapCount;

  @AfterEach
  void stopProcesses() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
    if (sharedMemoryDirectory != null) {
      Network.runProgram(List.of("rm", "-r", sharedMemoryDirectory.toString()));
    }
  }

  @Test
  void readsAreLinearizableOnlyWithTheBarrier() throws IOException {
    try (Network network = new Network(HOSTS)) {
      assumeTrue(network.canDropPackets(), "partitions need network namespaces");
      startProcesses(network);
      for (int round = 0; round < ROUND_COUNT; round++) {
        injectFaults(network, round % HOSTS.hostCount());
      }
      // Otherwise a later file could have the read of a write that an earlier file lacks.
      INDEXES.forEach(index -> signalProcess(index, "STOP"));
    }
    List<String> lines = INDEXES.stream().flatMap(index -> readLines(index).stream()).toList();
    var history = new RegisterHistory(lines);
    System.out.printf(
        "%d writes, %d reads, %d failed barriers, %d violations of local reads in %s%n",
        history.listOperations("WRITE").stream()
            .filter(it -> it.endNanos() < Long.MAX_VALUE)
            .count(),
        history.listOperations("READ").size(),
        history.listOperations("NO_MAJORITY").size(),
        history.listViolations("LOCAL_READ").size(),
        directory);

    assertThat(history.listViolations("READ")).isEmpty();
    assertThat(history.listViolations("LOCAL_READ")).isNotEmpty();
    assertThat(lines).contains("SWAP COMPLETED");
  }

  @ParameterizedTest
  @CsvSource({
    "WRITE 1 10 20; WRITE 2 30 60; READ 1 40 45; READ 2 46 50, 0",
    "WRITE 1 10 20; WRITE 2 30 40; READ 1 50 60, 1",
    "WRITE 1 10 20; WRITE 2 30 90; READ 2 40 50; READ 1 60 70, 1",
    "WRITE 1 10 20; WRITE 2 30 40; READ 1 50 60; READ 2 70 80, 1",
    "WRITE 1 10 20; READ 0 30 40, 1",
    "WRITE 1 10 90; REFUSED 1 10 20; READ 1 30 40, 1",
    "READ 1 10 20; WRITE 1 30 40, 1"
  })
  void checkCountsViolations(String lines, int expectedCount) {
    var history = new RegisterHistory(List.of(lines.split("; ")));

    assertThat(history.listViolations("READ")).hasSize(expectedCount);
  }

  private void injectFaults(Network network, int host) throws IOException {
    List<Integer> victims = HOSTS.listColocated(List.of(host));
    List<Integer> others = INDEXES.stream().filter(index -> !victims.contains(index)).toList();
    // One of the two is the delegate, which its follower deposes.
    for (int victim : victims) {
      requestSwap(others.getFirst());
      signalProcess(victim, "STOP");
      Waits.sleepMillis(600);
      signalProcess(victim, "CONT");
      awaitReads();
    }
    requestSwap(others.getLast());
    network.dropPackets(others, victims);
    Waits.sleepMillis(1000);
    network.healPartitions();
    awaitReads();

    // The others evict this side, which then joins again.
    requestSwap(victims.getFirst());
    network.dropPackets(others, victims);
    network.dropPackets(victims, others);
    awaitLine(victims, "NO_MAJORITY ");
    network.healPartitions();
    awaitReads();
    requestSwap(others.getFirst());
    Waits.sleepMillis(1000);
    awaitReads();
  }

  private void startProcesses(Network network) throws IOException {
    directory = Files.createTempDirectory(Path.of("target").toAbsolutePath(), "register-");
    sharedMemoryDirectory = Files.createTempDirectory(Path.of("/dev/shm"), "register-");
    Baton.createCredentials(directory, RegisterProcess.GROUP);
    Baton.authorizeFounding(directory.resolve("data0"));
    for (int index : INDEXES) {
      String host = "host" + HOSTS.getHost(index);
      List<String> command = Cluster.createJavaCommand(network, index);
      Collections.addAll(
          command,
          "-Xmx256m",
          RegisterProcess.class.getName(),
          "" + index,
          host,
          String.join(",", network.getAddresses()),
          directory.toString(),
          Files.createDirectories(sharedMemoryDirectory.resolve(host)).toString());
      processes.add(
          new ProcessBuilder(command)
              .redirectOutput(getOutputFile(index).toFile())
              .redirectError(directory.resolve(index + ".log").toFile())
              .start());
    }
    awaitReads();
  }

  private void requestSwap(int index) throws IOException {
    processes.get(index).outputWriter(UTF_8).append(++swapCount * 7919 + "\n").flush();
  }

  private void signalProcess(int index, String signal) {
    Network.runProgram(List.of("sh", "-c", "kill -" + signal + " " + processes.get(index).pid()));
  }

  private void awaitReads() {
    awaitLine(INDEXES, "READ ");
    Waits.sleepMillis(300);
  }

  /** Waits until each of {@code indexes} prints a further line with {@code prefix}. */
  private void awaitLine(List<Integer> indexes, String prefix) {
    List<Integer> lineCounts = INDEXES.stream().map(index -> readLines(index).size()).toList();
    for (int index : indexes) {
      boolean hasLine =
          Waits.waitUntil(
              Client.TIMEOUT,
              () -> {
                Waits.sleepMillis(20);
                return readLines(index).stream()
                    .skip(lineCounts.get(index))
                    .anyMatch(line -> line.startsWith(prefix));
              });
      assertThat(hasLine).as("a line '%s' of process %d in %s", prefix, index, directory).isTrue();
    }
  }

  /** Omits an incomplete last line. */
  private List<String> readLines(int index) {
    try {
      String text = Files.readString(getOutputFile(index));
      return text.substring(0, text.lastIndexOf('\n') + 1).lines().toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private Path getOutputFile(int index) {
    return directory.resolve(index + ".txt");
  }
}
