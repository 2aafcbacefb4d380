package org.baton.scenario.deployment;

import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetSocketAddress;
import java.net.SocketTimeoutException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * The only exchange between the machines of a run. Each asks the first machine, over UDP, for its
 * time and for how many barriers all machines have reached. It carries no commands.
 */
final class ClockService {
  private static final int VERSION = 2;
  // Requests are as long as replies, so that both take equally long.
  private static final int PACKET_BYTES = 48;
  private static final int REPLY_TIMEOUT_MS = 200;

  /**
   * One reply.
   *
   * @param offsetNanos the first machine's clock minus the local one
   * @param errorNanos the most by which that can be wrong: half the round trip
   * @param barrierCount the number of barriers that every machine has reached
   * @param barrierNanos when the last of those was complete, on the first machine's clock
   */
  record Reading(long offsetNanos, long errorNanos, int barrierCount, long barrierNanos) {}

  private ClockService() {}

  /** Answers requests until {@code socket} is closed. */
  static void serveRequests(DatagramSocket socket, ClusterOptions options) {
    int[] barrierCounts = new int[options.hosts().size()];
    int commonCount = 0;
    long barrierNanos = 0;
    while (!socket.isClosed()) {
      var bytes = ByteBuffer.allocate(PACKET_BYTES);
      var packet = new DatagramPacket(bytes.array(), PACKET_BYTES);
      try {
        socket.receive(packet);
        int version = bytes.getInt();
        long runKey = bytes.getLong();
        long requestNanos = bytes.getLong();
        int hostIndex = bytes.getInt();
        if (packet.getLength() != PACKET_BYTES
            || version != VERSION
            || runKey != options.startTime().toEpochMilli()
            || hostIndex < 0
            || hostIndex >= barrierCounts.length) {
          continue;
        }
        barrierCounts[hostIndex] = Math.max(barrierCounts[hostIndex], bytes.getInt());
        if (Arrays.stream(barrierCounts).min().orElseThrow() > commonCount) {
          commonCount++;
          barrierNanos = System.nanoTime();
        }
        bytes.clear().putLong(requestNanos).putLong(System.nanoTime());
        bytes.putInt(commonCount).putLong(barrierNanos);
        socket.send(packet);
      } catch (IOException closedOrUnreachable) {
        // A client repeats its request.
      }
    }
  }

  /** Makes one request. Returns empty if no reply comes. */
  static Optional<Reading> takeReading(
      InetSocketAddress server, ClusterOptions options, int barrierCount)
      throws InterruptedException {
    var bytes = ByteBuffer.allocate(PACKET_BYTES);
    var packet = new DatagramPacket(bytes.array(), PACKET_BYTES);
    try (var socket = new DatagramSocket()) {
      socket.connect(server);
      socket.setSoTimeout(REPLY_TIMEOUT_MS);
      bytes.putInt(VERSION).putLong(options.startTime().toEpochMilli());
      long requestNanos = System.nanoTime();
      bytes.putLong(requestNanos).putInt(options.hostIndex()).putInt(barrierCount);
      socket.send(packet);
      socket.receive(packet);
      long errorNanos = (System.nanoTime() - requestNanos) / 2;
      if (bytes.clear().getLong() != requestNanos) {
        return Optional.empty();
      }
      long offsetNanos = bytes.getLong() - (requestNanos + errorNanos);
      return Optional.of(new Reading(offsetNanos, errorNanos, bytes.getInt(), bytes.getLong()));
    } catch (SocketTimeoutException lost) {
      return Optional.empty();
    } catch (IOException notListeningYet) {
      Thread.sleep(REPLY_TIMEOUT_MS);
      return Optional.empty();
    }
  }
}
