package org.baton.simulator.platform;

import static java.util.Objects.requireNonNull;

import java.io.PrintWriter;
import java.io.StringWriter;
import org.baton.core.text.PlainTextLogger;
import org.jspecify.annotations.Nullable;
import org.slf4j.ILoggerFactory;
import org.slf4j.IMarkerFactory;
import org.slf4j.Marker;
import org.slf4j.event.Level;
import org.slf4j.helpers.BasicMarkerFactory;
import org.slf4j.helpers.LegacyAbstractLogger;
import org.slf4j.helpers.MessageFormatter;
import org.slf4j.helpers.NOPMDCAdapter;
import org.slf4j.spi.MDCAdapter;
import org.slf4j.spi.SLF4JServiceProvider;

/** An SLF4J backend that writes the members' logs to the {@link Trace} of their simulation. */
public final class TraceLoggerProvider implements SLF4JServiceProvider {
  private final IMarkerFactory markers = new BasicMarkerFactory();
  private final MDCAdapter mdc = new NOPMDCAdapter();

  /** Selects this backend for the JVM. It has no effect after the first logger was created. */
  public static void install() {
    System.setProperty("slf4j.provider", TraceLoggerProvider.class.getName());
    System.setProperty("slf4j.internal.verbosity", "WARN");
  }

  @Override
  public ILoggerFactory getLoggerFactory() {
    return TraceLogger::new;
  }

  @Override
  public IMarkerFactory getMarkerFactory() {
    return markers;
  }

  @Override
  public MDCAdapter getMDCAdapter() {
    return mdc;
  }

  @Override
  public String getRequestedApiVersion() {
    return "2.0";
  }

  @Override
  public void initialize() {}

  private static final class TraceLogger extends LegacyAbstractLogger
      implements PlainTextLogger.SynchronousBackend {
    private final boolean isLibrary;

    TraceLogger(String className) {
      name = className.substring(className.lastIndexOf('.') + 1);
      isLibrary = className.startsWith("io.netty.");
    }

    @Override
    public boolean isTraceEnabled() {
      return false;
    }

    @Override
    public boolean isDebugEnabled() {
      return !isLibrary && Trace.findCurrent() != null;
    }

    @Override
    public boolean isInfoEnabled() {
      return isDebugEnabled();
    }

    @Override
    public boolean isWarnEnabled() {
      return isDebugEnabled();
    }

    @Override
    public boolean isErrorEnabled() {
      return isDebugEnabled();
    }

    @Override
    protected @Nullable String getFullyQualifiedCallerName() {
      return null;
    }

    @Override
    protected void handleNormalizedLoggingCall(
        Level level, Marker marker, String pattern, Object[] arguments, @Nullable Throwable cause) {
      StringWriter text = new StringWriter();
      text.append(
          level + " " + name + ": " + MessageFormatter.basicArrayFormat(pattern, arguments));
      if (cause != null) {
        cause.printStackTrace(new PrintWriter(text.append('\n')));
      }
      requireNonNull(Trace.findCurrent()).printLog(text.toString().stripTrailing());
    }
  }
}
