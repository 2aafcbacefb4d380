package org.baton.core.text;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;

/** A logger that applies {@link PlainText#escape} to its messages and to their exceptions. */
public final class PlainTextLogger extends LegacyAbstractLogger {
  /** Also ends a cyclic chain of causes. */
  private static final int MAX_CAUSE_DEPTH = 16;

  private final Logger delegate;

  PlainTextLogger(Logger delegate) {
    this.delegate = delegate;
    name = delegate.getName();
  }

  public static Logger getLogger(Class<?> owner) {
    return new PlainTextLogger(LoggerFactory.getLogger(owner));
  }

  @Override
  protected void handleNormalizedLoggingCall(
      Level level,
      @Nullable Marker marker,
      String pattern,
      Object @Nullable [] arguments,
      @Nullable Throwable error) {
    delegate
        .atLevel(level)
        .setCause(escapeError(error, MAX_CAUSE_DEPTH))
        .log(PlainText.escape(MessageFormatter.basicArrayFormat(pattern, arguments)));
  }

  /** Returns an exception with the stack trace of {@code error} and its escaped description. */
  private static @Nullable Throwable escapeError(@Nullable Throwable error, int remainingDepth) {
    if (error == null || remainingDepth == 0) {
      return null;
    }
    var copy =
        new Throwable(PlainText.escape(error), escapeError(error.getCause(), remainingDepth - 1));
    copy.setStackTrace(error.getStackTrace());
    return copy;
  }

  @Override
  protected String getFullyQualifiedCallerName() {
    return PlainTextLogger.class.getName();
  }

  @Override
  public boolean isTraceEnabled() {
    return delegate.isTraceEnabled();
  }

  @Override
  public boolean isDebugEnabled() {
    return delegate.isDebugEnabled();
  }

  @Override
  public boolean isInfoEnabled() {
    return delegate.isInfoEnabled();
  }

  @Override
  public boolean isWarnEnabled() {
    return delegate.isWarnEnabled();
  }

  @Override
  public boolean isErrorEnabled() {
    return delegate.isErrorEnabled();
  }
}
