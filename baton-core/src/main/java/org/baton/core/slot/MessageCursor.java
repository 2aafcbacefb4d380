package org.baton.core.slot;

import java.nio.ByteBuffer;
import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.api.Peer;
import org.baton.core.block.BlockReader;
import org.baton.core.block.SealedRun;

/** Presents each message in turn, without allocating. */
final class MessageCursor implements Message {
  private static final ByteBuffer NO_PAYLOAD = ByteBuffer.allocate(0);
  private static final Peer NO_SENDER = new Peer(0, "", "", "");

  private final long lastIndex;
  private final long timeMicros;
  private final Application application;
  private final BlockReader reader;
  private long index;
  private long sequence;
  private Peer sender = NO_SENDER;
  private ByteBuffer payload = NO_PAYLOAD;

  MessageCursor(
      long firstIndex,
      long lastIndex,
      long timeMicros,
      Application application,
      BlockReader reader) {
    this.lastIndex = lastIndex;
    this.timeMicros = timeMicros;
    this.application = application;
    this.reader = reader;
    index = firstIndex;
  }

  /** The run starts at {@code firstOffset} in the read-only buffer {@code messages}. */
  void deliverRun(
      Peer runSender, long firstSequence, int messageCount, ByteBuffer messages, int firstOffset) {
    sender = runSender;
    sequence = firstSequence;
    int offset = firstOffset;
    for (int remaining = messageCount; remaining > 0; remaining--) {
      int length = messages.getInt(offset);
      offset += SealedRun.LENGTH_BYTES;
      payload = reader.readPayload(messages, offset, length);
      application.onMessage(this);
      offset += length;
      index++;
      sequence++;
    }
  }

  @Override
  public long index() {
    return index;
  }

  @Override
  public long timestampMicros() {
    return timeMicros;
  }

  @Override
  public Peer sender() {
    return sender;
  }

  @Override
  public long sequence() {
    return sequence;
  }

  @Override
  public ByteBuffer payload() {
    return payload;
  }

  @Override
  public boolean isEndOfBatch() {
    return index == lastIndex;
  }
}
