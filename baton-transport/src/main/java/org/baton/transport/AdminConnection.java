package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.EOFException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.SocketTimeoutException;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Consumer;
import org.baton.api.Credentials;
import org.baton.api.Member;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.core.text.PlainTextLogger;
import org.baton.transport.Handshake.Hello;
import org.baton.transport.Handshake.Purpose;
import org.baton.transport.security.ReloadingCredentials;
import org.slf4j.Logger;

/** Either end of an operator's connection to a member. Its methods block, and are thread-safe. */
public final class AdminConnection implements AutoCloseable {
  public static final int MAX_MESSAGE_BYTES = 128 << 20;

  private static final Logger LOGGER = PlainTextLogger.getLogger(AdminConnection.class);
  private static final Duration STALL_TIMEOUT = Duration.ofSeconds(30);

  /** An operator is no member, so the peer in its hello is a placeholder. */
  private static final Peer OPERATOR = new Peer(-1, "operator", "", "");

  /** A request up to this size, such as any message to multicast, needs no reservation. */
  private static final int UNRESERVED_BYTES = Member.MAX_MESSAGE_BYTES + (64 << 10);

  /** The message was discarded. The connection can still carry a reply. */
  public static final class MessageTooLargeException extends IOException {
    private static final long serialVersionUID = 1;

    private MessageTooLargeException(int byteCount) {
      super(
          "the member's heap has no room for a request of "
              + Math.ceilDiv(byteCount, 1 << 20)
              + " MiB");
    }
  }

  private final Channel channel;
  private final FrameDecoder decoder;
  private final List<X509Certificate> peerCertificates;

  /**
   * The received messages, then an empty element once the connection has closed or one was skipped.
   */
  private final BlockingQueue<Optional<byte[]>> messages = new LinkedBlockingQueue<>();

  private volatile long lastReadNanos = System.nanoTime();
  private volatile int skippedBytes;

  private AdminConnection(Channel channel) {
    this.channel = channel;
    peerCertificates = TlsContexts.getPeerCertificates(channel);
    SocketBackend.setStallTimeout(channel, STALL_TIMEOUT);
    decoder = channel.pipeline().get(FrameDecoder.class);
    decoder.setMaxFrameBytes(MAX_MESSAGE_BYTES);
    channel.pipeline().addLast(new MessageHandler());
  }

  /**
   * Connects to the member at {@code address}.
   *
   * @param credentials an operator's, or empty if the group's security is disabled
   * @throws IOException naming the cause, which may be the member's reason for a refusal
   */
  public static AdminConnection connect(
      String address, String group, Optional<Credentials> credentials, Duration timeout)
      throws IOException {
    return connect(address, group, credentials, timeout, false);
  }

  /**
   * Like {@link #connect(String, String, Optional, Duration)}.
   *
   * @param isStream the member may send without end. Any other connection closes at the usage limit
   *     of its TLS key
   */
  public static AdminConnection connect(
      String address,
      String group,
      Optional<Credentials> credentials,
      Duration timeout,
      boolean isStream)
      throws IOException {
    Addresses.parse(address);
    Handshake.checkNameLengths(group, OPERATOR);
    var settings = TransportSettings.createDefaults();
    TlsContexts tls =
        credentials.map(it -> new TlsContexts(new ReloadingCredentials(it), isStream)).orElse(null);
    var setup = new ChannelSetup(settings, tls);
    var threads = new DefaultThreadFactory("baton-admin-client", true);
    EventLoop loop =
        new MultiThreadIoEventLoopGroup(1, threads, settings.backend().createIoHandlerFactory())
            .next();
    loop.terminationFuture().addListener(_ -> setup.close());
    var result = new CompletableFuture<AdminConnection>();
    var listener =
        new Connector.Listener() {
          @Override
          public void onEstablished(Channel channel, Peer remote) {
            channel.closeFuture().addListener(_ -> stopLoop(loop));
            if (tls != null) {
              tls.watchMember(channel, group);
            }
            result.complete(new AdminConnection(channel));
          }

          @Override
          public void onConnectFailure(Throwable cause) {
            result.completeExceptionally(cause);
          }
        };
    var hello = new Hello(Purpose.ADMIN, Network.ANY_ID, group, OPERATOR);
    loop.execute(() -> new Connector(loop, setup, timeout).connect(address, hello, listener));
    try {
      return awaitConnection(result, address, timeout);
    } catch (IOException e) {
      stopLoop(loop);
      throw e;
    }
  }

  private static AdminConnection awaitConnection(
      CompletableFuture<AdminConnection> result, String address, Duration timeout)
      throws IOException {
    String prefix = "cannot connect to " + address + ": ";
    try {
      return result.get(timeout.toNanos(), TimeUnit.NANOSECONDS);
    } catch (ExecutionException e) {
      throw new IOException(prefix + TlsContexts.describeFailure(e), e);
    } catch (TimeoutException e) {
      throw new SocketTimeoutException(prefix + "no reply within " + timeout.toMillis() + " ms");
    } catch (InterruptedException e) {
      throw restoreInterrupt();
    }
  }

