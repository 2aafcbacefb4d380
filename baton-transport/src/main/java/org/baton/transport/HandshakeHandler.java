package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.NotSslRecordException;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslHandshakeCompletionEvent;
import java.io.EOFException;
import java.io.IOException;
import java.net.SocketTimeoutException;
import java.nio.channels.ClosedChannelException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import javax.net.ssl.SSLException;
import org.baton.transport.Handshake.RefusedException;
import org.jspecify.annotations.Nullable;

/** What both sides of a handshake share: a timeout, and exactly one outcome. */
abstract class HandshakeHandler extends SimpleChannelInboundHandler<ByteBuf> {
  /** Long, because the peer may be paused or busy. The kernel detects a lost path sooner. */
  private static final int TIMEOUT_SECONDS = 10;

  private @Nullable Future<?> timeout;
  private Runnable endListener = () -> {};
  private boolean finished;

  /** {@code listener} runs when this handler leaves its pipeline, with either outcome. */
  final void setEndListener(Runnable listener) {
    endListener = listener;
  }

  /** Processes the other side's handshake frame, and calls {@link #finish} if it is accepted. */
  abstract void onFrame(ChannelHandlerContext context, ByteBuf frame) throws IOException;

  /** Closes the channel. An incompatibility or a lack of trust is a {@link RefusedException}. */
  abstract void onFailure(Channel channel, Throwable cause);

  void onTlsEstablished(ChannelHandlerContext context) {}

  /** Leaves the pipeline, whose next frame goes to a handler that the caller adds. */
  final void finish(ChannelHandlerContext context) throws ClosedChannelException {
    if (!context.channel().isActive()) {
      throw new ClosedChannelException(); // A failed write closes the channel synchronously.
    }
    finished = true;
    if (context.pipeline().get(SslHandler.class) == null) {
      context.pipeline().get(FrameDecoder.class).requireChecksums();
    }
    context.pipeline().remove(this);
  }

  final void fail(Channel channel, Throwable cause) {
    if (!finished) {
      finished = true;
      onFailure(channel, classifyFailure(cause));
    }
  }

  @Override
  public final void handlerAdded(ChannelHandlerContext context) {
    Runnable failure =
        () ->
            fail(
                context.channel(),
                new SocketTimeoutException("no handshake within " + TIMEOUT_SECONDS + " s"));
    timeout = context.executor().schedule(failure, TIMEOUT_SECONDS, TimeUnit.SECONDS);
  }

  @Override
  public final void handlerRemoved(ChannelHandlerContext context) {
    endListener.run();
    if (timeout != null) {
      timeout.cancel(false);
    }
  }

  @Override
  protected final void channelRead0(ChannelHandlerContext context, ByteBuf frame)
      throws IOException {
    if (!finished) {
      onFrame(context, frame);
    }
  }

  @Override
  public final void userEventTriggered(ChannelHandlerContext context, Object event)
      throws IOException {
    if (event instanceof SslHandshakeCompletionEvent completion && !finished) {
      if (completion.isSuccess()) {
        onTlsEstablished(context);
      } else {
        fail(context.channel(), completion.cause());
      }
    }
  }

  @Override
  public final void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    fail(context.channel(), cause);
  }

  @Override
  public final void channelInactive(ChannelHandlerContext context) {
    fail(context.channel(), new EOFException("the connection was closed during the handshake"));
  }

  private static Throwable classifyFailure(Throwable cause) {
    return switch (cause) {
      case CorruptedFrameException _ ->
          new RefusedException("the other side sent no plaintext Baton handshake");
      case DecoderException e when e.getCause() != null -> classifyFailure(e.getCause());
      case NotSslRecordException _ ->
          new RefusedException("the member does not use TLS: its security is disabled");
      case SSLException e when TlsContexts.isRejection(e) ->
          new RefusedException("the TLS handshake failed: " + TlsContexts.describeFailure(e));
      default -> cause;
    };
  }
}
