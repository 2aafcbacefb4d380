package org.baton.core.system;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.Peer;
import org.baton.spi.Listener;
import org.baton.spi.ModuleContext;
import org.baton.spi.codec.Codec;

/**
 * Typed headers with bulk bodies, between the instances of one fixed module.
 *
 * @param <H> the header: a record, or a sealed interface of records
 */
public final class BulkChannel<H> {
  /** Receives frames. */
  @FunctionalInterface
  public interface Handler<H> {
    /** {@code body} is valid during the call unless the handler retains it. */
    void onFrame(Peer source, H header, ByteBuf body);
  }

  private static final int MAX_CACHED_HEADERS = 256;
  private static final int MAX_CACHED_HEADER_BYTES = 256;

  /** The blocks of a route have equal headers, which the store retains with each of them. */
  private final Map<ByteBuffer, H> decodedHeaders = new HashMap<>();

  private final BulkTransport transport;
  private final Codec<H> codec;
  private final Listener<BulkTransport.Receiver> listener;

  /** {@code id} is one of {@link ChannelIds}. */
  public BulkChannel(ModuleContext context, int id, Class<H> headerType, Handler<H> handler) {
    this.transport = context.require(BulkTransport.SERVICE);
    this.codec = Codec.of(headerType);
    this.listener =
        context.listen(
            BulkTransport.SERVICE,
            id,
            (source, header, body) -> {
              try {
                handler.onFrame(source, decodeHeader(header), body);
              } finally {
                body.release();
              }
            });
  }

  /** Returns the id of the owning module, which is equal on all members. */
  public long getModuleId() {
    return listener.moduleId();
  }

  /** The caller keeps its reference to {@code body}. */
  public void send(List<Peer> destinations, H header, ByteBuf body) {
    if (!destinations.isEmpty()) {
      transport.send(destinations, listener, codec.encode(header), body.retain());
    }
  }

  public void send(Peer destination, H header, byte[] body) {
    transport.send(
        List.of(destination), listener, codec.encode(header), Unpooled.wrappedBuffer(body));
  }

  private H decodeHeader(byte[] bytes) {
    if (bytes.length > MAX_CACHED_HEADER_BYTES) {
      return codec.decode(bytes);
    }
    if (decodedHeaders.size() == MAX_CACHED_HEADERS) {
      decodedHeaders.clear();
    }
    return decodedHeaders.computeIfAbsent(ByteBuffer.wrap(bytes), _ -> codec.decode(bytes));
  }
}
