package org.baton.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.util.NetUtil;
import io.netty.util.collection.LongObjectHashMap;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.baton.api.Peer;
import org.baton.core.platform.GroupTag;
import org.baton.core.platform.Network;
import org.baton.core.platform.Network.Priority;
import org.baton.core.platform.Network.Receiver;
import org.baton.transport.Counters.Counter;
import org.baton.transport.Handshake.Hello;
import org.baton.transport.Handshake.Purpose;
import org.baton.transport.TransportSettings.QueueLimits;

/** All links and connections of one member. */
final class LinkTable {
  /** Below TCP's first SYN retransmission at 1 s, so that a healed path is found sooner. */
  private static final Duration CONNECT_TIMEOUT = Duration.ofMillis(750);

  private final Peer self;
  private final String group;
  private final IoLoop loop;
  private final ChannelSetup setup;
  private final Connector connector;
  private final EventQueue events;
  private final Counters counters;
  private final PriorityClass control;
  private final PriorityClass bulk;
  private final Set<Connection> connections = new HashSet<>();
  private final Set<Link> timedOutLinks = new LinkedHashSet<>();
  private GroupTag groupTag = GroupTag.NONE;
  private boolean areProbesScheduled;
  private List<Peer> standbyPeers = List.of();
  private final ArrayDeque<Link> uncheckedStandbyLinks = new ArrayDeque<>();

  /** The links of one priority. */
  private static final class PriorityClass {
    final LongObjectHashMap<Link> linksById = new LongObjectHashMap<>();

    /** The links to {@link Network#ANY_ID}. */
    final Map<String, Link> linksByAddress = new HashMap<>();

    final ArrayDeque<Link> pendingFlushes = new ArrayDeque<>();
    final ArrayDeque<Link> pendingConnects = new ArrayDeque<>();
    final FrameQueue.Budget budget;

    PriorityClass(QueueLimits limits) {
      budget = new FrameQueue.Budget(limits);
    }

    void flushLinks() {
      for (Link link = pendingFlushes.poll(); link != null; link = pendingFlushes.poll()) {
        link.flush();
      }
    }

    void closeLinks(Predicate<Link> filter) {
      for (Map<?, Link> links : List.of(linksById, linksByAddress)) {
        List<Link> matches = links.values().stream().filter(filter).toList();
        for (Link link : matches) {
          link.close();
          if (link.peer.id() == Network.ANY_ID) {
            linksByAddress.remove(link.peer.address());
          } else {
            linksById.remove(link.peer.id());
          }
        }
      }
    }
  }

  LinkTable(
      Peer self,
      String group,
      IoLoop loop,
      ChannelSetup setup,
      EventQueue events,
      Counters counters) {
    this.self = self;
    this.group = group;
    this.loop = loop;
    this.events = events;
    this.counters = counters;
    this.setup = setup;
    connector = new Connector(loop, setup, CONNECT_TIMEOUT);
    control = new PriorityClass(setup.settings.controlLimits());
    bulk = new PriorityClass(setup.settings.bulkLimits());
  }

  GroupTag getGroupTag() {
    return groupTag;
  }

  void setGroupTag(GroupTag tag) {
    groupTag = tag;
  }

  /** Creates the link if necessary. */
  Link getLink(Peer peer, Priority priority) {
    PriorityClass links = getPriorityClass(priority);
    if (peer.id() == Network.ANY_ID) {
      return links.linksByAddress.computeIfAbsent(peer.address(), _ -> createLink(peer, priority));
    }
    Link link = links.linksById.get(peer.id());
    if (link == null) {
      link = createLink(peer, priority);
      links.linksById.put(peer.id(), link);
    }
    return link;
  }

  private Link createLink(Peer peer, Priority priority) {
    var queue = new FrameQueue(getPriorityClass(priority).budget, counters);
    return new Link(peer, priority, this, queue);
  }

  private PriorityClass getPriorityClass(Priority priority) {
    return priority == Priority.CONTROL ? control : bulk;
  }

  void resolveAddress(String address, Consumer<List<String>> callback) {
    connector.resolveAddress(
        address,
        targets ->
            notifyReceiver(
                _ ->
                    callback.accept(targets.stream().map(NetUtil::toSocketAddressString).toList())),
        _ -> notifyReceiver(_ -> callback.accept(List.of())));
  }

  void addPendingFlush(Link link) {
    getPriorityClass(link.priority).pendingFlushes.add(link);
  }

  void flushLinks() {
    control.flushLinks();
    bulk.flushLinks();
  }

  void addPendingConnect(Link link) {
    getPriorityClass(link.priority).pendingConnects.add(link);
  }