  private static void stopLoop(EventLoop loop) {
    loop.shutdownGracefully(0, 1, TimeUnit.SECONDS);
  }

  /**
   * Runs {@code handler} for an accepted channel, off the event loop.
   *
   * @param heapBytes has a permit for each byte that the requests of all open connections may have
   */
  static void serve(Channel channel, Consumer<AdminConnection> handler, Semaphore heapBytes) {
    var connection = new AdminConnection(channel);
    connection.decoder.setAdmission(byteCount -> connection.reserveHeap(byteCount, heapBytes));
    Workers.BLOCKING.execute(
        () -> {
          try (connection) {
            handler.accept(connection);
          } catch (RuntimeException e) {
            LOGGER.warn("The admin handler failed for {}", channel.remoteAddress(), e);
          }
        });
  }

  private boolean reserveHeap(int byteCount, Semaphore heapBytes) {
    int permitCount = Math.max(byteCount - UNRESERVED_BYTES, 0);
    if (!heapBytes.tryAcquire(permitCount)) {
      skippedBytes = byteCount;
      return false;
    }
    channel.closeFuture().addListener(_ -> heapBytes.release(permitCount));
    return true;
  }

  /** Returns the other side's verified chain, which is empty if security is disabled. */
  public List<X509Certificate> getPeerCertificates() {
    return peerCertificates;
  }

  /** Returns once the socket has accepted all of {@code message}. */
  public void send(byte[] message) throws IOException {
    if (message.length > MAX_MESSAGE_BYTES) {
      throw new IllegalArgumentException(
          "message length " + message.length + " exceeds " + MAX_MESSAGE_BYTES);
    }
    ByteBuf frame =
        FrameEncoder.wrapFrame(Unpooled.wrappedBuffer(message), peerCertificates.isEmpty());
    try {
      ChannelFuture written = channel.writeAndFlush(frame).await();
      if (!written.isSuccess()) {
        throw new IOException("the admin connection is closed", written.cause());
      }
    } catch (InterruptedException e) {
      throw restoreInterrupt();
    }
  }

  /**
   * Returns the next message.
   *
   * @throws MessageTooLargeException on a member whose heap has no room for it
   * @throws EOFException if the connection is closed
   * @throws SocketTimeoutException if no byte arrives for {@code timeout}
   */
  public byte[] receive(Duration timeout) throws IOException {
    if (messages.isEmpty()) {
      runOnLoop(() -> channel.config().setAutoRead(messages.isEmpty()));
    }
    Optional<byte[]> message;
    try {
      long timeoutNanos = TimeUnit.NANOSECONDS.convert(timeout);
      long silenceNanos = 0;
      do {
        message = messages.poll(timeoutNanos - silenceNanos, TimeUnit.NANOSECONDS);
        silenceNanos = System.nanoTime() - lastReadNanos;
      } while (message == null && silenceNanos < timeoutNanos);
    } catch (InterruptedException e) {
      throw restoreInterrupt();
    }
    if (message == null) {
      throw new SocketTimeoutException("no admin message within " + timeout.toMillis() + " ms");
    }
    if (message.isEmpty()) {
      messages.add(message);
      throw skippedBytes > 0
          ? new MessageTooLargeException(skippedBytes)
          : new EOFException("the admin connection is closed");
    }
    return message.get();
  }

  @Override
  public void close() {
    runOnLoop(channel::close);
  }

  private void runOnLoop(Runnable task) {
    try {
      channel.eventLoop().execute(task);
    } catch (RejectedExecutionException _) {
      // A closed loop has closed the channel too.
    }
  }

  private static InterruptedIOException restoreInterrupt() {
    Thread.currentThread().interrupt();
    return new InterruptedIOException("the thread was interrupted");
  }

  private final class MessageHandler extends SimpleChannelInboundHandler<ByteBuf> {
    private long nextAcknowledgementNanos = System.nanoTime();

    /**
     * A member acknowledges an incomplete request, because the operator already awaits the reply
     * while the last bytes are in socket buffers.
     */
    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      long nowNanos = System.nanoTime();
      lastReadNanos = nowNanos;
      if (channel.parent() != null
          && decoder.isInsideFrame()
          && nowNanos - nextAcknowledgementNanos >= 0) {
        nextAcknowledgementNanos = nowNanos + SilenceDetector.ACKNOWLEDGEMENT_INTERVAL_NANOS;
        context.writeAndFlush(Unpooled.copyInt(FrameDecoder.ACKNOWLEDGEMENT));
      }
    }

    @Override
    protected void channelRead0(ChannelHandlerContext context, ByteBuf frame) {
      // Reading resumes when receive() needs another message, which bounds the queue.
      channel.config().setAutoRead(false);
      messages.add(Optional.of(ByteBufUtil.getBytes(frame)));
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event == FrameDecoder.Event.FRAME_SKIPPED) {
        messages.add(Optional.empty());
      }
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      LOGGER.debug("The admin connection to {} failed", channel.remoteAddress(), cause);
      context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      messages.add(Optional.empty());
    }
  }
}
