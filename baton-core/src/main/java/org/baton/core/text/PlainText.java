package org.baton.core.text;

import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Makes text from users and other members safe for a terminal or a log line. */
public final class PlainText {
  /** Control and format characters, which include direction overrides, and line separators. */
  private static final Pattern NON_PRINTING = Pattern.compile("[\\p{Cc}\\p{Cf}\\p{Zl}\\p{Zp}]");

  private PlainText() {}

  /** Returns the string value of {@code value}, with non-printing characters as Unicode escapes. */
  public static String escape(@Nullable Object value) {
    return NON_PRINTING
        .matcher(String.valueOf(value))
        .replaceAll(
            match -> Matcher.quoteReplacement("\\u%04x".formatted(match.group().codePointAt(0))));
  }
}
