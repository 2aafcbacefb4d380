package org.baton.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.WriteBufferWaterMark;
import java.time.Duration;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Gives new channels their socket options and their pipeline. Belongs to one event loop. */
final class ChannelSetup implements AutoCloseable {
  /**
   * Above the 1 s pause that must lose no frame. TCP retransmits 0.2, 0.6, 1.4 and 3.0 s after a
   * loss, so replacing the connection at 2 s keeps the delay after a partition below 1 s.
   */
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(2);

  private static final int HANDSHAKE_KEEP_ALIVE_SECONDS = 1;

  /**
   * A channel is writable only while Netty holds none of its bytes. Until then, frames stay in
   * their {@link FrameQueue}, where they outlive the connection.
   */
  private static final WriteBufferWaterMark WATER_MARK = new WriteBufferWaterMark(1, 1);

  final TransportSettings settings;
  final @Nullable TlsContexts tls;
  final RecyclingAllocator allocator;
  final SharedBuffers buffers;
  private int handshakeCount;

  ChannelSetup(TransportSettings settings, @Nullable TlsContexts tls) {
    this.settings = settings;
    this.tls = tls;
    allocator = new RecyclingAllocator(settings.allocator());
    buffers = new SharedBuffers(allocator);
  }

  /**
   * The limit on connects, and on accepts. The key exchange of a TLS handshake runs on the event
   * loop, so hundreds in one poll would delay frames long enough to raise suspicion.
   */
  int getMaxNewChannelsPerPoll() {
    return tls == null ? 16 : 4;
  }

  int getHandshakeCount() {
    return handshakeCount;
  }

  ChannelInitializer<Channel> createInitializer(Supplier<HandshakeHandler> handshake) {
    return new ChannelInitializer<>() {
      @Override
      protected void initChannel(Channel channel) {
        configureChannel(channel);
        HandshakeHandler handler = handshake.get();
        handshakeCount++;
        handler.setEndListener(() -> handshakeCount--);
        channel.pipeline().addLast(handler);
      }
    };
  }

  private void configureChannel(Channel channel) {
    channel.config().setAllocator(allocator).setWriteBufferWaterMark(WATER_MARK);
    channel.config().setOption(ChannelOption.TCP_NODELAY, true);
    SocketBackend.setStallTimeout(channel, STALL_TIMEOUT);
    SocketBackend.configureForShortPaths(channel);
    SocketBackend.setKeepAlive(channel, HANDSHAKE_KEEP_ALIVE_SECONDS);
    var decoder = new FrameDecoder(Handshake.MAX_FRAME_BYTES);
    channel.config().setRecvByteBufAllocator(new ReadBufferSelector(decoder, buffers.socketInput));
    if (tls != null) {
      tls.addHandler(channel);
    }
    channel.pipeline().addLast(decoder);
  }

  @Override
  public void close() {
    buffers.close();
    allocator.close();
  }
}
