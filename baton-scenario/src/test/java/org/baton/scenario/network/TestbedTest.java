package org.baton.scenario.network;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.BufferedReader;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TestbedTest {
  private static final int PACKET_COUNT = 400;

  /** Runs in a namespace: sends timestamps to an address, or counts those that arrive there. */
  public static final class Probe {
    public static void main(String[] arguments) throws Exception {
      String[] parts = arguments[1].split(":", 2);
      var address = new InetSocketAddress(parts[0], Integer.parseInt(parts[1]));
      var bytes = ByteBuffer.allocate(Long.BYTES);
      var packet = new DatagramPacket(bytes.array(), Long.BYTES, address);
      if (arguments[0].equals("send")) {
        try (var socket = new DatagramSocket()) {
          for (int i = 0; i < PACKET_COUNT; i++) {
            bytes.putLong(0, System.nanoTime());
            socket.send(packet);
            Thread.sleep(1);
          }
        }
        return;
      }
      try (var socket = new DatagramSocket(address)) {
        socket.setSoTimeout(300);
        System.out.println("ready");
        while (true) {
          try {
            socket.receive(packet);
            System.out.println(System.nanoTime() - bytes.getLong(0));
          } catch (SocketTimeoutException e) {
            if (System.in.available() > 0) {
              return;
            }
          }
        }
      }
    }
  }

  private static Process startProbe(Testbed testbed, int index, String role, int destination)
      throws IOException {
    List<String> command = new ArrayList<>(testbed.getCommandPrefix(index));
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Probe.class.getName()));
    command.addAll(List.of(role, testbed.getAddress(destination)));
    return new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT).start();
  }

  /** Returns the one-way delays, in nanoseconds, of the packets that arrive. */
  private static List<Long> measureDelays(Testbed testbed, int source, int destination)
      throws Exception {
    Process receiver = startProbe(testbed, destination, "receive", destination);
    try (BufferedReader lines = receiver.inputReader(UTF_8)) {
      assertThat(lines.readLine()).isEqualTo("ready");
      assertThat(startProbe(testbed, source, "send", destination).waitFor()).isZero();
      receiver.getOutputStream().write('\n');
      receiver.getOutputStream().flush();
      return lines.lines().map(Long::valueOf).toList();
    } finally {
      receiver.destroyForcibly();
    }
  }

  private static EmulatedNetwork openNetwork(Links links) throws InterruptedException {
    try {
      return new EmulatedNetwork(links, true, 1);
    } catch (IOException unprivileged) {
      return org.junit.jupiter.api.Assumptions.abort(unprivileged.getMessage());
    }
  }

  @Test
  void concurrentRunsGetDifferentPorts() throws IOException {
    try (var first = new Loopback(150);
        var second = new Loopback(150)) {
      assertThat(
              Stream.of(first, second)
                  .flatMap(testbed -> IntStream.range(0, 150).mapToObj(testbed::getAddress)))
          .doesNotHaveDuplicates();
    }
  }

  @Test
  void packetsAreDelayedAndLostBetweenHostsOnly() throws Exception {
    try (var network =
        openNetwork(new Links(3, 2, new Links.Conditions(20, 5, 25, Double.POSITIVE_INFINITY)))) {
      assertThat(measureDelays(network, 0, 2))
          .hasSizeBetween(265, 335)
          .allMatch(delay -> delay >= 15_000_000);
      assertThat(measureDelays(network, 0, 1)).hasSize(PACKET_COUNT);
    }
  }

  @Test
  void oneWayPartitionDropsOnlyPacketsToTheFirstSide() throws Exception {
    var links = new Links(2, 1, Links.Conditions.PERFECT);
    try (var network = openNetwork(links)) {
      links.setPartition(List.of(List.of(0), List.of(1)), true);
      assertThat(measureDelays(network, 1, 0)).isEmpty();
      assertThat(measureDelays(network, 0, 1)).hasSize(PACKET_COUNT);
    }
  }

  @Test
  void membersOfAHostShareItsBandwidthAndAQueueOf20Milliseconds() {
    var links = new Links(6, 2, new Links.Conditions(0, 0, 0, 1));
    assertThat(links.reserveBandwidth(0, 2, 9000, 0)).isEqualTo(9_000_000);
    assertThat(links.reserveBandwidth(1, 4, 9000, 0)).as("uplink").isEqualTo(18_000_000);
    assertThat(links.reserveBandwidth(4, 3, 9000, 0)).as("downlink").isEqualTo(18_000_000);
    assertThat(links.reserveBandwidth(0, 2, 9000, 0)).isEqualTo(27_000_000);
    assertThat(links.reserveBandwidth(0, 4, 9000, 0)).isEqualTo(Links.DROPPED);
    assertThat(links.reserveBandwidth(5, 2, 9000, 0)).isEqualTo(Links.DROPPED);
    assertThat(links.reserveBandwidth(0, 1, 9000, 0)).as("within a host").isZero();
    assertThat(links.reserveBandwidth(2, 0, 9000, 0)).as("other direction").isEqualTo(9_000_000);
  }

  @Test
  void packetsQueueBeforeACappedHost() throws Exception {
    var links = new Links(2, 1, Links.Conditions.PERFECT);
    // A packet has 36 bytes, and takes 36 ms.
    links.overrideConditions(1, new Links.Conditions(0, 0, 0, 0.001));
    try (var network = openNetwork(links)) {
      assertThat(measureDelays(network, 0, 1))
          .hasSizeBetween(1, PACKET_COUNT - 1)
          .allMatch(delay -> delay >= 36_000_000);
    }
  }

  @Test
  void linksFollowPartitionsDisconnectionsAndOverrides() {
    var links = new Links(3, 1, Links.Conditions.PERFECT);
    links.setPartition(List.of(List.of(0), List.of(1)), false);
    assertThat(List.of(links.isConnected(0, 1), links.isConnected(1, 0))).containsOnly(false);
    assertThat(List.of(links.isConnected(0, 2), links.isConnected(2, 1))).containsOnly(true);
    links.healPartition();
    links.setDisconnected(2, true);
    assertThat(links.isConnected(0, 1)).isTrue();
    assertThat(List.of(links.isConnected(0, 2), links.isConnected(2, 1))).containsOnly(false);

    var slow = new Links.Conditions(5, 0, 0, Double.POSITIVE_INFINITY);
    links.overrideConditions(1, slow);
    assertThat(List.of(links.getConditions(0, 1), links.getConditions(1, 2))).containsOnly(slow);
    assertThat(links.getConditions(0, 2)).isEqualTo(Links.Conditions.PERFECT);
    links.restoreConditions(1, slow);
    assertThat(links.getConditions(0, 1)).isEqualTo(Links.Conditions.PERFECT);
  }
}
