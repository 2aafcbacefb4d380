package org.baton.transport;

import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;
import org.baton.core.platform.GroupTag;
import org.baton.core.system.ChannelIds;
import org.baton.core.system.FixedModule;
import org.baton.core.system.TransportModule;

/**
 * Sets the {@link GroupTag} of the following frames on its connection. It has the envelope of a
 * message for a channel that release 0.4.0 does not have, so that release drops it.
 *
 * <pre>
 * envelope(14) group-id(8) generation-id(8)
 * </pre>
 */
final class GroupTagFrame {
  private static final long MODULE_ID = FixedModule.TRANSPORT.getIdentity().id();
  private static final int FRAME_BYTES = TransportModule.ENVELOPE_BYTES + 2 * Long.BYTES;

  private GroupTagFrame() {}

  static byte[] encodeTag(GroupTag tag) {
    return ByteBuffer.allocate(FRAME_BYTES)
        .putLong(MODULE_ID)
        .putShort((short) -ChannelIds.GROUP_TAGS)
        .putInt(TransportModule.NOT_BULK)
        .putLong(tag.groupId())
        .putLong(tag.generationId())
        .array();
  }

  /** A later release may append fields. */
  static boolean isTagFrame(ByteBuf frame) {
    return frame.isReadable(FRAME_BYTES)
        && TransportModule.peekModuleId(frame) == MODULE_ID
        && TransportModule.peekChannelId(frame) == ChannelIds.GROUP_TAGS;
  }

  static GroupTag decodeTag(ByteBuf frame) {
    int start = frame.readerIndex() + TransportModule.ENVELOPE_BYTES;
    return new GroupTag(frame.getLong(start), frame.getLong(start + Long.BYTES));
  }
}
