package org.baton.transport;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.baton.api.Peer;

/** A TCP proxy to a test node. It keeps reading a stalled connection, and forwards nothing. */
final class StallingProxy implements AutoCloseable {
  private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

  /** The node, with the proxy's address. */
  final Peer peer;

  private final ServerSocket server = new ServerSocket(0, 50, HOST);
  private final List<Socket> sockets = new CopyOnWriteArrayList<>();
  private final Set<Socket> stalledSockets = ConcurrentHashMap.newKeySet();

  StallingProxy(TestNode node) throws IOException {
    peer = new Peer(node.peer.id(), node.peer.name(), "", "127.0.0.1:" + server.getLocalPort());
    Thread.ofPlatform().daemon().start(() -> acceptConnections(node.network.getPort()));
  }

  int getConnectionCount() {
    return sockets.size() / 2;
  }

  void stallOpenConnections() {
    stalledSockets.addAll(sockets);
  }

  private void acceptConnections(int targetPort) {
    try {
      while (true) {
        Socket client = server.accept();
        var target = new Socket(HOST, targetPort);
        sockets.addAll(List.of(client, target));
        Thread.ofPlatform().daemon().start(() -> forwardBytes(client, target));
        Thread.ofPlatform().daemon().start(() -> forwardBytes(target, client));
      }
    } catch (IOException _) {
      // The proxy was closed.
    }
  }

  private void forwardBytes(Socket source, Socket destination) {
    byte[] buffer = new byte[1 << 16];
    try {
      for (int count = 0; count >= 0; count = source.getInputStream().read(buffer)) {
        if (!stalledSockets.contains(source)) {
          destination.getOutputStream().write(buffer, 0, count);
        }
      }
    } catch (IOException _) {
      // Either side has closed the connection.
    }
  }

  @Override
  public void close() throws IOException {
    server.close();
    for (Socket socket : sockets) {
      socket.close();
    }
  }
}
