package org.baton.socket;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.channels.Channels;
import java.nio.channels.ServerSocketChannel;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeoutException;
import jdk.net.ExtendedSocketOptions;
import org.baton.core.text.PlainTextLogger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Authenticates the clients of a Unix domain socket, and checks the start of their first frame. */
final class SocketListener implements AutoCloseable {
  private static final Logger LOG = PlainTextLogger.getLogger(LocalSocketServer.class);
  private static final int FIRST_FRAME_TIMEOUT_SECONDS = 5;
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);

  static final class HandshakeException extends Exception {
    final ErrorCode code;

    HandshakeException(ErrorCode code, @Nullable String detail) {
      super(detail);
      this.code = code;
    }
  }

  /** What a client's first frame must be, and how it continues after the version and the group. */
  record Service(FrameType firstType, int oldestVersion, String group, Admission admission) {}

  @FunctionalInterface
  interface Admission {
    /** Returns true if it has taken over {@code channel}. The next client waits meanwhile. */
    boolean admitClient(SocketChannel channel, int version, Frame first)
        throws IOException, HandshakeException, InterruptedException;
  }

  private final Path path;
  private final ServerSocketChannel listener;
  private final Set<UserPrincipal> allowedUsers;
  private final Service service;
  private final Thread acceptorThread =
      Thread.ofPlatform().daemon().name("baton-socket-acceptor").unstarted(this::acceptConnections);

  /** {@code users} may connect. If it is empty, the user of this process may. */
  SocketListener(Path path, Set<UserPrincipal> users, Service service) throws IOException {
    this.path = path;
    this.service = service;
    listener = SocketFile.bind(path, users.isEmpty() ? "rw-------" : "rw-rw-rw-");
    allowedUsers = users.isEmpty() ? Set.of(Files.getOwner(path)) : Set.copyOf(users);
  }

  void start() {
    acceptorThread.start();
  }

  @Override
  public void close() throws IOException {
    try (listener) {
      Files.deleteIfExists(path);
      acceptorThread.interrupt();
    }
  }

  private void acceptConnections() {
    try {
      while (listener.isOpen()) {
        try {
          admitClient(listener.accept());
        } catch (IOException e) {
          LOG.debug("Cannot accept a client on {}", path, e);
          Thread.sleep(ACCEPT_RETRY_DELAY);
        }
      }
    } catch (InterruptedException _) {
      // The server is closed.
    }
  }

  private void admitClient(SocketChannel channel) throws IOException, InterruptedException {
    boolean admitted = false;
    try {
      authenticateUser(channel);
      admitted = readHandshake(channel);
    } catch (HandshakeException e) {
      channel.write(e.code.reportError(String.valueOf(e.getMessage())).toBuffer());
    } finally {
      if (!admitted) {
        channel.close();
      }
    }
  }

  private void authenticateUser(SocketChannel channel) throws IOException, HandshakeException {
    UserPrincipal user = channel.getOption(ExtendedSocketOptions.SO_PEERCRED).user();
    if (!allowedUsers.contains(user)) {
      throw new HandshakeException(
          ErrorCode.UNAUTHORIZED, "user " + user + " is not allowed to use this socket");
    }
  }

  private boolean readHandshake(SocketChannel channel)
      throws IOException, HandshakeException, InterruptedException {
    try {
      Frame first = readFirstFrame(channel);
      if (first == null || first.type() != service.firstType()) {
        throw new ProtocolException(
            "the connection did not start with %s; 'baton member' takes HELLO, and 'baton subscriber' SUBSCRIBE"
                .formatted(service.firstType()));
      }
      int version = first.getInt();
      if (version < service.oldestVersion() || version > LocalSocketServer.PROTOCOL_VERSION) {
        throw new HandshakeException(
            ErrorCode.UNSUPPORTED_VERSION,
            "%s has protocol version %d, expected %d to %d"
                .formatted(
                    first.type(),
                    version,
                    service.oldestVersion(),
                    LocalSocketServer.PROTOCOL_VERSION));
      }
      if (!first.getString().equals(service.group())) {
        throw new HandshakeException(
            ErrorCode.WRONG_GROUP, "this daemon belongs to the group '" + service.group() + "'");
      }
      return service.admission().admitClient(channel, version, first);
    } catch (ProtocolException e) {
      throw new HandshakeException(ErrorCode.PROTOCOL_VIOLATION, e.getMessage());
    }
  }

  /** A Unix domain socket has no read timeout in Java. Closing the channel ends the task. */
  private @Nullable Frame readFirstFrame(SocketChannel channel)
      throws ProtocolException, InterruptedException {
    FutureTask<@Nullable Frame> task =
        new FutureTask<@Nullable Frame>(
            () -> Frame.readFrom(Channels.newInputStream(channel), Frame.MAX_CLIENT_BODY_BYTES));
    Thread.ofPlatform().daemon().name("baton-socket-handshake").start(task);
    try {
      return task.get(FIRST_FRAME_TIMEOUT_SECONDS, SECONDS);
    } catch (TimeoutException _) {
      throw new ProtocolException(
          service.firstType() + " did not arrive within " + FIRST_FRAME_TIMEOUT_SECONDS + " s");
    } catch (ExecutionException _) {
      throw new ProtocolException(task.exceptionNow().getMessage());
    }
  }
}
