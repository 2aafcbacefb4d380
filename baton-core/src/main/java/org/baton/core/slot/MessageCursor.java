package org.baton.core.slot;

import java.nio.ByteBuffer;
import org.baton.api.Application;
import org.baton.api.Message;
import org.baton.api.MessagePosition;
import org.baton.api.Peer;
import org.baton.core.block.BlockReader;
import org.baton.core.block.NamedRuns;
import org.baton.core.block.SealedRun;
import org.jspecify.annotations.Nullable;

/** Presents each message in turn, without allocating. */
final class MessageCursor implements Message {
  private static final ByteBuffer NO_PAYLOAD = ByteBuffer.allocate(0);
  private static final Peer NO_SENDER = new Peer(0, "", "", "");

  private final long lastIndex;
  private final long timeMicros;
  private final MessagePosition origin;
  private final Application application;
  private final BlockReader reader;
  private long index;
  private long sequence;
  private long number;

  /** Null until the application asks for the name of the current run. */
  private @Nullable String senderName;

  private ByteBuffer namedMessages = NO_PAYLOAD;
  private int prefixOffset;
  private Peer sender = NO_SENDER;
  private ByteBuffer payload = NO_PAYLOAD;

  MessageCursor(
      long firstIndex,
      long lastIndex,
      long timeMicros,
      MessagePosition origin,
      Application application,
      BlockReader reader) {
    this.lastIndex = lastIndex;
    this.timeMicros = timeMicros;
    this.origin = origin;
    this.application = application;
    this.reader = reader;
    index = firstIndex;
  }

  /** The run starts at {@code firstOffset} in the read-only buffer {@code messages}. */
  void deliverRun(
      Peer runSender,
      long firstSequence,
      int messageCount,
      boolean isNamed,
      ByteBuffer messages,
      int firstOffset) {
    sender = runSender;
    sequence = firstSequence;
    number = 0;
    senderName = isNamed ? null : "";
    int offset = firstOffset;
    int prefixBytes = 0;
    if (isNamed) {
      namedMessages = messages;
      prefixOffset = offset + SealedRun.LENGTH_BYTES;
      prefixBytes = NamedRuns.readPrefixBytes(messages, prefixOffset);
    }
    for (int remaining = messageCount; remaining > 0; remaining--) {
      int length = messages.getInt(offset);
      offset += SealedRun.LENGTH_BYTES;
      if (isNamed) {
        number = NamedRuns.readNumber(messages, offset);
      }
      payload = reader.readPayload(messages, offset + prefixBytes, length - prefixBytes);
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
  public MessagePosition position() {
    return origin.withIndex(index);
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
  public String senderName() {
    if (senderName == null) {
      senderName = NamedRuns.readName(namedMessages, prefixOffset);
    }
    return senderName;
  }

  @Override
  public long number() {
    return number;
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
