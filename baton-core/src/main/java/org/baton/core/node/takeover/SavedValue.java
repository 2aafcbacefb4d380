package org.baton.core.node.takeover;

import static java.util.Objects.requireNonNull;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.Objects;
import org.baton.core.memory.LogWriter;
import org.baton.core.memory.NodeMemory;
import org.baton.spi.codec.Codec;
import org.jspecify.annotations.Nullable;

/** A value of which a successor needs only the last record in the node's log. */
final class SavedValue<T> {
  /**
   * An unchanged value is appended again once it alone retains this many times its size. That
   * bounds both the retained memory and the share of the log that the repetitions take.
   */
  private static final int MAX_RETENTION_FACTOR = 32;

  /** In a short log, the repetitions of all values together must not make the next one due. */
  private static final int MIN_RETENTION_FACTOR = 4;

  private final LogWriter writer;
  private final int recordType;
  private final Codec<T> codec;
  private @Nullable T value;
  private byte[] bytes = {};
  private long position = NodeMemory.NO_POSITION;

  SavedValue(LogWriter writer, int recordType, Codec<T> codec) {
    this.writer = writer;
    this.recordType = recordType;
    this.codec = codec;
  }

  /**
   * Appends {@code latest} if necessary, and returns the position of its record.
   *
   * @param retainedPosition the log is retained from here on in any case
   * @param isLogShort the log cannot wait for the value to retain many times its size
   */
  long save(T latest, long retainedPosition, boolean isLogShort) {
    boolean isChanged = !Objects.equals(latest, value);
    value = latest;
    if (isChanged) {
      bytes = codec.encode(latest);
      position = writer.append(recordType, bytes);
    } else if (retainedPosition - position
        > (long) (isLogShort ? MIN_RETENTION_FACTOR : MAX_RETENTION_FACTOR) * bytes.length) {
      position = writer.append(recordType, bytes);
    }
    return position;
  }

  /** The log no longer retains the last record. */
  void clear() {
    value = null;
  }

  /** {@code lastPositions} has the position of the last record of each type. */
  T load(Map<Integer, Long> lastPositions) {
    position = requireNonNull(lastPositions.get(recordType));
    bytes = readBytes(writer, position);
    value = codec.decode(bytes);
    return value;
  }

  static byte[] readBytes(LogWriter writer, long position) {
    ByteBuffer body = writer.read(position);
    byte[] copy = new byte[body.remaining()];
    body.get(copy);
    return copy;
  }
}
