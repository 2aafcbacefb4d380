package org.baton.core.text;

import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The description, stack trace and causes of an exception of a module or an application. Unlike the
 * original, it runs none of their code, and keeps none of their classes reachable.
 */
public final class ThrowableCopy extends Exception {
  private static final long serialVersionUID = 1;

  /** Also ends a cyclic chain of causes. */
  private static final int MAX_CAUSE_DEPTH = 16;

  private ThrowableCopy(String description, @Nullable ThrowableCopy cause) {
    super(description, cause);
  }

  /** Copies {@code original}. If one of its methods throws, the copy names only its class. */
  public static ThrowableCopy of(Throwable original) {
    return copyChain(original, MAX_CAUSE_DEPTH);
  }

  /** Returns the descriptions of {@code failure} and of its causes, on one line. */
  public static String describeChain(Throwable failure) {
    return Stream.<Throwable>iterate(of(failure), Objects::nonNull, Throwable::getCause)
        .map(Throwable::toString)
        .collect(Collectors.joining(", caused by "));
  }

  /** Returns the original's description, after {@link PlainText#escape}. */
  @Override
  @SuppressWarnings("OverrideThrowableToString") // The message has the original's class name.
  public String toString() {
    return String.valueOf(getMessage());
  }

  private static ThrowableCopy copyChain(Throwable original, int remainingDepth) {
    try {
      Throwable cause = remainingDepth > 1 ? original.getCause() : null;
      var copy =
          new ThrowableCopy(
              PlainText.escape(original),
              cause == null ? null : copyChain(cause, remainingDepth - 1));
      copy.setStackTrace(original.getStackTrace());
      return copy;
    } catch (Throwable failure) {
      return new ThrowableCopy(
          original.getClass().getName()
              + ", whose description threw "
              + failure.getClass().getName(),
          null);
    }
  }
}
