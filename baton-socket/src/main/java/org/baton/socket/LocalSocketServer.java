package org.baton.socket;

import static java.util.concurrent.TimeUnit.SECONDS;

import java.io.IOException;
import java.net.ProtocolException;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.nio.file.attribute.UserPrincipal;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeoutException;
import org.baton.api.MemberConfig;
import org.baton.api.MessagePosition;
import org.baton.core.text.PlainTextLogger;
import org.baton.core.timing.TickInterval;
import org.baton.socket.SocketListener.HandshakeException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Admits one client of a Unix domain socket at a time, as the application of a member. */
public final class LocalSocketServer implements AutoCloseable {
  static final int PROTOCOL_VERSION = 4;

  /** Has a shorter {@link FrameType#MESSAGE}, and no event of a later version. */
  static final int OLDEST_VERSION = 3;

  private static final Logger LOG = PlainTextLogger.getLogger(LocalSocketServer.class);

  /** A restarted client can connect before the end of its previous connection has been read. */
  private static final int BUSY_TIMEOUT_SECONDS = 1;

  private final Path path;
  private final MemberConfig config;
  private final SocketListener listener;
  private final BlockingQueue<CompletableFuture<ClientSession>> acceptRequests =
      new LinkedBlockingQueue<>();
  private volatile @Nullable ClientSession currentSession;

  /**
   * Listens on {@code path}.
   *
   * @param users who may connect; if empty, the user of this process
   */
  public LocalSocketServer(Path path, Set<UserPrincipal> users, MemberConfig config)
      throws IOException {
    this.path = path;
    this.config = config;
    var service =
        new SocketListener.Service(
            FrameType.HELLO, OLDEST_VERSION, config.group(), this::admitClient);
    listener = new SocketListener(path, users, service);
    listener.start();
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
    try {
      listener.close();
      closeCurrentSession();
    } catch (IOException e) {
      LOG.warn("Cannot close the socket {}", path, e);
    }
  }

  private boolean admitClient(SocketChannel channel, int version, Frame hello)
      throws IOException, HandshakeException, InterruptedException {
    boolean hasState = hello.getBoolean();
    Optional<Duration> tickInterval =
        version > OLDEST_VERSION ? readTickInterval(hello) : Optional.empty();
    var session =
        new ClientSession(channel, version, hasState, config.sendBufferBytes(), tickInterval);
    if (version > OLDEST_VERSION && hello.body().hasRemaining()) {
      session.enablePositions(readCheckpoint(hello));
    }
    hello.requireEnd();
    requireNoClient();
    CompletableFuture<ClientSession> request = acceptRequests.take();
    closeCurrentSession();
    currentSession = session;
    return request.complete(session);
  }

  private static Optional<MessagePosition> readCheckpoint(Frame hello)
      throws ProtocolException, HandshakeException {
    try {
      return Optional.of(hello.getString()).filter(it -> !it.isEmpty()).map(MessagePosition::parse);
    } catch (IllegalArgumentException _) {
      throw new HandshakeException(
          ErrorCode.INVALID_ARGUMENT,
          "the checkpoint is not GROUP_ID:GENERATION:GENERATION_ID:INDEX");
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
