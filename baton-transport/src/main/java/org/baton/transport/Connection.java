package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.ssl.SslHandler;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.baton.api.Peer;
import org.baton.core.platform.GroupTag;
import org.baton.core.platform.Network;
import org.baton.core.platform.Network.Priority;
import org.baton.core.text.PlainTextLogger;
import org.baton.transport.Counters.Counter;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** An established connection to one incarnation. Either side sends on it, whichever opened it. */
final class Connection extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = PlainTextLogger.getLogger(Connection.class);

  /** A probe every 20 s. Firewalls and tunnels forget a flow that is idle for as little as 30 s. */
  private static final int PROBES_PER_IDLE_TIMEOUT = 3;

  final Peer remote;
  final Priority priority;
  final long establishedAtNanos = System.nanoTime();
  final SessionCertificates certificates;

  private final Channel channel;
  private final FrameDecoder decoder;
  private final EventQueue events;
  private final Counters counters;
  private final SilenceDetector silence;

  /** The links that have sent on it: the peer's, and a seed address's if that opened it. */
  private final List<Link> links = new ArrayList<>(1);

  private @Nullable FrameEncoder encoder;
  private GroupTag sentTag = GroupTag.NONE;
  private GroupTag receivedTag = GroupTag.NONE;
  private long idleSinceNanos = establishedAtNanos;
  private long bytesUntilKeyLimit = Long.MAX_VALUE;
  private boolean used = true;
  private boolean hasReadData;
  private boolean closing;
  private boolean aborted;

  private interface StreamWrite {
    void writeTo(FrameEncoder output) throws IOException;
  }

  Connection(
      Channel channel, Peer remote, Priority priority, EventQueue events, Counters counters) {
    this.channel = channel;
    this.remote = remote;
    this.priority = priority;
    this.events = events;
    this.counters = counters;
    silence = new SilenceDetector(channel.eventLoop(), () -> links.forEach(Link::scheduleFlush));
    certificates = new SessionCertificates(channel);
    decoder = channel.pipeline().get(FrameDecoder.class);
    decoder.setMaxFrameBytes(Network.MAX_FRAME_BYTES);
    // With the stall timeout, one lost keep-alive would reset the connection. TCP repeats a probe.
    channel.config().setOption(ChannelOption.SO_KEEPALIVE, false);
  }

  void addLink(Link link) {
    links.add(link);
  }

  /** Postpones the idle timeout, as a frame does. */
  void markUsed() {
    used = true;
  }

  /** Replaces the handshake's general I/O path with one that allocates and copies less. */
  void takeOverStream(SharedBuffers buffers, long maxBytesPerTlsKey) {
    if (!channel.isActive()) {
      return;
    }
    boolean usesTls = channel.pipeline().get(SslHandler.class) != null;
    bytesUntilKeyLimit = usesTls ? maxBytesPerTlsKey : Long.MAX_VALUE;
    ReadBufferSelector reads = channel.config().getRecvByteBufAllocator();
    reads.setMode(usesTls ? ReadBufferSelector.Mode.CIPHERTEXT : ReadBufferSelector.Mode.PLAINTEXT);
    ByteSink sink =
        usesTls ? TlsStream.replaceHandshake(channel, buffers) : new SocketWriter(channel);
    encoder = new FrameEncoder(sink, buffers.frameOutput, !usesTls);
    acknowledgeData();
    links.forEach(Link::scheduleFlush);
  }

  void writeFrames(GroupTag tag, FrameQueue queue) {
    if (!queue.isEmpty()) {
      used = true;
      silence.recordDataWritten();
      writeStream(
          output -> {
            if (!tag.equals(sentTag)) {
              output.writeFrame(GroupTagFrame.encodeTag(tag), ByteBuffer.allocate(0));
              sentTag = tag;
            }
            bytesUntilKeyLimit -= queue.drainTo(output, channel);
          });
    }
  }

  /** Tests the connection without risking a frame. */
  void sendProbe() {
    if (!closing && encoder != null) {
      silence.recordDataWritten();
      writeStream(output -> output.writeNotice(FrameDecoder.PROBE));
    }
  }

  /** Tells whether this connection is silent, or needs a new TLS key or the renewed certificate. */
  boolean needsReplacement() {
    return silence.isSilent() || bytesUntilKeyLimit <= 0 || certificates.isReplacementDue();
  }

  boolean isClosing() {
    return closing;
  }

  private void acknowledgeData() {
    if (hasReadData && encoder != null && !closing) {
      hasReadData = false;
      if (silence.pollAcknowledgement()) {
        writeStream(output -> output.writeNotice(FrameDecoder.ACKNOWLEDGEMENT));
      }
    }
  }

  private void writeStream(StreamWrite write) {
    FrameEncoder output = encoder;
    if (output != null && channel.isActive()) {
      try {
        write.writeTo(output);
      } catch (IOException e) {
        closeAfterFailure(e);
      } catch (RuntimeException | Error e) {
        // The stream may end inside a frame, so nothing may follow.
        encoder = null;
        output.discardBatch();
        channel.close();
        throw e;
      }
    }
  }

  /**
   * Probes an idle connection, and starts an orderly close after {@code timeoutNanos} without a
   * frame. This side keeps reading until the peer closes, so a frame that crosses the notice is not
   * lost.
   */
  void closeIfIdle(long nowNanos, long timeoutNanos) {
    if (nowNanos - silence.getLastReadNanos() >= timeoutNanos / PROBES_PER_IDLE_TIMEOUT) {
      sendProbe();
    }
    if (used || (!closing && !channel.isWritable())) {
      used = false;
      idleSinceNanos = nowNanos;
    } else if (nowNanos - idleSinceNanos >= timeoutNanos) {
      idleSinceNanos = nowNanos;
      if (closing) {
        channel.close();
      } else {
        counters.add(Counter.IDLE_TIMEOUTS, 1);
        sendCloseNotice();
      }
    }
  }

  /**
   * Closes this connection at once if a certificate has expired. If the peer's authority was
   * removed or has expired, the first call lets a peer with new credentials close without losing a
   * frame, and the second closes.
   */
  void closeUnlessTrusted() {
    if (certificates.hasExpired() || (certificates.isRevoked() && closing)) {
      abort();
    } else if (certificates.isRevoked()) {
      sendCloseNotice();
    }
  }

  /** Closes now. The notice spares the peer a check of whether this process has died. */
  void close() {
    sendCloseNotice();
    writeStream(FrameEncoder::endStream);
    channel.close();
  }

  /** Closes now, and withholds the frames that were read but not yet delivered. */
  void abort() {
    aborted = true;
    close();
  }

  boolean isAborted() {
    return aborted;
  }

  /** Stops sending, and keeps reading until the peer closes. */
  void sendCloseNotice() {
    if (!closing) {
      detachLinks(false);
      writeStream(output -> output.writeNotice(FrameDecoder.CLOSE_NOTICE));
    }
  }

  private void detachLinks(boolean unexpected) {
    closing = true;
    links.forEach(link -> link.onConnectionClosed(this, unexpected));
    links.clear();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf frame = (ByteBuf) message;
    used = true;
    hasReadData = true;
    if (GroupTagFrame.isTagFrame(frame)) {
      receivedTag = GroupTagFrame.decodeTag(frame);
      frame.release();
      return;
    }
    counters.add(Counter.FRAMES_RECEIVED, 1);
    counters.add(Counter.BYTES_RECEIVED, FrameDecoder.PREFIX_BYTES + frame.readableBytes());
    events.addFrame(this, receivedTag, frame);
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    silence.recordRead();
    // On a slow path, one frame can take longer than the timeout.
    hasReadData |= decoder.getPartialFrame() != null;
    acknowledgeData();
  }

  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    hasReadData |= event == FrameDecoder.Event.PROBE_RECEIVED;
    if (event == FrameDecoder.Event.CLOSE_NOTICE_RECEIVED) {
      detachLinks(false);
      writeStream(FrameEncoder::endStream);
      channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
    }
  }

  @Override
  public void channelWritabilityChanged(ChannelHandlerContext context) {
    if (channel.isWritable()) {
      links.forEach(Link::scheduleFlush);
    }
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (cause instanceof CorruptedFrameException) {
      counters.add(Counter.MALFORMED_FRAMES, 1);
      LOGGER.warn("Closing the {} connection to {}: {}", priority, remote, cause.getMessage());
      close();
    } else {
      closeAfterFailure(cause);
    }
  }

  private void closeAfterFailure(Throwable cause) {
    String pattern = "The {} connection to {} failed: {}";
    if (cause instanceof Error) {
      LOGGER.error(pattern, priority, remote, cause.toString());
    } else {
      LOGGER.debug(pattern, priority, remote, cause.toString());
    }
    channel.close();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    if (!closing) {
      counters.add(Counter.CONNECTIONS_LOST, 1);
      detachLinks(true);
    }
  }
}
