package org.baton.spi.service;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Function;
import org.baton.api.Peer;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.codec.Codec;

/**
 * Typed messages between the instances of one module. Create it in the module's constructor.
 *
 * @param <M> a record, or a sealed interface of records, that {@link Codec} supports
 */
public final class Channel<M> {
  private final Transport transport;
  private final Codec<M> codec;
  private final Listener<Transport.Receiver> listener;

  public Channel(ModuleContext context, Class<M> messageType, BiConsumer<Peer, M> handler) {
    this(context, messageType, handler, receiver -> context.listen(Transport.SERVICE, receiver));
  }

  /** Creates a channel whose address on the wire is {@code id}, and not its order of creation. */
  public Channel(ModuleContext context, int id, Class<M> messageType, BiConsumer<Peer, M> handler) {
    this(
        context, messageType, handler, receiver -> context.listen(Transport.SERVICE, id, receiver));
  }

  private Channel(
      ModuleContext context,
      Class<M> messageType,
      BiConsumer<Peer, M> handler,
      Function<Transport.Receiver, Listener<Transport.Receiver>> registration) {
    Codec<M> messageCodec = Codec.of(messageType);
    this.transport = context.require(Transport.SERVICE);
    this.codec = messageCodec;
    this.listener =
        registration.apply(
            (source, message) -> handler.accept(source, messageCodec.decode(message)));
  }

  public void send(Peer destination, M message) {
    send(List.of(destination), message);
  }

  public void send(List<Peer> destinations, M message) {
    if (!destinations.isEmpty()) {
      transport.send(destinations, listener, codec.encode(message));
    }
  }
}
