package org.baton.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.netty.channel.epoll.Epoll;
import java.io.BufferedReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.baton.api.Peer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Faults that need a second process or a packet filter. */
class ProcessFaultTest {
  private static final List<String> NEW_NAMESPACE = List.of("unshare", "--net", "--map-root-user");

  @Test
  void pausedProcessLosesNoFrameAndKilledProcessIsReported() throws Exception {
    Process process = createJavaProcess(List.of(), EchoProcess.class).start();
    try (var cluster = new TestCluster()) {
      TestNode sender = cluster.addNode();
      BufferedReader output = process.inputReader();
      var echo = new Peer(Long.parseLong(output.readLine()), "echo", "", output.readLine());
      sender.sendBulk(echo, new byte[1], new byte[0]);
      cluster.pollUntil(() -> sender.frames.size() == 1);

      assertThat(runCommand("sh", "-c", "kill -STOP " + process.pid())).isTrue();
      for (byte index = 0; index < 32; index++) {
        sender.sendBulk(echo, new byte[] {index}, new byte[1 << 20]);
      }
      cluster.pollFor(Duration.ofSeconds(1));
      assertThat(sender.getCounter("queued_bytes")).isPositive();
      assertThat(runCommand("sh", "-c", "kill -CONT " + process.pid())).isTrue();
      cluster.pollUntil(() -> sender.frames.size() == 33);
      assertThat(sender.frames.subList(1, 33))
          .map(frame -> (int) frame.content()[0])
          .isEqualTo(IntStream.range(0, 32).boxed().toList());
      assertThat(sender.downPeers).isEmpty();

      process.destroyForcibly();
      cluster.pollUntil(() -> !sender.downPeers.isEmpty());
      assertThat(sender.downPeers).containsExactly(echo);
    } finally {
      process.destroyForcibly();
    }
  }

  @Test
  void replacesStalledConnectionDuringPartition(@TempDir Path directory) throws Exception {
    List<String> probe = new ArrayList<>(NEW_NAMESPACE);
    probe.addAll(List.of("nft", "add table inet probe"));
    assumeTrue(
        Epoll.isAvailable() && runCommand(probe.toArray(String[]::new)),
        "needs epoll, nft and a network namespace");
    Path log = directory.resolve("output.log");

    Process process =
        createJavaProcess(NEW_NAMESPACE, PartitionProcess.class)
            .redirectErrorStream(true)
            .redirectOutput(log.toFile())
            .start();
    try {
      assertThat(process.waitFor(2, TimeUnit.MINUTES)).isTrue();
      assertThat(process.exitValue()).as(Files.readString(log)).isZero();
    } finally {
      process.destroyForcibly();
    }
  }

  /** Prints its id and address, then answers each frame with the frame's first byte. */
  static final class EchoProcess {
    static void main() {
      var cluster = new TestCluster();
      TestNode node = cluster.addNode();
      System.out.println(node.peer.id() + "\n" + node.peer.address());
      cluster.pollUntil(
          () -> {
            node.frames.forEach(
                frame ->
                    node.sendBulk(frame.source(), new byte[] {frame.content()[0]}, new byte[0]));
            node.frames.clear();
            return false;
          });
    }
  }

  /** Drops all packets for a while. Runs in a network namespace of its own. */
  static final class PartitionProcess {
    static void main() throws InterruptedException {
      Duration outage = Duration.ofSeconds(7);
      assertThat(runCommand("ip", "link", "set", "lo", "up")).isTrue();
      try (var cluster = new TestCluster()) {
        TestNode sender = cluster.addNode();
        TestNode receiver = cluster.addNode();
        cluster.exchangeFrame(sender, receiver);

        String ports = sender.network.getPort() + ", " + receiver.network.getPort();
        String filter =
            "add table inet partition; add chain inet partition input"
                + " { type filter hook input priority 0; };"
                + (" add rule inet partition input tcp dport { " + ports + " } drop");
        assertThat(runCommand("nft", filter)).isTrue();
        sender.sendText(receiver.peer, "unacknowledged");
        long endNanos = System.nanoTime() + outage.toNanos();
        sendUntil(cluster, sender, receiver, "during", () -> System.nanoTime() > endNanos);
        assertThat(receiver.getTexts()).containsExactly("ping");
        // These counters show that recovery does not wait for TCP's backoff.
        assertThat(sender.getCounter("connections_lost")).isOne();
        assertThat(sender.getCounter("connect_failures")).isGreaterThanOrEqualTo(3);
        assertThat(sender.getCounter("frames_discarded")).isPositive();

        assertThat(runCommand("nft", "delete table inet partition")).isTrue();
        sendUntil(cluster, sender, receiver, "after", () -> receiver.getTexts().contains("after"));
        cluster.exchangeFrame(receiver, sender);
        assertThat(sender.downPeers).isEmpty();
        assertThat(receiver.downPeers).isEmpty();
      }
    }

    private static void sendUntil(
        TestCluster cluster,
        TestNode sender,
        TestNode receiver,
        String text,
        BooleanSupplier done) {
      cluster.pollUntil(
          () -> {
            sender.sendText(receiver.peer, text);
            cluster.pollFor(Duration.ofMillis(10));
            return done.getAsBoolean();
          });
    }
  }

  private static ProcessBuilder createJavaProcess(List<String> prefix, Class<?> mainClass) {
    List<String> command = new ArrayList<>(prefix);
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass.getName()));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.DISCARD);
  }

  /** Returns whether the program exists and exits with code 0. */
  private static boolean runCommand(String... command) throws InterruptedException {
    try {
      return new ProcessBuilder(command).start().waitFor() == 0;
    } catch (IOException e) {
      return false;
    }
  }
}
