package org.baton.core.node.stream;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import java.util.function.Consumer;
import org.baton.core.block.SealedRun;
import org.baton.core.memory.NodeMemory;
import org.baton.core.service.NodeRequest;
import org.baton.spi.codec.Codec;

/** The messages in a follower's ring: one byte for the kind, and then a run or a request. */
public final class RingMessages {
  private static final Codec<NodeRequest> REQUEST_CODEC = Codec.of(NodeRequest.class);
  private static final byte RUN = 1;
  private static final byte REQUEST = 2;

  private RingMessages() {}

  /** Returns false if the ring is full. */
  public static boolean offerRun(NodeMemory memory, SealedRun run) {
    return memory.offerMessage(1 + run.getEncodedByteCount(), body -> run.writeTo(body.put(RUN)));
  }

  /** Drops {@code request} if the ring is full. */
  public static void offerRequest(NodeMemory memory, NodeRequest request) {
    byte[] bytes = REQUEST_CODEC.encode(request);
    memory.offerMessage(1 + bytes.length, body -> body.put(REQUEST).put(bytes));
  }

  /** Releases {@code message}. {@code runHandler} takes ownership of its run. */
  static void dispatch(
      long memberId,
      ByteBuf message,
      Consumer<SealedRun> runHandler,
      Consumer<NodeRequest> requestHandler) {
    try {
      if (message.readByte() == RUN) {
        runHandler.accept(SealedRun.readFrom(memberId, message));
      } else {
        requestHandler.accept(REQUEST_CODEC.decode(ByteBufUtil.getBytes(message)));
      }
    } finally {
      message.release();
    }
  }
}
