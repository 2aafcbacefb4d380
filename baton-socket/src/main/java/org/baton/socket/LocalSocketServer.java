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
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.FutureTask;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import jdk.net.ExtendedSocketOptions;
import org.baton.api.MemberConfig;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TickInterval;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Authenticates clients on a Unix domain socket, and admits one at a time. */
public final class LocalSocketServer implements AutoCloseable {
  static final int PROTOCOL_VERSION = 4;

  /** Has a shorter {@link FrameType#MESSAGE}, and no event of a later version. */
  static final int OLDEST_VERSION = 3;

  private static final Logger LOG = PlainTextLogger.getLogger(LocalSocketServer.class);
  private static final int HELLO_TIMEOUT_SECONDS = 5;
  private static final Duration ACCEPT_RETRY_DELAY = Duration.ofMillis(100);

  /** A restarted client can connect before the end of its previous connection has been read. */
  private static final int BUSY_TIMEOUT_SECONDS = 1;

  private final Path path;
  private final MemberConfig config;
  private final ServerSocketChannel listener;
  private final Set<UserPrincipal> allowedUsers;
  private final Thread acceptorThread;
  private final BlockingQueue<CompletableFuture<ClientSession>> acceptRequests =
      new LinkedBlockingQueue<>();
  private volatile @Nullable ClientSession currentSession;

  private static final class HandshakeException extends Exception {
    final ErrorCode code;

    HandshakeException(ErrorCode code, @Nullable String detail) {
      super(detail);
      this.code = code;
    }
  }

  /**
   * Listens on {@code path}.
   *
   * @param users who may connect; if empty, the user of this process
   */
  public LocalSocketServer(Path path, Set<UserPrincipal> users, MemberConfig config)
      throws IOException {
    this.path = path;
    this.config = config;
    listener = SocketFile.bind(path, users.isEmpty() ? "rw-------" : "rw-rw-rw-");
    allowedUsers = users.isEmpty() ? Set.of(Files.getOwner(path)) : Set.copyOf(users);
    acceptorThread =
        Thread.ofPlatform().daemon().name("baton-socket-acceptor").start(this::acceptConnections);
  }

  /**
   * Completes with the next client, whose arrival closes the previous connection. Call it when the
   * previous client's output has ended, or that client has stopped reading.
   */
  public CompletableFuture<ClientSession> acceptSession() {
    LOG.info("Waiting for a client on {}", path);
    var session = new CompletableFuture<ClientSession>();
    acceptRequests.add(session);
    return session;
  }

  @Override
  public void close() {
    try (listener) {
      Files.deleteIfExists(path);
      acceptorThread.interrupt();
      closeCurrentSession();
    } catch (IOException e) {
      LOG.warn("Cannot close the socket {}", path, e);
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
      ClientSession session = readHello(channel);
      requireNoClient();
      CompletableFuture<ClientSession> request = acceptRequests.take();
      closeCurrentSession();
      currentSession = session;
      admitted = request.complete(session);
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

  private ClientSession readHello(SocketChannel channel)
      throws HandshakeException, InterruptedException {
    try {
      Frame hello = readFirstFrame(channel);
      if (hello == null || hello.type() != FrameType.HELLO) {
        throw new ProtocolException("the connection did not start with HELLO");
      }
      int version = hello.getInt();
      if (version < OLDEST_VERSION || version > PROTOCOL_VERSION) {
        throw new HandshakeException(
            ErrorCode.UNSUPPORTED_VERSION,
            "HELLO has protocol version %d, expected %d to %d"
                .formatted(version, OLDEST_VERSION, PROTOCOL_VERSION));
      }
      if (!hello.getString().equals(config.group())) {
        throw new HandshakeException(
            ErrorCode.WRONG_GROUP, "this member belongs to the group '" + config.group() + "'");
      }
      boolean hasState = hello.getBoolean();
      Optional<Duration> tickInterval =
          version > OLDEST_VERSION ? readTickInterval(hello) : Optional.empty();
      hello.requireEnd();
      return new ClientSession(channel, version, hasState, config.sendBufferBytes(), tickInterval);
    } catch (ProtocolException e) {
      throw new HandshakeException(ErrorCode.PROTOCOL_VIOLATION, e.getMessage());
    }
  }

  private static Optional<Duration> readTickInterval(Frame hello) throws ProtocolException {
    int millis = hello.body().hasRemaining() ? hello.getInt() : 0;
    try {
      return millis == 0
          ? Optional.empty()
          : Optional.of(
              TickInterval.requireValid(Duration.ofMillis(Integer.toUnsignedLong(millis))));
    } catch (IllegalArgumentException e) {
      throw new ProtocolException(e.getMessage());
    }
  }

  /** A Unix domain socket has no read timeout in Java. Closing the channel ends the task. */
  private static @Nullable Frame readFirstFrame(SocketChannel channel)
      throws ProtocolException, InterruptedException {
    FutureTask<@Nullable Frame> task =
        new FutureTask<@Nullable Frame>(
            () -> Frame.readFrom(Channels.newInputStream(channel), Frame.MAX_CLIENT_BODY_BYTES));
    Thread.ofPlatform().daemon().name("baton-socket-handshake").start(task);
    try {
      return task.get(HELLO_TIMEOUT_SECONDS, SECONDS);
    } catch (TimeoutException _) {
      throw new ProtocolException("HELLO did not arrive within " + HELLO_TIMEOUT_SECONDS + " s");
    } catch (ExecutionException _) {
      throw new ProtocolException(task.exceptionNow().getMessage());
    }
  }

  private void requireNoClient() throws HandshakeException, InterruptedException {
    ClientSession session = currentSession;
    try {
      if (session != null) {
        session.readAhead();
        session.whenInputEnded().get(BUSY_TIMEOUT_SECONDS, SECONDS);
        session.markSuccessorWaiting();
      }
    } catch (TimeoutException | ExecutionException _) {
      throw new HandshakeException(ErrorCode.BUSY, "another client is connected to this member");
    }
  }

  private void closeCurrentSession() throws IOException {
    ClientSession session = currentSession;
    if (session != null) {
      session.close();
    }
  }
}
