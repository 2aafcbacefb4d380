package org.baton.core.text;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.event.Level;

/**
 * The logger of all code that runs in a member. It never waits for its backend, and applies {@link
 * PlainText#escape} to its messages and to their exceptions.
 */
public final class PlainTextLogger extends PortableLogger {

  /** A backend that needs every line on the thread that logs it, as a simulation's trace does. */
  public interface SynchronousBackend extends Logger {}

  /** Starts the queue's thread with the first line. */
  private static final class QueueHolder {
    static final LogQueue QUEUE = LogQueue.start();
  }

  private final Logger delegate;
  private final boolean limitsRepeats;

  PlainTextLogger(Logger delegate, boolean limitsRepeats) {
    this.delegate = delegate;
    this.limitsRepeats = limitsRepeats;
  }

  /** Returns a logger that replaces frequent lines of one pattern by their count. */
  public static Logger getLogger(Class<?> owner) {
    return new PlainTextLogger(LoggerFactory.getLogger(owner), true);
  }

  /** Returns a logger for lines that each matter, and whose rate the protocol limits. */
  public static Logger getUnlimitedLogger(Class<?> owner) {
    return new PlainTextLogger(LoggerFactory.getLogger(owner), false);
  }

  /**
   * Waits up to 1 s for the queued lines. An exit of the JVM does this too, but a halt does not.
   */
  public static void flush() {
    QueueHolder.QUEUE.flush();
  }

  @Override
  void writeLine(Level level, String pattern, String text, @Nullable Throwable error) {
    var line =
        new LogQueue.Line(
            delegate,
            level,
            PlainText.escape(text),
            error == null ? null : ThrowableCopy.of(error));
    if (delegate instanceof SynchronousBackend) {
      line.write("");
    } else if (limitsRepeats && level.toInt() >= Level.INFO.toInt()) {
      QueueHolder.QUEUE.addOrCountLine(line, pattern);
    } else {
      QueueHolder.QUEUE.addLine(line);
    }
  }

  @Override
  public String getName() {
    return delegate.getName();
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
