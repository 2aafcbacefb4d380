package org.baton.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import javax.net.ssl.SSLException;
import org.baton.api.Credentials;
import org.baton.transport.security.LoadedCredentials;
import org.baton.transport.security.ReloadingCredentials;
import org.baton.transport.security.Role;

/** Loads credentials only if two members that both have them can connect to each other. */
public final class MemberCredentials {
  private MemberCredentials() {}

  /** Throws {@link IllegalArgumentException}, with the file and the cause, for unusable files. */
  public static ReloadingCredentials loadCredentials(Credentials files, String group) {
    return new ReloadingCredentials(
        files, Role.MEMBER, group, loaded -> checkHandshake(files, loaded));
  }

  /** Only the TLS provider knows which keys and key usages it accepts. */
  private static void checkHandshake(Credentials files, LoadedCredentials loaded) {
    TlsContexts.Contexts contexts = TlsContexts.buildContexts(loaded, false);
    EmbeddedChannel client = createChannel(contexts.client());
    EmbeddedChannel server = createChannel(contexts.server());
    try {
      while (transferRecords(client, server)) {
        transferRecords(server, client);
      }
      writeReply(server);
    } catch (DecoderException | SSLException e) {
      throw new IllegalArgumentException(
          files.certificateChain()
              + ": no TLS handshake succeeds with this certificate: "
              + TlsContexts.describeFailure(e),
          e);
    } finally {
      client.finishAndReleaseAll();
      server.finishAndReleaseAll();
    }
  }

  /** The first write adds session tickets, each of which contains the client's chain. */
  private static void writeReply(EmbeddedChannel server) throws SSLException {
    try {
      server.writeOutbound(Unpooled.wrappedBuffer(new byte[Handshake.MAX_FRAME_BYTES]));
    } catch (Exception e) { // Netty throws the engine's SSLException undeclared.
      throw new SSLException(
          "the first write fails, as with a chain of over 20 kB: " + e.getMessage());
    }
  }

  private static EmbeddedChannel createChannel(SslContext context) {
    SslHandler handler = context.newHandler(UnpooledByteBufAllocator.DEFAULT);
    handler.setHandshakeTimeoutMillis(0);
    var channel = new EmbeddedChannel();
    channel.config().setAllocator(UnpooledByteBufAllocator.DEFAULT);
    channel.pipeline().addLast(handler);
    return channel;
  }

  /** Returns false if {@code source} has written nothing. */
  private static boolean transferRecords(EmbeddedChannel source, EmbeddedChannel destination) {
    boolean hasRecords = !source.outboundMessages().isEmpty();
    for (ByteBuf records = source.readOutbound();
        records != null;
        records = source.readOutbound()) {
      destination.writeInbound(records);
    }
    return hasRecords;
  }
}
