package org.baton.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.transport.Handshake.Hello;
import org.baton.transport.Handshake.PeerAbsentException;
import org.baton.transport.Handshake.RefusedException;
import org.baton.transport.security.Role;
import org.jspecify.annotations.Nullable;

/** Opens outbound connections: resolves the name, tries its addresses, and sends the hello. */
final class Connector {
  private final EventLoop loop;
  private final ChannelSetup setup;
  private final Duration connectTimeout;

  /** Gets exactly one call, on the event loop. */
  interface Listener {
    /** The listener adds the handler for the following frames. */
    void onEstablished(Channel channel, Peer remote);

    /** {@code cause} is a {@link PeerAbsentException} only if that holds at every address. */
    void onConnectFailure(Throwable cause);
  }

  Connector(EventLoop loop, ChannelSetup setup, Duration connectTimeout) {
    this.loop = loop;
    this.setup = setup;
    this.connectTimeout = connectTimeout;
  }

  /** Must be called on the event loop. */
  void connect(String address, Hello hello, Listener listener) {
    resolveAddress(
        address,
        targets -> new Attempt(targets, hello, listener).tryNextAddress(),
        listener::onConnectFailure);
  }

  /** Calls one of the callbacks on the event loop, and at once unless a lookup is needed. */
  void resolveAddress(
      String address, Consumer<List<InetSocketAddress>> onResolved, Consumer<Throwable> onFailure) {
    InetSocketAddress target;
    try {
      target = Addresses.parse(address);
    } catch (IllegalArgumentException e) {
      onFailure.accept(e);
      return;
    }
    InetAddress literal = NetUtil.createInetAddressFromIpAddressString(target.getHostString());
    if (literal != null) {
      onResolved.accept(List.of(new InetSocketAddress(literal, target.getPort())));
    } else {
      Workers.BLOCKING.execute(() -> lookUpHost(target, onResolved, onFailure));
    }
  }

  private void lookUpHost(
      InetSocketAddress target,
      Consumer<List<InetSocketAddress>> onResolved,
      Consumer<Throwable> onFailure) {
    Runnable continuation;
    try {
      List<InetSocketAddress> targets =
          setup.settings.resolver().resolveHost(target.getHostString()).stream()
              .map(host -> new InetSocketAddress(host, target.getPort()))
              .toList();
      continuation = () -> onResolved.accept(targets);
    } catch (UnknownHostException e) {
      continuation = () -> onFailure.accept(e);
    }
    try {
      loop.execute(continuation);
    } catch (RejectedExecutionException _) {
      // The loop was closed during the lookup, and nothing waits for the result.
    }
  }

  /** The jitter spreads the attempts of many links, so that one soon finds a healed path. */
  private int drawTimeoutMillis() {
    return (int) (connectTimeout.toMillis() * ThreadLocalRandom.current().nextDouble(1, 1.3));
  }

  /** Only ECONNREFUSED shows that no process listens. Netty and the JDK name it only in text. */
  private static boolean isConnectionRefused(Throwable cause) {
    String message = String.valueOf(cause.getMessage());
    return cause instanceof ConnectException
        && (message.contains("Connection refused") || message.contains("error(-111)"));
  }

  private final class Attempt {
    private final Iterator<InetSocketAddress> targets;
    private final Hello hello;
    private final Listener listener;
    private @Nullable Throwable failure;

    Attempt(List<InetSocketAddress> targets, Hello hello, Listener listener) {
      this.targets = targets.iterator();
      this.hello = hello;
      this.listener = listener;
    }

    void tryNextAddress() {
      var handshake = new ClientHandshake();
      ChannelFactory<Channel> factory = setup.settings.backend()::createChannel;
      ChannelFuture connected =
          new Bootstrap()
              .group(loop)
              .channelFactory(factory)
              .disableResolver()
              .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, drawTimeoutMillis())
              .handler(setup.createInitializer(() -> handshake))
              .connect(targets.next());
      connected.addListener(
          result -> {
            if (!result.isSuccess()) {
              // Without a file descriptor, Netty reports the failure on a thread of its own.
              loop.execute(() -> handshake.fail(connected.channel(), result.cause()));
            } else if (setup.tls == null) {
              handshake.sendHello(connected.channel());
            }
          });
    }

    private void onAddressFailure(Throwable cause) {
      if (failure == null || failure instanceof PeerAbsentException) {
        failure =
            isConnectionRefused(cause) ? new PeerAbsentException("connection refused") : cause;
      }
      if (targets.hasNext() && !loop.isShuttingDown()) {
        tryNextAddress();
      } else {
        listener.onConnectFailure(failure);
      }
    }

    private final class ClientHandshake extends HandshakeHandler {
      void sendHello(Channel channel) {
        channel.writeAndFlush(Handshake.encodeHello(hello));
      }

      @Override
      void onTlsEstablished(ChannelHandlerContext context) {
        // The role is checked with the reply, so that a member of another group counts the hello.
        sendHello(context.channel());
      }

      @Override
      void onFrame(ChannelHandlerContext context, ByteBuf frame) throws IOException {
        if (setup.tls != null) {
          setup.tls.checkPeerRole(context.channel(), Role.MEMBER, hello.group());
        }
        Peer remote = Handshake.decodeReply(frame);
        if (hello.expectedId() != Network.ANY_ID && hello.expectedId() != remote.id()) {
          throw new RefusedException(remote + " accepted a connection to another peer id");
        }
        finish(context);
        listener.onEstablished(context.channel(), remote);
      }

      @Override
      void onFailure(Channel channel, Throwable cause) {
        if (channel.isRegistered()) {
          channel.close();
        }
        onAddressFailure(cause);
      }
    }
  }
}
