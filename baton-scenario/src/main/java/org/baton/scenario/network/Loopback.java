package org.baton.scenario.network;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Gives members ports on the loopback interface, outside the range from which the kernel draws the
 * ports of outgoing connections. Ports come in blocks. A run reserves a block by listening on its
 * first port, which keeps concurrent runs apart and needs no cleanup after a crash.
 */
public final class Loopback implements Testbed {
  private static final Path EPHEMERAL_RANGE = Path.of("/proc/sys/net/ipv4/ip_local_port_range");
  private static final int FIRST_PORT = 10_000;
  private static final int PORT_LIMIT = 65_500;
  private static final int BLOCK_PORTS = 100;

  private final List<ServerSocket> reservations = new ArrayList<>();
  private final List<Integer> ports = new ArrayList<>();

  public Loopback(int indexCount) throws IOException {
    List<Integer> ephemeral = readEphemeralRange();
    for (int block = FIRST_PORT; ports.size() < indexCount; block += BLOCK_PORTS) {
      if (block >= PORT_LIMIT) {
        close();
        throw new IOException(
            "fewer than %d ports above %d are free outside the ephemeral range %s"
                .formatted(indexCount, FIRST_PORT, ephemeral));
      }
      if (block + BLOCK_PORTS > ephemeral.getFirst() && block <= ephemeral.getLast()) {
        continue;
      }
      try {
        reservations.add(bindPort(block));
      } catch (BindException reservedByAnotherRun) {
        continue;
      }
      for (int port = block + 1; port < block + BLOCK_PORTS; port++) {
        if (ports.size() < indexCount && isFree(port)) {
          ports.add(port);
        }
      }
    }
  }

  /** Returns the first and the last port. Systems other than Linux use the range of RFC 6335. */
  private static List<Integer> readEphemeralRange() throws IOException {
    String range =
        Files.exists(EPHEMERAL_RANGE)
            ? Files.readAllLines(EPHEMERAL_RANGE).getFirst()
            : "49152 65535";
    return Stream.of(range.strip().split("\\s+")).map(Integer::valueOf).toList();
  }

  private static boolean isFree(int port) throws IOException {
    try {
      bindPort(port).close();
      return true;
    } catch (BindException inUse) {
      return false;
    }
  }

  private static ServerSocket bindPort(int port) throws IOException {
    return new ServerSocket(port, 1, InetAddress.getLoopbackAddress());
  }

  @Override
  public String getAddress(int index) {
    return "127.0.0.1:" + ports.get(index);
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket reservation : reservations) {
      reservation.close();
    }
  }
}
