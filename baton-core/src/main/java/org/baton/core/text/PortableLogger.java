package org.baton.core.text;

import org.jspecify.annotations.Nullable;
import org.slf4j.event.Level;
import org.slf4j.helpers.FormattingTuple;
import org.slf4j.helpers.MessageFormatter;

/**
 * Reduces the methods of a logger to one. SLF4J has such a class only from version 2, and an
 * application's other dependencies can select 1.7.
 */
@SuppressWarnings("deprecation") // The only base class that both versions have.
abstract class PortableLogger extends org.slf4j.helpers.MarkerIgnoringBase {
  /** Called for enabled levels only. {@code text} is {@code pattern} with its arguments. */
  abstract void writeLine(Level level, String pattern, String text, @Nullable Throwable error);

  private void formatLine(Level level, String pattern, @Nullable Object... arguments) {
    FormattingTuple line = MessageFormatter.arrayFormat(pattern, arguments);
    writeLine(level, pattern, line.getMessage(), line.getThrowable());
  }

  @Override
  public void trace(String text) {
    if (isTraceEnabled()) {
      writeLine(Level.TRACE, text, text, null);
    }
  }

  @Override
  public void trace(String text, Throwable error) {
    if (isTraceEnabled()) {
      writeLine(Level.TRACE, text, text, error);
    }
  }

  @Override
  public void trace(String pattern, Object argument) {
    if (isTraceEnabled()) {
      formatLine(Level.TRACE, pattern, argument);
    }
  }

  @Override
  public void trace(String pattern, Object first, Object second) {
    if (isTraceEnabled()) {
      formatLine(Level.TRACE, pattern, first, second);
    }
  }

  @Override
  public void trace(String pattern, Object... arguments) {
    if (isTraceEnabled()) {
      formatLine(Level.TRACE, pattern, arguments);
    }
  }

  @Override
  public void debug(String text) {
    if (isDebugEnabled()) {
      writeLine(Level.DEBUG, text, text, null);
    }
  }

  @Override
  public void debug(String text, Throwable error) {
    if (isDebugEnabled()) {
      writeLine(Level.DEBUG, text, text, error);
    }
  }

  @Override
  public void debug(String pattern, Object argument) {
    if (isDebugEnabled()) {
      formatLine(Level.DEBUG, pattern, argument);
    }
  }

  @Override
  public void debug(String pattern, Object first, Object second) {
    if (isDebugEnabled()) {
      formatLine(Level.DEBUG, pattern, first, second);
    }
  }

  @Override
  public void debug(String pattern, Object... arguments) {
    if (isDebugEnabled()) {
      formatLine(Level.DEBUG, pattern, arguments);
    }
  }

  @Override
  public void info(String text) {
    if (isInfoEnabled()) {
      writeLine(Level.INFO, text, text, null);
    }
  }

  @Override
  public void info(String text, Throwable error) {
    if (isInfoEnabled()) {
      writeLine(Level.INFO, text, text, error);
    }
  }

  @Override
  public void info(String pattern, Object argument) {
    if (isInfoEnabled()) {
      formatLine(Level.INFO, pattern, argument);
    }
  }

  @Override
  public void info(String pattern, Object first, Object second) {
    if (isInfoEnabled()) {
      formatLine(Level.INFO, pattern, first, second);
    }
  }

  @Override
  public void info(String pattern, Object... arguments) {
    if (isInfoEnabled()) {
      formatLine(Level.INFO, pattern, arguments);
    }
  }

  @Override
  public void warn(String text) {
    if (isWarnEnabled()) {
      writeLine(Level.WARN, text, text, null);
    }
  }

  @Override
  public void warn(String text, Throwable error) {
    if (isWarnEnabled()) {
      writeLine(Level.WARN, text, text, error);
    }
  }

  @Override
  public void warn(String pattern, Object argument) {
    if (isWarnEnabled()) {
      formatLine(Level.WARN, pattern, argument);
    }
  }

  @Override
  public void warn(String pattern, Object first, Object second) {
    if (isWarnEnabled()) {
      formatLine(Level.WARN, pattern, first, second);
    }
  }

  @Override
  public void warn(String pattern, Object... arguments) {
    if (isWarnEnabled()) {
      formatLine(Level.WARN, pattern, arguments);
    }
  }

  @Override
  public void error(String text) {
    if (isErrorEnabled()) {
      writeLine(Level.ERROR, text, text, null);
    }
  }

  @Override
  public void error(String text, Throwable error) {
    if (isErrorEnabled()) {
      writeLine(Level.ERROR, text, text, error);
    }
  }

  @Override
  public void error(String pattern, Object argument) {
    if (isErrorEnabled()) {
      formatLine(Level.ERROR, pattern, argument);
    }
  }

  @Override
  public void error(String pattern, Object first, Object second) {
    if (isErrorEnabled()) {
      formatLine(Level.ERROR, pattern, first, second);
    }
  }

  @Override
  public void error(String pattern, Object... arguments) {
    if (isErrorEnabled()) {
      formatLine(Level.ERROR, pattern, arguments);
    }
  }
}
