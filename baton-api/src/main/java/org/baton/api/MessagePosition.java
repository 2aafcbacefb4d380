package org.baton.api;

import java.util.HexFormat;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Identifies one message of one group for good. An index alone does not, because a forced restart
 * uses indexes again. Store the four numbers, or the result of {@link #toString}.
 *
 * <p>Two readers may get different positions for one message. Compare only their indexes.
 *
 * @param groupId tells apart groups with the same name
 * @param generation a {@linkplain Restart#generation generation} whose history has the message, or
 *     0 in a memory-only group
 * @param generationId tells apart generations with the same number
 * @param index see {@link Message#index}
 */
public record MessagePosition(long groupId, long generation, long generationId, long index) {
  private static final Pattern FORMAT =
      Pattern.compile("(\\p{XDigit}{1,16}):(\\d{1,18}):(\\p{XDigit}{1,16}):(\\d{1,18})");

  /** Belongs to no history, like the positions of a memory-only group. */
  public static final MessagePosition NONE = new MessagePosition(0, 0, 0, 0);

  public MessagePosition {
    if (generation < 0 || index < 0) {
      throw new IllegalArgumentException(
          "generation " + generation + " or index " + index + " is negative");
    }
  }

  /** Reverses {@link #toString}, and ignores surrounding white space. */
  public static MessagePosition parse(String text) {
    Matcher fields = FORMAT.matcher(text.strip());
    if (!fields.matches()) {
      throw new IllegalArgumentException(
          "position '" + text + "' is not GROUP_ID:GENERATION:GENERATION_ID:INDEX");
    }
    return new MessagePosition(
        HexFormat.fromHexDigitsToLong(fields.group(1)),
        Long.parseLong(fields.group(2)),
        HexFormat.fromHexDigitsToLong(fields.group(3)),
        Long.parseLong(fields.group(4)));
  }

  /** Returns the position of another message. It must not follow the end of this generation. */
  public MessagePosition withIndex(long newIndex) {
    return new MessagePosition(groupId, generation, generationId, newIndex);
  }

  @Override
  public String toString() {
    return Long.toHexString(groupId)
        + ":"
        + generation
        + ":"
        + Long.toHexString(generationId)
        + ":"
        + index;
  }
}
