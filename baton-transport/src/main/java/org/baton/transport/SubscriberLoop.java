package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.ssl.SslHandler;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;
import org.baton.api.Credentials;
import org.baton.api.Peer;
import org.baton.api.SubscriptionException.Reason;
import org.baton.core.platform.Network;
import org.baton.subscriber.Scheduler;
import org.baton.subscriber.SubscriberLink;
import org.baton.transport.Handshake.Hello;
import org.baton.transport.Handshake.Purpose;
import org.baton.transport.Handshake.RefusedException;
import org.baton.transport.security.ReloadingCredentials;
import org.jspecify.annotations.Nullable;

/**
 * The thread of a subscriber's connections, or of all those that one member serves. It shares
 * neither buffers nor locks with a protocol thread.
 */
public final class SubscriberLoop implements Scheduler, AutoCloseable {
  private static final int MAX_REQUEST_BYTES = 4 << 10;
  private static final int MAX_REPLY_BYTES = 1 << 30;
  private static final Duration CONNECT_TIMEOUT = Duration.ofSeconds(1);

  /** A subscriber that is stopped keeps its connection, and so stays in the metrics. */
  private static final Duration STALL_TIMEOUT = Duration.ofMinutes(10);

  private static final int KEEP_ALIVE_SECONDS = 10;

  /** A subscriber is no member, so the peer in its hello is a placeholder. */
  private static final Peer SUBSCRIBER = new Peer(-1, "subscriber", "", "");

  /** One arena of 8 MiB chunks, which hold whole batches. */
  private static final ByteBufAllocator ALLOCATOR =
      new PooledByteBufAllocator(true, 1, 1, 8192, 10, 0, 0, false);

  private final EventLoop loop;

  public SubscriberLoop(ThreadFactory threads) {
    var handlers = SocketBackend.selectAvailable().createIoHandlerFactory();
    loop = new MultiThreadIoEventLoopGroup(1, threads, handlers).next();
  }

  public ByteBufAllocator getAllocator() {
    return ALLOCATOR;
  }

  @Override
  public long nanoTime() {
    return System.nanoTime();
  }

  @Override
  public void schedule(long delayNanos, Runnable task) {
    try {
      if (delayNanos <= 0) {
        loop.execute(task);
      } else {
        loop.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
      }
    } catch (RejectedExecutionException _) {
      // The loop has closed its connections.
    }
  }

  /**
   * Returns the connector of a subscriber. It reads the credentials again for each connection, and
   * every second while one is open.
   *
   * @throws IllegalArgumentException if their files are invalid
   */
  public SubscriberLink.Connector createConnector(String group, Optional<Credentials> credentials) {
    Handshake.checkNameLengths(group, SUBSCRIBER);
    TlsContexts tls = credentials.map(ReloadingCredentials::new).map(TlsContexts::new).orElse(null);
    var setup = new ChannelSetup(TransportSettings.createDefaults(), tls);
    loop.terminationFuture().addListener(_ -> setup.close());
    var connector = new Connector(loop, setup, CONNECT_TIMEOUT);
    var hello = new Hello(Purpose.SUBSCRIPTION, Network.ANY_ID, group, SUBSCRIBER);
    return (address, listener) -> {
      if (tls != null) {
        tls.reloadInBackground();
      }
      schedule(
          0, () -> connector.connect(address, hello, createConnectListener(listener, tls, group)));
    };
  }

  private static Connector.Listener createConnectListener(
      SubscriberLink.Listener listener, @Nullable TlsContexts tls, String group) {
    return new Connector.Listener() {
      @Override
      public void onEstablished(Channel channel, Peer remote) {
        if (tls != null) {
          tls.watchMember(channel, group);
        }
        new ChannelLink(channel, listener).open(MAX_REPLY_BYTES);
      }

      @Override
      public void onConnectFailure(Throwable cause) {
        String reason = TlsContexts.describeFailure(cause);
        if (reason.contains(Handshake.describeUnknownPurpose(Purpose.SUBSCRIPTION.ordinal()))) {
          listener.onRefused(
              Reason.UNSUPPORTED,
              "its release has no subscribers; upgrade all members, and run 'baton upgrade finalize'");
        } else if (cause instanceof RefusedException) {
          listener.onRefused(Reason.REFUSED, reason);
        } else {
          listener.onClosed(reason);
        }
      }
    };
  }

  /** Takes an accepted channel from the protocol thread, which calls this after the handshake. */
  void adoptChannel(Channel channel, SubscriberLink.Listener listener) {
    channel.config().setAutoRead(false);
    SocketBackend.markAsBulk(channel);
    channel
        .deregister()
        .addListener(
            _ ->
                loop.register(channel)
                    .addListener(
                        registration -> {
                          if (registration.isSuccess() && channel.isActive()) {
                            new ChannelLink(channel, listener).open(MAX_REQUEST_BYTES);
                          }
                        }));
  }

  /** Closes all connections, without waiting. */
  @Override
  public void close() {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  private static final class ChannelLink extends SimpleChannelInboundHandler<ByteBuf>
      implements SubscriberLink {
    private final Channel channel;
    private final Listener listener;
    private final boolean hasChecksums;
    private String closeReason = "the connection is closed";

    ChannelLink(Channel channel, Listener listener) {
      this.channel = channel;
      this.listener = listener;
      hasChecksums = channel.pipeline().get(SslHandler.class) == null;
    }

    void open(int maxFrameBytes) {
      SocketBackend.setStallTimeout(channel, STALL_TIMEOUT);
      SocketBackend.setKeepAlive(channel, KEEP_ALIVE_SECONDS);
      channel.config().setAllocator(ALLOCATOR).setAutoRead(true);
      channel.pipeline().get(FrameDecoder.class).setMaxFrameBytes(maxFrameBytes);
      channel.pipeline().addLast(this);
      listener.onOpened(this);
    }

    @Override
    public void send(ByteBuf frame, Runnable onSent) {
      channel
          .writeAndFlush(FrameEncoder.wrapFrame(frame, hasChecksums))
          .addListener(
              result -> {
                if (result.isSuccess()) {
                  channel.eventLoop().execute(onSent);
                } else {
                  channel.pipeline().fireExceptionCaught(result.cause());
                }
              });
    }

    @Override
    public void close() {
      channel.close();
    }

    /** A peer that sends requests without reading the replies is not read either. */
    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
      channel.config().setAutoRead(channel.isWritable() || channel.parent() == null);
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      listener.onFrame(frame);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      closeReason = TlsContexts.describeFailure(cause);
      context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      listener.onClosed(closeReason);
    }
  }
}
