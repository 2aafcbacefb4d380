package org.baton.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.netty.channel.Channel;
import io.netty.channel.ChannelException;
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
import io.netty.channel.unix.IntegerUnixChannelOption;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.time.Duration;
import org.baton.core.text.PlainTextLogger;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** The system interface for sockets. */
enum SocketBackend {
  EPOLL,
  NIO;

  private static final Logger LOGGER = PlainTextLogger.getLogger(SocketBackend.class);
  private static final int IPPROTO_TCP = 6;
  private static final int SOL_SOCKET = 1;
  private static final int SO_PRIORITY = 12;
  private static final int TC_PRIO_BULK = 2;
  private static final int CS1_TYPE_OF_SERVICE = 0x20;
  private static final int TCP_CONGESTION = 13;
  private static final int TCP_RTO_MIN_US = 45;
  private static final int MIN_RETRANSMISSION_TIMEOUT_MICROS = 20_000;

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

  /**
   * Replaces two defaults that suit the Internet (journal/decisions/transport-connections.md).
   * Linux waits at least 200 ms to retransmit a lost packet. BBR, where it is the default, paces
   * each block by the connection's past rate, which delays bursts. The shorter timeout has a cost:
   * CUBIC halves the window of an idle connection once per timeout, unless
   * net.ipv4.tcp_slow_start_after_idle is 0.
   */
  static void configureForShortPaths(Channel channel) {
    Socket socket = findNativeSocket(channel);
    if (socket == null) {
      return;
    }
    try {
      socket.setIntOpt(IPPROTO_TCP, TCP_RTO_MIN_US, MIN_RETRANSMISSION_TIMEOUT_MICROS);
    } catch (IOException | ChannelException e) {
      LOGGER.trace("TCP_RTO_MIN_US needs Linux 6.15", e);
    }
    try {
      socket.setRawOpt(IPPROTO_TCP, TCP_CONGESTION, US_ASCII.encode("cubic"));
    } catch (IOException | ChannelException e) {
      LOGGER.trace("CUBIC is absent, or not in net.ipv4.tcp_allowed_congestion_control", e);
    }
  }

  /** Selects DSCP CS1, and Linux's lowest band: a queue sends the group's own packets first. */
  static void markAsBulk(Channel channel) {
    channel.config().setOption(ChannelOption.IP_TOS, CS1_TYPE_OF_SERVICE);
    // The type of service has reset the priority. Other backends ignore this option.
    channel
        .config()
        .setOption(
            new IntegerUnixChannelOption("SO_PRIORITY", SOL_SOCKET, SO_PRIORITY), TC_PRIO_BULK);
  }

  /** Probes a silent connection. The stall timeout then counts from the last received packet. */
  static void setKeepAlive(Channel channel, int idleSeconds) {
    if (channel instanceof EpollSocketChannel) {
      channel.config().setOption(EpollChannelOption.TCP_KEEPIDLE, idleSeconds);
      channel.config().setOption(EpollChannelOption.TCP_KEEPINTVL, 1);
    }
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, true);
  }
}
