package org.baton.core.block;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;

/**
 * The runs of named senders. A run's <b>tag</b> is the id of a name's ownership, or one of the
 * constants here. Unless it is {@link #UNNAMED}, each message has this prefix inside its length:
 *
 * <pre>
 * size   field
 *    8   number
 *    1   byte count of the name
 *  ...   name, in UTF-8
 * </pre>
 *
 * <p>So a run can end after any message, and its readers need no table of names.
 */
public final class NamedRuns {
  public static final long UNNAMED = 0;

  /** Each message opens its name. Its number identifies the request within its member. */
  public static final long OPEN = -1;

  /** Each message retires the ownership whose id is its number. */
  public static final long RETIRE = -2;

  /** The messages only take their sequence numbers, so that their results come in order. */
  public static final long IGNORED = -3;

  private NamedRuns() {}

  /** Returns a prefix whose number is yet to be set. */
  public static ByteBuffer createPrefix(byte[] name) {
    ByteBuffer prefix = ByteBuffer.allocate(Long.BYTES + 1 + name.length);
    return prefix.putLong(0).put((byte) name.length).put(name).flip();
  }

  public static ByteBuffer setNumber(ByteBuffer prefix, long number) {
    return prefix.putLong(0, number);
  }

  /** Here and below, {@code offset} is the start of a prefix. */
  public static long readNumber(ByteBuffer messages, int offset) {
    return messages.getLong(offset);
  }

  public static String readName(ByteBuffer messages, int offset) {
    byte[] name = new byte[messages.get(offset + Long.BYTES)];
    messages.get(offset + Long.BYTES + 1, name);
    return new String(name, UTF_8);
  }

  public static int readPrefixBytes(ByteBuffer messages, int offset) {
    return Long.BYTES + 1 + messages.get(offset + Long.BYTES);
  }
}
