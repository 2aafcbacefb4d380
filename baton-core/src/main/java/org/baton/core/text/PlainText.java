package org.baton.core.text;

import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Makes text from users and other members safe for a terminal or a log line. */
public final class PlainText {
  /** Control and format characters, which include direction overrides, and line separators. */
  private static final Pattern NON_PRINTING = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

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
    return NON_PRINTING
        .matcher(String.valueOf(value))
        .replaceAll(
            match -> Matcher.quoteReplacement("\\u%04x".formatted(match.group().codePointAt(0))));
  }
}