  /** Starts at most {@code maxCount} connection attempts, and returns whether more are pending. */
  boolean startConnects(int maxCount) {
    // Standby links open one at a time, after all others.
    while (!uncheckedStandbyLinks.isEmpty()
        && setup.getHandshakeCount() == 0
        && !hasPendingConnects()) {
      uncheckedStandbyLinks.remove().requestConnection();
    }
    for (int count = 0; count < maxCount; count++) {
      Link link = (control.pendingConnects.isEmpty() ? bulk : control).pendingConnects.poll();
      if (link == null) {
        return false;
      }
      var hello = new Hello(Purpose.of(link.priority), link.peer.id(), group, self);
      link.onAttemptStarted();
      loop.schedule(link::scheduleFlush, SilenceDetector.TIMEOUT_NANOS, TimeUnit.NANOSECONDS);
      connector.connect(link.peer.address(), hello, link);
    }
    return hasPendingConnects();
  }

  private boolean hasPendingConnects() {
    return !control.pendingConnects.isEmpty() || !bulk.pendingConnects.isEmpty();
  }

  /** Runs {@code retry} after a failed connection attempt. */
  void scheduleRetry(Runnable retry, long delayMillis) {
    counters.add(Counter.CONNECT_FAILURES, 1);
    loop.schedule(retry, delayMillis, TimeUnit.MILLISECONDS);
  }

  void recordConnectTimeout(Link link) {
    timedOutLinks.add(link);
  }

  /** If the path of {@code link} has healed, the others that timed out are tried at once. */
  void recordConnected(Link link) {
    if (timedOutLinks.remove(link)) {
      timedOutLinks.forEach(Link::connectNow);
      timedOutLinks.clear();
    }
  }

  void notifyReceiver(Consumer<Receiver> notification) {
    events.addNotification(notification);
  }

  /** Starts receiving frames on a channel whose handshake is complete. */
  Connection addConnection(Channel channel, Peer remote, Priority priority) {
    var connection = new Connection(channel, remote, priority, events, counters);
    channel.pipeline().addLast(connection);
    // Not now: the TLS handler is still reading the handshake, and may not have written the reply.
    Runnable takeover =
        () -> connection.takeOverStream(setup.buffers, setup.settings.maxBytesPerTlsKey());
    channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(_ -> loop.execute(takeover));
    connections.add(connection);
    counters.add(Counter.CONNECTIONS_ESTABLISHED, 1);
    counters.add(Counter.OPEN_CONNECTIONS, 1);
    channel
        .closeFuture()
        .addListener(
            _ -> {
              connections.remove(connection);
              counters.add(Counter.OPEN_CONNECTIONS, -1);
            });
    return connection;
  }

  /**
   * A live peer has needed a new connection, so a firewall may have dropped the others too. Each
   * would otherwise lose the first frames that are sent on it.
   */
  void scheduleProbes() {
    if (!areProbesScheduled) {
      areProbesScheduled = true;
      // A probe must be answered only if it follows this much time without input.
      loop.schedule(this::sendProbes, SilenceDetector.MAX_INPUT_GAP_NANOS, TimeUnit.NANOSECONDS);
    }
  }

  private void sendProbes() {
    areProbesScheduled = false;
    List.copyOf(connections).forEach(Connection::sendProbe);
  }

  void discardBulkFrames(Peer peer, long maxAgeNanos) {
    Link link = bulk.linksById.get(peer.id());
    if (link != null) {
      link.discardFrames(maxAgeNanos);
    }
  }

  void disconnect(Peer peer) {
    closeLinks(
        link ->
            link.peer.equals(peer)
                && (peer.id() != Network.ANY_ID || link.peer.address().equals(peer.address())));
    connections.stream()
        .filter(connection -> connection.remote.equals(peer))
        .toList()
        .forEach(Connection::close);
  }

  void closeIdle() {
    long nowNanos = System.nanoTime();
    long timeoutNanos = setup.settings.idleTimeout().toNanos();

    List.copyOf(connections).forEach(connection -> connection.closeIfIdle(nowNanos, timeoutNanos));
    closeLinks(Link::isUnused);
  }

  void checkCertificates(TlsContexts tls) {
    List<X509Certificate> authorities = tls.getUnexpiredAuthorities();
    for (Connection connection : List.copyOf(connections)) {
      connection.closeUnlessTrusted();
      connection.certificates.verifyInBackground(tls, authorities, group);
      connection.certificates.checkRenewal(tls.getCurrentCredentials());
      if (connection.certificates.isReplacementDue() && !connection.isClosing()) {
        getLink(connection.remote, connection.priority).replaceConnection(connection);
      }
    }
  }

  void setStandbyPeers(List<Peer> peers) {
    standbyPeers = List.copyOf(peers);
    refreshStandbyLinks();
  }

  /** Of two members, the one with the lower id connects. */
  void refreshStandbyLinks() {
    uncheckedStandbyLinks.clear();
    for (Priority priority : Priority.values()) {
      for (Peer peer : standbyPeers) {
        Link link = getLink(peer, priority);
        link.postponeIdleTimeout();
        if (self.id() < peer.id()) {
          uncheckedStandbyLinks.add(link);
        }
      }
    }
  }

  void closeLinks(Predicate<Link> filter) {
    timedOutLinks.removeIf(filter);
    control.closeLinks(filter);
    bulk.closeLinks(filter);
  }
}
