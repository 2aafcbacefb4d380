package org.baton.cli.operator;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.Base64;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CancellationException;
import org.baton.api.Message;
import org.baton.api.MessagePosition;
import org.baton.core.text.PlainText;
import org.baton.monitor.OperatorJson;

/**
 * Prints messages for {@code tail} and {@code archive read}, one a line. It assembles the bytes
 * itself, because a reader must outpace the group (journal/decisions/subscribers.md).
 */
final class MessagePrinter {
  private static final int FLUSH_BYTES = 128 << 10;
  private static final int MAX_CACHED_TEXT_COUNT = 10_000;
  private static final int MAX_ESCAPE_BYTES = 6;

  /** For each byte, its escaped form in the high bytes, and the length of that in the lowest. */
  private static final long[] ESCAPES = new long[256];

  static {
    for (char value = 0; value < 128; value++) {
      byte[] text = PlainText.escape(value).getBytes(US_ASCII);
      ESCAPES[value] = ByteBuffer.wrap(Arrays.copyOf(text, Long.BYTES)).getLong() | text.length;
    }
  }

  private final Console console;
  private final Charset charset;

  /** The printed form of senders and their names. */
  private final Map<Object, byte[]> cachedTexts = new HashMap<>();

  private ByteBuffer output = ByteBuffer.allocate(2 * FLUSH_BYTES);
  private MessagePosition history = MessagePosition.NONE;
  private String positionPrefix = "";
  private long firstBufferedIndex;

  MessagePrinter(Console console) {
    this.console = console;
    charset = console.getCharset();
  }

  /** Returns the index of the first message whose output has failed. */
  long getFailedIndex() {
    return firstBufferedIndex;
  }

  /**
   * Adds one line, which may stay buffered until {@link #flush}.
   *
   * @param unconfirmed the message is not known to be durable
   * @throws CancellationException if the output is closed or full
   */
  void printMessage(Message message, boolean unconfirmed) {
    if (output.position() == 0) {
      firstBufferedIndex = message.index();
    }
    byte[] payload = new byte[message.payload().limit()];
    message.payload().get(0, payload);
    if (console.isJson()) {
      addJson(message, payload, unconfirmed);
    } else {
      addAscii((unconfirmed ? "unconfirmed " : "") + message.index() + " ");
      addCachedText(message.sender());
      addAscii(" " + message.sequence() + " ");
      addEscapedText(payload);
    }
    addAscii(System.lineSeparator());
    if (output.position() >= FLUSH_BYTES) {
      flush();
    }
  }

  /** Throws {@link CancellationException} if the output is closed or full. */
  void flush() {
    if (output.position() > 0) {
      console.printBytes(output.array(), output.position());
      output.clear();
      if (console.hasOutputFailed()) {
        throw new CancellationException(Console.OUTPUT_FAILURE);
      }
    }
  }

  private void addJson(Message message, byte[] payload, boolean unconfirmed) {
    addAscii("{\"index\":" + message.index() + ",\"sender\":");
    addCachedText(message.sender());
    addAscii(",\"sequence\":" + message.sequence() + ",\"payload\":\"");
    addBytes(Base64.getEncoder().encode(payload));
    addAscii("\"");
    if (message.timestampMicros() != 0) {
      addAscii(",\"timestamp_micros\":" + message.timestampMicros());
    }
    if (!message.senderName().isEmpty()) {
      addAscii(",\"number\":" + message.number() + ",\"sender_name\":");
      addCachedText(message.senderName());
    }
    MessagePosition origin = message.position().withIndex(0);
    if (unconfirmed) {
      addAscii(",\"unconfirmed\":true");
    } else if (origin.generation() > 0) {
      if (!origin.equals(history)) {
        history = origin;
        positionPrefix = origin.toString().replaceFirst("0$", "");
      }
      addAscii(",\"position\":\"" + positionPrefix + message.index() + "\"");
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
    return console.isJson()
        ? OperatorJson.MAPPER.writeValueAsBytes(value)
        : PlainText.escape(value).getBytes(charset);
  }

  /** The loop has no branch, because FIX has a control character every few bytes. */
  private void addEscapedText(byte[] payload) {
    reserve(MAX_ESCAPE_BYTES * payload.length + Long.BYTES);
    ByteBuffer target = output;
    int offset = target.position();
    int allBits = 0;
    for (byte value : payload) {
      long escape = ESCAPES[value & 0xff];
      target.putLong(offset, escape);
      offset += (byte) escape;
      allBits |= value;
    }
    if (allBits >= 0) {
      target.position(offset);
    } else {
      addBytes(PlainText.escape(new String(payload, UTF_8)).getBytes(charset));
    }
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
      output = ByteBuffer.allocate(output.position() + byteCount + FLUSH_BYTES).put(output.flip());
    }
  }
}
