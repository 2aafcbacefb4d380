package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import java.io.IOException;
import org.baton.api.Peer;
import org.baton.core.platform.Network;
import org.baton.transport.Handshake.Hello;
import org.baton.transport.Handshake.PeerAbsentException;
import org.baton.transport.Handshake.RefusedException;
import org.jspecify.annotations.Nullable;

/** Decides whether an inbound connection is accepted, and tells the other side why not. */
final class ServerHandshake extends HandshakeHandler {
  private final Peer self;
  private final String group;
  private final @Nullable TlsContexts tls;
  private final Listener listener;
  private boolean isOtherGroup;

  interface Listener {
    /** The listener adds the handler for the following frames. */
    void onAccepted(Channel channel, Hello hello);

    void onRefused(Channel channel, String reason, boolean isOtherGroup);
  }

  ServerHandshake(Peer self, String group, @Nullable TlsContexts tls, Listener listener) {
    this.self = self;
    this.group = group;
    this.tls = tls;
    this.listener = listener;
  }

  @Override
  void onFrame(ChannelHandlerContext context, ByteBuf frame) throws IOException {
    Hello hello = Handshake.decodeHello(frame);
    isOtherGroup = !hello.group().equals(group);
    if (tls != null) {
      tls.checkPeerRole(context.channel(), hello.purpose().getRequiredRole(), group);
    }
    if (isOtherGroup) {
      throw new RefusedException(
          "group '" + hello.group() + "' differs from the member's group, '" + group + "'");
    }
    if (hello.expectedId() != Network.ANY_ID && hello.expectedId() != self.id()) {
      throw new PeerAbsentException(self + " listens at this address");
    }
    context.writeAndFlush(Handshake.encodeAcceptance(self));
    finish(context);
    listener.onAccepted(context.channel(), hello);
  }

  @Override
  void onFailure(Channel channel, Throwable cause) {
    if (cause instanceof RefusedException) {
      listener.onRefused(channel, String.valueOf(cause.getMessage()), isOtherGroup);
    }
    if (cause instanceof RefusedException || cause instanceof PeerAbsentException) {
      channel
          .writeAndFlush(Handshake.encodeRejection(cause))
          .addListener(ChannelFutureListener.CLOSE);
    } else {
      channel.close();
    }
  }
}
