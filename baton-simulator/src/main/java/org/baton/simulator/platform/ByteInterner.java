package org.baton.simulator.platform;

import java.lang.ref.WeakReference;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import java.util.zip.CRC32C;

/** Keeps one immutable array for each content, so that hundreds of members can retain a block. */
final class ByteInterner {
  private final Map<Long, WeakReference<byte[]>> arraysByChecksum = new HashMap<>();
  private final CRC32C checksum = new CRC32C();

  /** Returns an array with the remaining bytes of {@code content}. */
  byte[] internBytes(ByteBuffer content) {
    checksum.reset();
    checksum.update(content.duplicate());
    WeakReference<byte[]> reference = arraysByChecksum.get(checksum.getValue());
    byte[] array = reference == null ? null : reference.get();
    if (array == null || !ByteBuffer.wrap(array).equals(content)) {
      array = new byte[content.remaining()];
      content.get(content.position(), array);
      arraysByChecksum.put(checksum.getValue(), new WeakReference<>(array));
    }
    return array;
  }
}
