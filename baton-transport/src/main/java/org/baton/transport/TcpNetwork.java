package org.baton.transport;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.channel.ServerChannelRecvByteBufAllocator;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.util.concurrent.ImmediateEventExecutor;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.baton.api.MemberConfig;
import org.baton.api.Peer;
import org.baton.core.member.transfer.JarLibrary;
import org.baton.core.platform.GroupTag;
import org.baton.core.platform.Network;
import org.baton.core.platform.Network.Priority;
import org.baton.core.platform.Network.Receiver;
import org.baton.core.text.PlainTextLogger;
import org.baton.subscriber.SubscriberLink;
import org.baton.transport.Counters.Counter;
import org.baton.transport.Handshake.Hello;
import org.baton.transport.Handshake.Purpose;
import org.baton.transport.security.ReloadingCredentials;
import org.baton.transport.security.Role;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * A {@link Network} over TCP, with one connection per peer and priority. It has no I/O thread: the
 * protocol thread calls {@link #poll} and {@link #flush}. That is the thread that called {@link
 * #bind}, until another calls {@link #adoptCurrentThread}. Only the methods that say so may be
 * called from other threads.
 */
public final class TcpNetwork implements Network, AutoCloseable {
  /** The key in {@link #getCounters} of the Unix time at which the member's certificate expires. */
  public static final String CERTIFICATE_EXPIRY_GAUGE = "certificate_expiry_timestamp_seconds";

  private static final Logger LOGGER = PlainTextLogger.getLogger(TcpNetwork.class);

  private static final long MAINTENANCE_INTERVAL_MILLIS = 1000;
  private static final long IDLE_MEMORY_SECONDS = 2;

  /** The members of one JVM share its heap. */
  private static final Semaphore ADMIN_REQUEST_BYTES =
      new Semaphore(
          (int)
              Math.min(
                  Runtime.getRuntime().maxMemory() / JarLibrary.HEAP_BYTES_PER_JAR_BYTE,
                  Integer.MAX_VALUE));

  private final String group;
  private final IoLoop loop;
  private final ChannelSetup setup;
  private final Counters counters = new Counters();
  private final EventQueue events;
  private final Channel serverChannel;
  private final int port;
  private final ChannelGroup adminChannels =
      new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private final ChannelGroup subscriberChannels =
      new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);
  private volatile Consumer<AdminConnection> adminHandler = _ -> {};
  private @Nullable SubscriberHandler subscriberHandler;
  private @Nullable Session session;

  /** Serves subscribers. The protocol thread calls it. */
  public interface SubscriberHandler {
    SubscriberLoop getLoop();

    /** Returns the listener of one connection, which runs on that loop. */
    SubscriberLink.Listener createSession();

    void close();
  }

  /** What exists once the member's identity is known. */
  private record Session(Peer self, Receiver receiver, LinkTable links) {}

  /**
   * Listens at the configured bind address.
   *
   * @throws UncheckedIOException if the address cannot be bound, or too few file descriptors are
   *     available
   * @throws IllegalArgumentException if the credentials are not those of a member of the group
   */
  public static TcpNetwork bind(MemberConfig config) {
    FileDescriptors.checkAvailable();
    NameCache.applyNegativeTtl();
    return new TcpNetwork(config, TransportSettings.createDefaults());
  }

  TcpNetwork(MemberConfig config, TransportSettings settings) {
    group = config.group();
    TlsContexts tls =
        config.credentials().map(files -> TlsContexts.createForMember(files, group)).orElse(null);
    loop = new IoLoop(settings.backend());
    setup = new ChannelSetup(settings, tls);
    events = new EventQueue(loop, counters);
    try {
      serverChannel = bindServerChannel(config.bindAddress());
    } catch (IOException e) {
      loop.close();
      setup.close();
      throw new UncheckedIOException(
          "cannot listen on " + config.bindAddress() + ": " + e.getMessage(), e);
    }
    port = ((InetSocketAddress) serverChannel.localAddress()).getPort();
  }

  private Channel bindServerChannel(String bindAddress) throws IOException {
    InetSocketAddress address = Addresses.parse(bindAddress);
    var host = setup.settings.resolver().resolveHost(address.getHostString()).getFirst();
    ChannelFactory<ServerChannel> factory = setup.settings.backend()::createServerChannel;
    var listener = new InboundListener();
    ChannelFuture bound =
        new ServerBootstrap()
            .group(loop)
            .channelFactory(factory)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.AUTO_READ, false)
            .option(
                ChannelOption.RECVBUF_ALLOCATOR,
                new ServerChannelRecvByteBufAllocator()
                    .maxMessagesPerRead(setup.getMaxNewChannelsPerPoll()))
            .childHandler(
                setup.createInitializer(
                    () -> new ServerHandshake(getSession().self(), group, setup.tls, listener)))
            .bind(host, address.getPort());
    while (!bound.isDone()) {
      loop.runOnce(0);
    }
    if (!bound.isSuccess()) {
      throw new IOException(bound.cause().getMessage(), bound.cause());
    }
    // Behind Netty's acceptor, which is added by a task and pauses accepting after a failure.
    loop.execute(() -> bound.channel().pipeline().addLast(new AcceptFailureLogger()));
    return bound.channel();
  }

  /** Returns the bound port. Thread-safe. */
  public int getPort() {
    return port;
  }

  /**
   * Returns the credentials that TLS uses and reloads, unless security is disabled. Thread-safe.
   */
  public Optional<ReloadingCredentials> getCredentials() {
    return Optional.ofNullable(setup.tls).map(TlsContexts::getCredentials);
  }

  /** Starts accepting connections as {@code self}. Call it once, before any send or poll. */
  public void start(Peer self, Receiver receiver) {
    if (session != null) {
      throw new IllegalStateException("the network was already started as " + session.self());
    }
    Handshake.checkNameLengths(group, self);
    session =
        new Session(self, receiver, new LinkTable(self, group, loop, setup, events, counters));
    serverChannel.config().setAutoRead(true);
    long interval =
        Math.min(MAINTENANCE_INTERVAL_MILLIS, setup.settings.idleTimeout().toMillis() / 2);
    loop.scheduleWithFixedDelay(this::runMaintenance, interval, interval, TimeUnit.MILLISECONDS);
    loop.scheduleWithFixedDelay(
        setup.allocator::releaseIdleMemory,
        IDLE_MEMORY_SECONDS,
        IDLE_MEMORY_SECONDS,
        TimeUnit.SECONDS);
  }

  /**
   * Sets the handler that serves each operator's connection, on a thread of its own. The connection
   * is closed when the handler returns. Thread-safe.
   */
  public void setAdminHandler(Consumer<AdminConnection> handler) {
    adminHandler = handler;
  }

  /** Call it before {@link #start}. {@link #close} closes {@code handler}. */
  public void setSubscriberHandler(SubscriberHandler handler) {
    subscriberHandler = handler;
  }

  /**
   * Makes the calling thread the protocol thread, with all connections and queues intact. The
   * previous one must be outside this class, or inside a call of the receiver.
   */
  public void adoptCurrentThread() {
    loop.adoptCurrentThread();
  }

  /**
   * Flushes, waits at most {@code timeoutNanos} for I/O, and calls the receiver. It may return
   * early without an event.
   *
   * @return whether it has called the receiver, or the network is closed
   */
  public boolean poll(long timeoutNanos) {
    flush();
    if (loop.isShutdown()) {
      return true;
    }
    boolean hasPendingConnects = getLinks().startConnects(setup.getMaxNewChannelsPerPoll());
    loop.runOnce(hasPendingConnects || !events.isEmpty() ? 0 : timeoutNanos);
    flush();
    boolean hasEvents = !events.isEmpty();
    events.dispatchTo(getSession().receiver());
    return hasEvents;
  }

  /** Writes the frames that were sent since the last flush, control frames first. */
  @Override
  public void flush() {
    getLinks().flushLinks();
  }

  /** Makes the current or the next {@link #poll} return without waiting. Thread-safe. */
  public void wakeup() {
    loop.wakeup();
  }

  @Override
  public void send(Peer destination, Priority priority, byte[] header, @Nullable ByteBuf body) {
    LinkTable links = getLinks();
    long frameLength = (long) header.length + (body == null ? 0 : body.readableBytes());
    if (frameLength > MAX_FRAME_BYTES) {
      throw new IllegalArgumentException(
          "frame length " + frameLength + " exceeds " + MAX_FRAME_BYTES);
    }
    if (!loop.isShutdown()) {
      links.getLink(destination, priority).send(header, body);
    }
  }

  @Override
  public void setGroupTag(GroupTag tag) {
    getLinks().setGroupTag(tag);
  }

  @Override
  public void setStandbyPeers(List<Peer> peers) {
    getLinks().setStandbyPeers(peers);
  }

  @Override
  public void resolveAddress(String address, Consumer<List<String>> callback) {
    getLinks().resolveAddress(address, callback);
  }

  @Override
  public void disconnect(Peer peer) {
    getLinks().disconnect(peer);
  }

  @Override
  public void discardBulkFrames(Peer peer, long maxAgeNanos) {
    getLinks().discardBulkFrames(peer, maxAgeNanos);
  }

  /** Thread-safe. */
  @Override
  public ByteBufAllocator getAllocator() {
    return setup.allocator;
  }

  /** Returns the transport's statistics by name. Thread-safe. */
  public Map<String, Long> getCounters() {
    Map<String, Long> values = new LinkedHashMap<>(counters.toMap());
    if (setup.tls != null) {
      values.put(CERTIFICATE_EXPIRY_GAUGE, setup.tls.getExpiry().getEpochSecond());
    }
    return values;
  }

  /**
   * Writes what the sockets accept without waiting, and closes them. Peers then see this member as
   * down. Any thread that could call {@link #adoptCurrentThread} may call it.
   */
  @Override
  public void close() {
    adoptCurrentThread();
    if (loop.isShutdown()) {
      return;
    }
    if (session != null) {
      flush();
      session.links().closeLinks(_ -> true);
    }
    serverChannel.close();
    loop.close();
    if (session != null) {
      session.links().closeLinks(_ -> true);
    }
    if (subscriberHandler != null) {
      subscriberHandler.close();
    }
    events.discardAll();
    setup.close();
  }

  private void runMaintenance() {
    getLinks().closeIdle();
    getLinks().refreshStandbyLinks();
    if (setup.tls != null) {
      setup.tls.reloadInBackground();
      getLinks().checkCertificates(setup.tls);
      for (Channel channel : adminChannels) {
        setup.tls.closeUnlessGranted(channel, Role.OPERATOR, group);
      }
      for (Channel channel : subscriberChannels) {
        setup.tls.closeUnlessGranted(channel, Role.SUBSCRIBER, group);
      }
    }
  }

  private Session getSession() {
    if (session == null) {
      throw new IllegalStateException("the network has not been started");
    }
    return session;
  }

  private LinkTable getLinks() {
    if (!loop.inEventLoop()) {
      throw new IllegalStateException(Thread.currentThread() + " is not the protocol thread");
    }
    return getSession().links();
  }

  private static final class AcceptFailureLogger extends ChannelInboundHandlerAdapter {
    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOGGER.warn("Cannot accept a connection: {}", cause.toString());
      FileDescriptors.warnIfExhausted(cause);
    }
  }

  private final class InboundListener implements ServerHandshake.Listener {
    @Override
    public void onAccepted(Channel channel, Hello hello) {
      if (hello.purpose() == Purpose.ADMIN) {
        adminChannels.add(channel);
        KeyUsageLimit.install(channel, setup.settings.maxBytesPerTlsKey());
        AdminConnection.serve(channel, adminHandler, ADMIN_REQUEST_BYTES);
      } else if (hello.purpose() == Purpose.SUBSCRIPTION) {
        acceptSubscriber(channel);
      } else {
        Priority priority = hello.purpose().toPriority();
        Connection connection = getLinks().addConnection(channel, hello.sender(), priority);
        getLinks().getLink(hello.sender(), priority).offerConnection(connection);
      }
    }

    private void acceptSubscriber(Channel channel) {
      if (subscriberHandler == null) {
        channel.close();
      } else {
        subscriberChannels.add(channel);
        KeyUsageLimit.install(channel, setup.settings.maxBytesPerTlsKey());
        subscriberHandler.getLoop().adoptChannel(channel, subscriberHandler.createSession());
      }
    }

    @Override
    public void onRefused(Channel channel, String reason, boolean isOtherGroup) {
      counters.add(Counter.HANDSHAKES_REFUSED, 1);
      counters.add(Counter.OTHER_GROUP_HANDSHAKES, isOtherGroup ? 1 : 0);
      LOGGER.warn("Refused a connection from {}: {}", channel.remoteAddress(), reason);
    }
  }
}
