package org.baton.core.system;

import io.netty.buffer.ByteBuf;
import java.util.List;
import org.baton.api.Peer;
import org.baton.spi.Listener;
import org.baton.spi.Service;

/** Large frames, on connections that control messages do not share. Delivery is best-effort. */
public interface BulkTransport {
  Service<BulkTransport, Receiver, Service.None> SERVICE =
      Service.of(BulkTransport.class, Receiver.class, Service.None.class);

  /** Replies to {@code listener} on each destination. Takes over a reference to {@code body}. */
  void send(List<Peer> destinations, Listener<Receiver> listener, byte[] header, ByteBuf body);

  /** The replies. */
  interface Receiver {
    /** The receiver must release {@code body}. */
    void onFrame(Peer source, byte[] header, ByteBuf body);
  }
}
