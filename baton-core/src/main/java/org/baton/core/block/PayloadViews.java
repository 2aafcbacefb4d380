package org.baton.core.block;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/**
 * Presents one payload at a time as a buffer of exactly its bytes. A slice would allocate for each
 * message, so a small payload is copied behind a reused view. See journal/application-threads.md.
 */
final class PayloadViews {
  private static final int MAX_COPIED_BYTES = 2048;

  private final ByteBuffer copy = ByteBuffer.allocateDirect(MAX_COPIED_BYTES);
  private final @Nullable ByteBuffer[] viewsByLength = new ByteBuffer[MAX_COPIED_BYTES + 1];

  /** See {@link BlockReader#readPayload}. */
  ByteBuffer getView(ByteBuffer messages, int offset, int length) {
    if (length > MAX_COPIED_BYTES) {
      return messages.slice(offset, length);
    }
    copy.put(0, messages, offset, length);
    ByteBuffer view = viewsByLength[length];
    if (view == null) {
      view = copy.slice(0, length).asReadOnlyBuffer();
      viewsByLength[length] = view;
    }
    return view.clear().order(ByteOrder.BIG_ENDIAN);
  }
}
