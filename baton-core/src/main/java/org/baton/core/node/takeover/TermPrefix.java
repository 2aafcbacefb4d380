package org.baton.core.node.takeover;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.baton.api.Peer;
import org.baton.core.service.DelegateAddress;
import org.baton.core.state.Node;

/**
 * Names the sender's node and term in front of a frame. A node's first delegate omits the prefix,
 * because the node has that member's id.
 *
 * <pre>
 * size   field
 *    8   the negated term. A frame without the prefix starts with a positive module id
 *    8   the node's id
 *  ...   the frame, or one byte for an announcement: 1 if it requests a reply
 * </pre>
 */
public final class TermPrefix {
  static final int BYTES = 2 * Long.BYTES;

  private TermPrefix() {}

  /** Returns the node and the term for which the member {@code source} sent {@code frame}. */
  public static DelegateAddress readSender(Peer source, ByteBuf frame) {
    int start = frame.readerIndex();
    return isPresent(frame)
        ? new DelegateAddress(frame.getLong(start + Long.BYTES), -frame.getLong(start), source)
        : new DelegateAddress(source.id(), Node.FIRST_TERM, source);
  }

  static boolean isPresent(ByteBuf frame) {
    return frame.readableBytes() > BYTES && frame.getLong(frame.readerIndex()) < 0;
  }

  static boolean isAnnouncement(ByteBuf frame) {
    return frame.readableBytes() == BYTES + 1 && isPresent(frame);
  }

  static boolean requestsReply(ByteBuf announcement) {
    return announcement.getBoolean(announcement.readerIndex() + BYTES);
  }

  static byte[] encodeAnnouncement(DelegateAddress sender, boolean requestsReply) {
    return prependTo(sender, new byte[] {(byte) (requestsReply ? 1 : 0)});
  }

  static byte[] prependTo(DelegateAddress sender, byte[] header) {
    byte[] frame = new byte[BYTES + header.length];
    ByteBuffer.wrap(frame).putLong(-sender.term()).putLong(sender.nodeId()).put(header);
    return frame;
  }
}
