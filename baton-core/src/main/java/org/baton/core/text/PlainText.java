package org.baton.core.text;

import java.util.HexFormat;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Makes text from users and other members safe for a terminal or a log line. */
public final class PlainText {
  private static final int MAX_LISTED_ITEMS = 5;

  private PlainText() {}

  /** Lists the first few {@code items}, and counts the others. */
  public static String abbreviateList(List<?> items) {
    return abbreviateList(items.subList(0, Math.min(items.size(), MAX_LISTED_ITEMS)), items.size());
  }

  public static String abbreviateList(List<?> firstItems, int totalCount) {
    String listed = firstItems.stream().map(String::valueOf).collect(Collectors.joining(", "));
    int otherCount = totalCount - firstItems.size();
    return otherCount == 0 ? listed : listed + " and " + otherCount + " more";
  }

  /** Returns the string value of {@code value}, with non-printing characters as Unicode escapes. */
  public static String escape(@Nullable Object value) {
    String text = String.valueOf(value);
    StringBuilder escaped = new StringBuilder(text.length());
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      index += Character.charCount(codePoint);
      if (!isNonPrinting(codePoint)) {
        escaped.appendCodePoint(codePoint);
      } else if (Character.isBmpCodePoint(codePoint)) {
        escaped.append("\\u").append(HexFormat.of().toHexDigits((char) codePoint));
      } else {
        escaped.append("\\u").append(Integer.toHexString(codePoint));
      }
    }
    return escaped.toString();
  }

  /** Control and format characters, which include direction overrides, and line separators. */
  private static boolean isNonPrinting(int codePoint) {
    return switch (Character.getType(codePoint)) {
      case Character.CONTROL,
          Character.FORMAT,
          Character.LINE_SEPARATOR,
          Character.PARAGRAPH_SEPARATOR ->
          true;
      default -> false;
    };
  }
}
