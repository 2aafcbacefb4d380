package org.baton.scenario.network;

import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;

/**
 * Gives members ports on the loopback interface, below the range from which the kernel draws the
 * ports of outgoing connections. Ports come in blocks. A run reserves a block by listening on its
 * first port, which keeps concurrent runs apart and needs no cleanup after a crash.
 */
public final class Loopback implements Testbed {
  private static final int FIRST_PORT = 20_000;
  private static final int PORT_LIMIT = 32_700;
  private static final int BLOCK_PORTS = 100;

  private final List<ServerSocket> reservations = new ArrayList<>();
  private final List<Integer> ports = new ArrayList<>();

  public Loopback(int indexCount) throws IOException {
    for (int block = FIRST_PORT; ports.size() < indexCount; block += BLOCK_PORTS) {
      if (block >= PORT_LIMIT) {
        close();
        throw new IOException(
            "fewer than %d ports are free from %d to %d"
                .formatted(indexCount, FIRST_PORT, PORT_LIMIT));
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
  public List<String> getCommandPrefix(int index) {
    return List.of();
  }

  @Override
  public Links getLinks() {
    return new Links(ports.size(), 1, Links.Conditions.PERFECT);
  }

  @Override
  public void close() throws IOException {
    for (ServerSocket reservation : reservations) {
      reservation.close();
    }
  }
}
