package org.baton.subscriber;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import java.util.List;
import org.baton.api.SubscriberConfig;
import org.baton.api.SubscriptionException;
import org.baton.core.member.history.GapReport;
import org.baton.core.member.history.HistoryCursor;
import org.baton.spi.codec.Codec;
import org.baton.spi.codec.MalformedMessageException;
import org.baton.spi.codec.Since;

/**
 * The start of each frame of a subscription: a 32-bit length, then the {@link Codec} encoding. A
 * member answers each {@link Fetch}, in order. The first has all that it needs for that.
 */
@Since(2)
public sealed interface SubscriptionMessage {
  Codec<SubscriptionMessage> CODEC = Codec.of(SubscriptionMessage.class);

  /**
   * A request for the entries that continue {@code cursor}.
   *
   * @param searchIndex 0, or the index from which the archives are known to have every message. A
   *     member then continues the cursor only if it has all earlier ones. Otherwise it answers
   *     {@code HISTORY_TRIMMED}, with the index down to which it extends that range
   * @param continuesReply the end of the previous reply replaces {@code cursor}, so this request
   *     need not wait for that reply. It requires {@link Entries#acceptsContinuations}, and gets no
   *     answer after any other reply
   */
  record Fetch(
      String name,
      HistoryCursor cursor,
      long consumedIndex,
      @Since(3) long searchIndex,
      @Since(3) boolean continuesReply)
      implements SubscriptionMessage {
    public Fetch {
      SubscriberConfig.checkName(name);
    }
  }

  /** The addresses of the members that archive, and of those that may still have history. */
  record Sources(List<String> archives, List<String> formerArchives) {}

  /** Any further bytes of the frame are a batch of the entries of {@code range}. */
  record Entries(
      Sources sources,
      HistoryCursor.Range range,
      long durableIndex,
      @Since(3) boolean acceptsContinuations)
      implements SubscriptionMessage {}

  /**
   * This member cannot continue the cursor. Another may.
   *
   * @param gapReport tells whether the messages before {@code index} may still be retained
   */
  record Failure(
      Sources sources,
      SubscriptionException.Reason reason,
      long index,
      String detail,
      @Since(3) GapReport gapReport)
      implements SubscriptionMessage {}

  /** This member does not know whether the cursor can be continued. */
  record Unavailable(Sources sources, String detail) implements SubscriptionMessage {}

  default ByteBuf encode() {
    byte[] bytes = CODEC.encode(this);
    return Unpooled.buffer(Integer.BYTES + bytes.length).writeInt(bytes.length).writeBytes(bytes);
  }

  /** Consumes the message. Throws {@link MalformedMessageException} if it is invalid. */
  static SubscriptionMessage readFrom(ByteBuf frame) {
    int length = frame.isReadable(Integer.BYTES) ? frame.readInt() : -1;
    if (length < 0 || length > frame.readableBytes()) {
      throw new MalformedMessageException("a frame is shorter than its length, " + length);
    }
    return CODEC.decode(ByteBufUtil.getBytes(frame.readSlice(length)));
  }
}
