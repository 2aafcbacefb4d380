package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.handler.ssl.SslHandler;

/**
 * Closes an operator's or a subscriber's connection at the usage limit of its TLS key. A subscriber
 * then continues on a new one. Between members, a {@link Link} replaces the connection instead.
 */
final class KeyUsageLimit extends ChannelOutboundHandlerAdapter {
  private long remainingBytes;

  private KeyUsageLimit(long maxBytes) {
    remainingBytes = maxBytes;
  }

  /** Has no effect on a channel without TLS, or whose cipher suite has no limit. */
  static void install(Channel channel, long maxBytes) {
    SslHandler tls = channel.pipeline().get(SslHandler.class);
    if (tls != null
        && !tls.engine().getSession().getCipherSuite().equals(TlsContexts.UNLIMITED_CIPHER_SUITE)) {
      channel.pipeline().addLast(new KeyUsageLimit(maxBytes));
    }
  }

  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    remainingBytes -= ((ByteBuf) message).readableBytes();
    context.write(message, promise);
    if (remainingBytes <= 0) {
      context.flush().close();
    }
  }
}
