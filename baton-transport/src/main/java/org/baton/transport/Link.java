package org.baton.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.core.platform.Network.Priority;
import org.baton.transport.Handshake.PeerAbsentException;
import org.baton.transport.Handshake.RefusedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The outbound path to one peer at one priority: a queue, and the connection that drains it. */
final class Link implements Connector.Listener {
  private static final Logger LOGGER = LoggerFactory.getLogger(Link.class);

  private static final long MIN_BACKOFF_MILLIS = 2;
  private static final long MAX_BACKOFF_MILLIS = 100;
  private static final long REFUSAL_BACKOFF_MILLIS = 500;

  /**
   * How long a link reconnects with nothing to send, to learn whether the peer died. One attempt is
   * not enough: an exiting process can close its connections before its listening socket.
   */
  private static final long PROBE_NANOS = SECONDS.toNanos(1);

  /** Frames that wait this long for a connection are stale, and would delay newer ones. */
  private static final long QUEUE_TIMEOUT_NANOS = SECONDS.toNanos(3);

  /** Two connections established within this interval are taken as a simultaneous open. */
  private static final long SIMULTANEOUS_OPEN_NANOS = SECONDS.toNanos(1);

  final Peer peer;
  final Priority priority;

  private final LinkTable table;
  private final SendQueue queue;
  private @Nullable Connection connection;

  /** True during a connection attempt, and during the backoff after a failed one. */
  private boolean connecting;

  private boolean flushScheduled;
  private boolean closed;
  private long backoffMillis;
  private long probeDeadlineNanos = System.nanoTime();
  private long waitingSinceNanos;

  Link(Peer peer, Priority priority, LinkTable table, SendQueue queue) {
    this.peer = peer;
    this.priority = priority;
    this.table = table;
    this.queue = queue;
  }

  void send(byte[] header, @Nullable ByteBuf body) {
    if (connection == null && queue.isEmpty()) {
      waitingSinceNanos = System.nanoTime();
    }
    queue.addFrame(header, body);
    scheduleFlush();
  }

  void scheduleFlush() {
    if (!flushScheduled) {
      flushScheduled = true;
      table.addPendingFlush(this);
    }
  }

  void flush() {
    flushScheduled = false;
    if (connection != null) {
      connection.writeFrames(queue);
    } else if (needsConnection()) {
      requestConnection();
    }
  }

  /** Connects, unless this link is connected or connecting. */
  void requestConnection() {
    if (connection == null && !connecting && !closed) {
      connecting = true;
      table.addPendingConnect(this);
    }
  }

  void postponeIdleTimeout() {
    if (connection != null) {
      connection.markUsed();
    }
  }

  private boolean needsConnection() {
    return !queue.isEmpty() || probeDeadlineNanos - System.nanoTime() > 0;
  }

  boolean isUnused() {
    return connection == null && !connecting && !needsConnection();
  }

  /**
   * Sends on {@code candidate} from now on, since a peer connects again only if it has lost the
   * current connection. After a simultaneous open both work, and a change would reorder frames.
   */
  void offerConnection(Connection candidate) {
    if (connection == null
        || candidate.establishedAtNanos - connection.establishedAtNanos > SIMULTANEOUS_OPEN_NANOS) {
      connection = candidate;
      candidate.addLink(this);
      backoffMillis = 0;
      probeDeadlineNanos = System.nanoTime();
      scheduleFlush();
    }
  }

  void onConnectionClosed(Connection closedConnection, boolean unexpected) {
    if (closedConnection.equals(connection)) {
      connection = null;
      waitingSinceNanos = System.nanoTime();
      if (unexpected && peer.id() != Network.ANY_ID) {
        probeDeadlineNanos = waitingSinceNanos + PROBE_NANOS;
      }
      scheduleFlush();
    }
  }

  @Override
  public void onEstablished(Channel channel, Peer remote) {
    connecting = false;
    Connection established = table.addConnection(channel, remote, priority);
    if (closed) {
      established.close();
      return;
    }
    if (connection == null) {
      offerConnection(established);
    }
    if (peer.id() == Network.ANY_ID) {
      table.getLink(remote, priority).offerConnection(established);
    }
  }

  @Override
  public void onConnectFailure(Throwable cause) {
    LOGGER.debug("Cannot connect to {} at {}: {}", peer, peer.address(), cause.toString());
    backoffMillis = Math.clamp(2 * backoffMillis, MIN_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
    if (connection == null && !closed) {
      handleFailure(cause);
    }
    table.scheduleRetry(this::endBackoff, backoffMillis);
  }

  private void handleFailure(Throwable cause) {
    if (cause instanceof PeerAbsentException) {
      stopConnecting(MAX_BACKOFF_MILLIS);
      table.notifyReceiver(receiver -> receiver.onPeerDown(peer));
    } else if (cause instanceof RefusedException) {
      stopConnecting(REFUSAL_BACKOFF_MILLIS);
      String reason = String.valueOf(cause.getMessage());
      table.notifyReceiver(receiver -> receiver.onHandshakeRefused(peer, reason));
    } else if (System.nanoTime() - waitingSinceNanos >= QUEUE_TIMEOUT_NANOS) {
      queue.discardAll();
    }
  }

  private void stopConnecting(long nextBackoffMillis) {
    queue.discardAll();
    probeDeadlineNanos = System.nanoTime();
    backoffMillis = nextBackoffMillis;
  }

  private void endBackoff() {
    connecting = false;
    scheduleFlush();
  }

  void close() {
    closed = true;
    connection = null;
    queue.discardAll();
  }
}
