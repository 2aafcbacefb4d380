package org.baton.core.node.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import org.baton.core.memory.NodeMemory;
import org.baton.core.service.NodeRequest;
import org.baton.spi.codec.Codec;

/** The messages in a follower's rings. */
public final class RingMessages {
  private static final Codec<NodeRequest> REQUEST_CODEC = Codec.of(NodeRequest.class);

  private RingMessages() {}

  /** Signals the delegate. Drops {@code request} if the ring is full. */
  public static void submitRequest(NodeMemory memory, NodeRequest request) {
    byte[] bytes = REQUEST_CODEC.encode(request);
    memory.getOwnSlot().getRequestRing().offer(bytes.length, false, body -> body.put(bytes));
    memory.signalDelegate();
  }

  /** Releases {@code message}. */
  static NodeRequest decodeRequest(ByteBuf message) {
    try {
      return REQUEST_CODEC.decode(ByteBufUtil.getBytes(message));
    } finally {
      message.release();
    }
  }
}
