package org.baton.checker.history;

import java.nio.ByteBuffer;
import org.baton.api.Message;

/** Records the indexes of messages, as runs of one sender's consecutive deliveries. */
final class RunRecorder {
  static final int INDEX_OFFSET = 8;
  static final int COUNT_OFFSET = 16;

  /** The own runs of earlier releases end here. */
  static final int SENDER_OFFSET = 20;

  private static final int RECORD_BYTES = 28;

  private final RecordStream stream;
  private int countOffset;
  private long senderId;
  private long nextIndex = -1;

  RunRecorder(HistorySink sink, RecordStream.Type type) {
    stream = new RecordStream(sink, type);
  }

  /** Extends the last run, or starts another. */
  void recordDelivery(Message message) {
    if (message.index() == nextIndex && message.sender().id() == senderId) {
      ByteBuffer segment = stream.getSegment();
      segment.putInt(countOffset, segment.getInt(countOffset) + 1);
    } else {
      int offset = stream.reserve(RECORD_BYTES);
      countOffset = offset + COUNT_OFFSET;
      senderId = message.sender().id();
      stream
          .getSegment()
          .putLong(offset, message.sequence())
          .putLong(offset + INDEX_OFFSET, message.index())
          .putInt(countOffset, 1)
          .putLong(offset + SENDER_OFFSET, senderId);
      stream.commit(RECORD_BYTES);
    }
    nextIndex = message.index() + 1;
  }
}
