package org.baton.core.system;

import java.util.List;
import java.util.function.BiConsumer;
import org.baton.api.Peer;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.codec.Codec;
import org.baton.spi.service.Channel;
import org.baton.spi.service.Transport;

/** A {@link Channel} over {@link RelayedTransport}. */
public final class RelayedChannel<M> {
  private final RelayedTransport transport;
  private final Codec<M> codec;
  private final Listener<Transport.Receiver> listener;

  /** {@code id} is one of {@link ChannelIds}. */
  public RelayedChannel(
      ModuleContext context, int id, Class<M> messageType, BiConsumer<Peer, M> handler) {
    this.transport = context.require(RelayedTransport.SERVICE);
    this.codec = Codec.of(messageType);
    this.listener =
        context.listen(
            Transport.SERVICE, id, (source, bytes) -> handler.accept(source, codec.decode(bytes)));
  }

  public void send(Peer destination, M message) {
    send(List.of(destination), message);
  }

  public void send(List<Peer> destinations, M message) {
    transport.send(destinations, listener, codec.encode(message));
  }
}
