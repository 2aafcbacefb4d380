package org.baton.transport;

import static java.util.concurrent.TimeUnit.SECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ConnectTimeoutException;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.core.platform.Network.Priority;
import org.baton.core.text.PlainTextLogger;
import org.baton.transport.Handshake.PeerAbsentException;
import org.baton.transport.Handshake.RefusedException;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * The outbound path to one peer at one priority: a queue, and the connection that drains it. A
 * connection or a handshake is given up for another only once that is established.
 */
final class Link implements Connector.Listener {
  private static final Logger LOGGER = PlainTextLogger.getLogger(Link.class);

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
  private final FrameQueue queue;
  private @Nullable Connection connection;

  /** The other connection of a simultaneous open. */
  private @Nullable Connection spareConnection;

  private int pendingAttemptCount;
  private long attemptStartNanos;
  private boolean isAttemptQueued;
  private boolean isBackingOff;
  private boolean flushScheduled;
  private boolean closed;
  private long backoffMillis;
  private long probeDeadlineNanos = System.nanoTime();
  private long waitingSinceNanos;

  Link(Peer peer, Priority priority, LinkTable table, FrameQueue queue) {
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

  void discardFrames(long maxAgeNanos) {
    queue.discardOlderThan(maxAgeNanos);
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
      connection.writeFrames(table.getGroupTag(), queue);
    }
    if (connection != null || needsConnection()) {
      requestConnection();
    }
  }

  /** Connects, unless this link has a usable connection. A silent attempt gets one competitor. */
  void requestConnection() {
    if (closed
        || isBackingOff
        || isAttemptQueued
        || (connection != null && !connection.needsReplacement())) {
      return;
    }
    boolean isAttemptSilent =
        System.nanoTime() - attemptStartNanos >= SilenceDetector.TIMEOUT_NANOS;
    if (pendingAttemptCount < (isAttemptSilent ? 2 : 1)) {
      isAttemptQueued = true;
      table.addPendingConnect(this);
    }
  }

  /** Closes {@code outdated}, on which perhaps only the peer sends, once another is established. */
  void replaceConnection(Connection outdated) {
    if (connection == null || connection.needsReplacement()) {
      requestConnection();
    } else {
      outdated.sendCloseNotice();
    }
  }

  /** Starts an attempt without waiting for the backoff, or for one whose SYN was lost. */
  void connectNow() {
    if (connection == null && needsConnection() && !isAttemptQueued && pendingAttemptCount < 2) {
      isAttemptQueued = true;
      table.addPendingConnect(this);
    }
  }

  void onAttemptStarted() {
    isAttemptQueued = false;
    pendingAttemptCount++;
    attemptStartNanos = System.nanoTime();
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
    return connection == null
        && pendingAttemptCount == 0
        && !isAttemptQueued
        && !isBackingOff
        && !needsConnection();
  }

  /**
   * Sends on {@code candidate} from now on, since a peer connects again only if it has lost the
   * current connection or is replacing it. After a simultaneous open both work, and a change would
   * reorder frames.
   */
  void offerConnection(Connection candidate) {
    Connection previous = connection;
    if (previous != null
        && !previous.needsReplacement()
        && candidate.establishedAtNanos - previous.establishedAtNanos <= SIMULTANEOUS_OPEN_NANOS) {
      spareConnection = candidate;
      return;
    }
    if (previous != null || probeDeadlineNanos - System.nanoTime() > 0) {
      table.scheduleProbes();
      if (priority == Priority.BULK) {
        table.notifyReceiver(receiver -> receiver.onBulkFramesLost(peer));
      }
    }
    adoptConnection(candidate);
    if (previous != null && previous.needsReplacement()) {
      previous.sendCloseNotice();
    }
  }

  private void adoptConnection(Connection next) {
    connection = next;
    spareConnection = null;
    next.addLink(this);
    table.recordConnected(this);
    backoffMillis = 0;
    probeDeadlineNanos = System.nanoTime();
    scheduleFlush();
  }

  void onConnectionClosed(Connection closedConnection, boolean unexpected) {
    if (!closedConnection.equals(connection)) {
      return;
    }
    if (!unexpected && spareConnection != null && !spareConnection.isClosing()) {
      adoptConnection(spareConnection);
    } else {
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
    pendingAttemptCount--;
    Connection established = table.addConnection(channel, remote, priority);
    if (closed) {
      established.close();
      return;
    }
    offerConnection(established);
    if (peer.id() == Network.ANY_ID) {
      table.getLink(remote, priority).offerConnection(established);
    }
  }

  @Override
  public void onConnectFailure(Throwable cause) {
    LOGGER.debug("Cannot connect to {} at {}: {}", peer, peer.address(), cause.toString());
    FileDescriptors.warnIfExhausted(cause);
    pendingAttemptCount--;
    isBackingOff = true;
    backoffMillis =
        switch (cause) {
          case PeerAbsentException _ -> MAX_BACKOFF_MILLIS;
          case RefusedException _ -> REFUSAL_BACKOFF_MILLIS;
          default -> Math.clamp(2 * backoffMillis, MIN_BACKOFF_MILLIS, MAX_BACKOFF_MILLIS);
        };
    if (connection == null && !closed) {
      handleFailure(cause);
    }
    table.scheduleRetry(this::endBackoff, backoffMillis);
  }

  private void handleFailure(Throwable cause) {
    if (cause instanceof ConnectTimeoutException) {
      table.recordConnectTimeout(this);
    }
    if (cause instanceof PeerAbsentException) {
      stopConnecting();
      table.notifyReceiver(receiver -> receiver.onPeerDown(peer));
    } else if (cause instanceof RefusedException) {
      stopConnecting();
      String reason = String.valueOf(cause.getMessage());
      table.notifyReceiver(receiver -> receiver.onHandshakeRefused(peer, reason));
    } else if (System.nanoTime() - waitingSinceNanos >= QUEUE_TIMEOUT_NANOS) {
      queue.discardAll();
    }
  }

  private void stopConnecting() {
    queue.discardAll();
    probeDeadlineNanos = System.nanoTime();
  }

  private void endBackoff() {
    isBackingOff = false;
    scheduleFlush();
  }

  void close() {
    closed = true;
    connection = null;
    queue.discardAll();
  }
}
