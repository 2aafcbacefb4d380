package org.baton.cli.operator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.baton.api.Message;
import org.baton.api.MessagePosition;
import org.baton.api.Peer;
import org.baton.core.text.PlainText;
import org.baton.monitor.OperatorJson;

/** Formats messages as lines of text or JSON, on one thread at a time. */
final class MessageFormatter {
  private static final int BUFFER_INCREMENT_BYTES = 128 << 10;
  private static final int MAX_CACHED_TEXT_COUNT = 10_000;
  private static final int MAX_ESCAPE_BYTES = 6;

  /** The lowest byte that may start a UTF-8 sequence, and the mask of a byte's role in one. */
  private static final int LEAD_BYTE = 0xc0;

  private static final int CONTINUATION_BYTE = 0x80;
  private static final VarHandle LONG_VIEW =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  /** A copy of a message, which outlives its callback. */
  @SuppressWarnings("ArrayRecordComponent") // Lines are never compared.
  record Line(
      long index,
      MessagePosition position,
      long timestampMicros,
      Peer sender,
      long sequence,
      String senderName,
      long number,
      byte[] payload,
      boolean unconfirmed) {
    static Line copyOf(Message message, boolean unconfirmed) {
      byte[] payload = new byte[message.payload().limit()];
      message.payload().get(0, payload);
      return new Line(
          message.index(),
          message.position(),
          message.timestampMicros(),
          message.sender(),
          message.sequence(),
          message.senderName(),
          message.number(),
          payload,
          unconfirmed);
    }
  }

  private final boolean isJson;

  /**
   * For each byte outside a UTF-8 sequence, its printed form in the high bytes, and the length of
   * that in the lowest.
   */
  private final long[] escapes = new long[256];

  /** The printed form of senders and their names. */
  private final Map<Object, byte[]> cachedTexts = new HashMap<>();

  private ByteBuffer output = ByteBuffer.allocate(0);
  private MessagePosition history = MessagePosition.NONE;
  private String positionPrefix = "";

  MessageFormatter(boolean isJson) {
    this.isJson = isJson;
    for (int value = 0; value < escapes.length; value++) {
      byte[] text = escapeText(new byte[] {(byte) value}, 0, 1);
      escapes[value] = ByteBuffer.wrap(Arrays.copyOf(text, Long.BYTES)).getLong() | text.length;
    }
  }

  /** The text ends at the position of the result, which is valid until the next call. */
  ByteBuffer formatLines(List<Line> lines) {
    output.clear();
    for (Line line : lines) {
      if (isJson) {
        addJson(line);
      } else {
        addAscii((line.unconfirmed() ? "unconfirmed " : "") + line.index() + " ");
        addCachedText(line.sender());
        addAscii(" " + line.sequence() + " ");
        addEscapedText(line.payload());
      }
      addAscii(System.lineSeparator());
    }
    return output;
  }

  private void addJson(Line line) {
    addAscii("{\"index\":" + line.index() + ",\"sender\":");
    addCachedText(line.sender());
    addAscii(",\"sequence\":" + line.sequence() + ",\"payload\":\"");
    addBytes(Base64.getEncoder().encode(line.payload()));
    addAscii("\"");
    if (line.timestampMicros() != 0) {
      addAscii(",\"timestamp_micros\":" + line.timestampMicros());
    }
    if (!line.senderName().isEmpty()) {
      addAscii(",\"number\":" + line.number() + ",\"sender_name\":");
      addCachedText(line.senderName());
    }
    MessagePosition origin = line.position().withIndex(0);
    if (line.unconfirmed()) {
      addAscii(",\"unconfirmed\":true");
    } else if (origin.generation() > 0) {
      if (!origin.equals(history)) {
        history = origin;
        positionPrefix = origin.toString().replaceFirst("0$", "");
      }
      addAscii(",\"position\":\"" + positionPrefix + line.index() + "\"");
    }
    addAscii("}");
  }

  private void addCachedText(Object value) {
    if (cachedTexts.size() > MAX_CACHED_TEXT_COUNT) {
      cachedTexts.clear();
    }
    addBytes(cachedTexts.computeIfAbsent(value, this::formatValue));
  }

  private byte[] formatValue(Object value) {
    return isJson
        ? OperatorJson.MAPPER.writeValueAsBytes(value)
        : PlainText.escape(value).getBytes(UTF_8);
  }

  /** Equivalent to {@link #escapeText}, which is ten times slower. */
  private void addEscapedText(byte[] payload) {
    reserve(MAX_ESCAPE_BYTES * payload.length + Long.BYTES);
    for (int start = addSingleBytes(payload, 0); start < payload.length; ) {
      int end = start + 1;
      while (end < payload.length && (payload[end] & LEAD_BYTE) == CONTINUATION_BYTE) {
        end++;
      }
      output.put(escapeText(payload, start, end));
      start = addSingleBytes(payload, end);
    }
  }

  /**
   * Returns the index of the next byte that may start a UTF-8 sequence, or the length. Control
   * characters take no branch, because FIX has one every few bytes.
   */
  private int addSingleBytes(byte[] payload, int start) {
    byte[] target = output.array();
    int offset = output.position();
    int index = start;
    for (; index < payload.length && (payload[index] & 0xff) < LEAD_BYTE; index++) {
      long escape = escapes[payload[index] & 0xff];
      LONG_VIEW.set(target, offset, escape);
      offset += (byte) escape;
    }
    output.position(offset);
    return index;
  }

  private byte[] escapeText(byte[] payload, int start, int end) {
    return PlainText.escape(new String(payload, start, end - start, UTF_8)).getBytes(UTF_8);
  }

  private void addAscii(String text) {
    addBytes(text.getBytes(US_ASCII));
  }

  private void addBytes(byte[] bytes) {
    reserve(bytes.length);
    output.put(bytes);
  }

  private void reserve(int byteCount) {
    if (output.remaining() < byteCount) {
      output =
          ByteBuffer.allocate(output.position() + byteCount + BUFFER_INCREMENT_BYTES)
              .put(output.flip());
    }
  }
}
