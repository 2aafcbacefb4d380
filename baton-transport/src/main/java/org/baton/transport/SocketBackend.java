package org.baton.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.IoHandlerFactory;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.channel.unix.Socket;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** The system interface for sockets. */
enum SocketBackend {
  EPOLL,
  NIO;

  static SocketBackend selectAvailable() {
    return Epoll.isAvailable() ? EPOLL : NIO;
  }

  IoHandlerFactory createIoHandlerFactory() {
    return this == EPOLL ? EpollIoHandler.newFactory() : NioIoHandler.newFactory();
  }

  Channel createChannel() {
    return this == EPOLL ? new EpollSocketChannel() : new NioSocketChannel();
  }

  ServerChannel createServerChannel() {
    return this == EPOLL ? new EpollServerSocketChannel() : new NioServerSocketChannel();
  }

  long getTimeoutResolutionNanos() {
    return this == EPOLL ? 1 : 1_000_000;
  }

  /** Returns null under NIO. */
  static @Nullable Socket findNativeSocket(Channel channel) {
    return channel instanceof EpollSocketChannel epoll && epoll.fd() instanceof Socket socket
        ? socket
        : null;
  }

  /**
   * Makes the kernel abort a connection that stalls for {@code timeout}. NIO has no such option.
   */
  static void setStallTimeout(Channel channel, Duration timeout) {
    if (channel instanceof EpollSocketChannel) {
      channel.config().setOption(EpollChannelOption.TCP_USER_TIMEOUT, (int) timeout.toMillis());
    }
  }

  /** Probes a silent connection each second, so that the stall timeout applies while it waits. */
  static void setKeepAlive(Channel channel, boolean enabled) {
    if (enabled && channel instanceof EpollSocketChannel) {
      channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, 1);
      channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, 1);
    }
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, enabled);
  }
}
